package ownership

import (
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	localHeartbeatInterval  = 200 * time.Millisecond
	remoteHeartbeatInterval = time.Second
	// decisionRepeatDuration is how long every node repeats a new decision unasked. Afterwards the
	// primary's heartbeat carries it.
	decisionRepeatDuration = time.Second
	// requestMaxAge is how long a handoff request counts without being repeated.
	requestMaxAge                            = 500 * time.Millisecond
	maxRepeatInterval, standbyRepeatInterval = requestMaxAge / 5, 2 * requestMaxAge / 5
)

type gossipState struct {
	sequence                      uint64
	local, remote, remoteStandbys sentAnnouncement
	urgentUntil                   time.Duration
	// While an epoch is armed, requestedPosition is confirmed only after the store has answered confirmationTicket.
	requestedPosition  domain.Position
	confirmationTicket uint64
}

type sentAnnouncement struct {
	Announcement
	changedAt, sentAt time.Duration
}

// getRepeatInterval backs off from TickInterval. A change is sent at once, so a repeat only replaces a lost
// datagram, and on a slow link it delays the answer.
func (s *sentAnnouncement) getRepeatInterval() time.Duration {
	return min(max((s.sentAt-s.changedAt)/2, TickInterval), maxRepeatInterval)
}

// markIfDue reports whether announcement has changed or interval has passed, and if so records it
// as sent.
func (s *sentAnnouncement) markIfDue(announcement Announcement, now, interval time.Duration) bool {
	if announcement == s.Announcement && now-s.sentAt < interval {
		return false
	}
	if announcement != s.Announcement {
		s.Announcement, s.changedAt = announcement, now
	}
	s.sentAt = now
	return true
}

// buildLocalAnnouncement returns the fields that depend on no survey of the peers.
func (n *Node) buildLocalAnnouncement() Announcement {
	return Announcement{
		Incarnation:      n.replica.Incarnation,
		Record:           n.record,
		Leased:           n.hasLease(),
		Renewed:          n.hasRenewedLease(),
		Ready:            n.hasReached(n.goal.Mode),
		Writable:         n.hasLease() && n.isOpen(),
		Suspects:         n.suspectsPrimary(),
		HandlesChecksums: true,
		Adopting:         n.adoption.Primary != "",
		Leaving:          n.isLeavingOrSwitchingOver(),
		Promise:          n.buildPromise(),
		Recovery:         Recovery{Active: n.unverified != Record{}, Finalized: n.isSourceSiteClosed(), FinalizedAlone: n.isFinalizedAlone()},
		Disconnected:     n.replica.Disconnected || n.stall.isStalled,
		Damaged:          n.replica.Damaged,
		DiskFull:         n.replica.DiskFull,
		Restart:          n.replica.Restart,
		Rebuild:          n.replica.Rebuild,
		CatchingUp:       n.goal.Mode == ModeFollow && (!n.replica.CaughtUp || n.replica.CaughtUpLocally),
	}
}

func (n *Node) buildAnnouncement() Announcement {
	announcement := n.buildLocalAnnouncement()
	if announcement.Recovery.Active {
		announcement.Recovery = n.buildRecovery()
	}
	if n.store.hasRead(n.recovery.echoTicket) {
		announcement.Echo = n.recovery.remoteNonce
	}
	if n.isRemoteElecting() {
		announcement.ElectionEpoch = n.remoteRecord.Epoch
	}
	if n.handoff != nil {
		announcement.Request = n.handoff.request
	}
	if position := n.findOwnerRequest().Position; n.record.Primary != n.config.Agent && n.hasReplayed(position) {
		announcement.Replayed = position
	}
	if position := n.findRemoteRequest().Position; n.canConfirm(position) &&
		(n.record.Reservation == EpochReservation{} || position == n.gossip.requestedPosition && n.store.hasRead(n.gossip.confirmationTicket)) {
		announcement.Confirmed = position
	}
	return announcement
}

// collectMessages returns the statuses that are due. In a steady state only the two primaries send
// across the link.
func (n *Node) collectMessages() []Message {
	status := n.GetStatus()
	localInterval, remoteInterval := localHeartbeatInterval, remoteHeartbeatInterval
	if n.record.IsElecting() || n.IsSwitchingOver() {
		localInterval = TickInterval
	}
	isUrgent := n.isRemoteWaiting()
	switch {
	case n.isPreparingHandoff():
		remoteInterval = maxRepeatInterval
	case isUrgent:
		remoteInterval = n.gossip.remote.getRepeatInterval()
	}
	var recipients []string
	if n.gossip.local.markIfDue(status.Announcement, n.now, localInterval) {
		recipients = append(recipients, n.config.LocalPeers...)
	} else if n.lease.grantUnsent {
		recipients = append(recipients, n.lease.grantee)
	}
	n.lease.grantUnsent = false
	isRemoteSender := isUrgent || n.record.Primary == n.config.Agent || !n.config.IsCache() && n.record.IsElecting() || n.isRemoteElecting()
	if isRemoteSender && n.gossip.remote.markIfDue(status.Announcement, n.now, remoteInterval) {
		// Only the other site's primary answers at once, so its standbys get fewer repeats.
		isForAll := n.gossip.remoteStandbys.markIfDue(status.Announcement, n.now, standbyRepeatInterval)
		if isForAll || !slices.Contains(n.config.RemotePeers, n.remoteRecord.Primary) {
			recipients = append(recipients, n.config.RemotePeers...)
		} else {
			recipients = append(recipients, n.remoteRecord.Primary)
		}
	}
	messages := make([]Message, len(recipients))
	for index, recipient := range recipients {
		messages[index] = Message{To: recipient, Status: status}
	}
	return messages
}

// isRemoteWaiting reports whether the other site may be waiting for this node's status.
func (n *Node) isRemoteWaiting() bool {
	return n.handoff != nil || n.record.Role == RoleReleased || n.unverified != Record{} || n.now < n.gossip.urgentUntil ||
		n.findRemoteRequest() != HandoffRequest{} ||
		slices.ContainsFunc(n.listRecentStatuses(n.config.RemotePeers, requestMaxAge), func(status Status) bool {
			return status.Record.Role == RoleReleased || status.Recovery.Active || n.predatesTakeover(status)
		})
}

// isPreparingHandoff reports whether a handoff runs that has no epoch yet, and so holds no write.
func (n *Node) isPreparingHandoff() bool {
	return (n.handoff != nil && IsPreparationPhase(string(n.handoff.phase)) || n.findRemoteRequest() != HandoffRequest{}) &&
		n.record.Reservation == EpochReservation{} && n.remoteRecord.Reservation == EpochReservation{} && n.now >= n.gossip.urgentUntil
}

func (n *Node) isRemoteElecting() bool { return !n.config.IsCache() && n.remoteRecord.IsElecting() }
