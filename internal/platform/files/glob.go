package files

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Glob is fs.Glob below root, but returns the errors of the directories that exist and cannot be read.
func Glob(root, pattern string) ([]string, error) {
	system := &errorRecordingFS{FS: os.DirFS(root)}
	names, err := fs.Glob(system, pattern)
	return names, errors.Join(err, system.err)
}

type errorRecordingFS struct {
	fs.FS
	err error
}

func (f *errorRecordingFS) recordError(err error) error {
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		f.err = errors.Join(f.err, err)
	}
	return err
}

func (f *errorRecordingFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return entries, f.recordError(err)
}

func (f *errorRecordingFS) Stat(name string) (fs.FileInfo, error) {
	info, err := fs.Stat(f.FS, name)
	return info, f.recordError(err)
}

// ListIfPresent is os.ReadDir without an error for an absent directory.
func ListIfPresent(directory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}
