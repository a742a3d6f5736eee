package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// peerView is a machine's version of the inventory during a replacement.
type peerView struct{ unlisted, joining *machine }

func (v peerView) isMember(peer *machine) bool { return peer != v.unlisted && peer != v.joining }

func (m *machine) listPeers() (local, remote []string) {
	for _, peer := range m.machines {
		switch {
		case peer == m || peer == m.view.unlisted:
		case peer.site == m.site:
			local = append(local, peer.name)
		default:
			remote = append(remote, peer.name)
		}
	}
	return local, remote
}

func (m *machine) setView(view peerView) {
	m.view = view
	if m.node != nil {
		m.node.SetPeers(m.listPeers())
	}
}

// addSuccessor adds an empty machine that is to replace removed. No other machine lists it, and its agent does not run.
func (s *simulation) addSuccessor(removed *machine) *machine {
	added := &machine{simulation: s, name: string(removed.site) + "-4", site: removed.site, view: peerView{unlisted: removed}}
	for _, m := range s.machines {
		m.view.unlisted = added
	}
	s.machines = append(s.machines, added)
	added.runTicks()
	return added
}

// runWithPartitions isolates machines, cuts the link and restarts agents at random, and then heals everything.
func (s *simulation) runWithPartitions(roundCount int) {
	for range roundCount {
		s.isCutFrom[sites[s.random.IntN(2)]] = s.random.IntN(4) == 0
		for _, m := range s.machines {
			m.isIsolated = s.random.IntN(4) == 0
			if m.node != nil && s.random.IntN(20) == 0 {
				m.startAgent()
			}
		}
		s.runFor(s.drawDuration(2 * time.Second))
	}
	clear(s.isCutFrom)
	for _, m := range s.machines {
		m.isIsolated = false
	}
}

func TestAReplacementInTwoStepsLosesNothingWhileTheReplacedAgentNeverLearnsOfIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSimulation(seed)
		removed := s.machines[s.random.IntN(len(s.machines))]
		kept := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == removed })
		added := s.addSuccessor(removed)
		for _, view := range []peerView{{unlisted: removed, joining: added}, {unlisted: removed}} {
			if view.isMember(added) {
				s.runFor(ownership.LeaseDuration)
				added.startAgent()
			}
			for _, index := range s.random.Perm(len(kept)) {
				s.runWithPartitions(s.random.IntN(3))
				kept[index].setView(view)
			}
		}
		s.runWithPartitions(5)
		hasRecovered := s.runUntil(time.Minute, func() bool { return s.lastSavedAt == s.now && added.state.CaughtUp })
		require.Empty(t, s.violation, "seed %d", seed)
		require.True(t, hasRecovered, "seed %d", seed)
	}
}

func TestAReplacementInOneStepLetsAStaleAgentElectASecondPrimary(t *testing.T) {
	s := newSimulation(1)
	primary, stale, removed := s.machines[0], s.machines[1], s.machines[2]
	added := s.addSuccessor(removed)
	// The primary does not hear the stale agent, which therefore falls behind.
	primary.setView(peerView{unlisted: removed, joining: stale})
	added.startAgent()
	s.runFor(2 * time.Second)
	primary.node = nil
	s.runFor(5 * time.Second)
	require.Contains(t, s.violation, "without saved write")
}
