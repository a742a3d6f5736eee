package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAFollowerReplacesAPrimaryThatCannotConnectToTheOwner(t *testing.T) {
	s := newSimulation(1)
	disconnected := s.findMachine(s.stores["ridge"].record.Primary)
	disconnected.cannotConnectAcrossLink = true
	s.runFor(time.Second)
	require.True(t, s.runUntil(10*time.Second, s.isHealthy))
	require.NotEqual(t, disconnected.name, s.stores["ridge"].record.Primary)
}

func TestAFollowerReplacesAPrimaryThatAnswersAndDoesNotAdvance(t *testing.T) {
	s := newSimulation(1)
	hung := s.findMachine(s.stores["ridge"].record.Primary)
	// Its agent reports a connected standby with a constant position, since no process waits for the disk.
	hung.pausedReplayLength = len(hung.log)
	for range 60 {
		// The model omits the progress reports of the owner's primary.
		s.machines[0].state.Position = getPosition(s.machines[0].log)
		s.runFor(500 * time.Millisecond)
	}
	require.Less(t, hung.state.Position.LSN, getPosition(s.savedLog).LSN)
	require.True(t, hung.output.Tunnel.IsStalled)
	successor := s.findMachine(s.stores["ridge"].record.Primary)
	require.Greater(t, successor.state.Position.LSN, hung.state.Position.LSN)
	require.False(t, successor.output.Tunnel.IsStalled)
}

func TestAFollowerKeepsAPrimaryWhileItReceivesOneLongRecord(t *testing.T) {
	s := newSimulation(1)
	receiver := s.findMachine(s.stores["ridge"].record.Primary)
	receiver.pausedReplayLength = len(receiver.log)
	for _, isReceiving := range []bool{true, false} {
		for index := range 60 {
			s.machines[0].state.Position = getPosition(s.machines[0].log)
			if isReceiving {
				receiver.node.ObservePartialRecord(s.now, domain.LSN(index+1))
			}
			s.runFor(500 * time.Millisecond)
		}
		require.Equal(t, isReceiving, receiver.name == s.stores["ridge"].record.Primary)
	}
}

func TestAFollowerReplacesAPrimaryWhoseDiskHangs(t *testing.T) {
	s := newSimulation(1)
	hung := s.findMachine(s.stores["ridge"].record.Primary)
	// Its agent then reports what it does on a hung disk: a disconnected standby with a constant position.
	hung.pausedReplayLength, hung.isDiskHung = len(hung.log), true
	s.runFor(30 * time.Second)
	require.Less(t, hung.state.Position.LSN, getPosition(s.savedLog).LSN)
	require.NotEqual(t, hung.name, s.stores["ridge"].record.Primary)
}

func TestAFollowerKeepsItsPrimaryThroughACutOfTheWholeLink(t *testing.T) {
	s := newSimulation(1)
	record := s.stores["ridge"].record
	s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
	s.runFor(20 * time.Second)
	clear(s.isCutFrom)
	s.runFor(10 * time.Second)
	require.Equal(t, record, s.stores["ridge"].record)
}

func TestAFinalizedResourceStaysAndSurvivesTheLossOfItsStoreWithoutTheOtherSite(t *testing.T) {
	finalize := ownership.Transition{Kind: ownership.Finalize}
	s := startHandoff(t, 1, isSealing)
	require.False(t, s.applyTransition("ridge", "control", finalize).Finalized)
	require.True(t, s.applyTransition("north", "control", finalize).Finalized)
	require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
	s.runFor(2 * time.Second)
	require.Less(t, len(s.machines[3].log), len(s.savedLog)-50, "the log of a replica at ridge")

	for _, m := range s.machines {
		m.node = nil
		if m.site == "north" {
			m.startAgent()
		}
	}
	s.replaceRecord("north", ownership.NewRecord(false))
	s.requireOwner(t, "north")
	require.True(t, s.stores["north"].record.Finalized)
}

func TestAFollowersStandbysLearnThatItsPrimaryHasNotCaughtUp(t *testing.T) {
	s := newSimulation(1)
	s.isCutFrom["north"] = true
	s.findMachine(s.stores["ridge"].record.Primary).crashServer()
	s.runFor(time.Second)
	require.True(t, s.listStandbys("ridge")[0].output.Tunnel.IsUpstreamCatchingUp)
	clear(s.isCutFrom)
	s.runFor(5 * time.Second)
	require.False(t, s.listStandbys("ridge")[0].output.Tunnel.IsUpstreamCatchingUp)
}
