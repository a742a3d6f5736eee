package access

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// No call shows a process that has looked a file's name up and has not opened it yet, or an idle writer on a file system without
// leases. Its output goes to the file that the agent has replaced. That file therefore keeps a name with a hash of its
// content, and is put back if the content changes.

// replacedFileLifetime limits how long such a writer may take to begin.
const replacedFileLifetime = time.Minute

// getReplacedPrefix begins with a prefix that PostgreSQL omits from backups.
func getReplacedPrefix(path string) string { return "pgsql_tmp.siteshift." + filepath.Base(path) + "." }

func hashContent(content []byte) string { return fmt.Sprintf("%x.", sha256.Sum256(content)) }

// linkReplacedFile precedes the replacement of the file at path, which has content. A file system without hard links keeps nothing.
func linkReplacedFile(path, content string) (linkPath string) {
	linkPath = filepath.Join(filepath.Dir(path), fmt.Sprint(getReplacedPrefix(path), hashContent([]byte(content)), time.Now().UnixNano()))
	_ = os.Link(path, linkPath)
	return linkPath
}

// restoreLateWrites puts a replaced file back that was written after the file at path, and removes the expired ones.
func restoreLateWrites(path string, now time.Time) (isRestored bool, failures error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// A directory that cannot be listed cannot be written either.
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		suffix, isReplaced := strings.CutPrefix(entry.Name(), getReplacedPrefix(path))
		if !isReplaced {
			continue
		}
		linkPath := filepath.Join(filepath.Dir(path), entry.Name())
		content, readErr := os.ReadFile(linkPath)
		replaced, statErr := os.Stat(linkPath)
		current, currentErr := os.Stat(path)
		switch err := errors.Join(readErr, statErr); {
		case err != nil:
			failures = errors.Join(failures, err)
		case currentErr != nil:
		case !os.SameFile(replaced, current) && !strings.HasPrefix(suffix, hashContent(content)) && !replaced.ModTime().Before(current.ModTime()):
			isRestored, failures = true, errors.Join(failures, os.Rename(linkPath, path))
		case now.Sub(time.Unix(replaced.Sys().(*syscall.Stat_t).Ctim.Unix())) >= replacedFileLifetime:
			failures = errors.Join(failures, os.Remove(linkPath))
		}
	}
	return isRestored, failures
}

// restoreRuleFilesLocked is restoreLateWrites for pg_hba.conf and pg_ident.conf.
func (c *Control) restoreRuleFilesLocked() (isRestored bool, failures error) {
	paths, _ := c.Configuration.GetPaths()
	for _, setting := range []string{"hba_file", "ident_file"} {
		isFileRestored, err := restoreLateWrites(paths[setting], time.Now())
		isRestored, failures = isRestored || isFileRestored, errors.Join(failures, err)
	}
	return isRestored, failures
}
