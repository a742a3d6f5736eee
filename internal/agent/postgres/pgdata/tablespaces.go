package pgdata

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	tablespaceLinksName = "pg_tblspc"
	// stampFormat names an empty directory by a tablespace's OID and a checkpoint's LSN. One lies in base and one in the tablespace.
	// Backups omit names with this prefix, and DROP TABLESPACE removes empty directories.
	stampPrefix = "pgsql_tmp.siteshift-"
	stampFormat = stampPrefix + "%s-%016X"
	// stampAttributeName repeats the stamp on the tablespace's directory, where a DROP TABLESPACE that fails or is replayed does not remove it.
	// It does not replace the stamp, since a file copy may omit it.
	stampAttributeName = "user.siteshift.stamp"
)

// Tablespaces tells for each link in pg_tblspc whether its target holds the server's directory, and that is no older than the
// last stamp. PostgreSQL starts on a replaced, unmounted or old disk, and fails or answers wrongly only when a table there is read.
type Tablespaces map[string]bool

// tablespace is the target of one link. Each field is empty if what it names is absent.
type tablespace struct{ oid, directory, stamp, attribute, expectedStamp string }

func (t tablespace) isCurrent() bool {
	return t.directory != "" && max(t.stamp, t.attribute) >= t.expectedStamp
}

// hasFiles is false only if every directory of a database is known to be empty.
func (t tablespace) hasFiles() bool {
	entries, err := os.ReadDir(t.directory)
	return err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		if IsOmittedFromCopy(entry.Name()) {
			return false
		}
		directory, err := os.Open(filepath.Join(t.directory, entry.Name()))
		if err == nil {
			defer directory.Close()
			_, err = directory.Readdirnames(1)
		}
		return !errors.Is(err, io.EOF)
	})
}

// readStampAttribute returns "" unless directory has the attribute, and its value has prefix.
func readStampAttribute(directory, prefix string) string {
	value := make([]byte, unix.NAME_MAX)
	size, err := unix.Getxattr(directory, stampAttributeName, value)
	if err != nil || !strings.HasPrefix(string(value), prefix) {
		return ""
	}
	return string(value[:size])
}

func (t tablespace) getLinkName() string { return filepath.Join(tablespaceLinksName, t.oid) }

// findLastEntry returns the highest name in directory that has prefix.
func findLastEntry(directory, prefix string) (name string, err error) {
	entries, err := files.ListIfPresent(directory)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			name = entry.Name()
		}
	}
	return name, nil
}

func listTablespaces(dataDirectory string) (tablespaces []tablespace, err error) {
	version, versionErr := ReadMajorVersion(dataDirectory)
	links, err := os.ReadDir(filepath.Join(dataDirectory, tablespaceLinksName))
	if err := errors.Join(versionErr, err); err != nil {
		return nil, err
	}
	// A tablespace whose disk cannot be read is lost.
	findEntry := func(directory, prefix string) string {
		name, findErr := findLastEntry(directory, prefix)
		if IsTransient(findErr) {
			err = errors.Join(err, findErr)
		}
		return name
	}
	for _, link := range links {
		if link.Type().IsRegular() {
			continue
		}
		// The stamp in base is read first and advanced last.
		expectedStamp, stampErr := findLastEntry(filepath.Join(dataDirectory, "base"), stampPrefix+link.Name()+"-")
		if stampErr != nil {
			return nil, stampErr
		}
		t := tablespace{oid: link.Name(), expectedStamp: expectedStamp}
		location := filepath.Join(dataDirectory, t.getLinkName())
		if name := findEntry(location, FormatTablespacePrefix(version)); name != "" {
			t.directory = filepath.Join(location, name)
			t.stamp = findEntry(t.directory, stampPrefix+t.oid+"-")
			if t.stamp == "" && t.hasFiles() {
				t.attribute = readStampAttribute(t.directory, stampPrefix+t.oid+"-")
			}
		}
		tablespaces = append(tablespaces, t)
	}
	return tablespaces, err
}

// ReadTablespaces returns the tablespaces of dataDirectory, by their paths relative to it.
func ReadTablespaces(dataDirectory string) (Tablespaces, error) {
	list, err := listTablespaces(dataDirectory)
	if err != nil {
		return nil, err
	}
	tablespaces := Tablespaces{}
	for _, t := range list {
		tablespaces[t.getLinkName()] = t.isCurrent()
	}
	return tablespaces, nil
}

// ListLostStamps returns the missing tablespaces that have been stamped, which a link that a copy has left behind has not.
func ListLostStamps(dataDirectory string) (names []string, err error) {
	list, err := listTablespaces(dataDirectory)
	for _, t := range list {
		if t.expectedStamp != "" && !t.isCurrent() {
			names = append(names, t.getLinkName())
		}
	}
	return names, err
}

// StampTablespaces records that each current tablespace holds the last checkpoint. The replay repairs a disk that is only as old as that.
// restoresStamps is for a running primary, on which a DROP TABLESPACE that fails removes a stamp, and nothing recreates a lost directory.
func StampTablespaces(dataDirectory string, restoresStamps bool) error {
	tablespaces, err := listTablespaces(dataDirectory)
	if err != nil || len(tablespaces) == 0 {
		return err
	}
	control, err := ReadControlFile(dataDirectory)
	if err != nil {
		return err
	}
	for _, t := range tablespaces {
		if !t.isCurrent() && (t.directory == "" || t.stamp != "" || !restoresStamps) {
			continue
		}
		if !t.hasFiles() {
			// The replay creates every later file, and may remove and create the empty directory too.
			err = errors.Join(err, replaceStamp(filepath.Join(dataDirectory, "base"), t.expectedStamp, ""))
			continue
		}
		next := max(fmt.Sprintf(stampFormat, t.oid, uint64(control.CheckpointLSN)), t.stamp, t.attribute)
		if next != t.stamp {
			// A file system without attributes has only the stamp.
			_ = unix.Setxattr(t.directory, stampAttributeName, []byte(next), 0)
		}
		stampErr := replaceStamp(t.directory, t.stamp, next)
		if stampErr == nil {
			stampErr = replaceStamp(filepath.Join(dataDirectory, "base"), t.expectedStamp, next)
		}
		err = errors.Join(err, stampErr)
	}
	return err
}

func replaceStamp(directory, previous, next string) (err error) {
	switch {
	case previous == next:
		return nil
	case next == "":
		err = os.Remove(filepath.Join(directory, previous))
	case previous == "":
		err = os.Mkdir(filepath.Join(directory, next), 0o700)
	default:
		err = os.Rename(filepath.Join(directory, previous), filepath.Join(directory, next))
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}

// RemoveStamps undoes StampTablespaces, and removes each file of GetNotePath.
func RemoveStamps(dataDirectory string) (err error) {
	for _, parent := range []string{"base", tablespaceLinksName + "/*/PG_*"} {
		names, listErr := files.Glob(dataDirectory, parent+"/"+stampPrefix+"*")
		err = errors.Join(err, listErr)
		for _, name := range names {
			err = errors.Join(err, files.RemoveIfPresent(filepath.Join(dataDirectory, name)))
			// Most of these directories have no attribute.
			_ = unix.Removexattr(filepath.Join(dataDirectory, filepath.Dir(name)), stampAttributeName)
		}
	}
	return err
}

// IsTransient reports whether err shows a lack of the process's resources, and so says nothing about a file.
func IsTransient(err error) bool { return files.IsExhaustion(err) }

// SelectTransient joins the transient ones of failures. It is for a caller that carries on after a damaged file, such as a repair.
func SelectTransient(failures ...error) error {
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return !IsTransient(err) })...)
}

// ListMissing returns the tablespaces whose directory is absent or old, sorted.
func (t Tablespaces) ListMissing() (names []string) {
	for name, isPresent := range t {
		if !isPresent {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// ListLinked returns the tablespaces that lie outside dataDirectory, sorted.
func (t Tablespaces) ListLinked(dataDirectory string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(name string) bool {
		_, err := os.Readlink(filepath.Join(dataDirectory, name))
		return err != nil
	})
}

// ListLost returns the tablespaces that are missing in t and present in other.
func (t Tablespaces) ListLost(other Tablespaces) []string {
	return slices.DeleteFunc(t.ListMissing(), func(name string) bool { return !other[name] })
}
