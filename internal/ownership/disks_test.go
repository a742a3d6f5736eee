package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

type promotionFault int

const (
	crashesBeforeTimeline promotionFault = iota + 1
	crashesOnNewTimeline
	stallsInReplay
)

// diskState is what the position of a machine's log does not show.
type diskState struct {
	// isDamaged stands for each defect that the engine finds: a gap in the log, no log, or a stray timeline.
	isDamaged, isForeign, isIncomplete bool
	// isForked is set if a primary without an agent has written the entries after restartLength, which is 0 if the log does not show it.
	isForked      bool
	restartLength int
	// removedLength is the number of entries that can no longer be compared.
	removedLength int
	// hasDiskFault is set from any of those, or an old or empty disk, until the replica has caught up.
	hasDiskFault   bool
	promotionFault promotionFault
	// refusesLogTransfer stands for an agent that does not serve its log during an election.
	refusesLogTransfer bool
	discarded          domain.Position
	// cannotReplay stands for a server that fails at a statement of its intact log.
	cannotReplay bool
}

func (d diskState) hasDefect() bool { return d.isDamaged || d.isForeign || d.isIncomplete }

func (m *machine) inspectDisk() {
	m.state.DataState = ownership.DataState{SystemID: 1, Incomplete: m.isIncomplete, TailChecksum: computeTailChecksum(m.log)}
	switch {
	case m.isForeign:
		m.state.SystemID = 2
	case m.cannotReplay:
		m.state.Position, m.state.Empty, m.state.DataState = domain.Position{}, true, ownership.DataState{DiscardedPosition: getPosition(m.log), HasIntactLog: true}
	case m.state.Empty || m.isDamaged || m.discarded != domain.Position{}:
		m.state.Position, m.state.Empty, m.state.DataState = domain.Position{}, true, ownership.DataState{DiscardedPosition: m.discarded}
	}
}

// attemptPromotion reports whether the server has become a primary.
func (m *machine) attemptPromotion() bool {
	if m.hasDefect() {
		m.reportViolation("%s was promoted without saved write %v, on a disk with %+v", m.name, m.savedLog[len(m.savedLog)-1], m.diskState)
	}
	switch m.promotionFault {
	case crashesOnNewTimeline:
		m.appendEntry()
		m.crashServer()
	case crashesBeforeTimeline:
		m.crashServer()
	case stallsInReplay:
		m.state.AbandonedGoalID, m.goal, m.primaryEpoch = m.goal.ID, ownership.Goal{}, 0
	}
	return m.promotionFault == 0
}

func (m *machine) beginRewind(upstream *machine) {
	common := m.log
	for !isPrefix(common, upstream.log) {
		common = common[:len(common)-1]
	}
	isAcknowledged := upstream.getMajorityLength() > len(common)
	m.state.Rebuild = ownership.Rebuild{Phase: ownership.RebuildRequested, Position: getPosition(common), IsAcknowledged: isAcknowledged}
	if decision := m.output.Tunnel.Rebuild; !decision.IsAllowed || decision.Request != m.state.Rebuild {
		return
	}
	m.state.Rebuild = ownership.Rebuild{Phase: ownership.RebuildRunning}
	m.discarded = slices.MaxFunc([]domain.Position{m.discarded, getPosition(common)}, domain.Position.Compare)
	m.replaceLog(nil)
	m.downstreams.Reset()
	m.state.CaughtUp = false
}

// replaceDisk restarts the server on log, with the defects in state.
func (m *machine) replaceDisk(log []logEntry, state diskState) {
	m.logEvent("FAULT disk of %s replaced: %s, %+v", m.name, getPosition(log), state)
	state.hasDiskFault, state.promotionFault = true, m.promotionFault
	m.diskState = state
	m.replaceLog(log)
	m.crashServer()
}

// buildStrayLog returns a log that outranks every other, and lacks all saved writes.
func buildStrayLog() []logEntry { return []logEntry{{timeline: 1}, {timeline: 1000, id: -1}} }

func TestADefectiveDiskNeitherWinsNorBlocksAnElection(t *testing.T) {
	t.Parallel()
	for _, state := range []diskState{{isDamaged: true}, {isForeign: true}, {isIncomplete: true}} {
		for seed := range uint64(12) {
			s := newSimulation(seed)
			defective := s.machines[seed%3]
			log := buildStrayLog()
			if state.isIncomplete {
				log = s.findWritable().log
			}
			defective.replaceDisk(log, state)
			for _, m := range s.machines[:3] {
				m.startAgent()
			}
			if seed%2 == 1 {
				s.replaceRecord("north", ownership.NewRecord(true))
			}
			s.requireOwner(t, "north")
			require.NotEqual(t, defective.name, s.findWritable().name)
		}
	}
}

func TestTheOnlyCompleteReplicaWinsIfItHasTheLogOfAnIncompleteOne(t *testing.T) {
	for _, isLagging := range []bool{false, true} {
		s := newSimulation(1)
		s.isCutFrom["north"] = true
		primary, standby, complete := s.machines[0], s.machines[1], s.machines[2]
		complete.isIsolated = isLagging
		s.runFor(time.Second)
		standby.isIsolated = !isLagging
		s.runFor(time.Second)
		primary.replaceDisk(primary.log, diskState{isIncomplete: true})
		standby.replaceDisk(standby.log, diskState{isIncomplete: true})
		standby.isIsolated, complete.isIsolated = false, false
		s.runFor(10 * time.Second)
		require.Empty(t, s.violation)
		if isLagging {
			require.Contains(t, complete.node.GetBlocker(), "needs the data of")
		} else {
			require.Equal(t, complete, s.findWritable())
		}
	}
}

func TestAStandbyThatCannotReplayItsLogVotesForOneThatHasThatLog(t *testing.T) {
	for _, isLagging := range []bool{false, true} {
		s := newSimulation(1)
		primary, failing, healthy := s.machines[0], s.machines[1], s.machines[2]
		failing.cannotReplay, healthy.isIsolated, failing.isIsolated = true, isLagging, !isLagging
		s.runFor(time.Second)
		primary.node, healthy.isIsolated, failing.isIsolated = nil, false, false
		s.runFor(10 * time.Second)
		require.Empty(t, s.violation)
		if isLagging {
			knownbug.Expect(t, "H133", s.stores["north"].isElecting(), "the healthy standby does not fetch the longer log")
		} else {
			require.Equal(t, healthy.name, s.stores["north"].record.Primary)
		}
	}
}

func TestTheLongestLogOnAFullDiskIsPassedToAReplicaThatCanOpen(t *testing.T) {
	s := newSimulation(1)
	s.isCutFrom["north"] = true
	primary := s.machines[0]
	primary.appendEntry()
	primary.promotionFault = crashesBeforeTimeline
	for _, m := range s.machines[:3] {
		m.crashServer()
	}
	isWritable := s.runUntil(20*time.Second, func() bool { return s.stores["north"].record.Primary != primary.name && s.findWritable() != nil })
	require.True(t, isWritable)
	primary.promotionFault = 0
	s.requireOwner(t, "north")
}

func TestAWinnerThatCannotOpenIsReplaced(t *testing.T) {
	for _, fault := range []promotionFault{crashesBeforeTimeline, crashesOnNewTimeline, stallsInReplay} {
		for seed := range uint64(6) {
			s := newSimulation(seed)
			log, working := s.findWritable().log, s.machines[seed%3]
			for _, m := range s.machines[:3] {
				m.promotionFault = fault
				m.replaceLog(log)
				m.crashServer()
			}
			working.promotionFault = 0
			// If both others have begun a timeline, neither can take the marker before its rewind.
			s.runUntil(15*time.Second, func() bool { return working.state.CaughtUp })
			s.requireOwner(t, "north")
			require.Equal(t, working.name, s.findWritable().name)
		}
	}
}

func TestAWinnerThatCannotOpenIsNotReplacedByAShorterLog(t *testing.T) {
	for _, refusesLogTransfer := range []bool{true, false} {
		s := newSimulation(1)
		s.isCutFrom["north"] = true
		primary, restored, lagging := s.machines[0], s.machines[1], s.machines[2]
		oldDisk := restored.log
		primary.refusesLogTransfer = refusesLogTransfer
		lagging.isIsolated = true
		s.runFor(time.Second)
		lagging.isIsolated, primary.promotionFault = false, crashesOnNewTimeline
		primary.crashServer()
		restored.replaceDisk(oldDisk, diskState{})
		s.runFor(20 * time.Second)
		require.Empty(t, s.violation)
		primary.promotionFault = 0
		s.requireOwner(t, "north")
	}
}

// failOverWithoutStandby leaves a diverged former primary, a new primary and a standby that lacks saved writes and is cut off.
func failOverWithoutStandby(t *testing.T) (s *simulation, diverged, primary, lagging *machine) {
	s = newSimulation(1)
	s.isCutFrom["north"] = true
	diverged, primary, lagging = s.machines[0], s.machines[1], s.machines[2]
	s.runFor(time.Second)
	primary.oldDisk, lagging.isIsolated = primary.log, true
	s.runFor(time.Second)
	diverged.appendEntry()
	diverged.crashServer()
	lagging.isIsolated = false
	require.True(t, s.runUntil(5*time.Second, func() bool { return s.stores["north"].record.Primary == primary.name }))
	lagging.isIsolated = true
	return s, diverged, primary, lagging
}

func TestAFormerPrimaryKeepsItsLogUntilTheNewOneHasAStandby(t *testing.T) {
	s, _, primary, lagging := failOverWithoutStandby(t)
	s.runFor(5 * time.Second)
	primary.replaceDisk(primary.oldDisk, diskState{})
	lagging.isIsolated = false
	s.requireOwner(t, "north")
}

func TestAnElectionDuringARewindNeedsWhatTheRewoundReplicaHeld(t *testing.T) {
	for _, isStandbyCurrent := range []bool{false, true} {
		s, diverged, primary, lagging := failOverWithoutStandby(t)
		disk := primary.oldDisk
		if isStandbyCurrent {
			lagging.isIsolated, disk = false, nil
		}
		require.True(t, s.runUntil(time.Minute, func() bool { return len(diverged.log) == 0 }))
		primary.replaceDisk(disk, diskState{})
		lagging.isIsolated = false
		s.runFor(10 * time.Second)
		require.Empty(t, s.violation)
		if isStandbyCurrent {
			s.requireOwner(t, "north")
		} else {
			require.Contains(t, lagging.node.GetBlocker(), "north-1 held writes up to")
		}
	}
}

// injectDiskFault damages one disk of a site at a time, whatever state the other replicas are in.
func (s *simulation) injectDiskFault() {
	m := s.machines[s.random.IntN(3)]
	if primary := s.findMachine(s.stores["north"].record.Primary); primary != nil && s.random.IntN(2) == 0 {
		m = primary
	}
	kind := s.random.IntN(10)
	switch hasDiskFault := slices.ContainsFunc(s.machines, func(peer *machine) bool { return peer.hasDiskFault }); {
	case kind == 0:
		m.promotionFault = promotionFault(1 + s.random.IntN(3))
		s.logEvent("FAULT promotion fault %d at %s", m.promotionFault, m.name)
		s.schedule(s.drawDuration(5*time.Second), func() { m.promotionFault = 0 })
	case kind > 5 || hasDiskFault:
		s.logEvent("FAULT server crash at %s", m.name)
		m.crashServer()
	case kind == 1:
		m.replaceDisk(nil, diskState{})
	case kind == 2:
		m.replaceDisk(m.oldDisk, diskState{})
	case kind == 3:
		m.replaceDisk(buildStrayLog(), diskState{isDamaged: true})
	case kind == 4:
		m.replaceDisk(m.log, diskState{isIncomplete: true})
	default:
		m.replaceDisk(buildStrayLog(), diskState{isForeign: true})
		s.schedule(s.drawDuration(3*time.Second), func() { m.replaceDisk(nil, diskState{}) })
	}
}

func TestSavedWritesSurviveCrashesAndOneDiskFaultAtAnyMoment(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *scheduleCount/20); seed++ {
		s := newSimulation(seed)
		for _, m := range s.machines {
			m.oldDisk = m.log
		}
		for range 16 {
			s.runFor(s.drawDuration(500 * time.Millisecond))
			s.injectDiskFault()
		}
		s.runFor(time.Second)
		require.True(t, s.runUntil(30*time.Second, s.isHealthy), "%s\nseed %d: %s %s", strings.Join(s.trace, "\n"), seed, s.violation, s.machines[0].node.GetBlocker())
	}
}

func TestATimelineThatNoEpochHasReachedDoesNotWinEvenIfItsAgentTrustsIt(t *testing.T) {
	for seed := range uint64(6) {
		s := newSimulation(seed)
		s.machines[seed%3].replaceDisk(buildStrayLog(), diskState{})
		for _, m := range s.machines[:3] {
			m.startAgent()
		}
		isWritable := s.runUntil(time.Minute, func() bool { return s.findWritable() != nil })
		s.runFor(time.Second)
		require.Empty(t, s.violation)
		require.True(t, isWritable)
	}
}
