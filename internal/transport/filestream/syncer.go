package filestream

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The writer waits for a running sync that is this old, or has this much queued behind it. That bounds
	// what a crash loses, both in bytes and in time on the link.
	maxSyncAge           = 250 * time.Millisecond
	maxUnsyncedBytes     = 64 << 20
	maxUnsyncedFileCount = 1024
	maxConcurrentSyncs   = 16
)

// Syncer writes files below one directory, and syncs them in the background. Only one goroutine may
// call its methods.
type Syncer[Progress any] struct {
	directory string
	save      func(Progress) error
	file      *os.File
	// unsynced holds the files and directories that have changed since the running sync began.
	unsynced      map[string]struct{}
	unsyncedBytes int
	// progress is the latest value that no sync has taken, or nil.
	progress *Progress
	// running receives the result of the running sync. It is nil if there is none.
	running       chan error
	syncStartTime time.Time
	err           error
}

// NewSyncer returns a syncer that calls save with progress values whose preceding writes are durable.
func NewSyncer[Progress any](directory string, save func(Progress) error) *Syncer[Progress] {
	return &Syncer[Progress]{directory: directory, save: save, unsynced: map[string]struct{}{}}
}

// CreateDirectory creates the directory at the relative path name, unless it exists.
func (s *Syncer[Progress]) CreateDirectory(name string) error {
	path := filepath.Join(s.directory, name)
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	s.unsynced[path], s.unsynced[filepath.Dir(path)] = struct{}{}, struct{}{}
	return nil
}

// WriteAt writes data into the file at the relative path name, and extends it to at least minSize.
// Offset 0 creates the file or replaces its content. Any other offset needs the bytes before it.
func (s *Syncer[Progress]) WriteAt(name string, offset int64, data []byte, minSize int64) error {
	path := filepath.Join(s.directory, name)
	if s.file == nil || s.file.Name() != path || offset == 0 {
		if err := s.openFile(path, offset, minSize); err != nil {
			return err
		}
	}
	s.unsynced[path] = struct{}{}
	s.unsyncedBytes += len(data)
	_, err := s.file.WriteAt(data, offset)
	return err
}

func (s *Syncer[Progress]) openFile(path string, offset, minSize int64) (err error) {
	if err := s.closeFile(); err != nil {
		return err
	}
	flags := os.O_WRONLY
	if offset == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
		s.unsynced[filepath.Dir(path)] = struct{}{}
	}
	s.file, err = os.OpenFile(path, flags, 0o600)
	if err != nil || offset > 0 || minSize == 0 {
		return err
	}
	return s.file.Truncate(minSize)
}

func (s *Syncer[Progress]) closeFile() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

// MarkProgress has progress saved once everything that was written before is durable. A later value
// may replace it. It returns the error of an earlier sync.
func (s *Syncer[Progress]) MarkProgress(progress Progress) error {
	s.progress = &progress
	if len(s.running) > 0 || time.Since(s.syncStartTime) >= maxSyncAge || s.unsyncedBytes >= maxUnsyncedBytes || len(s.unsynced) >= maxUnsyncedFileCount {
		s.waitForSync()
	}
	s.startSync()
	return s.err
}

// Close returns once the last marked progress is saved.
func (s *Syncer[Progress]) Close() error {
	s.waitForSync()
	s.startSync()
	s.waitForSync()
	return errors.Join(s.err, s.closeFile())
}

func (s *Syncer[Progress]) waitForSync() {
	if s.running != nil {
		s.err, s.running = <-s.running, nil
	}
}

// startSync starts nothing after a failure, since a second fsync can succeed although data is lost.
func (s *Syncer[Progress]) startSync() {
	if s.running != nil || s.progress == nil || s.err != nil {
		return
	}
	paths, progress, result := s.unsynced, *s.progress, make(chan error, 1)
	s.unsynced, s.unsyncedBytes, s.progress, s.running = map[string]struct{}{}, 0, nil, result
	s.syncStartTime = time.Now()
	go func() {
		err := syncPaths(paths)
		if err == nil {
			err = s.save(progress)
		}
		result <- err
	}()
}

// syncPaths writes all data before the first fsync. Otherwise each fsync would allocate the blocks of its own file, and so
// need its own commit of the file system's journal.
func syncPaths(paths map[string]struct{}) error {
	for _, step := range []func(*os.File) error{startWriteback, waitForWriteback, syncAndEvict} {
		var steps errgroup.Group
		steps.SetLimit(maxConcurrentSyncs)
		for path := range paths {
			steps.Go(func() error {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				defer file.Close()
				return step(file)
			})
		}
		if err := steps.Wait(); err != nil {
			return err
		}
	}
	return nil
}
