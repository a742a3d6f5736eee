package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	stateFormatVersion = 1
	readySuffix        = ".ready"
	doneSuffix         = ".done"
)

// Tracker holds the position before which all WAL is archived. Only a primary whose epoch has
// opened advances it, so its timeline is in the history of every later primary.
type Tracker struct {
	Resource string
	// StatePath is the file that stores the position.
	StatePath, WALDirectory string
	OpenLog                 func() (pgdata.Log, error)
	QueryRow                func(ctx context.Context, sql string, arguments ...any) pgx.Row
	ReadProgress            func(context.Context) (engine.Progress, pgdata.History, error)

	mutex    sync.Mutex
	position domain.Position
	// adoptedTimeline is the last timeline whose history file the archive had at the adoption, if another server wrote it.
	adoptedTimeline domain.Timeline
	// unconfirmed is api.ArchivedPosition.UnconfirmedFiles.
	unconfirmed []string
	// ownTimeline is set while the status files in pg_wal account for all unarchived WAL.
	ownTimeline atomic.Uint64
	// isTakeoverIncomplete is set if AwaitTakeover has timed out.
	isTakeoverIncomplete atomic.Bool
}

type stateFile struct {
	FormatVersion    int             `json:"format_version"`
	Position         domain.Position `json:"position"`
	AdoptedTimeline  domain.Timeline `json:"adopted_timeline,omitempty"`
	UnconfirmedFiles []string        `json:"unconfirmed_files,omitempty"`
}

type archiverState struct {
	preflight.Archive
	isOn             bool
	pid              int
	archivedCount    int64
	failedCount      int64
	lastArchivedFile string
}

func (t *Tracker) getStatusPath(name string) string {
	return filepath.Join(t.WALDirectory, "archive_status", name)
}

// MergePosition records that all WAL before position is archived, and returns the highest such
// position that this replica knows, which is zero if the resource does not archive.
func (t *Tracker) MergePosition(position domain.Position) (domain.Position, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.loadStateLocked(); err != nil {
		return position, err
	}
	merged, err := t.mergeStateLocked(api.ArchivedPosition{Position: position, UnconfirmedFiles: t.unconfirmed})
	return merged.Position, err
}

// MergeState is MergePosition for everything that the replicas exchange. The unconfirmed files are those of the higher position.
func (t *Tracker) MergeState(state api.ArchivedPosition) (api.ArchivedPosition, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.loadStateLocked(); err != nil {
		return state, err
	}
	return t.mergeStateLocked(state)
}

func (t *Tracker) mergeStateLocked(state api.ArchivedPosition) (api.ArchivedPosition, error) {
	if state.Position.Compare(t.position) <= 0 {
		state.Position, state.UnconfirmedFiles = t.position, t.unconfirmed
	}
	state.AdoptedTimeline, state.UnconfirmedFiles = max(state.AdoptedTimeline, t.adoptedTimeline), slices.Clone(state.UnconfirmedFiles)
	if state.Position == t.position && state.AdoptedTimeline == t.adoptedTimeline {
		return state, nil
	}
	t.position, t.adoptedTimeline = state.Position, state.AdoptedTimeline
	t.removeArchivedBacklogLocked()
	return state, t.storeStateLocked(state.UnconfirmedFiles)
}

// setUnconfirmed stores the names of a primary's unconfirmed files.
func (t *Tracker) setUnconfirmed(names []string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Equal(names, t.unconfirmed) {
		return nil
	}
	return t.storeStateLocked(names)
}

// storeStateLocked also removes the retained copies of the files that are no longer unconfirmed.
func (t *Tracker) storeStateLocked(unconfirmed []string) (failures error) {
	for _, name := range t.unconfirmed {
		if !slices.Contains(unconfirmed, name) {
			failures = errors.Join(failures, files.RemoveIfPresent(t.getRetainedPath(name)))
		}
	}
	t.unconfirmed = slices.Clone(unconfirmed)
	content, err := json.Marshal(stateFile{FormatVersion: stateFormatVersion, Position: t.position, AdoptedTimeline: t.adoptedTimeline, UnconfirmedFiles: unconfirmed})
	return errors.Join(failures, err, durable.WriteFile(t.StatePath, content))
}

func (t *Tracker) loadStateLocked() error {
	if t.position != (domain.Position{}) {
		return nil
	}
	stored := stateFile{FormatVersion: stateFormatVersion}
	content, err := os.ReadFile(t.StatePath)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", t.StatePath, err)
	}
	if stored.FormatVersion != stateFormatVersion {
		return fmt.Errorf("%s has format version %d, expected %d", t.StatePath, stored.FormatVersion, stateFormatVersion)
	}
	t.position, t.adoptedTimeline, t.unconfirmed = stored.Position, stored.AdoptedTimeline, stored.UnconfirmedFiles
	return nil
}

// ResetState precedes an adoption, whose server may have a lower position than that of the last one, as after pg_upgrade.
func (t *Tracker) ResetState(adoptedTimeline domain.Timeline) error {
	t.mutex.Lock()
	t.position, t.adoptedTimeline, t.unconfirmed = domain.Position{}, 0, nil
	t.ownTimeline.Store(0)
	// The detached server may have recycled the linked segments.
	err := errors.Join(files.RemoveIfPresent(t.StatePath), os.RemoveAll(t.getBacklogPath("")))
	t.mutex.Unlock()
	if err := errors.Join(err, durable.SyncDirectory(filepath.Dir(t.StatePath))); err != nil {
		return err
	}
	_, err = t.MergeState(api.ArchivedPosition{AdoptedTimeline: adoptedTimeline})
	return err
}

// NeedsSegment reports whether segment may be unarchived.
func (t *Tracker) NeedsSegment(segment pgdata.Segment, segmentSize domain.LSN) bool {
	name := segment.FormatName(segmentSize)
	state, err := t.MergeState(api.ArchivedPosition{})
	return err != nil || files.IsPresent(t.getStatusPath(name+readySuffix)) || slices.Contains(state.UnconfirmedFiles, name) ||
		state.Position != (domain.Position{}) && !segment.EndsBefore(state.Position, segmentSize)
}

// ReadBacklog returns what a primary has not archived yet.
func (t *Tracker) ReadBacklog(ctx context.Context) (preflight.Archive, error) {
	state, err := t.readArchiver(ctx)
	return state.Archive, err
}

func (t *Tracker) readArchiver(ctx context.Context) (state archiverState, err error) {
	const query = `SELECT current_setting('archive_mode') = 'on', coalesce((SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver'), 0),
		archived_count, failed_count, coalesce(last_archived_wal, ''),
		CASE WHEN last_failed_time > coalesce(last_archived_time, '-infinity') THEN last_failed_wal ELSE '' END,
		pg_size_bytes(current_setting('wal_keep_size')) FROM pg_stat_archiver`
	err = t.QueryRow(ctx, query).Scan(&state.isOn, &state.pid, &state.archivedCount, &state.failedCount, &state.lastArchivedFile, &state.FailingFile, &state.RetainedSize)
	if err != nil || !state.isOn {
		return archiverState{}, err
	}
	log, err := t.OpenLog()
	if err != nil {
		return archiverState{}, err
	}
	names, err := t.listReadyFiles()
	state.BacklogSize = int64(len(names)) * int64(log.SegmentSize)
	return state, err
}

// listReadyFiles returns the files that await the archiver, in ascending order.
func (t *Tracker) listReadyFiles() (names []string, err error) {
	entries, err := os.ReadDir(t.getStatusPath(""))
	for _, entry := range entries {
		if name, isReady := strings.CutSuffix(entry.Name(), readySuffix); isReady {
			names = append(names, name)
		}
	}
	return names, err
}

// recordProgress advances the archived position of a primary whose log had reached end before the call.
func (t *Tracker) recordProgress(end domain.Position) (domain.Position, error) {
	if t.ownTimeline.Load() != uint64(end.Timeline) {
		return t.MergePosition(domain.Position{})
	}
	names, listError := t.listReadyFiles()
	log, err := t.OpenLog()
	if err := errors.Join(listError, err); err != nil {
		return domain.Position{}, err
	}
	archived := domain.Position{Timeline: end.Timeline, LSN: end.LSN - end.LSN%log.SegmentSize}
	for _, name := range names {
		if strings.HasSuffix(name, ".history") {
			return t.MergePosition(domain.Position{})
		}
		if segment, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize); isSegment && segment.GetPosition().Compare(archived) < 0 {
			archived = segment.GetPosition()
		}
	}
	return t.MergePosition(archived)
}

// RecordSeal records the progress of a primary that is suspended at end, and so may not have
// offered its last segment to the archiver. A failure makes a later primary archive a file twice.
func (t *Tracker) RecordSeal(end domain.Position) {
	log, err := t.OpenLog()
	if err != nil || t.ownTimeline.Load() == 0 && !files.IsPresent(t.StatePath) {
		return
	}
	name := pgdata.Segment{Timeline: end.Timeline, Start: end.LSN - log.SegmentSize}.FormatName(log.SegmentSize)
	if end.LSN%log.SegmentSize == 0 && !files.IsPresent(t.getStatusPath(name+doneSuffix)) {
		if err := os.WriteFile(t.getStatusPath(name+readySuffix), nil, 0o600); err != nil {
			return
		}
	}
	_, _ = t.recordProgress(end)
}

// ReleaseBacklog leaves the unarchived WAL of a stopped server to the next primary. This replica would
// otherwise archive it a second time after a later promotion, which is all that a failure here causes.
// It returns only a transient error, after which the server must not start, since it could remove that WAL.
func (t *Tracker) ReleaseBacklog() error {
	if err := t.RetainBacklog(); pgdata.IsTransient(err) {
		return err
	} else if err != nil {
		slog.Error("unarchived WAL may be removed before the next primary has it", "resource", t.Resource, "error", err)
	}
	archived, err := t.MergePosition(domain.Position{})
	if err != nil || archived == (domain.Position{}) {
		return pgdata.SelectTransient(err)
	}
	log, err := t.OpenLog()
	if err != nil {
		return pgdata.SelectTransient(err)
	}
	// After a crash, a complete segment may lack its status file.
	if end, isShutDown, _ := log.FindShutdownPosition(); isShutDown {
		_, _ = t.recordProgress(end)
	}
	t.ownTimeline.Store(0)
	names, err := t.listReadyFiles()
	for _, name := range names {
		// No other replica has the partial segment that a promotion leaves.
		if !strings.HasSuffix(name, ".partial") {
			_ = os.Rename(t.getStatusPath(name+readySuffix), t.getStatusPath(name+doneSuffix))
		}
	}
	return pgdata.SelectTransient(err)
}
