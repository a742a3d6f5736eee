package access

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const writerPollInterval = 10 * time.Millisecond

var entryPattern = regexp.MustCompile(`(?m)^[ \t]*[^#\s]`)

// editRuleFile is serverconfig.EditFile for a file that the operator may be rewriting. It waits until no process
// has the file open for writing, since the rest of that process's output would go to the replaced file.
func editRuleFile(ctx context.Context, path string, edit func(content string) string) (isChanged bool, err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for {
		content, err := files.ReadIfPresent(path)
		edited := edit(content)
		if err != nil || edited == content {
			return false, err
		}
		if !files.IsPresent(path) {
			return serverconfig.EditFile(path, edit)
		}
		if isChanged, err = tryReplaceFile(path, content, edited, exchangeFiles); isChanged || err != nil {
			return isChanged, err
		}
		if clock.Sleep(ctx, writerPollInterval) != nil {
			return false, fmt.Errorf("another process is writing %s", path)
		}
	}
}

func exchangeFiles(first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
}

// tryReplaceFile replaces content with edited, unless another process writes or replaces the file at path. A writer makes
// the kernel refuse or break a read lease. A file system without leases shows none.
func tryReplaceFile(path, content, edited string, exchange func(first, second string) error) (isReplaced bool, err error) {
	original, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer original.Close()
	_, leaseErr := unix.FcntlInt(original.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	info, statErr := original.Stat()
	current, err := io.ReadAll(original)
	if err := errors.Join(statErr, err); err != nil || errors.Is(leaseErr, unix.EAGAIN) || string(current) != content {
		return false, err
	}
	temporary := path + hba.TemporarySuffix
	defer os.Remove(temporary)
	if err := errors.Join(durable.WriteFile(temporary, []byte(edited)), os.Chmod(temporary, info.Mode().Perm())); err != nil {
		return false, err
	}
	isUnchanged := func(location string) bool {
		lease, _ := unix.FcntlInt(original.Fd(), unix.F_GETLEASE, 0)
		found, err := os.Stat(location)
		return err == nil && os.SameFile(info, found) && found.ModTime().Equal(info.ModTime()) && (leaseErr != nil || lease == unix.F_RDLCK)
	}
	linkPath := linkReplacedFile(path, content)
	defer func() {
		if found, err := os.Stat(path); err == nil && os.SameFile(info, found) {
			_ = os.Remove(linkPath) // restoreLateWrites repeats it.
		}
	}()
	switch {
	case !isUnchanged(path):
		return false, nil
	case exchange(temporary, path) != nil: // The file system may lack that call.
		err = os.Rename(temporary, path)
	case !isUnchanged(temporary):
		return false, exchangeFiles(temporary, path)
	}
	return err == nil, errors.Join(err, durable.SyncDirectory(filepath.Dir(path)))
}

// prependRules leaves a pg_hba.conf without entries as it is. The server refuses to load it, and rules would make it valid.
func prependRules(rules, content string) string {
	if !entryPattern.MatchString(serverconfig.RemoveAccessRules(content)) {
		return content
	}
	return rules + content
}
