package agent

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

type primaryEngine struct{ engine.Engine }

func (primaryEngine) ReadProgress(context.Context) (engine.Progress, error) {
	return engine.Progress{IsStandby: false}, nil
}

func TestAFollowerThatAnswersAsAPrimaryIsRestartedUnlessItAwaitsItsDemotion(t *testing.T) {
	directory := t.TempDir()
	s := &supervisor{engine: primaryEngine{}, logger: slog.New(slog.DiscardHandler), onChange: func() {}, cancelGoal: func() {}}
	s.process = engine.NewProcess(directory, filepath.Join(directory, "server.log"), func() {})
	s.process.SetOwned(true)
	require.NoError(t, s.process.Start("sleep", []string{"60"}))
	defer s.process.Kill()
	_, err := s.readStandbyProgress(t.Context())
	require.NoError(t, err)

	goal := ownership.Goal{Mode: ownership.ModeFollow}
	upstream{supervisor: s, goal: goal}.ReportStreaming(domain.Position{Timeline: 2, LSN: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	s.pollStandby(ctx, goal)
	require.NotEqual(t, goal.Incarnation, s.getReport().Incarnation)
	require.Equal(t, errNotStandby.Error(), s.getReport().Blocker)
}

// diskBoundEngine is a standby whose replay waits for the disk at a constant position.
type diskBoundEngine struct {
	engine.Engine
	workCount, workPerSample uint64
}

func (*diskBoundEngine) ReadProgress(context.Context) (engine.Progress, error) {
	return engine.Progress{IsStandby: true, Position: domain.Position{Timeline: 2, LSN: 1}}, nil
}

func (*diskBoundEngine) IsReplaySuspended(domain.LSN) bool { return false }

func (e *diskBoundEngine) SampleDiskWait() liveness.Activity {
	e.workCount += e.workPerSample
	return liveness.Activity{IsWaitingForDisk: true, WorkCount: e.workCount}
}

func TestAStandbyIsNotReadyWhileItsDiskHangs(t *testing.T) {
	directory := t.TempDir()
	process := engine.NewProcess(directory, filepath.Join(directory, "server.log"), func() {})
	process.SetOwned(true)
	require.NoError(t, process.Start("sleep", []string{"600"}))
	defer process.Kill()
	synctest.Test(t, func(t *testing.T) {
		server, goal := &diskBoundEngine{}, ownership.Goal{ID: 1, Mode: ownership.ModeFollow}
		s := &supervisor{engine: server, process: process, onChange: func() {}}
		isReadyAfter := func(duration time.Duration) bool {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			s.pollStandby(ctx, goal)
			return s.getReport().ReachedGoalID == goal.ID
		}
		require.True(t, isReadyAfter(liveness.FlushTimeout/2))
		require.False(t, isReadyAfter(2*liveness.FlushTimeout))
		require.True(t, s.getReport().Disconnected)
		server.workPerSample = 1
		require.True(t, isReadyAfter(2*liveness.FlushTimeout), "a slow disk")
	})
}

// frozenEngine has a log that ends at position.
type frozenEngine struct {
	engine.Engine
	position domain.Position
	defect   error
}

func (frozenEngine) IsEmpty() bool { return false }

func (e frozenEngine) Freeze(context.Context) (domain.Position, error) { return e.position, nil }

func (e frozenEngine) GetDataState() (ownership.DataState, error) {
	return ownership.DataState{}, e.defect
}

func TestAStandbyVotesOnceItsIntactLogHasWhatItsUpstreamHadEvenIfItsReplayLags(t *testing.T) {
	target := domain.Position{Timeline: 2, LSN: 200}
	for server, expected := range map[frozenEngine]bool{
		{position: target}: true,
		{position: domain.Position{Timeline: 2, LSN: 100}}: false,
		{position: target, defect: errors.New("damaged")}:  false,
	} {
		s := &supervisor{engine: server, onChange: func() {}, cancelSealWatch: func() {}}
		upstream{supervisor: s}.ReportStreaming(target)
		require.NoError(t, s.pursueGoal(t.Context(), ownership.Goal{Mode: ownership.ModeFreeze}))
		require.Equal(t, expected, s.getReport().CaughtUp)
		require.Equal(t, server.defect != nil, s.getReport().Empty)
	}
}

func TestAStandbyDoesNotCountAsStreamingWhileItsUpstreamCatchesUp(t *testing.T) {
	s := &supervisor{report: supervision.Report{IsStreaming: true}}
	for _, isCatchingUp := range []bool{true, false} {
		s.applyOutput(ownership.Output{Tunnel: ownership.TunnelPolicy{IsUpstreamCatchingUp: isCatchingUp}})
		require.Equal(t, !isCatchingUp, s.getReport().IsStreaming)
	}
}

func TestAFailedWriteOfTheFinalizationIsRepeated(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "parent")
	management, err := engine.OpenManagementFile(domain.KindPostgres, inventory.Replica{DataDirectory: filepath.Join(parent, "data")})
	require.NoError(t, errors.Join(err, os.WriteFile(parent, nil, 0o600)))
	s := &supervisor{management: management, logger: slog.New(slog.DiscardHandler)}
	output := ownership.Output{Tunnel: ownership.TunnelPolicy{IsFinalized: true, IsSourceSiteClosed: true}}
	s.applyOutput(output)
	require.False(t, management.Get().IsFinalized)
	require.NoError(t, os.Remove(parent))
	s.applyOutput(output)
	require.True(t, management.Get().IsFinalized)
}
