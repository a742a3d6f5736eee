package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// silentEngine answers no ping, as a server that is frozen or sealed.
type silentEngine struct {
	engine.Engine
	finishesSeal bool
}

func (silentEngine) Ping(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (e silentEngine) Seal(ctx context.Context) (domain.Position, error) {
	if e.finishesSeal {
		return domain.Position{}, nil
	}
	return domain.Position{}, e.Ping(ctx)
}

func TestAServerThatFreezesDuringItsSealFailsWithoutAReopeningAndASealedOneDoesNot(t *testing.T) {
	process := startSuspendedProcess(t)
	for _, finishesSeal := range []bool{false, true} {
		s := &supervisor{
			engine: silentEngine{finishesSeal: finishesSeal}, process: process, logger: slog.New(slog.DiscardHandler),
			onChange: func() {}, cancelGoal: func() {}, cancelSealWatch: func() {},
		}
		ctx, abortSeal := context.WithTimeout(t.Context(), time.Second)
		err := s.pursueGoal(ctx, ownership.Goal{Mode: ownership.ModeSeal})
		abortSeal()
		require.Equal(t, finishesSeal, err == nil)
		hasFailed := func() bool { return s.getReport().Incarnation != 0 }
		if finishesSeal {
			require.Never(t, hasFailed, liveness.FrozenTimeout+time.Second, 10*time.Millisecond)
		} else {
			require.Eventually(t, hasFailed, time.Minute, time.Millisecond)
		}
	}
}

func startSuspendedProcess(t *testing.T) *engine.Process {
	process := engine.NewProcess(t.TempDir(), filepath.Join(t.TempDir(), "log"), func() {})
	process.SetOwned(true)
	require.NoError(t, process.Start("sleep", []string{"600"}))
	t.Cleanup(func() {
		process.SetOwned(true)
		process.Kill("sleep")
	})
	require.NoError(t, syscall.Kill(process.GetPID(), syscall.SIGSTOP))
	require.Eventually(t, func() bool { return engine.ReadActivity(process.GetPID()).IsStopped }, time.Minute, time.Millisecond)
	return process
}

func TestAnAgentThatExitsDoesNotLeaveASealedPrimarySuspended(t *testing.T) {
	a, process := &agent{}, startSuspendedProcess(t)
	a.keepsStandbys.Store(true)
	s := &supervisor{agent: a, engine: silentEngine{finishesSeal: true}, process: process, onChange: func() {}, cancelSealWatch: func() {}}
	require.NoError(t, s.pursueGoal(t.Context(), ownership.Goal{Mode: ownership.ModeSeal}))
	r := &replica{agent: a, supervisor: s, previous: ownership.Output{Goal: ownership.Goal{Mode: ownership.ModeFollow}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.pursueGoal(ctx, r.previous.Goal), context.Canceled)
	pid := process.GetPID()
	r.leaveServer(t.Context())
	process.Kill("sleep")
	require.Eventually(t, func() bool { return !engine.ReadActivity(pid).IsStopped }, time.Minute, time.Millisecond)
}

var errFlushHangs = errors.New("the flush hangs")

// hungEngine is a primary that commits nothing.
type hungEngine struct{ primaryEngine }

func (hungEngine) Promote(context.Context, ownership.Goal) error { return nil }

func (hungEngine) WatchCommits(context.Context, time.Duration) error { return errFlushHangs }

func (hungEngine) WriteMarker(ctx context.Context) (domain.Position, error) {
	<-ctx.Done()
	return domain.Position{}, ctx.Err()
}

func TestAPrimaryWhoseFlushHangsEndsItsIncarnation(t *testing.T) {
	s := &supervisor{engine: hungEngine{}, process: &engine.Process{}, onChange: func() {}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.ErrorIs(t, s.pursueGoal(ctx, ownership.Goal{Mode: ownership.ModeLead}), errFlushHangs)
}

// exhaustedEngine cannot open the socket for a ping.
type exhaustedEngine struct{ engine.Engine }

func (exhaustedEngine) Ping(context.Context) error {
	return os.NewSyscallError("socket", syscall.EMFILE)
}

func TestAnAgentWithoutFreeDescriptorsDoesNotBlameItsPrimary(t *testing.T) {
	s := &supervisor{engine: exhaustedEngine{}, process: startSuspendedProcess(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*liveness.FrozenTimeout)
	defer cancel()
	require.NoError(t, s.watchPrimary(ctx))
}
