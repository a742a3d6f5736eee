package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func (s *simulation) listStandbys(site domain.Site) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.site != site || m.name == s.stores[site].record.Primary })
}

func (m *machine) pauseReplay() { m.pausedReplayLength = len(m.log) }
func (m *machine) fillDisk()    { m.state.DiskFull = true }
func (m *machine) killAgent()   { m.node = nil }

func TestAHandoffHoldsNoWriteUnlessTheTargetCouldSaveOne(t *testing.T) {
	pause, fill, kill, keep := (*machine).pauseReplay, (*machine).fillDisk, (*machine).killAgent, func(*machine) {}
	for name, test := range map[string]struct {
		primary, first, second func(*machine)
		reason                 string
	}{
		"one paused":          {keep, pause, keep, ""},
		"both paused":         {keep, pause, pause, "a paused replay"},
		"paused and down":     {keep, pause, kill, "a paused replay"},
		"paused and full":     {keep, pause, fill, "is nearly full"},
		"primary's disk full": {fill, keep, keep, "is nearly full"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1)
			standbys := s.listStandbys("ridge")
			test.primary(s.findMachine(s.stores["ridge"].record.Primary))
			test.first(standbys[0])
			test.second(standbys[1])
			s.runFor(time.Second)
			require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
			result := s.waitForResult(t)
			if test.reason == "" {
				s.requireOwner(t, "ridge")
				s.runFor(time.Second)
				require.NotZero(t, standbys[0].pausedReplayLength, "the pause delays no write")
			} else {
				require.Equal(t, ownership.OutcomeDeclined, result.Outcome)
				require.Contains(t, result.Reason, test.reason)
			}
		})
	}
}

func TestAReplayThatPausesDuringTheHoldAbortsTheHandoff(t *testing.T) {
	s := startHandoff(t, 1, isHolding)
	for _, standby := range s.listStandbys("ridge") {
		standby.pauseReplay()
	}
	require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
	s.requireOwner(t, "north")
	require.Less(t, s.longestStall, ownership.StallLimit/2)
}

func TestAFailoverResumesAPausedReplayThatKeepsWritesFromBeingSaved(t *testing.T) {
	s := newSimulation(1)
	for _, standby := range s.listStandbys("north") {
		standby.pauseReplay()
	}
	s.findWritable().killAgent()
	s.requireOwner(t, "north")
}

func TestACacheMovesOnlyToASiteThatCanGrantItsLease(t *testing.T) {
	for killedCount, expected := range map[int]ownership.Outcome{1: ownership.OutcomeMoved, 2: ownership.OutcomeDeclined} {
		s := newSimulation(1)
		for _, m := range s.machines[3:] {
			m.isCache = true
			m.startAgent()
		}
		s.runFor(5 * time.Second)
		for _, standby := range s.listStandbys("ridge")[:killedCount] {
			standby.killAgent()
		}
		s.runFor(2 * time.Second)
		require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
		result := s.waitForResult(t)
		require.Equal(t, expected, result.Outcome, result.Reason)
	}
}
