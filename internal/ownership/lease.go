package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

type leaseState struct {
	// expiry ends this node's own lease. With three replicas, one grant makes a majority.
	expiry time.Duration
	// grantReceivedAt is the arrival of the last grant, even one that was too late to count.
	grantReceivedAt time.Duration
	// inheritedExpiry ends any grant that the previous run of the agent gave.
	inheritedExpiry time.Duration

	grant       Grant
	grantee     string
	grantExpiry time.Duration
	grantUnsent bool

	// primarySeenAt is the last sign of the primary's health, and primaryLeasedAt the last that it has a lease.
	primarySeenAt, primaryLeasedAt time.Duration
	// primaryReachedAt is the last time at which a grant is known to have reached it, even too late.
	primaryReachedAt time.Duration
	// steppedAt is the time of the last Step, and delayedAt that of the last one that came late.
	steppedAt, delayedAt time.Duration
	suspicion            suspicionState
	loss                 lossState
	// suspectedIncarnation is the value for Promise.SuspectedIncarnation.
	suspectedIncarnation Incarnation
	// Until restartDeadline, a primary that has announced its leave is not suspected.
	restartDeadline time.Duration
	// appointmentCount counts the peers that were appointed in a row without becoming writable.
	appointmentCount int
	// Until backoffExpiry, a primary that is heard is not suspected for failing to renew its lease.
	backoffExpiry time.Duration
}

// updateLease handles the status of a local peer.
func (n *Node) updateLease(status Status) {
	lease := &n.lease
	if n.record.Primary == n.config.Agent && status.Grant.Epoch == n.record.Epoch && status.Grant.Incarnation == n.replica.Incarnation {
		lease.grantReceivedAt = n.now
		if n.now-status.Grant.SentAt <= maxGrantDelay {
			lease.expiry = max(lease.expiry, status.Grant.SentAt+LeaseDuration-leaseMargin)
		}
	}
	if status.Agent == lease.grantee && status.Record.Epoch > lease.grant.Epoch {
		// The holder has seen a later epoch, and so has stopped using the lease.
		lease.grantExpiry = 0
	}
	if status.Incarnation == lease.grant.Incarnation && !status.Leased && status.SentAt-lease.grant.SentAt > maxGrantDelay {
		// The grants that reached the holder have expired there, and it will ignore the others.
		lease.grantExpiry = min(lease.grantExpiry, lease.inheritedExpiry)
	}
	if status.Agent != n.record.Primary || !status.Record.hasSamePrimary(n.record) || n.needsSurvey() {
		return
	}
	if n.record.Role != RoleFollower && status.Incarnation != n.record.Incarnation {
		return
	}
	n.countLostStatuses(status)
	lease.grant = Grant{Epoch: n.record.Epoch, Incarnation: status.Incarnation, SentAt: status.SentAt}
	lease.grantee, lease.grantExpiry, lease.grantUnsent = status.Agent, n.now+LeaseDuration, true
	n.updateRestartDeadline(status)
	n.observePrimaryHealth(status)
}

func (n *Node) hasLease() bool { return n.now < n.lease.expiry }

// hasRenewedLease reports whether a grant has answered a status of the last maxGrantDelay.
func (n *Node) hasRenewedLease() bool {
	return n.now < n.lease.expiry-(LeaseDuration-leaseMargin-maxGrantDelay)
}

// buildPromise returns this node's promise for the running election or survey, if it can give one.
func (n *Node) buildPromise() Promise {
	var epoch domain.Epoch
	if !n.needsSurvey() {
		if !n.record.IsElecting() {
			return Promise{}
		}
		epoch = n.record.Epoch
	}
	if !n.hasReached(ModeFreeze) || n.goal.Epoch != epoch || n.now < n.lease.grantExpiry {
		return Promise{}
	}
	return Promise{
		Given: true, Epoch: epoch, Position: n.replica.Position, CaughtUp: n.replica.CaughtUp, Empty: n.replica.Empty, RemoteLog: n.remoteLog,
		DataState: n.replica.DataState, FailedPromotionCount: n.promotions.failureCount, UnopenedStart: n.promotions.unopenedStarts[domain.Epoch(n.replica.Position.Timeline).GetTimeline()],
		SuspectedIncarnation: n.lease.suspectedIncarnation,
	}
}
