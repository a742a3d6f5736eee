// Package durable changes files so that the change survives a power loss.
package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// WriteFile replaces the file at path, with mode 0600. After a crash the file has either its
// previous content or content.
func WriteFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)), renameio.IgnoreUmask()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creation, renaming and removal of the files in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CheckFreeSpace returns an error if the disk of directory is read-only, or too full for a server to start on.
func CheckFreeSpace(directory string) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return fmt.Errorf("statfs %s: %w", directory, err)
	}
	return checkFilesystem(directory, filesystem)
}

func checkFilesystem(directory string, filesystem unix.Statfs_t) error {
	const minFreeSpace, minFreeInodeCount = 256 << 20, 1000
	if freeSpace := filesystem.Bavail * uint64(filesystem.Bsize); freeSpace < minFreeSpace {
		return fmt.Errorf("the disk of %s has %d bytes free, expected at least %d", directory, freeSpace, minFreeSpace)
	}
	// A file system that allocates inodes on demand reports a total of 0.
	if filesystem.Files > 0 && filesystem.Ffree < minFreeInodeCount {
		return fmt.Errorf("the disk of %s has %d inodes free, expected at least %d", directory, filesystem.Ffree, minFreeInodeCount)
	}
	if filesystem.Flags&unix.ST_RDONLY != 0 {
		return fmt.Errorf("the disk of %s is mounted read-only", directory)
	}
	return nil
}
