package postgres

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/engine"
)

// trackReceiver remembers the WAL receiver behind connection, for stopReceiver.
func (e *Engine) trackReceiver(connection net.Conn) error {
	peer, err := engine.ReadPeerCredentials(connection)
	if err != nil {
		return err
	}
	if e.receiver != nil {
		_ = e.receiver.Release()
	}
	e.receiver, err = os.FindProcess(int(peer.Pid))
	return err
}

// stopReceiver returns once the last WAL receiver has exited. Until then it can write what the closed stream has left in its
// socket, so a standby would replay beyond its promise.
func (e *Engine) stopReceiver(ctx context.Context) error {
	for startedAt := time.Now(); e.receiver != nil; {
		if errors.Is(errors.Join(e.receiver.Signal(syscall.SIGTERM), e.receiver.Signal(syscall.SIGCONT)), os.ErrProcessDone) || isZombie(e.receiver.Pid) {
			_ = e.receiver.Release()
			e.receiver = nil
		} else if err := awaitNextPoll(ctx, startedAt); err != nil {
			return err
		}
	}
	return nil
}

// isZombie is true for an exited child of a suspended postmaster.
func isZombie(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	status, err := process.Stat()
	return err == nil && status.State == "Z"
}
