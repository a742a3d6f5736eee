package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestADryRunOnlyChecksAndSamples(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.True(t, s.orderHandoff(ownership.HandoffOrder{DryRun: true}))
	require.Equal(t, ownership.OutcomeReady, s.waitForResult(t).Outcome)
	require.Equal(t, []ownership.TaskKind{ownership.TaskCheck, ownership.TaskSample}, slices.Compact(source.startedTasks))
	require.True(t, s.findMachine(s.stores["ridge"].record.Primary).output.Tunnel.IsDryRun)
}

func TestTheBlockerOfATaskKeepsTheResourceAtItsSite(t *testing.T) {
	for kind, expected := range map[ownership.TaskKind]ownership.Outcome{
		ownership.TaskCheck: ownership.OutcomeDeclined, ownership.TaskCheckpoint: ownership.OutcomeDeclined, ownership.TaskSample: ownership.OutcomeDeclined,
		ownership.TaskRecheckDrained: ownership.OutcomeAborted, ownership.TaskRecheckSealed: ownership.OutcomeAborted,
	} {
		for _, hangs := range []bool{false, true} {
			s := newSimulation(1)
			source := s.findWritable()
			source.taskBlockers = map[ownership.TaskKind]string{kind: "a finding"}
			if hangs {
				source.hangingTask = kind
			}
			require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
			result := s.waitForResult(t)
			require.Equal(t, expected, result.Outcome, kind)
			require.Equal(t, hangs, result.Reason != "a finding", result.Reason)
			s.requireOwner(t, "north")
		}
	}
}

func TestAnAbortCancelsTheRunningTaskAndStartsNoOther(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	source.hangingTask = ownership.TaskWarm
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return source.output.Task.Kind == ownership.TaskWarm }))
	s.applyTransition("north", "control", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 1})
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
	require.Zero(t, source.output.Task)
	require.Equal(t, []ownership.TaskKind{ownership.TaskCheck, ownership.TaskWarm}, source.startedTasks)
}

func TestAPreparationLastsForAsLongAsItAdvancesUpToALimit(t *testing.T) {
	t.Parallel()
	s := newSimulation(1)
	source := s.findWritable()
	source.hangingTask = ownership.TaskWarm
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	var elapsed time.Duration
	for interval := 10 * time.Second; !s.runUntil(interval, func() bool { return len(s.results) > 0 }); elapsed += interval {
		require.LessOrEqual(t, elapsed, ownership.MaxPreparationDuration+time.Minute)
		require.Equal(t, ownership.GateOpen, source.output.Gate.Mode)
		source.node.ObserveProgress(source.now)
	}
	require.Greater(t, elapsed, ownership.MaxPreparationDuration-time.Minute)
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
}
