package lab

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
)

// immediateShutdownTimeout is how long PostgreSQL gets to exit on SIGQUIT.
const immediateShutdownTimeout = 3 * time.Second

// Down ends every process of the lab, and keeps its directory. It completes even if ctx has ended.
func (l *Lab) Down(ctx context.Context) error {
	ctx = context.WithoutCancel(ctx)
	stopped := *l
	stopped.state.IsReady = false
	// A full disk must not prevent the shutdown.
	saveError := stopped.saveState()
	// The agents go first, because they restart their servers.
	return errors.Join(saveError,
		l.killMembers(ctx, func(m member) bool { return !m.isPostgres }),
		l.killMembers(ctx, func(member) bool { return true }),
		os.RemoveAll(l.getSocketDirectory()))
}

// killMembers ends the members that match, and those that they fork meanwhile. PostgreSQL first
// gets SIGQUIT, which equals a crash for its data but frees its shared memory segments.
func (l *Lab) killMembers(ctx context.Context, matches func(member) bool) error {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	for {
		members, err := l.listMembers()
		members = slices.DeleteFunc(members, func(m member) bool { return !matches(m) })
		if err != nil || len(members) == 0 {
			return err
		}
		servers := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return !m.isPostgres })
		if err := signalMembers(servers, syscall.SIGQUIT, syscall.SIGCONT); err != nil {
			return err
		}
		shutdownCtx, cancelShutdown := context.WithTimeout(ctx, immediateShutdownTimeout)
		_ = waitForExit(shutdownCtx, servers...) // SIGKILL follows in any case.
		cancelShutdown()
		if err := errors.Join(signalMembers(members, syscall.SIGKILL), waitForExit(ctx, members...), ctx.Err()); err != nil {
			return err
		}
	}
}
