package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// Only a primary keeps WAL for the archiver. After a long outage of the archive it has the only copy of the older segments,
// and its first restartpoint, rewind or copy would remove them before the next primary has fetched them.

const backlogDirectoryName = "siteshift_backlog"

func (t *Tracker) getBacklogPath(name string) string {
	return filepath.Join(t.WALDirectory, backlogDirectoryName, name)
}

// RetainBacklog moves a stopped server's unarchived segments from before its last checkpoint out of its reach.
func (t *Tracker) RetainBacklog() error {
	// The newest ones stay in pg_wal too, for a lagging standby or a rewind.
	const copiedCount = 4
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A log that cannot be read has nothing to retain.
	names, _ := t.listReadyFiles()
	log, _ := t.OpenLog()
	control, _ := pgdata.ReadControlFile(filepath.Dir(t.WALDirectory))
	if log.SegmentSize == 0 {
		return nil
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		segment, isSegment := pgdata.ParseSegmentName(name, log.SegmentSize)
		return !isSegment || segment.Start+log.SegmentSize > control.RedoLSN || !files.IsPresent(log.GetPath(segment))
	})
	for index, name := range names {
		source := filepath.Join(t.WALDirectory, name)
		err := os.MkdirAll(t.getBacklogPath(""), 0o700)
		if err == nil && index < len(names)-copiedCount {
			err = os.Rename(source, t.getBacklogPath(name))
		} else if err == nil {
			err = copySegment(source, t.getBacklogPath(name))
		}
		if err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return errors.Join(durable.SyncDirectory(t.getBacklogPath("")), durable.SyncDirectory(t.WALDirectory))
}

// copySegment moves source instead if the disk has no room, as after a backlog that has filled it.
func copySegment(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil || durable.CheckFreeSpace(filepath.Dir(destination)) != nil || durable.WriteFile(destination, content) != nil {
		return os.Rename(source, destination)
	}
	return nil
}

// restoreBacklogSegment undoes RetainBacklog for the segment name on a new primary, and reports whether it was retained.
func (t *Tracker) restoreBacklogSegment(name string) (isRestored bool, err error) {
	if !files.IsPresent(t.getBacklogPath(name)) {
		return false, nil
	}
	if err := files.RemoveIfPresent(t.getStatusPath(name + doneSuffix)); err != nil {
		return false, err
	}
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
