package pgdata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

// ErrUnsupported reports a server whose formats this package does not know.
var ErrUnsupported = errors.New("unsupported PostgreSQL format")

// versionFormat holds the constants PG_CONTROL_VERSION and XLOG_PAGE_MAGIC of one major version.
type versionFormat struct {
	controlVersion uint32
	pageMagic      uint16
}

var versionFormats = map[string]versionFormat{"15": {1300, 0xD110}, "16": {1300, 0xD113}, "17": {1700, 0xD116}, "18": {1800, 0xD118}}

// CheckMajorVersion returns ErrUnsupported unless this package knows the formats of version, such as "17".
func CheckMajorVersion(version string) error {
	if _, isKnown := versionFormats[version]; !isKnown {
		return fmt.Errorf("%w: the major version is %q, expected one of %v", ErrUnsupported, version, slices.Sorted(maps.Keys(versionFormats)))
	}
	return nil
}

// ReadMajorVersion returns the content of PG_VERSION, whether or not that version is supported.
func ReadMajorVersion(dataDirectory string) (string, error) {
	content, err := os.ReadFile(filepath.Join(dataDirectory, "PG_VERSION"))
	return strings.TrimSpace(string(content)), err
}

// FormatTablespacePrefix returns how the name of a server's directory in a tablespace location begins.
// Servers of several major versions may share one location.
func FormatTablespacePrefix(majorVersion string) string { return "PG_" + majorVersion + "_" }

// Log is the pg_wal directory of a server of a supported version.
type Log struct {
	Directory   string
	SegmentSize domain.LSN
	pageMagic   uint16
	// transientErr, if set, receives each transient error of a Reader.
	transientErr *error
}

// RunChecked calls use, which must not keep its argument or use it concurrently. It returns only the transient error of a
// read if there was one, since the methods without an error result have then taken intact WAL for absent.
func (l Log) RunChecked(use func(Log) error) error {
	l.transientErr = new(error)
	err := use(l)
	return cmp.Or(*l.transientErr, err)
}

func (l Log) recordTransientError(err error) {
	if l.transientErr != nil && IsTransient(err) {
		*l.transientErr = err
	}
}

// OpenLog reads the format of the WAL in dataDirectory.
func OpenLog(dataDirectory string) (Log, error) {
	version, err := ReadMajorVersion(dataDirectory)
	if err != nil {
		return Log{}, err
	}
	if err := CheckMajorVersion(version); err != nil {
		return Log{}, fmt.Errorf("%s: %w", dataDirectory, err)
	}
	control, err := ReadControlFile(dataDirectory)
	if err != nil {
		return Log{}, err
	}
	return Log{Directory: filepath.Join(dataDirectory, "pg_wal"), SegmentSize: domain.LSN(control.SegmentSize), pageMagic: versionFormats[version].pageMagic}, nil
}

// LogCache calls OpenLog once for each server. The zero value is ready for use.
type LogCache struct{ log atomic.Pointer[Log] }

// OpenLog returns the first successful result of OpenLog since the last call of Invalidate.
func (c *LogCache) OpenLog(dataDirectory string) (Log, error) {
	if log := c.log.Load(); log != nil {
		return *log, nil
	}
	log, err := OpenLog(dataDirectory)
	if err == nil {
		c.log.Store(&log)
	}
	return log, err
}

// Invalidate must be called when the data directory may have been replaced.
func (c *LogCache) Invalidate() { c.log.Store(nil) }

// PIDFile is the content of postmaster.pid. The field of an absent line is zero.
type PIDFile struct {
	PID                   int
	Port, SocketDirectory string
	// IsStarted is set once the server accepts connections or runs as a standby.
	IsStarted bool
}

// ReadPIDFile returns the zero value if dataDirectory has no readable postmaster.pid.
func ReadPIDFile(dataDirectory string) PIDFile {
	pidFile, _ := LoadPIDFile(dataDirectory)
	return pidFile
}

// LoadPIDFile is ReadPIDFile for a caller that takes the zero value for a stopped server. An absent file is no error.
func LoadPIDFile(dataDirectory string) (PIDFile, error) {
	var lines [8]string
	content, err := files.ReadIfPresent(filepath.Join(dataDirectory, "postmaster.pid"))
	copy(lines[:], strings.Split(content, "\n"))
	for index := range lines {
		lines[index] = strings.TrimSpace(lines[index])
	}
	pid, _ := strconv.Atoi(lines[0])
	return PIDFile{PID: pid, Port: lines[3], SocketDirectory: lines[4], IsStarted: lines[7] == "ready" || lines[7] == "standby"}, err
}
