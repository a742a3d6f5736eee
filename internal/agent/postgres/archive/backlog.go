package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// Only a primary keeps WAL for the archiver. After a long outage of the archive it has the only copy of the older segments,
// and its first restartpoint, rewind or copy would remove them before the next primary has fetched them.

func (t *Tracker) getBacklogPath(name string) string {
	return filepath.Join(t.WALDirectory, pgdata.BacklogDirectoryName, name)
}

// RetainBacklog links a stopped server's unarchived segments into another directory, if one precedes its last checkpoint.
func (t *Tracker) RetainBacklog() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Without a position, no successor continues the archive. A damaged log has nothing to retain, and must not prevent its repair.
	stateErr := t.loadStateLocked()
	names, listErr := t.listReadyFiles()
	log, openErr := t.OpenLog()
	control, controlErr := pgdata.ReadControlFile(filepath.Dir(t.WALDirectory))
	if err := pgdata.SelectTransient(stateErr, listErr, openErr, controlErr); err != nil {
		return err
	}
	isOld := func(name string) bool {
		segment, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize)
		return isSegment && segment.Start+log.SegmentSize <= control.RedoLSN
	}
	if t.position == (domain.Position{}) || log.SegmentSize == 0 || !slices.ContainsFunc(names, isOld) {
		return nil
	}
	if err := os.MkdirAll(t.getBacklogPath(""), 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if _, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize); !isSegment {
			continue
		}
		if err := os.Link(filepath.Join(t.WALDirectory, name), t.getBacklogPath(name)); err != nil && !errors.Is(err, os.ErrExist) && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.SyncDirectory(t.getBacklogPath("")), durable.SyncDirectory(t.WALDirectory))
}

// restoreBacklogSegment undoes RetainBacklog for the segment name on a new primary, and reports whether it was retained.
func (t *Tracker) restoreBacklogSegment(name string) (isRestored bool, err error) {
	if !files.IsPresent(t.getBacklogPath(name)) {
		return false, nil
	}
	if err := files.RemoveIfPresent(t.getStatusPath(name + doneSuffix)); err != nil {
		return false, err
	}
	// If pg_wal still has the segment, both links stay.
	return true, os.Rename(t.getBacklogPath(name), filepath.Join(t.WALDirectory, name))
}

// removeArchivedBacklogLocked leaves what it fails on to the next advance of the position.
func (t *Tracker) removeArchivedBacklogLocked() {
	entries, err := os.ReadDir(t.getBacklogPath(""))
	if err != nil {
		return
	}
	log, err := t.OpenLog()
	if err != nil {
		return
	}
	for _, entry := range entries {
		if segment, isSegment := pgdata.ParseSegmentName(entry.Name(), log.SegmentSize); isSegment && segment.EndsBefore(t.position, log.SegmentSize) {
			_ = os.Remove(t.getBacklogPath(entry.Name()))
		}
	}
	// This succeeds once the directory is empty.
	_ = os.Remove(t.getBacklogPath(""))
}

// PreserveReadyFiles returns a function that undoes pg_rewind's removal of the status files of those segments that await the
// archiver. With archive_mode=always no successor archives them. ReleaseBacklog handles the other modes afterwards.
func (t *Tracker) PreserveReadyFiles(segments []pgdata.Segment, segmentSize domain.LSN) (restore func()) {
	// Without a listing, the restartpoint that would remove a segment offers it again.
	ready, _ := t.listReadyFiles()
	return func() {
		for _, segment := range segments {
			if name := segment.FormatName(segmentSize); slices.Contains(ready, name) {
				if err := errors.Join(files.RemoveIfPresent(t.getStatusPath(name+doneSuffix)), os.WriteFile(t.getStatusPath(name+readySuffix), nil, 0o600)); err != nil {
					slog.Warn("a segment is not offered to the archiver after the rewind", "resource", t.Resource, "segment", name, "error", err)
				}
			}
		}
	}
}
