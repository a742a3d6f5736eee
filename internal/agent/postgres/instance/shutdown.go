package instance

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// archiveCommandTimeout limits the wait for the archiving of one file.
	archiveCommandTimeout = time.Minute
	archiverPollInterval  = 10 * time.Millisecond
	exitPollInterval      = time.Millisecond
	// senderExitTimeout limits how long the shutdown checkpoint waits for a logical consumer to confirm the end of the WAL.
	senderExitTimeout = time.Second
	// ExitTimeout is how long a server may take to exit after its shutdown checkpoint.
	ExitTimeout = 300 * time.Millisecond
)

// pauseArchiver returns once the archiver has finished its current file, and will begin no other for a
// minute. A shutdown then neither waits for it nor cuts a file short, and the next start archives the rest.
func (i *Instance) pauseArchiver(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, archiveCommandTimeout)
	defer cancel()
	var pid int
	err := i.Pool.QueryRow(ctx, "SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE backend_type = 'archiver'").Scan(&pid)
	if err != nil || pid == 0 {
		return err
	}
	// After SIGTERM the archiver idles until the shutdown. Without one, it is restarted after 60 s.
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		return err
	}
	// The archiver may have chosen its next file just before the signal.
	if err := clock.Sleep(ctx, archiverPollInterval); err != nil {
		return err
	}
	return clock.WaitUntil(ctx, archiverPollInterval, func() error {
		// A command is a child process, whereas archive_library shows only in the process title.
		children, childrenErr := engine.ListChildren(pid)
		title, titleErr := engine.LoadCommandLine(pid)
		if err := pgdata.SelectTransient(childrenErr, titleErr); err != nil {
			return err
		}
		if len(children) > 0 || strings.Contains(title, "archiver archiving ") {
			return fmt.Errorf("the archiver (pid %d) has not finished its file within %s", pid, archiveCommandTimeout)
		}
		return nil
	})
}

// AwaitArchiveCommand waits for the archive_command of a killed server. The command survives the kill, and
// would leave a partial file in the archive if its segment were removed or overwritten.
func (i *Instance) AwaitArchiveCommand(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, archiveCommandTimeout)
	defer cancel()
	if err := i.Process.AwaitCommands(waitContext, "pg_wal/"); err != nil && ctx.Err() == nil {
		slog.Warn("archive_command has not ended; check the file that it archives", "resource", i.Resource.Name, "error", err)
	}
	return ctx.Err()
}

// PrepareShutdown leaves little to write and nothing to archive for the time in which clients are refused.
func (i *Instance) PrepareShutdown(ctx context.Context) error {
	if err := i.GetCheckpoints().FlushBuffers(ctx); err != nil {
		return err
	}
	return i.pauseArchiver(ctx)
}

// StopGracefully stops whichever server runs in the data directory by a fast shutdown.
func (i *Instance) StopGracefully(ctx context.Context) error {
	id, err := i.FindServer()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if id.PID == 0 {
		return err
	}
	isArchiverIdle := i.PrepareShutdown(ctx) == nil
	i.Process.Forget()
	i.Pool.Reset()
	var killAt time.Time
	senderDeadline := time.Now().Add(senderExitTimeout)
	for err = syscall.Kill(id.PID, syscall.SIGINT); err == nil; err = clock.Sleep(ctx, exitPollInterval) {
		if current, err := i.Process.Identify(id.PID); current != id && !pgdata.IsTransient(err) {
			return nil
		}
		// After the shutdown checkpoint, only an archiver or a WAL sender can delay the exit. SIGQUIT
		// would reach archive_command too.
		if control, _ := pgdata.ReadControlFile(i.DataDirectory); !control.IsShutDown() {
			killAt = time.Now().Add(ExitTimeout)
			if time.Now().After(senderDeadline) {
				senderDeadline = time.Now().Add(senderExitTimeout)
				engine.SignalWorkers(id.PID, "walsender", syscall.SIGTERM)
			}
		} else if isArchiverIdle && time.Now().After(killAt) {
			_ = syscall.Kill(id.PID, syscall.SIGQUIT)
		}
	}
	return fmt.Errorf("stop the server with pid %d: %w", id.PID, err)
}

// KillServer kills the server and any pg_rewind in its data directory.
func (i *Instance) KillServer() {
	// The postmaster's exit ends a commit's wait for a standby, and a subscription's worker would then confirm it to the publisher.
	i.Process.SuspendWorkers(pgdata.ReadPIDFile(i.DataDirectory).PID, "logical replication")
	i.Process.Kill("postgres", "postmaster", "pg_rewind")
}
