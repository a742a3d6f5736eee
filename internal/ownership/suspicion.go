package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxBackoffExponent limits the election backoff to 32 lease periods.
	maxBackoffExponent = 5
	// holdRetention is the time without a handoff after which the holds of the last command no longer shorten the suspicion timeout.
	holdRetention = time.Minute
)

// suspicionState measures how much of StallLimit the last command has used. Safety does not depend on it.
type suspicionState struct {
	// heldDuration is the sum of the holds of generation, as the primary's statuses show them. It counts until heldExpiry.
	heldDuration, heldExpiry time.Duration
	generation               domain.Generation
	// isHolding describes the status that arrived at observedAt.
	isHolding  bool
	observedAt time.Duration
}

// lossState describes the statuses of the primary that have not arrived.
type lossState struct {
	// duration is the sum of the intervals between two renewals that had such a status, less the others.
	duration time.Duration
	// isRecent is set if there was one since the renewal that the primary has sent at renewedAt.
	isRecent  bool
	renewedAt time.Duration
}

// updateElectionBackoff gives a primary twice as long as its predecessor, from the third appointment in a
// row. Each election restarts a server, so elections would otherwise keep an overloaded host too slow to
// renew a lease.
func (n *Node) updateElectionBackoff(record Record) {
	lease := &n.lease
	lease.backoffExpiry = 0
	if record.Role != RoleOwner || record.Primary == n.config.Agent {
		lease.appointmentCount = 0
	} else if record.Primary != "" {
		lease.appointmentCount++
		if lease.appointmentCount > 2 {
			lease.backoffExpiry = n.now + LeaseDuration<<min(lease.appointmentCount-1, maxBackoffExponent)
		}
	}
}

// endSuspicion is called before record, which has another primary or none, replaces the current one.
func (n *Node) endSuspicion(record Record) {
	lease := &n.lease
	if n.record.Primary != "" || !record.IsElecting() {
		lease.suspectedIncarnation = 0
		if record.IsElecting() && n.suspectsPrimary() {
			lease.suspectedIncarnation = n.record.Incarnation
		}
	}
	lease.loss = lossState{}
}

// countLostStatuses handles a status of the record's primary, before its grant. A renewal that follows a lost status does not restart
// the timeout, so the occasional one does not hide a path that loses most packets. A slow primary sends later, but loses nothing.
func (n *Node) countLostStatuses(status Status) {
	loss, previous := &n.lease.loss, n.lease.grant
	// A slow receiver can overflow its own socket.
	if status.PreviousSentAt == 0 || previous.Incarnation != status.Incarnation || previous.Epoch != n.record.Epoch || n.isDelayed() {
		*loss = lossState{renewedAt: status.SentAt}
		return
	}
	if loss.isRecent = loss.isRecent || status.PreviousSentAt > previous.SentAt; !status.Renewed {
		return
	}
	// A single outage that has ended must not complete the timeout.
	interval := min(status.SentAt-loss.renewedAt, LeaseDuration)
	if !loss.isRecent {
		interval = -interval
	}
	*loss = lossState{duration: min(max(loss.duration+interval, 0), SuspicionTimeout), renewedAt: status.SentAt}
}

// isDelayed reports whether a recent step of this node has come late.
func (n *Node) isDelayed() bool { return n.now-n.lease.delayedAt < SuspicionTimeout }

// observePrimaryHealth handles a status of the record's primary.
func (n *Node) observePrimaryHealth(status Status) {
	lease := &n.lease
	if status.Writable {
		lease.appointmentCount, lease.backoffExpiry = 0, 0
		n.interruption.primaryWritableAt = n.now
	}
	if status.Leased {
		lease.primaryLeasedAt = n.now
	}
	n.measureHold(status)
	isServing := status.Ready || n.record.Role != RoleFollower
	isReached := isServing && status.GrantReceivedAt != 0
	if isReached {
		lease.primaryReachedAt = n.now - (status.SentAt - status.GrantReceivedAt)
	}
	switch {
	case status.Renewed && isServing || n.now < lease.backoffExpiry:
		lease.primarySeenAt = n.now
	case isReached && (status.Leased || n.toleratesLateGrants()):
		lease.primarySeenAt = max(lease.primarySeenAt, lease.primaryReachedAt)
	}
}

// toleratesLateGrants reports whether this node is slow itself, and so may be the reason that the primary has no lease.
func (n *Node) toleratesLateGrants() bool {
	return n.now-n.lease.primaryLeasedAt < lateGrantTimeout && n.isDelayed()
}

// discountOwnDelay keeps the time in which this node has not run, and so has given no grant, from counting against the primary.
func (n *Node) discountOwnDelay() {
	lease := &n.lease
	if delay := n.now - lease.steppedAt - maxGrantDelay; delay > 0 && n.record.Primary != "" {
		lease.primarySeenAt = min(lease.primarySeenAt+delay, n.now)
	}
	if lease.steppedAt != 0 && n.now-lease.steppedAt > steadyTickInterval+maxGrantDelay/4 {
		lease.delayedAt = n.now
	}
	lease.steppedAt = n.now
}

// measureHold handles a status of the record's primary. The target of a handoff counts until it is writable. Its reservation outlasts
// an attempt that the source has ended.
func (n *Node) measureHold(status Status) {
	s := &n.lease.suspicion
	if n.now >= s.heldExpiry || s.generation != n.record.Generation {
		*s = suspicionState{generation: n.record.Generation}
	}
	if s.isHolding {
		s.heldDuration += n.now - s.observedAt
	}
	isArmed := n.record.Reservation != EpochReservation{}
	if isArmed || status.Request.isHandoff() {
		s.heldExpiry = n.now + holdRetention
	}
	isSourceHolding := isArmed && !n.peers[n.remoteRecord.Primary].Writable
	s.isHolding, s.observedAt = isSourceHolding || n.record.Role != RoleFollower && status.Leased && !status.Writable, n.now
}

func (r HandoffRequest) isHandoff() bool { return r.AttemptID != 0 && !r.DryRun }

// getSuspicionTimeout returns how long the primary may fail to renew its lease. A failover closes every session, so a slow
// primary gets all the time that StallLimit leaves. One whose own status shows that its server has stopped gets no such time,
// and one that is leaving has its restartDeadline instead.
func (n *Node) getSuspicionTimeout() time.Duration {
	primary, wasHeard := n.peers[n.record.Primary]
	hasStopped := primary.Incarnation != n.record.Incarnation
	if n.record.Role == RoleFollower {
		hasStopped = !primary.Ready
	}
	if wasHeard && (hasStopped || primary.Leaving) {
		return LeaseDuration
	}
	timeout := SuspicionTimeout
	if primary.Request.isHandoff() || n.findOwnerRequest().isHandoff() {
		timeout = handoffSuspicionTimeout
	}
	if s := n.lease.suspicion; n.now < s.heldExpiry {
		// The election and an undo have to follow.
		timeout = min(timeout, StallLimit-s.heldDuration-reopenAllowance-MinStallBudget)
	}
	// The shorter timeouts are for a primary that is gone. One that is only slow may take longer to replace than to recover.
	timeout = max(timeout, LeaseDuration) + max(n.lease.primaryReachedAt-n.lease.primarySeenAt, 0)
	return min(timeout, SuspicionTimeout-n.lease.loss.duration)
}

// suspectsPrimary reports whether the primary has given no sign of health for getSuspicionTimeout.
func (n *Node) suspectsPrimary() bool {
	if !n.record.isVerified() || n.record.Primary == n.config.Agent {
		return false
	}
	return n.record.Primary == "" || n.now >= max(n.lease.primarySeenAt+n.getSuspicionTimeout(), n.lease.restartDeadline)
}

// isPrimarySuspected reports whether a majority suspects the primary. One node that is cut off
// therefore cannot depose a healthy primary.
func (n *Node) isPrimarySuspected() bool {
	if !n.suspectsPrimary() {
		return false
	}
	suspecting := filterStatuses(n.listLocalStatuses(), func(status Status) bool {
		return status.Suspects && status.Record.hasSamePrimary(n.record)
	})
	return len(suspecting) >= n.getMajorityCount()
}
