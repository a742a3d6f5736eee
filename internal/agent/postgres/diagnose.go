package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// writeFailurePattern matches the messages of EDQUOT and ENOSPC. statfs does not show every quota, and XFS reports a project's as ENOSPC.
var writeFailurePattern = regexp.MustCompile(`(Disk q|Q)uota exceeded|No space left on device`)

// checkFreeSpace returns an error if the disk of the data, of the WAL or of a tablespace is full. A copy restores a missing WAL directory or tablespace.
func (e *Engine) checkFreeSpace() error {
	tablespaces, err := files.Glob(e.DataDirectory, "pg_tblspc/*")
	if pgdata.IsTransient(err) {
		return err
	}
	for _, name := range append(tablespaces, "pg_wal") {
		if err := durable.CheckFreeSpace(filepath.Join(e.DataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.CheckFreeSpace(e.DataDirectory)
}

// findStartBlocker returns a reason for failed starts that lies outside the data directory. Copying
// the replica again would then destroy intact data and cure nothing.
func (e *Engine) findStartBlocker(isLogDamaged bool) error {
	if err := e.checkFreeSpace(); err != nil {
		return err
	}
	if err := e.CheckAddressIsFree(); err != nil {
		return err
	}
	if e.isCopyUntested.Load() {
		return fmt.Errorf("the server does not start on a fresh copy either; see %s", e.Process.GetLogPath())
	}
	if isLogDamaged {
		return nil
	}
	log, err := e.Process.ReadStartLog()
	if cause := writeFailurePattern.FindString(log); cause != "" {
		return fmt.Errorf("the server cannot write its files: %s; see %s", cause, e.Process.GetLogPath())
	}
	// Settings, pg_hba.conf, keys, libraries and shared memory all fail before recovery begins. A log in
	// another language or file proves nothing, and so keeps the data too.
	if err == nil && !strings.Contains(log, "database system was") && !strings.Contains(log, "control file") && !strings.Contains(log, "pg_control") {
		return fmt.Errorf("the server fails before it reads its data; see %s", e.Process.GetLogPath())
	}
	return err
}
