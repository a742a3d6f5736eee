package instance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	tablespaceLinksName = "pg_tblspc"
	walDirectoryName    = "pg_wal"
)

// ClearDataDirectory prepares the replica for a copy of systemID. It deletes the replica's files in the data
// directory, the WAL directory and the tablespaces, and keeps the links to the latter two, so that
// the copy has this host's layout. It links pg_wal to the inventory's wal_directory.
func (i *Instance) ClearDataDirectory(systemID uint64) error {
	linksDirectory := filepath.Join(i.DataDirectory, tablespaceLinksName)
	version, err := pgdata.ReadMajorVersion(i.DataDirectory)
	if err != nil {
		// An earlier call has removed the file. Without a version, the prefix matches nothing.
		version, _ = i.ReadMajorVersion(context.Background())
	}
	versionPrefix := pgdata.FormatTablespacePrefix(version)
	if err := i.CheckReplaceable(systemID); err != nil {
		return err
	}
	// A linked WAL directory keeps its foreign files in place.
	_, linkErr := os.Readlink(i.WALDirectory)
	if err := i.PreserveForeignFiles(linkErr != nil); err != nil {
		return err
	}
	sharedNames, err := i.ListSharedTablespaces()
	if err != nil {
		return err
	}
	err = removeEntries(linksDirectory, func(entry fs.DirEntry) (bool, error) {
		// The files of a shared tablespace are another replica's too, so only its link is removed.
		if entry.Type() != fs.ModeSymlink || slices.Contains(sharedNames, filepath.Join(tablespaceLinksName, entry.Name())) {
			return true, nil
		}
		return false, removeEntries(filepath.Join(linksDirectory, entry.Name()), func(entry fs.DirEntry) (bool, error) {
			return strings.HasPrefix(entry.Name(), versionPrefix), nil
		})
	})
	if err != nil {
		return err
	}
	err = removeEntries(i.DataDirectory, func(entry fs.DirEntry) (bool, error) {
		isWALLink := entry.Name() == walDirectoryName && entry.Type() == fs.ModeSymlink && i.Replica.WALDirectory == ""
		return entry.Name() != tablespaceLinksName && !isWALLink, nil
	})
	if err == nil && i.Replica.WALDirectory != "" {
		err = linkDirectory(i.WALDirectory, i.Replica.WALDirectory)
	}
	if err != nil {
		return err
	}
	return removeEntries(i.WALDirectory, func(entry fs.DirEntry) (bool, error) {
		return !pgdata.IsForeignEntry(filepath.Join(walDirectoryName, entry.Name())), nil
	})
}

// CheckReplaceable returns an error if the replica's directories hold the data of another system than systemID.
func (i *Instance) CheckReplaceable(systemID uint64) error {
	if control, err := pgdata.ReadControlFile(i.DataDirectory); err == nil && control.SystemID != systemID {
		return DescribeForeignData(i.DataDirectory, control.SystemID, systemID)
	}
	return i.checkWALDirectory(systemID)
}

// DescribeForeignData returns the error for the data of systemID at path.
func DescribeForeignData(path string, systemID, expected uint64) error {
	return fmt.Errorf("%w: %s has system identifier %d, expected %d", engine.ErrNeedsOperator, path, systemID, expected)
}

// checkWALDirectory returns an error if a copy would erase the WAL of another system. A wal_directory that pg_wal does
// not link to must be empty, or be the pg_wal of this resource that a lost data disk leaves behind.
func (i *Instance) checkWALDirectory(systemID uint64) error {
	if _, err := countOwnSegments(i.WALDirectory, systemID); err != nil {
		return err
	}
	directory := i.Replica.WALDirectory
	if target, _ := os.Readlink(i.WALDirectory); directory == "" || filepath.Clean(target) == filepath.Clean(directory) {
		return nil
	}
	segmentCount, countErr := countOwnSegments(directory, systemID)
	entries, err := listEntries(directory)
	if err := cmp.Or(countErr, err); err != nil {
		return err
	}
	// A WAL archive has segments too, but not this directory.
	if isOwn := segmentCount > 0 && files.IsPresent(filepath.Join(directory, "archive_status")); len(entries) > 0 && !isOwn {
		return fmt.Errorf("%w: wal_directory %s holds %s, and is not the pg_wal of this resource; empty it", engine.ErrNeedsOperator, directory, entries[0].Name())
	}
	return nil
}

// countOwnSegments returns an error if directory holds a segment of another system than systemID.
func countOwnSegments(directory string, systemID uint64) (count int, err error) {
	entries, err := listEntries(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		switch id, readErr := pgdata.ReadSegmentSystemID(path); {
		case readErr != nil:
			return 0, readErr
		case id == 0:
		case id == systemID:
			count++
		default:
			return 0, DescribeForeignData(path, id, systemID)
		}
	}
	return count, err
}

// LinkTablespace creates pg_tblspc/oid for a copy, unless it exists. The tablespace goes below the
// inventory's tablespace_directory or, without one, to upstreamLocation.
func (i *Instance) LinkTablespace(oid uint32, upstreamLocation string) error {
	linkPath := filepath.Join(i.DataDirectory, tablespaceLinksName, fmt.Sprint(oid))
	if location, err := os.Readlink(linkPath); err == nil {
		return os.MkdirAll(location, 0o700)
	}
	location := upstreamLocation
	if i.Replica.TablespaceDirectory != "" {
		location = filepath.Join(i.Replica.TablespaceDirectory, fmt.Sprint(oid))
	}
	// Without a link, only the inventory can show that the files in location belong to this replica.
	err := removeEntries(location, func(entry fs.DirEntry) (bool, error) {
		if i.Replica.TablespaceDirectory == "" {
			return false, fmt.Errorf("%w: tablespace location %s holds %s; empty it or set tablespace_directory", engine.ErrNeedsOperator, location, entry.Name())
		}
		return entry.IsDir() && strings.HasPrefix(entry.Name(), "PG_"), nil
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

// listEntries omits a file system's lost+found. An absent directory has no entries.
func listEntries(directory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "lost+found" }), err
}

// removeEntries removes those results of listEntries that selects accepts.
func removeEntries(directory string, selects func(fs.DirEntry) (bool, error)) error {
	entries, err := listEntries(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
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
