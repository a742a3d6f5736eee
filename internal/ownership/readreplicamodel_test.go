package ownership_test

import (
	"slices"
	"testing"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// addReadReplica starts a machine that is not among s.machines, and that has faults of its own while hasFaults is set.
func (s *simulation) addReadReplica(site domain.Site, hasFaults *bool) {
	m := &machine{simulation: s, name: string(site) + "-reader", site: site}
	s.readReplicas = append(s.readReplicas, m)
	m.startAgent()
	var runTick func()
	runTick = func() {
		if fault := s.random.IntN(100); !*hasFaults || fault < 5 {
			wasIsolated := m.isIsolated
			if m.isIsolated = *hasFaults && fault == 0; wasIsolated { // A watch begins with the current record.
				m.deliverRecord(s.stores[site].record)
			}
		} else if fault == 5 {
			m.startAgent()
		}
		m.runStep()
		m.followAsReadReplica()
		if transition := m.output.Transition; len(m.output.Messages) > 0 || transition != nil && transition.Kind != ownership.Read || m.output.Gate.Mode == ownership.GateOpen {
			s.reportViolation("%s acts as a voter: %+v", m.name, m.output)
		}
		s.schedule(s.drawDuration(100*time.Millisecond), runTick)
	}
	runTick()
}

// followAsReadReplica acknowledges through the agent's real registry, which also decides what the replica is given.
func (m *machine) followAsReadReplica() {
	upstream := m.findMachine(m.goal.Upstream)
	// A partition that isolates the upstream from its peers leaves the read replica on its side.
	m.isStreaming = upstream != nil && upstream.isActive() && !m.isIsolated && upstream.admitsDownstream(m) && isPrefix(m.log, upstream.log)
	if m.isStreaming {
		upstream.downstreams.Admit(true, false)
		stream, available := upstream.downstreams.Register(false, false, nil), upstream.log
		if stream.MarkReadReplica(); !stream.IsVoter() {
			available = upstream.getSavedLog()
		}
		if len(available) > len(m.log) {
			m.replaceLog(available)
		}
		stream.SetTimeline(getPosition(m.log).Timeline)
		stream.Acknowledge(domain.LSN(len(m.log)))
		stream.Unregister()
	}
}

func TestReadReplicasFollowAndNeverVoteDuringRandomFaults(t *testing.T) {
	runSchedules(t, *scheduleCount/20, func(seed uint64) *simulation {
		s, hasFaults := newSimulation(seed), true
		s.endsCallsAtRestore = true
		for _, site := range sites {
			s.addReadReplica(site, &hasFaults)
		}
		s.runFaultRounds(6)
		hasFaults = false
		// The model never rewinds a read replica, so one that was given a write which a failover lost cannot catch up.
		expected := s.savedLog
		isBehind := func(m *machine) bool { return !isPrefix(expected, m.log) }
		if !s.runUntil(5*time.Second, func() bool { return !slices.ContainsFunc(s.readReplicas, isBehind) }) && *checkRecovery && s.violation == "" {
			m := s.readReplicas[slices.IndexFunc(s.readReplicas, isBehind)]
			s.reportViolation("%s stays at %s with the goal %+v, expected %s", m.name, getPosition(m.log), m.goal, getPosition(expected))
		}
		return s
	})
}
