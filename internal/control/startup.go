package control

import (
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/rollout"
)

// comparisonTimeout is how long a node that has started waits to hear the other site, from its first quorum on.
const comparisonTimeout = 2 * time.Second

var errStateNotCompared = errors.New("the control node has just started, and has not heard whether the other site has taken over")

// startupComparison keeps a site that returns after a takeover from acting on its old state. A resource has its agents for that, but
// a job and an external resource have only the migration state.
type startupComparison struct {
	mutex sync.Mutex
	// quorumAt is zero until the node's view has first been current.
	quorumAt time.Time
	isDone   bool
}

func (s *startupComparison) observeQuorum(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.quorumAt.IsZero() {
		s.quorumAt = now
	}
}

// isComplete stays true once the other site has reported no later writer than own, or has been silent for comparisonTimeout.
func (s *startupComparison) isComplete(now time.Time, own, peer rollout.Version, isLinkUp bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isLinkUp {
		s.isDone = s.isDone || peer.Epoch <= own.Epoch
	}
	s.isDone = s.isDone || !s.quorumAt.IsZero() && now.Sub(s.quorumAt) >= comparisonTimeout
	return s.isDone
}

// checkStartupComparison returns an error that makes the caller try another control node.
func (n *node) checkStartupComparison(current *view.View) error {
	state := current.State.Migration
	if !current.State.IsVerified(current.RestoreID) || state.IsFinalized || state.GetLostSite() != "" {
		return nil
	}
	if peer, isLinkUp := n.reports.GetPeerReport(); !n.startup.isComplete(time.Now(), state.Version, peer.Version, isLinkUp) {
		return connect.NewError(connect.CodeUnavailable, errStateNotCompared)
	}
	return nil
}
