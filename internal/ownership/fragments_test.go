package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// largeRecordLength exceeds what any schedule writes afterwards.
const largeRecordLength = 1 << 20

// logTail is what a disk holds after the last complete record of its log.
type logTail struct {
	// fragmentLength is the flushed part of a large record. It ends at a segment boundary.
	fragmentLength int
	// recycledEntries are older records, with valid checksums.
	recycledEntries []logEntry
}

// engineDefects each remove one part of the engine's contract from the model. Package pgdata and test/e2e hold the real engine to it.
type engineDefects struct{ ignoresRecordLinks, keepsAbandonedRecords bool }

func (m *machine) measureLog() domain.Position {
	end := getPosition(m.log)
	if m.ignoresRecordLinks {
		end.LSN += domain.LSN(len(m.recycledEntries))
	}
	return end
}

func (m *machine) getFlushedLength() int { return len(m.log) + m.fragmentLength }

func (m *machine) getMajorityLength() int { return int(m.downstreams.GetMajorityLSN()) }

func (m *machine) getSavedLog() []logEntry { return m.log[:min(len(m.log), m.getMajorityLength())] }

func (m *machine) awaitsAbandonedRecord(upstream *machine) bool {
	return m.keepsAbandonedRecords && m.getFlushedLength() > upstream.getFlushedLength()
}

func (m *machine) receiveFragment(upstream *machine) {
	isAvailable := upstream.site == m.site || upstream.getMajorityLength() >= upstream.getFlushedLength()
	if isAvailable && len(m.log) == len(upstream.log) {
		m.fragmentLength = max(m.fragmentLength, upstream.fragmentLength)
	}
}

// acknowledgeLog goes through the agent's real registry.
func (m *machine) acknowledgeLog(upstream *machine) {
	upstream.downstreams.Admit(true, false)
	stream := upstream.downstreams.Register(false, false, nil)
	defer stream.Unregister()
	stream.SetTimeline(getPosition(m.log).Timeline)
	stream.Acknowledge(domain.LSN(m.getFlushedLength()))
}

// crashInsideALargeRecord gives the fragment duration to spread.
func (s *simulation) crashInsideALargeRecord(duration time.Duration) {
	if primary := s.findWritable(); primary != nil && primary.output.Phase == "" {
		s.logEvent("FAULT server crash inside a large record at %s", primary.name)
		primary.fragmentLength = largeRecordLength
		s.runFor(duration)
		primary.crashServer()
	}
}

func TestAnAbandonedFragmentCountsTowardNoLaterMajority(t *testing.T) {
	s := newSimulation(1)
	s.crashInsideALargeRecord(time.Second)
	for _, m := range s.machines {
		require.Equal(t, largeRecordLength, m.fragmentLength, m.name)
	}
	s.requireOwner(t, "north")
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	s.runFor(2 * time.Second)
	s.requireOwner(t, "ridge")
	primary := s.findWritable()
	primary.isIsolated = true
	s.runFor(5 * time.Second)
	require.Empty(t, s.violation)
	primary.isIsolated = false
	s.requireOwner(t, "ridge")
}

func TestANewPrimaryOpensOnlyIfItsStandbysGiveUpAnAbandonedRecord(t *testing.T) {
	for _, hasDefect := range []bool{false, true} {
		s := newSimulation(1)
		s.keepsAbandonedRecords = hasDefect
		s.crashInsideALargeRecord(time.Second)
		require.Equal(t, !hasDefect, s.runUntil(30*time.Second, s.isHealthy))
		require.Empty(t, s.violation)
	}
}

func TestALaggingReplicaLosesAnElectionOnlyIfItsRecycledRecordsDoNotCount(t *testing.T) {
	for _, hasDefect := range []bool{false, true} {
		s := newSimulation(1)
		s.ignoresRecordLinks = hasDefect
		primary, lagging := s.machines[0], s.machines[2]
		s.runFor(5 * time.Second)
		lagging.isIsolated, lagging.recycledEntries = true, lagging.log
		s.runFor(500 * time.Millisecond)
		lagging.isIsolated = false
		primary.crashServer()
		s.runFor(time.Minute)
		require.Equal(t, hasDefect, strings.Contains(s.violation, "without saved write"), s.violation)
		require.Equal(t, !hasDefect, s.runUntil(time.Second, s.isHealthy))
	}
}

func TestSavedWritesSurviveCrashesInsideLargeRecordsAmongOtherFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *scheduleCount/40); seed++ {
		s := newSimulation(seed)
		for range 2 {
			s.crashInsideALargeRecord(s.drawDuration(100 * time.Millisecond))
			s.runFaultRounds(3)
		}
		require.Empty(t, s.violation, "%s\nseed %d", strings.Join(s.trace, "\n"), seed)
	}
}
