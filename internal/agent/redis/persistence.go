package redis

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"siteshift.example/siteshift/internal/platform/clock"
)

// hasAppendOnlyFile reports whether the server has ever completed an append-only file. If it starts
// with appendonly and without one, it ignores a snapshot in its directory.
func (e *Engine) hasAppendOnlyFile() (bool, error) {
	if hasManifest, err := checkPresence(e.getAppendOnlyPrefix() + manifestSuffix); err != nil || hasManifest {
		return hasManifest, err
	}
	return checkPresence(e.getFilePath("appendfilename"))
}

// getFileNames returns the value of each key of fileNameDefaults. A replica keeps its first ones, since a server
// would find no data under others.
func (e *Engine) getFileNames() map[string]string {
	names := map[string]string{}
	for name, defaultValue := range fileNameDefaults {
		names[name] = cmp.Or(e.carried.get().FileNames[name], e.Resource.Settings[name], defaultValue)
	}
	return names
}

// getFilePath joins the data directory and the values of settingNames, which are keys of fileNameDefaults.
func (e *Engine) getFilePath(settingNames ...string) string {
	path := e.Replica.DataDirectory
	for _, name := range settingNames {
		path = filepath.Join(path, e.getFileNames()[name])
	}
	return path
}

// listAppendOnlyFiles returns the parts of the append-only file whose names continue with suffixPattern, those of
// one kind in the order of their numbers. A cache has none.
func (e *Engine) listAppendOnlyFiles(suffixPattern string) (paths []string, err error) {
	if e.Resource.Cache {
		return nil, nil
	}
	directory, prefix := filepath.Split(e.getAppendOnlyPrefix())
	entries, err := callWithFaults(os.ReadDir, directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		if isMatch, _ := filepath.Match(suffixPattern, suffix); hasPrefix && isMatch {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return paths, nil
}

// enablePersistence turns the append-only file on, once the server has loaded its data.
func (e *Engine) enablePersistence(ctx context.Context) error {
	if _, err := e.readMarker(ctx); err != nil {
		return err
	}
	// The agent's previous run may have ended during the load.
	if err := e.reconcileChecksums(); err != nil {
		return err
	}
	sections, err := e.client.InfoMap(ctx, "persistence").Result()
	if err != nil || sections["Persistence"]["aof_enabled"] == "1" {
		return err
	}
	// After an interrupted full synchronization the file is off although the setting is on.
	return errors.Join(e.client.ConfigSet(ctx, "appendonly", "no").Err(), e.client.ConfigSet(ctx, "appendonly", "yes").Err())
}

// awaitPersistence returns once the append-only file of a primary holds the data.
func (e *Engine) awaitPersistence(ctx context.Context) error {
	if e.persistence.isConfirmed() {
		return nil
	}
	if err := e.enablePersistence(ctx); err != nil {
		return err
	}
	hasFile, err := e.hasAppendOnlyFile()
	if err != nil {
		return err
	}
	// A marker of its own epoch shows that a resumed primary has been here before.
	if stored, err := e.readMarker(ctx); err == nil && stored.epoch == e.primaryEpoch && stored.author == e.Agent.Name && hasFile {
		e.persistence.confirmedGeneration.Store(e.persistence.getGeneration())
		return nil
	}
	for {
		sections, err := e.client.InfoMap(ctx, "persistence").Result()
		if err != nil || e.persistence.confirm(e.persistence.getGeneration(), sections["Persistence"]) {
			return err
		}
		if err := clock.Sleep(ctx, startPollDelay); err != nil {
			return err
		}
	}
}

// persistenceState records whether the append-only file holds the data. After a start or a full
// synchronization it may not, until the rewrite that follows has ended. Later rewrites do not matter.
type persistenceState struct {
	invalidationCount, confirmedGeneration atomic.Uint64
}

func (p *persistenceState) invalidate() { p.invalidationCount.Add(1) }

func (p *persistenceState) getGeneration() uint64 { return p.invalidationCount.Load() + 1 }

func (p *persistenceState) isConfirmed() bool {
	return p.confirmedGeneration.Load() == p.getGeneration()
}

// confirm evaluates the fields of an INFO persistence that was sent in generation, and returns isConfirmed.
// A failed rewrite stays scheduled if the file depends on it.
func (p *persistenceState) confirm(generation uint64, fields map[string]string) bool {
	isRewriting := fields["aof_rewrite_in_progress"] != "0" || fields["aof_rewrite_scheduled"] != "0"
	if generation == p.getGeneration() && fields["aof_enabled"] == "1" && !isRewriting {
		p.confirmedGeneration.Store(generation)
	}
	return p.isConfirmed()
}
