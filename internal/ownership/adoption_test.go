package ownership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// newAdoption returns a cluster whose agents have just been told to adopt a primary on timeline, which
// has one lagging standby.
func newAdoption(seed uint64, timeline domain.Timeline) (s *simulation, primary *machine) {
	s = newStoppedSimulation(seed)
	primary = s.machines[s.random.IntN(3)]
	s.machines[s.random.IntN(3)].log = []logEntry{{timeline: timeline}}
	primary.log = []logEntry{{timeline: timeline}, {timeline: timeline, id: -1}}
	for _, m := range s.machines {
		m.adoption.Primary = primary.name
	}
	s.startAgents()
	return s, primary
}

// serveDirectClient models an attached primary: it confirms writes at once until the quorum is on.
func (m *machine) serveDirectClient() {
	if !m.hasQuorum && m.getMajorityLength() > 0 {
		m.hasQuorum = true
		m.appendEntry()
		m.markerLength = len(m.log)
	}
	if m.hasQuorum && m.getMajorityLength() >= m.markerLength {
		m.state.ReachedGoalID, m.state.Position, m.state.CaughtUp = m.goal.ID, getPosition(m.log), true
	}
	m.appendEntry()
	confirmed := m.log
	if m.hasQuorum {
		confirmed = m.log[:m.getMajorityLength()]
	}
	if len(confirmed) > len(m.savedLog) {
		m.savedLog = confirmed
	}
}

func TestAdoptionKeepsTheRunningPrimaryOnItsTimeline(t *testing.T) {
	for _, timeline := range []domain.Timeline{1, 2, 7} {
		s, primary := newAdoption(uint64(timeline), timeline)
		require.True(t, s.runUntil(10*time.Second, s.isHealthy), s.violation)
		require.Same(t, primary, s.findWritable())
		require.Equal(t, timeline, getPosition(primary.log).Timeline)
		require.NotContains(t, strings.Join(s.trace, "\n"), primary.name+" goal freeze")

		require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
		require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
		s.requireOwner(t, "ridge")
	}
}

func TestAdoptionWaitsForEveryReplicaOfTheSite(t *testing.T) {
	s, primary := newAdoption(1, 1)
	absent := s.machines[0]
	if absent == primary {
		absent = s.machines[1]
	}
	absent.isIsolated = true
	s.runFor(10 * time.Second)
	require.Equal(t, ownership.ModeAttach, primary.goal.Mode)
	require.Contains(t, primary.node.GetBlocker(), absent.name)

	absent.isIsolated = false
	require.True(t, s.runUntil(10*time.Second, s.isHealthy), s.violation)
}

func TestWritesFromBeforeTheAdoptionSurviveRandomFaultsDuringIt(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/4; seed++ {
		s, _ := newAdoption(seed, domain.Timeline(1+seed%3))
		s.runFaultRounds(2)
		if s.violation != "" {
			t.Fatalf("%s\n%s; replay with -first-seed=%d -schedule-count=4", strings.Join(s.trace, "\n"), s.violation, seed)
		}
	}
}

func TestADetachedResourceIsNeitherFailedOverNorHandedOff(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		s := newSimulation(seed)
		primary := s.findWritable()
		require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
		s.runFor(s.drawDuration(300 * time.Millisecond))
		record := s.applyTransition("north", "operator", ownership.Transition{Kind: ownership.Detach, Basis: ownership.Record{
			Role: ownership.RoleOwner, Epoch: primary.output.Lease.Epoch, Primary: primary.name, Incarnation: primary.state.Incarnation,
		}})
		if !record.Detached {
			require.NotEqual(t, ownership.RoleOwner, record.Role, "only a release may win against the detach")
			continue
		}
		primary.node = nil
		s.runFor(10 * time.Second)
		require.Equal(t, primary.name, s.stores["north"].record.Primary)
		require.Equal(t, ownership.RoleFollower, s.stores["ridge"].record.Role)
	}
}

func TestASecondAdoptionTakesAHigherEpoch(t *testing.T) {
	s := newSimulation(1)
	primary, detachedEpoch := s.findWritable(), s.stores["north"].record.Epoch
	for _, site := range sites {
		s.applyTransition(site, "operator", ownership.Transition{Kind: ownership.Detach, Basis: s.stores[site].record})
		s.applyTransition(site, "operator", ownership.Transition{Kind: ownership.Reset})
	}
	for _, m := range s.machines {
		m.node, m.adoption = nil, ownership.Adoption{Primary: primary.name}
	}
	s.runFor(time.Second)
	for _, m := range s.machines {
		m.startAgent()
	}
	require.True(t, s.runUntil(10*time.Second, s.isHealthy), s.violation)
	require.Same(t, primary, s.findWritable())
	require.Greater(t, s.stores["north"].record.Epoch, detachedEpoch)
}
