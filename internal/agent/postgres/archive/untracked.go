package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// With archive_mode=always no position is tracked, and no successor takes over a backlog. Each replica therefore keeps its
// own through a rewind or a copy.

func (t *Tracker) getUntrackedPath(name string) string {
	return filepath.Join(t.WALDirectory, "siteshift_unarchived", name)
}

// listUntrackedBacklog returns the files that await the archiver, unless a position is tracked. A damaged directory has
// none, so that it can be repaired.
func (t *Tracker) listUntrackedBacklog() ([]string, error) {
	if archived, err := t.MergePosition(domain.Position{}); archived != (domain.Position{}) || pgdata.IsTransient(err) {
		return nil, pgdata.SelectTransient(err)
	}
	names, err := t.listReadyFiles()
	return names, pgdata.SelectTransient(err)
}

func (t *Tracker) getBacklogNotePath() string {
	return pgdata.GetNotePath(filepath.Dir(t.WALDirectory), "backlog")
}

// NoteUntrackedBacklog records the last unarchived segment that the agent's own server has completed. No later start rewrites it.
// An older note only retains less, so the file is overwritten in place without a sync, and a failure is left to the next call.
func (t *Tracker) NoteUntrackedBacklog() {
	names, err := t.listUntrackedBacklog()
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != "" })
	if err != nil || len(names) == 0 {
		return
	}
	if file, err := os.OpenFile(t.getBacklogNotePath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.WriteString(slices.Max(names))
		_ = file.Close()
	}
}

// DiscardUntrackedBacklog withdraws the files that a second primary of minTimeline may have written since NoteUntrackedBacklog.
func (t *Tracker) DiscardUntrackedBacklog(minTimeline domain.Timeline) (err error) {
	lastNotedName, noteErr := files.ReadIfPresent(t.getBacklogNotePath())
	names, listErr := t.listUntrackedBacklog()
	if err := pgdata.SelectTransient(noteErr, listErr); err != nil {
		return err
	}
	for _, name := range names {
		if name >= fmt.Sprintf("%08X", uint64(minTimeline)) && name > lastNotedName {
			slog.Error(gapMessage, "resource", t.Resource, "file", name)
			err = errors.Join(err, files.RemoveIfPresent(t.getStatusPath(name+readySuffix)))
		}
	}
	return err
}

// RetainUntrackedBacklog links a stopped server's unarchived files into a directory that a rewind or a copy preserves.
func (t *Tracker) RetainUntrackedBacklog() error {
	names, err := t.listUntrackedBacklog()
	if err != nil || len(names) == 0 {
		return err
	}
	if err := os.MkdirAll(t.getUntrackedPath(""), 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Link(filepath.Join(t.WALDirectory, name), t.getUntrackedPath(name)); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.SyncDirectory(t.getUntrackedPath("")), durable.SyncDirectory(t.WALDirectory))
}

// RestoreUntrackedBacklog offers the retained files that belong to the history of a stopped server whose log ends at end, and removes the others.
func (t *Tracker) RestoreUntrackedBacklog(end domain.Position) error {
	entries, listError := os.ReadDir(t.getUntrackedPath(""))
	if errors.Is(listError, fs.ErrNotExist) {
		return nil
	}
	retained, openError := t.OpenLog()
	ancestors, err := pgdata.ReadHistory(t.WALDirectory, end.Timeline)
	if err := errors.Join(listError, openError, err); err != nil {
		return err
	}
	retained.Directory = t.getUntrackedPath("")
	isInHistory := func(name string) bool {
		segment, isSegment := pgdata.ParseSegmentName(name, retained.SegmentSize)
		if !isSegment {
			return filepath.Ext(name) == ".history" && name <= pgdata.GetHistoryPath("", end.Timeline)
		}
		// After a failure of this function, the server may have archived and recycled a linked segment.
		return append(ancestors, end).ContainsPosition(domain.Position{Timeline: segment.Timeline, LSN: segment.Start + retained.SegmentSize}) && retained.HasSegment(segment)
	}
	for _, entry := range entries {
		name := entry.Name()
		if !isInHistory(name) {
			continue
		}
		if err := os.Link(t.getUntrackedPath(name), filepath.Join(t.WALDirectory, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := t.markReady(name); err != nil {
			return err
		}
	}
	if err := errors.Join(durable.SyncDirectory(t.WALDirectory), durable.SyncDirectory(t.getStatusPath(""))); err != nil {
		return err
	}
	return os.RemoveAll(retained.Directory)
}
