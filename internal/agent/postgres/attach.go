package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

const (
	quorumSettingName = "synchronous_standby_names"
	// maxQuorumLag is the longest time that a standby may take to flush a marker for commits to wait for it.
	maxQuorumLag       = 250 * time.Millisecond
	attachPollInterval = 20 * time.Millisecond
	// reattachTimeout tells a standby that hangs from one that is worth keeping.
	reattachTimeout = time.Second
	// unloggedHintsTimeline is the MinRewindTimeline of a server that still changes pages without WAL.
	unloggedHintsTimeline = math.MaxUint32
	originRefreshInterval = 5 * time.Second
)

// attachment is the state of a server that runs without the agent's command line.
type attachment struct {
	mutex sync.Mutex
	// settings are kept in postgresql.auto.conf, which has priority over every other file.
	settings          map[string]string
	originPublishedAt time.Time
}

// DescribeOriginal implements engine.Adopter.
func (e *Engine) DescribeOriginal(ctx context.Context, restartNames []string) (*engine.OriginalServer, error) {
	id, err := e.findServer()
	if err != nil {
		return nil, err
	}
	settings, err := e.readServerSettings(ctx)
	if err != nil {
		return nil, err
	}
	original := &engine.OriginalServer{Process: id, CommandLine: map[string]string{}, Locations: map[string]string{}}
	for name, setting := range settings {
		if setting.isOnCommandLine() {
			original.CommandLine[name] = setting.Value
		}
	}
	for _, name := range slices.Concat(fileSettingNames, addressSettingNames) {
		original.Locations[name] = settings[name].Value
	}
	if path, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/2", id.PID)); err == nil {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			original.LogPath = path
		}
	}
	if len(restartNames) > 0 {
		if original.Process, err = e.restartOriginal(ctx, original, settings, restartNames); err != nil {
			return nil, err
		}
	}
	if settings["wal_log_hints"].Value != "on" && settings["data_checksums"].Value != "on" {
		original.MinRewindTimeline = unloggedHintsTimeline
	}
	if isPresent(e.getStandbySignalPath()) {
		return original, e.recordStandby(original.Process)
	}
	return original, nil
}

// restartOriginal restarts the server in its own role, without the settings called names on its
// command line. Those that need a restart are written to postgresql.auto.conf for good, since the
// server's copies and its later starts need them too.
func (e *Engine) restartOriginal(ctx context.Context, original *engine.OriginalServer, current map[string]serverSetting, names []string) (engine.ProcessID, error) {
	previous := maps.Clone(original.CommandLine)
	maps.Copy(previous, original.Locations)
	required, next, permanent := e.buildRequiredSettings(current), maps.Clone(previous), map[string]string{}
	for _, name := range names {
		delete(next, name)
		if current[name].Context == "postmaster" {
			permanent[name] = required[name]
			delete(original.CommandLine, name)
		} else if name == quorumSettingName {
			// The restart must not lower the quorum.
			permanent[name] = current[name].Value
		}
	}
	autoPath := filepath.Join(e.dataDirectory, autoFileName)
	previousAuto, err := readOptionalFile(autoPath)
	if err == nil {
		_, err = e.editSettingLines(autoFileName, formatSettingLines(permanent))
	}
	if err == nil {
		slog.Info("restarting the server for its adoption", "resource", e.Resource.Name, "settings", names)
		err = e.stopGracefully(ctx)
	}
	if err != nil {
		return engine.ProcessID{}, err
	}
	if err := e.startUntracked(ctx, next, original.LogPath); err != nil {
		_, editErr := editFile(autoPath, func(string) string { return previousAuto })
		err = fmt.Errorf("the server did not start with the new %v, and gets its previous settings: %w", names, err)
		return engine.ProcessID{}, errors.Join(err, editErr, e.startUntracked(ctx, previous, original.LogPath))
	}
	return e.findServer()
}

func (e *Engine) getStandbyRecordPath() string {
	return filepath.Join(e.Agent.StateDirectory, e.Resource.Name+".standby")
}

// recordStandby notes that the process id has never been told to promote. A query cannot show that,
// since a promotion takes time. The note ends with the process, so it needs no fsync.
func (e *Engine) recordStandby(id engine.ProcessID) error {
	return os.WriteFile(e.getStandbyRecordPath(), []byte(fmt.Sprint(id)), 0o600)
}

// ReattachStandby implements engine.Adopter.
func (e *Engine) ReattachStandby(ctx context.Context) bool {
	id, err := e.findServer()
	if record, _ := readOptionalFile(e.getStandbyRecordPath()); err != nil || record != fmt.Sprint(id) || e.IsEmpty() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reattachTimeout)
	defer cancel()
	if progress, err := e.ReadProgress(ctx); err != nil || !progress.IsStandby {
		return false
	}
	if !e.isOriginalProcess(id) {
		process, err := procfs.NewProc(id.PID)
		// The arguments that raise limits follow the expected ones.
		expected := e.buildServerArguments()
		if arguments, _ := process.CmdLine(); err != nil || len(arguments) <= len(expected) || !slices.Equal(arguments[1:len(expected)+1], expected) {
			return false
		}
	}
	if err = errors.Join(e.Process.Attach(id), e.listenForReceiver()); err == nil && e.isOriginalProcess(id) {
		err = e.applySettings(context.WithoutCancel(ctx), true)
	}
	if err != nil {
		slog.Warn("cannot attach to the running standby", "resource", e.Resource.Name, "error", err)
	}
	return err == nil
}

func (e *Engine) isOriginalProcess(id engine.ProcessID) bool {
	original := e.Management.Get().Original
	return original != nil && original.Process == id
}

// AttachPrimary implements engine.Adopter. The operator may have restarted the server since the order.
func (e *Engine) AttachPrimary(ctx context.Context) error {
	id, err := e.findServer()
	if err != nil {
		return fmt.Errorf("the primary must be running: %w", err)
	}
	if progress, err := e.ReadProgress(ctx); err != nil || progress.IsStandby {
		return errors.Join(errors.New("the server must be a running primary"), err)
	}
	if err := errors.Join(e.Process.Attach(id), e.Management.Update(func(m *engine.Management) { m.Original.Process = id })); err != nil {
		return err
	}
	return e.applySettings(ctx, false)
}

// applySettings makes the settings that need no restart effective, and saves what they replace.
func (e *Engine) applySettings(ctx context.Context, includesQuorum bool) error {
	current, err := e.readServerSettings(ctx)
	if err != nil {
		return err
	}
	settings := e.buildRequiredSettings(current)
	maps.DeleteFunc(settings, func(name, _ string) bool {
		return current[name].Context == "postmaster" || name == quorumSettingName && !includesQuorum
	})
	content, err := readOptionalFile(filepath.Join(e.dataDirectory, autoFileName))
	if err != nil {
		return err
	}
	_, removed := replaceSettingLines(content, settings)
	err = e.Management.Update(func(m *engine.Management) {
		replaced := map[string]string{}
		for name := range settings {
			replaced[name] = removed[name]
		}
		maps.Copy(replaced, m.Original.Replaced)
		m.Original.Replaced = replaced
	})
	if err != nil {
		return err
	}
	e.attachment.mutex.Lock()
	defer e.attachment.mutex.Unlock()
	e.attachment.settings = settings
	// The reload is repeated, since the agent's previous run may have ended after writing the file.
	_, err = e.editSettingLines(autoFileName, formatSettingLines(settings))
	return errors.Join(err, e.Process.Signal(syscall.SIGHUP), e.publishOrigin(ctx))
}

// EnableQuorum implements engine.Adopter. A primary that had no quorum waits for both standbys, so that
// the loss of one cannot stop its commits. One that had a quorum is waiting for the first already.
func (e *Engine) EnableQuorum(ctx context.Context) error {
	const query = `SELECT count(DISTINCT application_name) >= CASE WHEN $3 AND current_setting('synchronous_standby_names') <> '' THEN 1 ELSE cardinality($1::text[]) END
		FROM pg_stat_replication WHERE application_name = ANY($1) AND client_addr IS NULL AND state = 'streaming' AND flush_lsn >= $2::pg_lsn`
	waitForStandbys := func(acceptsOne bool) error {
		for {
			var lsn string
			if err := e.pool.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn()::text").Scan(&lsn); err != nil {
				return err
			}
			for deadline := time.Now().Add(maxQuorumLag); time.Now().Before(deadline); {
				var isReady bool
				if err := e.pool.QueryRow(ctx, query, e.LocalPeers, lsn, acceptsOne).Scan(&isReady); err != nil || isReady {
					return err
				}
				if err := clock.Sleep(ctx, attachPollInterval); err != nil {
					return err
				}
			}
		}
	}
	if err := waitForStandbys(true); err != nil {
		return err
	}
	if err := e.applySettings(ctx, true); err != nil {
		return err
	}
	if err := waitForStandbys(false); err != nil {
		return err
	}
	// The server reports a quorum only once its WAL senders have reloaded.
	for hasQuorum := false; !hasQuorum; {
		err := e.pool.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = ANY($1) AND sync_state = 'quorum')", e.LocalPeers).Scan(&hasQuorum)
		if err := errors.Join(err, clock.Sleep(ctx, attachPollInterval)); err != nil {
			return err
		}
	}
	// Nothing advances these slots any more, so they would keep WAL without limit.
	_, err := e.pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ANY($1) AND slot_type = 'physical' AND NOT active", e.Management.Get().Original.Slots)
	return err
}

// AssumeEpoch implements engine.Adopter.
func (e *Engine) AssumeEpoch(epoch domain.Epoch) { e.primaryEpoch = epoch }

// EnforceSettings implements engine.Adopter.
func (e *Engine) EnforceSettings(ctx context.Context, isAccessClosed bool) error {
	a := &e.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	needsReload, err := e.updateAccessRules(ctx, isAccessClosed)
	if e.isOriginalProcess(e.Process.GetID()) {
		isChanged, editErr := e.editSettingLines(autoFileName, formatSettingLines(a.settings))
		if needsReload, err = needsReload || isChanged, errors.Join(err, editErr); isChanged {
			slog.Warn("restored the agent's settings, which were changed in "+autoFileName, "resource", e.Resource.Name)
		}
	}
	if needsReload {
		err = errors.Join(err, e.Process.Signal(syscall.SIGHUP))
	}
	if time.Since(a.originPublishedAt) >= originRefreshInterval {
		a.originPublishedAt = time.Now()
		err = errors.Join(err, e.publishOrigin(ctx))
	}
	return err
}

// noteHintLogging records that the server, whose log ends on timeline, now starts with wal_log_hints.
func (e *Engine) noteHintLogging(timeline domain.Timeline) error {
	if original := e.Management.Get().Original; original == nil || original.MinRewindTimeline != unloggedHintsTimeline {
		return nil
	}
	return e.Management.Update(func(m *engine.Management) { m.Original.MinRewindTimeline = timeline + 1 })
}

// canRewind reports whether the replica has logged every page change since it forked from ancestors.
// pg_rewind would keep a hint bit that was set for a discarded transaction.
func (e *Engine) canRewind(ancestors history) bool {
	original, timeline := e.Management.Get().Original, e.highestPosition.Timeline
	return original == nil || original.MinRewindTimeline == 0 ||
		timeline >= original.MinRewindTimeline && slices.ContainsFunc(ancestors, func(end domain.Position) bool { return end.Timeline == timeline })
}
