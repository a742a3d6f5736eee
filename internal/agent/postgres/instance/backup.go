package instance

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
)

// GetBackupPath returns the directory that CreateBackup writes.
func (i *Instance) GetBackupPath() string { return filepath.Clean(i.DataDirectory) + ".before-rebuild" }

// CreateBackup kills the server, and copies its files, with its WAL and its tablespaces, to GetBackupPath. It uses at most half
// of the free space, since other replicas may share the disk.
func (i *Instance) CreateBackup(ctx context.Context) error {
	backupPath := i.GetBackupPath()
	var totalSize uint64
	walkErr := i.WalkServerFiles(func(_ string, info fs.FileInfo) error {
		totalSize += uint64(info.Size())
		return ctx.Err()
	})
	removeErr := os.RemoveAll(backupPath)
	space, err := durable.ReadDiskSpace(filepath.Dir(backupPath))
	if err := errors.Join(walkErr, removeErr, err); err != nil {
		return err
	}
	if space.FreeSize < 2*totalSize {
		return fmt.Errorf("the disk of %s has %d MiB free, expected at least %d", backupPath, space.FreeSize>>20, 2*totalSize>>20)
	}
	slog.Warn("backing up the replica before its rebuild, since it may hold the second copy of a saved write", "resource", i.Resource.Name, "path", backupPath)
	i.KillServer()
	directories := []string{filepath.Dir(backupPath)}
	err = i.WalkServerFiles(func(name string, info fs.FileInfo) error {
		if info.IsDir() {
			directories = append(directories, filepath.Join(backupPath, name))
			return os.Mkdir(filepath.Join(backupPath, name), 0o700)
		}
		return errors.Join(ctx.Err(), durable.CopyFile(filepath.Join(i.DataDirectory, name), filepath.Join(backupPath, name)))
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(backupPath))
	}
	for _, directory := range directories {
		err = errors.Join(err, durable.SyncDirectory(directory))
	}
	return err
}

// WalkServerFiles visits the directories and regular files of the server, with its WAL and its tablespaces.
func (i *Instance) WalkServerFiles(visit func(name string, info fs.FileInfo) error) error {
	return i.walkServerFiles(".", visit)
}

// walkServerFiles visits the directories and regular files of the server from name on, parents first. It follows links.
func (i *Instance) walkServerFiles(name string, visit func(name string, info fs.FileInfo) error) error {
	path := filepath.Join(i.DataDirectory, name)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return visit(name, info)
	case !info.IsDir():
		return nil
	}
	entries, err := listEntries(path)
	err = errors.Join(err, visit(name, info))
	for _, entry := range entries {
		if child := filepath.Join(name, entry.Name()); err == nil && !pgdata.IsForeignEntry(child) {
			err = i.walkServerFiles(child, visit)
		}
	}
	return err
}
