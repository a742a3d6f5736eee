package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/durable"
)

const tablespaceLinksName = "pg_tblspc"

// clearDataDirectory prepares the replica for a copy. It deletes the replica's files in the data
// directory, the WAL directory and the tablespaces, and keeps the links to the latter two, so that
// the copy has this host's layout. It links pg_wal to the inventory's wal_directory.
func (e *Engine) clearDataDirectory() error {
	linksDirectory := filepath.Join(e.dataDirectory, tablespaceLinksName)
	// Servers of several major versions may share a tablespace location.
	content, err := os.ReadFile(filepath.Join(e.dataDirectory, "PG_VERSION"))
	version := strings.TrimSpace(string(content))
	if err != nil {
		// An earlier call has removed the file. Without a version, the prefix matches nothing.
		version, _ = e.readMajorVersion(context.Background())
	}
	versionPrefix := "PG_" + version + "_"
	if err := e.checkWALDirectory(); err != nil {
		return err
	}
	err = removeEntries(linksDirectory, func(entry fs.DirEntry) (bool, error) {
		if entry.Type() != fs.ModeSymlink {
			return true, nil
		}
		return false, removeEntries(filepath.Join(linksDirectory, entry.Name()), func(entry fs.DirEntry) (bool, error) {
			return strings.HasPrefix(entry.Name(), versionPrefix), nil
		})
	})
	if err != nil {
		return err
	}
	err = removeEntries(e.dataDirectory, func(entry fs.DirEntry) (bool, error) {
		isWALLink := entry.Name() == "pg_wal" && entry.Type() == fs.ModeSymlink && e.Replica.WALDirectory == ""
		return entry.Name() != tablespaceLinksName && !isWALLink, nil
	})
	if err == nil && e.Replica.WALDirectory != "" {
		err = linkDirectory(e.walDirectory, e.Replica.WALDirectory)
	}
	if err != nil {
		return err
	}
	return removeEntries(e.walDirectory, func(fs.DirEntry) (bool, error) { return true, nil })
}

// checkWALDirectory returns an error if the inventory's wal_directory holds anything but this
// resource's WAL, which a lost data disk leaves behind.
func (e *Engine) checkWALDirectory() error {
	directory := e.Replica.WALDirectory
	if target, _ := os.Readlink(e.walDirectory); directory == "" || filepath.Clean(target) == filepath.Clean(directory) {
		return nil
	}
	entries, _ := os.ReadDir(directory)
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "lost+found" })
	segments, segmentSize, _ := listSegments(directory)
	isOwn := slices.ContainsFunc(segments, func(segment segmentFile) bool {
		reader := walReader{directory: directory, timeline: segment.timeline, segmentSize: segmentSize}
		defer reader.closeFile()
		return reader.loadPage(segment.start) && binary.NativeEndian.Uint64(reader.page[pageHeaderSize:]) == e.upstreamSystemID
	})
	if len(entries) > 0 && !isOwn {
		return fmt.Errorf("%w: wal_directory %s holds %s, and no WAL of this resource; empty it", engine.ErrNeedsOperator, directory, entries[0].Name())
	}
	return nil
}

// linkTablespace creates pg_tblspc/oid for a copy, unless it exists. The tablespace goes below the
// inventory's tablespace_directory or, without one, to upstreamLocation.
func (e *Engine) linkTablespace(oid uint32, upstreamLocation string) error {
	linkPath := filepath.Join(e.dataDirectory, tablespaceLinksName, fmt.Sprint(oid))
	if location, err := os.Readlink(linkPath); err == nil {
		return os.MkdirAll(location, 0o700)
	}
	location := upstreamLocation
	if e.Replica.TablespaceDirectory != "" {
		location = filepath.Join(e.Replica.TablespaceDirectory, fmt.Sprint(oid))
	}
	// Without a link, only the inventory can show that the files in location belong to this replica.
	err := removeEntries(location, func(entry fs.DirEntry) (bool, error) {
		if e.Replica.TablespaceDirectory == "" {
			return false, fmt.Errorf("%w: tablespace location %s holds %s; empty it or set tablespace_directory", engine.ErrNeedsOperator, location, entry.Name())
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return linkDirectory(linkPath, location)
}

func linkDirectory(linkPath, target string) error {
	parent := filepath.Dir(linkPath)
	if err := errors.Join(os.MkdirAll(target, 0o700), os.MkdirAll(parent, 0o700)); err != nil {
		return err
	}
	return errors.Join(os.Symlink(target, linkPath), durable.SyncDirectory(parent))
}

// removeEntries removes the entries of directory that selects accepts, except a file system's
// lost+found. An absent directory has no entries.
func removeEntries(directory string, selects func(fs.DirEntry) (bool, error)) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == "lost+found" {
			continue
		}
		isSelected, err := selects(entry)
		if isSelected && err == nil {
			err = os.RemoveAll(filepath.Join(directory, entry.Name()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
