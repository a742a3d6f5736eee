package lab

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// WipeProcess kills one process and empties its data directory. An agent's data directory does not
// include those of its servers.
func (l *Lab) WipeProcess(ctx context.Context, name string) error {
	return l.replaceDisk(ctx, name, l.state.Account.GrantOwnership)
}

// SaveDisk copies the data directory of one process, which is paused meanwhile, for RestoreDisk.
// It replaces the previous copy.
func (l *Lab) SaveDisk(ctx context.Context, name string) (err error) {
	t, err := l.findTarget(name)
	if err != nil {
		return err
	}
	if t.DataDirectory == "" {
		return fmt.Errorf("%s has no data directory", name)
	}
	savedPath := l.getPath(savedDiskEntry, name)
	if err := os.RemoveAll(savedPath); err != nil {
		return err
	}
	if t.main.PID != 0 && !t.main.isPaused() {
		defer func() { err = errors.Join(err, l.ResumeProcess(ctx, name)) }()
		if err := l.PauseProcess(ctx, name); err != nil {
			return err
		}
	}
	return toolchain.CopyDirectory(ctx, t.DataDirectory, savedPath)
}

// RestoreDisk kills one process and replaces its data directory with the copy that SaveDisk took.
func (l *Lab) RestoreDisk(ctx context.Context, name string) error {
	return l.replaceDisk(ctx, name, func(directory string) error {
		return toolchain.CopyDirectory(ctx, l.getPath(savedDiskEntry, name), directory)
	})
}

// replaceDisk kills one process and replaces its data directory with one that prepare has filled.
func (l *Lab) replaceDisk(ctx context.Context, name string, prepare func(directory string) error) (err error) {
	spec, err := l.findSpec(name)
	if err != nil {
		return err
	}
	if spec.DataDirectory == "" {
		return l.KillProcess(ctx, name)
	}
	staging, err := os.MkdirTemp(l.getPath(disksEntry), name+".replaced-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	if err := prepare(staging); err != nil {
		return err
	}
	if !spec.isServer() {
		if err := l.KillProcess(ctx, name); err != nil {
			return err
		}
	}
	// A server is killed after the exchange, so that its agent cannot restart it on the old disk.
	err = unix.Renameat2(unix.AT_FDCWD, staging, unix.AT_FDCWD, spec.DataDirectory, unix.RENAME_EXCHANGE)
	if errors.Is(err, unix.ENOENT) {
		err = os.Rename(staging, spec.DataDirectory)
	}
	if err != nil {
		return fmt.Errorf("replace %s: %w", spec.DataDirectory, err)
	}
	return l.killMembers(ctx, func(m member) bool { return m.workingDirectory == staging })
}
