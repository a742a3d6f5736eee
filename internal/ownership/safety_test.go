package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAnOldDiskAndALaggingReplicaDoNotElectEachOther(t *testing.T) {
	s := newSimulation(1)
	primary, restored, lagging := s.machines[0], s.machines[1], s.machines[2]
	oldDisk := restored.log
	lagging.isIsolated = true
	s.runFor(time.Second)
	primary.node, lagging.isIsolated = nil, false
	restored.replaceLog(oldDisk)
	restored.startAgent()
	s.runFor(5 * time.Second)
	require.Empty(t, s.violation)
	require.Nil(t, s.findWritable())
	primary.startAgent()
	s.requireOwner(t, "north")
}

func TestALateAcceptanceOfARefusedEpochChangesNothing(t *testing.T) {
	s := startHandoff(t, 1, isReleased)
	target := s.stores["ridge"].record
	acceptance := ownership.Transition{
		Kind: ownership.AcceptRelease, Basis: target, Release: s.stores["north"].record.Release, Incarnation: target.Reservation.Incarnation,
	}
	// The agent's own acceptance is lost.
	s.stores["ridge"].isDown = true
	s.applyTransition("ridge", "test", ownership.Transition{Kind: ownership.RefuseRelease, Epoch: target.Reservation.Epoch})
	s.runFor(2 * time.Second)
	s.requireOwner(t, "north")
	s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
	s.runFor(time.Second)
	s.stores["ridge"].isDown = false
	s.applyTransition("ridge", "test", acceptance)
	s.runFor(5 * time.Second)
	require.Empty(t, s.violation)
}
