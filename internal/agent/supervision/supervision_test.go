package supervision

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// simulatedServer records what the actions have done to one server.
type simulatedServer struct {
	isOwned bool
	// incarnation is the one that may rely on the server's memory, and acknowledgedGoal the goal under which the
	// downstreams have last acknowledged.
	incarnation      ownership.Incarnation
	acknowledgedGoal ownership.Goal
}

func (s *simulatedServer) runActions(t *testing.T, sequencer *Sequencer, observation Observation, hasStandby bool) {
	goal := observation.Goal
	for _, action := range sequencer.Step(observation) {
		switch action {
		case OwnServer, DisownServer:
			s.isOwned = action == OwnServer
		case ProbeStandby:
			require.Zero(t, observation.Probe, "a second probe")
			if observation.Probe = NoStandby; hasStandby {
				observation.Probe, s.incarnation = StandbyAttached, goal.Incarnation
			}
			s.runActions(t, sequencer, observation, hasStandby)
		case ResetStreams:
			s.acknowledgedGoal = ownership.Goal{}
		case ResetServer:
			require.True(t, s.isOwned, "a kill of a server that is being adopted")
			s.incarnation = goal.Incarnation
		case PursueGoal:
			s.checkGoal(t, sequencer.Capabilities, goal)
		}
	}
}

func (s *simulatedServer) checkGoal(t *testing.T, capabilities domain.Capabilities, goal ownership.Goal) {
	require.Equal(t, goal.Mode != ownership.ModeAttach, s.isOwned)
	if goal.Mode == ownership.ModeAttach {
		s.incarnation = goal.Incarnation
	}
	require.Equal(t, goal.Incarnation, s.incarnation, "a server outlives its incarnation")
	kept := s.acknowledgedGoal.Mode
	if goal.Mode == ownership.ModeFreeze {
		require.Empty(t, kept, "a stream outlives a promise")
	}
	if goal.Mode == ownership.ModeLead {
		require.NotEqual(t, ownership.ModeLead, kept, "acknowledgements outlive their epoch")
		require.True(t, kept != ownership.ModeSeal || capabilities.HasOrderedLog(), "acknowledgements without a timeline outlive a seal")
	}
	s.acknowledgedGoal = goal
}

func TestNoSequenceOfGoalsAndFailuresKeepsStaleState(t *testing.T) {
	modes := []ownership.Mode{ownership.ModeAttach, ownership.ModeFollow, ownership.ModeFreeze, ownership.ModeLead, ownership.ModeSeal, ownership.ModeStop}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		kinds := domain.ListKinds()
		sequencer := Sequencer{Capabilities: kinds[random.IntN(len(kinds))].GetCapabilities(random.IntN(2) == 0)}
		var server simulatedServer
		goal := ownership.Goal{Incarnation: 1}
		for range 50 {
			goal.ID, goal.Mode = goal.ID+1, modes[random.IntN(len(modes))]
			if random.IntN(5) == 0 {
				require.Empty(t, sequencer.Step(Observation{Goal: goal, Incarnation: goal.Incarnation + 1}), "an outdated goal")
				goal.Incarnation++
			}
			observation := Observation{Goal: goal, Incarnation: goal.Incarnation}
			server.runActions(t, &sequencer, observation, random.IntN(2) == 0)
			require.Equal(t, goal, server.acknowledgedGoal, "the goal was not pursued")
			require.Empty(t, sequencer.Step(observation), "a repeated goal")
		}
	}
}

func TestAHandoffAndAnAdoptionKeepTheServerAndItsStreams(t *testing.T) {
	for _, modes := range [][]ownership.Mode{
		{ownership.ModeFollow, ownership.ModeLead}, {ownership.ModeLead, ownership.ModeSeal, ownership.ModeLead}, {ownership.ModeAttach, ownership.ModeLead},
	} {
		sequencer := Sequencer{Capabilities: domain.KindPostgres.GetCapabilities(false), Previous: ownership.Goal{Mode: modes[0]}}
		for _, mode := range modes[1:] {
			actions := sequencer.Step(Observation{Goal: ownership.Goal{Mode: mode}})
			require.NotContains(t, actions, ResetStreams, modes)
			require.NotContains(t, actions, ResetServer, modes)
			require.Equal(t, modes[0] == ownership.ModeAttach, slices.Contains(actions, AssumeEpoch), modes)
		}
	}
}

func TestAStandbyNeverVotesBeforeItHasItsUpstreamsLog(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		standby, report := Standby{GoalID: 1}, Report{}
		position, upstreamLSN := domain.Position{Timeline: 2}, domain.LSN(100)
		// hasCaughtUp is the truth since the last rebuild.
		var hasCaughtUp, isConnected bool
		for step := range 200 {
			switch random.IntN(20) {
			case 0:
				report.ObserveStreamEnd("", false)
				report.ObserveRebuild("upstream")
				position.LSN, hasCaughtUp, isConnected = 0, false, false
			case 1:
				report.ObserveStreamEnd("broken", false)
				isConnected = false
			case 2, 3, 4:
				if !isConnected {
					upstreamLSN, isConnected = upstreamLSN+domain.LSN(random.IntN(50)), true
					report.ObserveStreamStart(domain.Position{Timeline: 2, LSN: upstreamLSN})
				}
			}
			if isConnected {
				position.LSN = min(position.LSN+domain.LSN(random.IntN(30)), upstreamLSN)
			}
			hasFailed := random.IntN(10) == 0
			standby.Step(time.Duration(step)*time.Second, StandbyPoll{Progress: Progress{IsStandby: true, Position: position}, HasFailed: hasFailed}, &report)
			hasCaughtUp = hasCaughtUp || isConnected && !hasFailed && position.LSN == upstreamLSN
			require.Equal(t, hasCaughtUp, report.CaughtUp)
			require.Equal(t, hasFailed, report.ReachedGoalID == 0)
			require.True(t, isConnected || !report.IsStreaming)
		}
	}
}

func TestASuspendedReplayCountsOnlyAfterItHasStoodStill(t *testing.T) {
	position := domain.Position{Timeline: 2, LSN: 1}
	standby, report := Standby{GoalID: 1}, Report{StreamTarget: position}
	poll := StandbyPoll{Progress: Progress{IsStandby: true, Position: position}, IsReplaySuspended: true}
	for _, now := range []time.Duration{0, liveness.FrozenTimeout - 1, liveness.FrozenTimeout} {
		require.Equal(t, PollIdle, standby.Step(now, poll, &report))
		require.Equal(t, now < liveness.FrozenTimeout, report.IsStreaming)
	}
}

func TestAnIdleStandbyIsDiagnosedOnceInEachFrozenTimeout(t *testing.T) {
	position := domain.Position{Timeline: 2, LSN: 1}
	standby, report := Standby{GoalID: 1}, Report{StreamTarget: position}
	poll := StandbyPoll{Progress: Progress{IsStandby: true, Position: position}}
	standby.Step(0, poll, &report)
	standby.Step(liveness.FrozenTimeout, poll, &report)
	require.False(t, standby.NeedsDiagnosis(2*liveness.FrozenTimeout-1, poll.Progress))

	poll.IsReplaySuspended = true
	for _, now := range []time.Duration{2 * liveness.FrozenTimeout, 2*liveness.FrozenTimeout + 1} {
		standby.Step(now, poll, &report)
		require.False(t, report.IsStreaming)
	}
}
