package instance

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// getPreservedPath returns the directory that holds one directory for each call of PreserveForeignFiles.
func (i *Instance) getPreservedPath() string { return filepath.Clean(i.DataDirectory) + ".preserved" }

// PreserveForeignFiles moves the files that are not the server's, such as logs and dumps, out of the way of a
// copy. No other replica may have them.
func (i *Instance) PreserveForeignFiles(includesWALDirectory bool) error {
	names, err := i.listForeignEntries(".")
	if err != nil {
		return err
	}
	return i.preserveEntries(slices.DeleteFunc(names, func(name string) bool {
		return filepath.Dir(name) == walDirectoryName && !includesWALDirectory || i.isInLinkedLocation(name)
	}))
}

// PreserveFilesFromRewind is PreserveForeignFiles for pg_rewind, which also empties the locations of the tablespaces. It fails
// if one has the directory of another major version, whose server may be running.
func (i *Instance) PreserveFilesFromRewind() error {
	names, listErr := i.listForeignEntries(".")
	version, versionErr := pgdata.ReadMajorVersion(i.DataDirectory)
	paths, err := files.Glob(i.DataDirectory, tablespaceLinksName+"/*/PG_*")
	if err := errors.Join(listErr, versionErr, err); err != nil {
		return err
	}
	for _, path := range paths {
		if pgdata.IsStorageDirectory(path) && !strings.HasPrefix(filepath.Base(path), pgdata.FormatTablespacePrefix(version)) {
			return fmt.Errorf("a rewind would erase %s, so the replica needs a copy", path)
		}
	}
	return i.preserveEntries(names)
}

// HasPreservedWAL reports whether the file name of a subdirectory of pg_wal may await RestoreForeignFiles.
func (i *Instance) HasPreservedWAL(name string) bool {
	// A name that is no valid pattern matches nothing.
	paths, err := files.Glob(i.getPreservedPath(), "*/"+walDirectoryName+"/*/"+filepath.Base(name))
	return len(paths) > 0 || pgdata.IsTransient(err)
}

// isInLinkedLocation reports whether name is directly in the location of a tablespace outside the data directory.
func (i *Instance) isInLinkedLocation(name string) bool {
	_, err := os.Readlink(filepath.Join(i.DataDirectory, filepath.Dir(name)))
	return err == nil && filepath.Dir(filepath.Dir(name)) == tablespaceLinksName
}

// listForeignEntries takes and returns paths relative to the data directory.
func (i *Instance) listForeignEntries(directory string) (names []string, err error) {
	entries, err := listEntries(filepath.Join(i.DataDirectory, directory))
	for _, entry := range entries {
		name := filepath.Join(directory, entry.Name())
		isSearched := name == walDirectoryName || pgdata.IsStorageDirectory(name)
		if pgdata.IsForeignEntry(name) || isSearched && entry.Type().IsRegular() {
			names = append(names, name)
		} else if isSearched {
			nested, nestedErr := i.listForeignEntries(name)
			names, err = append(names, nested...), errors.Join(err, nestedErr)
		}
	}
	return names, err
}

func (i *Instance) preserveEntries(names []string) error {
	// Both a rewind and a copy may create the link of a tablespace.
	err := i.AllowNewTablespaces()
	root := filepath.Join(i.getPreservedPath(), time.Now().UTC().Format("20060102T150405.000000000"))
	for _, name := range names {
		if err == nil {
			err = moveEntry(filepath.Join(i.DataDirectory, name), filepath.Join(root, name))
		}
	}
	return err
}

// RestoreForeignFiles undoes PreserveForeignFiles. Where the upstream has supplied another file of the same
// name, it keeps the replica's own beside the data directory. A failure loses nothing, and must not keep the server from starting.
func (i *Instance) RestoreForeignFiles() {
	entries, err := listEntries(i.getPreservedPath())
	for _, entry := range entries {
		root := filepath.Join(i.getPreservedPath(), entry.Name())
		isMerged, mergeErr := i.mergeEntry(root, ".")
		if keptPath := i.getPreservedPath() + "-" + entry.Name(); !isMerged && mergeErr == nil {
			slog.Warn("the upstream's files have replaced some of the replica's own, which are kept", "resource", i.Resource.Name, "directory", keptPath)
			mergeErr = os.Rename(root, keptPath)
		}
		err = errors.Join(err, mergeErr)
	}
	if len(entries) > 0 && err == nil {
		err = os.Remove(i.getPreservedPath())
	}
	if err != nil {
		slog.Warn("some files are not back in the data directory", "resource", i.Resource.Name, "directory", i.getPreservedPath(), "error", err)
	}
}

func moveEntry(source, destination string) error {
	if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
		return err
	}
	err := os.Rename(source, destination)
	if errors.Is(err, syscall.EXDEV) {
		// The directory is a mount point. A move that is cancelled would start again from its beginning.
		if _, err = runProgram(context.Background(), "mv", "--", source, destination); err == nil {
			syscall.Sync()
		}
	}
	return errors.Join(err, durable.SyncDirectory(filepath.Dir(destination)))
}

// mergeEntry moves from name below root what the data directory lacks, and reports whether nothing is left.
func (i *Instance) mergeEntry(root, name string) (isMerged bool, err error) {
	source, destination := filepath.Join(root, name), filepath.Join(i.DataDirectory, name)
	existing, err := os.Stat(destination)
	info, sourceErr := os.Lstat(source)
	switch {
	case errors.Is(err, fs.ErrNotExist) && sourceErr == nil && info.IsDir() && pgdata.IsStorageDirectory(name):
		// The database or the tablespace is gone, and the server would not start with a directory in place of the latter's link.
		return false, nil
	case errors.Is(err, fs.ErrNotExist):
		return true, moveEntry(source, destination)
	case err != nil || sourceErr != nil:
		return false, errors.Join(err, sourceErr)
	case info.IsDir() && existing.IsDir():
		var entries []fs.DirEntry
		entries, err = os.ReadDir(source)
		isMerged = true
		for _, entry := range entries {
			isEntryMerged, entryErr := i.mergeEntry(root, filepath.Join(name, entry.Name()))
			isMerged, err = isMerged && isEntryMerged, errors.Join(err, entryErr)
		}
	case info.Mode().IsRegular() && existing.Mode().IsRegular():
		// An earlier copy has supplied the same file, or the start of it.
		sourceHash, sourceErr := hashPrefix(source, info.Size())
		existingHash, existingErr := hashPrefix(destination, info.Size())
		isMerged, err = bytes.Equal(sourceHash, existingHash), errors.Join(sourceErr, existingErr)
	}
	if !isMerged || err != nil {
		return false, err
	}
	return true, os.Remove(source)
}

// hashPrefix returns the hash of at most size bytes at the start of the file at path.
func hashPrefix(path string, size int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, io.LimitReader(file, size))
	return hash.Sum(nil), err
}
