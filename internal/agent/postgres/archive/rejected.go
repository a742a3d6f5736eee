package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// An archive_command may give the same answer for a file that the archive has and for a failure. A file that it keeps rejecting
// therefore becomes unconfirmed: the archived position passes it, and each primary offers a retained copy until there is proof.

const (
	retainedDirectoryName = "siteshift_unconfirmed"
	// maxUnconfirmedCount limits the retained copies. A further rejected file holds back the archived position instead.
	maxUnconfirmedCount = 64
	// restoreTimeout limits one run of restore_command.
	restoreTimeout = 30 * time.Second
)

func (t *Tracker) getRetainedPath(name string) string {
	return filepath.Join(t.WALDirectory, retainedDirectoryName, filepath.Base(name))
}

// ReadRetainedChunk returns a part of the retained copy of the file name, or nothing if there is no copy.
func (t *Tracker) ReadRetainedChunk(name string, offset domain.LSN) ([]byte, error) {
	const chunkSize = 1 << 20
	file, err := os.Open(t.getRetainedPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.Open(t.getBacklogPath(filepath.Base(name)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, int64(offset), chunkSize))
}

// restoreFile returns what the archive has under name, if restore_command can tell.
func (t *Takeover) restoreFile(ctx context.Context, name string) (content []byte, isFound bool) {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	content, isFound, err := t.readArchivedFile(ctx, name)
	return content, isFound && err == nil
}

// resolveRejection confirms the withdrawn file name if the archive has the same content, and otherwise makes it unconfirmed.
func (t *Takeover) resolveRejection(ctx context.Context, name string) error {
	tracker := t.tracker
	content, err := os.ReadFile(filepath.Join(tracker.WALDirectory, name))
	if err != nil {
		return err
	}
	if archived, isFound := t.restoreFile(ctx, name); isFound && bytes.Equal(archived, content) {
		return errors.Join(tracker.markDone(name), t.confirmFile(name))
	} else if isFound {
		slog.Error("the WAL archive has another file of this name; remove it there, or take a new base backup", "resource", tracker.Resource, "file", name)
	}
	isListed := slices.Contains(t.unconfirmed, name)
	if !isListed && len(t.unconfirmed) >= maxUnconfirmedCount {
		return nil
	}
	if path := tracker.getRetainedPath(name); !files.IsPresent(path) {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, content), durable.SyncDirectory(tracker.WALDirectory)); err != nil {
			return err
		}
	}
	if !isListed {
		slog.Warn("the archive rejects a file that it may already have", "resource", tracker.Resource, "file", name, "copy", tracker.getRetainedPath(name))
		t.unconfirmed = append(t.unconfirmed, name)
	}
	t.inherited[name].isOffered = false
	return tracker.markDone(name)
}

// markDone lets a checkpoint remove the file name.
func (t *Tracker) markDone(name string) error {
	return os.WriteFile(t.getStatusPath(name+doneSuffix), nil, 0o600)
}

func (t *Takeover) confirmFile(name string) error {
	delete(t.inherited, name)
	t.removeUnconfirmed(name)
	return files.RemoveIfPresent(t.tracker.getRetainedPath(name))
}

func (t *Takeover) removeUnconfirmed(name string) {
	t.unconfirmed = slices.DeleteFunc(t.unconfirmed, func(listed string) bool { return listed == name })
}
