package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// DataKeeper is an engine whose data is not simply the content of its data directory. Any other gets SetAsideDirectory.
type DataKeeper interface {
	// SetAsideData follows Reset. It moves the data to the directory destination, and leaves the replica empty. It must
	// complete an earlier call with the same destination that was interrupted.
	SetAsideData(ctx context.Context, destination string) error
}

// UnloggedTableFinder is an engine that has tables whose rows are not replicated.
type UnloggedTableFinder interface {
	// HasUnloggedTables also works on a standby, and on a stopped server.
	HasUnloggedTables() (bool, error)
}

// ReserveSetAsidePath returns the destination for SetAsideData, which takes an existing one for its own interrupted call and erases
// the replica. The result is that of the interrupted call, or else the first of path, path.2 and so on that does not exist.
func (f *ManagementFile) ReserveSetAsidePath(path string) (string, error) {
	if reserved := f.Get().SetAsidePath; reserved != "" {
		return reserved, nil
	}
	for number, candidate := 2, path; ; number++ {
		if _, err := os.Lstat(candidate); errors.Is(err, fs.ErrNotExist) {
			return candidate, f.Update(func(m *Management) { m.SetAsidePath = candidate })
		} else if err != nil {
			return "", err
		}
		candidate = fmt.Sprintf("%s.%d", path, number)
	}
}

// MajorityTracker is an engine that does not pass its standbys' acknowledgements to Downstreams, which implements it otherwise.
type MajorityTracker interface {
	// GetMajorityPosition returns the end of the log that a standby of this site has flushed. It does not block.
	GetMajorityPosition() domain.Position
	// AwaitMajorityAfter returns that position once it differs from previous or ctx has ended, provided that this replica has flushed it too.
	AwaitMajorityAfter(ctx context.Context, previous domain.Position) domain.Position
}

// GetMajorityPosition implements MajorityTracker.
func (d *Downstreams) GetMajorityPosition() domain.Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.majorityLSN == 0 {
		return domain.Position{}
	}
	return domain.Position{Timeline: d.timeline, LSN: d.majorityLSN}
}

// AwaitMajorityAfter implements MajorityTracker. A standby is sent only what its upstream has flushed.
func (d *Downstreams) AwaitMajorityAfter(ctx context.Context, previous domain.Position) domain.Position {
	if d.GetMajorityPosition() == previous {
		_ = d.WaitForMajority(ctx, previous.LSN+1) // The result shows whether ctx has ended.
	}
	return d.GetMajorityPosition()
}

// SetAsideDirectory is DataKeeper.SetAsideData for an engine that has all its files in directory, which may be a mount point.
// The entries called keptNames stay there too.
func SetAsideDirectory(ctx context.Context, directory, destination string, keptNames ...string) error {
	const recoveryDirectoryName = "lost+found"
	err := LinkFiles(ctx, directory, destination, func(visit FileVisitor) error {
		return fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, err error) error {
			if name == recoveryDirectoryName {
				return fs.SkipDir
			}
			info, statErr := os.Stat(filepath.Join(directory, name))
			if err != nil || statErr != nil || !info.IsDir() && !info.Mode().IsRegular() {
				return ignoreMissing(errors.Join(err, statErr))
			}
			return visit(name, info)
		})
	})
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != recoveryDirectoryName && !slices.Contains(keptNames, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return ignoreMissing(errors.Join(err, durable.SyncDirectory(directory)))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// FileVisitor is called with each directory and regular file of a server, parents first. name is relative to the data directory.
type FileVisitor = func(name string, info fs.FileInfo) error

// LinkFiles durably creates destination with the files of directory that walk visits, unless it exists. It uses hard links, and
// copies only what lies on another file system, so the caller must remove the originals before a server runs on them.
func LinkFiles(ctx context.Context, directory, destination string, walk func(FileVisitor) error) error {
	if files.IsPresent(destination) {
		return nil
	}
	partial := destination + ".partial"
	if err := errors.Join(os.RemoveAll(partial), os.MkdirAll(partial, 0o700)); err != nil {
		return err
	}
	directories := []string{partial}
	err := walk(func(name string, info fs.FileInfo) error {
		source, target := filepath.Join(directory, name), filepath.Join(partial, name)
		switch {
		case info.IsDir():
			directories = append(directories, target)
			return os.MkdirAll(target, 0o700)
		case ctx.Err() != nil:
			return ctx.Err()
		}
		// A hard link to a symbolic link would not keep the content.
		if resolved, err := filepath.EvalSymlinks(source); err == nil && os.Link(resolved, target) == nil {
			return nil
		}
		return durable.CopyFile(source, target)
	})
	for _, path := range directories {
		err = errors.Join(err, durable.SyncDirectory(path))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(partial))
	}
	return errors.Join(os.Rename(partial, destination), durable.SyncDirectory(filepath.Dir(destination)))
}
