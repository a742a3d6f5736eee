package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func computeTailChecksum(log []logEntry) uint32 {
	if len(log) == 0 {
		return 0
	}
	return uint32(log[len(log)-1].id)<<1 | 1
}

// compareLog answers Output.PeerTails.
func (m *machine) compareLog() {
	tails := m.output.PeerTails
	if m.goal.Mode != ownership.ModeFreeze || tails == (ownership.PeerTails{}) {
		return
	}
	comparison, sharedLength := ownership.LogComparison{Tails: tails}, 0
	for index, tail := range tails {
		switch {
		case tail.End.Timeline != getPosition(m.log).Timeline:
		case int(tail.End.LSN) < m.removedLength || int(tail.End.LSN) > len(m.log):
			comparison.Matches[index] = ownership.TailUnknown
		case computeTailChecksum(m.log[:tail.End.LSN]) != tail.Checksum:
			comparison.Matches[index] = ownership.TailConflicts
			continue
		default:
			comparison.Matches[index] = ownership.TailContained
		}
		sharedLength = max(sharedLength, int(tail.End.LSN))
	}
	comparison.HasUnsupervisedRun = sharedLength > 0 && sharedLength <= m.restartLength
	m.state.Comparison = comparison
}

// runWithoutAgent replaces the disk with snapshot, after a primary has appended entryCount entries to that.
func (m *machine) runWithoutAgent(snapshot []logEntry, entryCount int, isRestartVisible bool) {
	state := diskState{isForked: true}
	if isRestartVisible {
		state.restartLength = len(snapshot)
	}
	m.replaceDisk(snapshot, state)
	m.timeline = getPosition(snapshot).Timeline
	for range entryCount {
		m.appendEntry()
	}
}

// forkOldSnapshot restarts north, whose machine with forkedIndex has run an old snapshot. The third machine may lag behind that snapshot.
func forkOldSnapshot(seed uint64, forkedIndex, entryCount int, isLagging, isRestartVisible bool) *simulation {
	s := newSimulation(seed)
	s.isCutFrom["north"], s.machines[2].isIsolated = true, isLagging
	s.runFor(200 * time.Millisecond)
	snapshot := s.machines[forkedIndex].log
	s.runFor(500 * time.Millisecond)
	s.machines[forkedIndex].runWithoutAgent(snapshot, entryCount, isRestartVisible)
	for _, m := range s.machines[:3] {
		m.isIsolated = false
		m.startAgent()
	}
	return s
}

func TestAForkedLogOfAnyLengthNeitherWinsNorBlocksAnElection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		isLagging := seed%3 == 0
		s := forkOldSnapshot(seed, int(seed%2), []int{1, 20, 33, 1000}[seed/6%4], isLagging, isLagging || seed%3 == 1)
		if seed/24%2 == 1 {
			s.isCutFrom["north"] = false
			s.replaceRecord("north", ownership.NewRecord(true))
		}
		s.requireOwner(t, "north")
		s.isCutFrom["north"] = false
		require.True(t, s.runUntil(30*time.Second, s.isHealthy), "seed %d: %s", seed, s.violation)
	}
}

func TestAnElectionWaitsForTheOperatorWithoutEvidenceAgainstEitherLog(t *testing.T) {
	t.Parallel()
	for expected, isLagging := range map[string]bool{"have different records on timeline": true, "north-1 lacks the WAL to show": false} {
		s := forkOldSnapshot(1, 0, 1000, isLagging, false)
		forked := s.machines[0]
		if !isLagging {
			forked.removedLength = len(forked.log)
		}
		s.runFor(10 * time.Second)
		require.Empty(t, s.violation)
		require.Contains(t, s.machines[1].node.GetBlocker(), expected)
		forked.replaceDisk(nil, diskState{})
		s.requireOwner(t, "north")
	}
}

func TestAPrimaryThatRanWithoutItsAgentOnItsCurrentDiskWinsOnlyIfItIsNeeded(t *testing.T) {
	t.Parallel()
	for _, isNeeded := range []bool{false, true} {
		s := newSimulation(1)
		primary := s.findWritable()
		primary.runWithoutAgent(primary.log, 10, true)
		if isNeeded {
			s.machines[2].replaceDisk(nil, diskState{})
		}
		s.machines[1].crashServer()
		s.requireOwner(t, "north")
		require.Equal(t, isNeeded, s.findWritable() == primary)
	}
}

func TestSavedWritesSurviveCrashesAndOneForkedLogAtAnyMoment(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *scheduleCount/40); seed++ {
		s := newSimulation(seed)
		for range 16 {
			m := s.machines[s.random.IntN(3)]
			snapshot := m.log
			isIntact := !slices.ContainsFunc(s.machines, func(peer *machine) bool { return peer.hasDiskFault })
			s.runFor(s.drawDuration(time.Second))
			if isIntact && len(snapshot) > 0 {
				m.runWithoutAgent(snapshot, 1+s.random.IntN(100), true)
			}
			s.machines[s.random.IntN(6)].crashServer()
		}
		s.runFor(time.Second)
		require.True(t, s.runUntil(30*time.Second, s.isHealthy), "%s\nseed %d: %s %s", strings.Join(s.trace, "\n"), seed, s.violation, s.machines[0].node.GetBlocker())
	}
}
