package ownership

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxStatusDelay is the time that the fastest recent status is assumed to have taken across the link, at most.
	maxStatusDelay = time.Second
	// clockDriftDivisor lets two monotonic clocks differ in rate by one part in that many.
	clockDriftDivisor = 1000
	// waitStartLag is the lag below which an owner begins to wait for the other site. It includes the age of that site's status.
	waitStartLag = 2 * remoteHeartbeatInterval
)

// logSample is a saved position of the owner, and the time on this node's clock at which it was read.
type logSample struct {
	position domain.Position
	takenAt  time.Duration
	// isWaiting is set if every write confirmed after position waits for both sites.
	isWaiting bool
}

// arrivalState follows how much of the owner's log is at the other site, one sample at a time.
type arrivalState struct {
	// completeAt is a time before which every confirmed write is in this replica's log, or 0.
	completeAt time.Duration
	// replayed waits for this replica's position, and flushed for that of a majority of the follower site.
	replayed, flushed logSample
	// isFlushed is set while the last flushed sample was reached in time.
	isFlushed bool
	// clockOffset is the least difference between the arrival and the SentAt of a recent status of sender, as of offsetAt.
	clockOffset, offsetAt time.Duration
	sender                Incarnation
}

// estimateSendTime dates status by the sender's clock, so that one which was delayed, or read late, does not count as recent.
func (s *arrivalState) estimateSendTime(status *receivedStatus) time.Duration {
	offset := status.receivedAt - status.SentAt
	if s.sender == status.Incarnation {
		offset = min(offset, s.clockOffset+(status.receivedAt-s.offsetAt)/clockDriftDivisor)
	}
	s.sender, s.clockOffset, s.offsetAt = status.Incarnation, offset, status.receivedAt
	return status.SentAt + offset
}

// GetCompleteTime returns a time before which every confirmed write is in this replica's log, as far as this run of the agent has seen.
func (n *Node) GetCompleteTime() (completeAt time.Duration, isKnown bool) {
	return n.arrival.completeAt, n.arrival.completeAt != 0
}

func (n *Node) hasCovered(position, expected domain.Position) bool {
	return expected != domain.Position{} && (position.Covers(expected) || n.config.HasOrderedLog() && position.Timeline > expected.Timeline)
}

func (n *Node) trackArrival() {
	state, remote := &n.arrival, n.peers[n.remoteRecord.Primary]
	switch {
	case n.isDeposed() || n.needsSetAside():
		*state = arrivalState{}
	case n.record.Role == RoleOwner:
		state.completeAt, state.replayed = n.now, logSample{}
		// The owner's own sample stays for waitStartLag, so a follower that lags more never reaches one.
		if isDue := n.now-state.flushed.takenAt >= waitStartLag; isDue || state.flushed.isWaiting {
			state.flushed = logSample{position: n.replica.MajorityPosition, takenAt: n.now}
		}
		state.isFlushed = remote.hasFollowerPosition() && n.now-remote.receivedAt < waitStartLag && remote.MajorityPosition.Covers(state.flushed.position)
	case n.record.Role == RoleFollower:
		var latest logSample
		if remote.Writable {
			latest = logSample{position: remote.MajorityPosition, takenAt: state.estimateSendTime(&remote), isWaiting: remote.IsWaiting}
		}
		if n.hasReached(ModeFollow) && n.hasCovered(n.replica.Position, state.replayed.position) {
			state.completeAt, state.replayed = max(state.completeAt, state.replayed.takenAt-maxStatusDelay), logSample{}
		}
		if state.replayed.position.Timeline != latest.position.Timeline && remote.Writable || state.replayed == (logSample{}) {
			state.replayed = latest
		}
		if !state.flushed.isWaiting || !latest.isWaiting || state.flushed.position.Timeline != latest.position.Timeline {
			state.flushed = latest
		}
		state.isFlushed = state.flushed.isWaiting && n.replica.MajorityPosition.Covers(state.flushed.position)
	}
	state.isFlushed = state.isFlushed && state.flushed.position != domain.Position{}
}

// chooseWaitTransition keeps the invariant that the owner waits whenever the follower's record says so: the owner starts first,
// and stops last. Only a declaration that the other site is lost, or a finalize, ends the wait without that site.
func (n *Node) chooseWaitTransition() *Transition {
	record, isExpected := n.record, n.replica.ExpectsWait
	switch {
	case record.Primary != n.config.Agent || record.Role == RoleReleased || record.IsWaitEnded:
		return nil
	case record.Role == RoleFollower:
		isOwnerWaiting := n.remoteRecord.WaitsForBothSites || !n.remoteRecord.isVerified()
		isExpected = isExpected && isOwnerWaiting && (record.WaitsForBothSites || n.arrival.isFlushed)
	case n.takeovers.IsOtherSiteLost() || n.isFinalized():
		isExpected = false
	case record.WaitsForBothSites:
		// A follower that still expects the wait may have recorded it since its last status.
		follower, isHeard := n.peers[n.remoteRecord.Primary]
		isExpected = isExpected || !isHeard || follower.ExpectsWait || n.remoteRecord.WaitsForBothSites
	default:
		isExpected = isExpected && n.arrival.isFlushed
	}
	switch {
	case isExpected == record.WaitsForBothSites:
		return nil
	case isExpected:
		return &Transition{Kind: StartWaiting}
	default:
		return &Transition{Kind: StopWaiting}
	}
}

// changeWaiting is bound to the version of the record on which the requester has decided.
func (r *Record) changeWaiting(t Transition) error {
	if r.Version != t.Basis.Version {
		return fmt.Errorf("the record has version %d, expected %d", r.Version, t.Basis.Version)
	}
	r.WaitsForBothSites = t.Kind == StartWaiting && !r.IsWaitEnded
	return nil
}

func (r *Record) endWaiting(Transition) error {
	if r.Role != RoleFollower {
		return fmt.Errorf("role is %s, expected %s", r.Role, RoleFollower)
	}
	r.WaitsForBothSites, r.IsWaitEnded = false, true
	return nil
}
