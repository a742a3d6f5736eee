package ownership

import "siteshift.example/siteshift/internal/domain"

// IsAwaited reports whether the rest of a batch, or the deadline of a rollback, waits for the handoff.
func (o HandoffOrder) IsAwaited() bool { return o.IsReturn || o.Rendezvous.Agent != "" }

// findOwnerRequest returns the running handoff request of the other site's primary.
func (n *Node) findOwnerRequest() HandoffRequest {
	peer, found := n.peers[n.remoteRecord.Primary]
	if !found || n.now-peer.receivedAt >= requestMaxAge || n.record.Role != RoleFollower {
		return HandoffRequest{}
	}
	return peer.Request
}

// findRemoteRequest is findOwnerRequest for the follower's primary, which alone answers it.
func (n *Node) findRemoteRequest() HandoffRequest {
	if n.record.Primary != n.config.Agent {
		return HandoffRequest{}
	}
	return n.findOwnerRequest()
}

// canConfirm reports whether this replica has replayed position, a majority of its site has flushed it,
// and the site could save a write after it.
func (n *Node) canConfirm(position domain.Position) bool {
	return n.hasReplayed(position) && n.replica.MajorityLSN >= position.LSN && n.canSaveAfter(position)
}

// needsCurrentPosition reports whether the other site waits for this replica.
func (n *Node) needsCurrentPosition() bool {
	request := n.findOwnerRequest()
	if request.TargetChange.Successor == n.config.Agent {
		return true
	}
	position := request.Position
	isAwaited := !n.hasReplayed(position) || n.record.Primary == n.config.Agent && n.replica.MajorityLSN < position.LSN
	return position != domain.Position{} && isAwaited
}

// expectsRelease reports whether this site has armed an epoch for a handoff that is still running.
func (n *Node) expectsRelease() bool {
	return n.record.Reservation != EpochReservation{} && n.findOwnerRequest().Position != domain.Position{}
}

// chooseTargetTransition arms, accepts or refuses at the follower. Any node may refuse, so that a
// verdict does not depend on the primary being alive.
func (n *Node) chooseTargetTransition() *Transition {
	record, release := n.record, n.remoteRecord.Release
	isPrimary := record.Primary == n.config.Agent
	isArmedHere := isPrimary && record.Reservation.Incarnation == n.replica.Incarnation
	if release.Epoch > max(record.Decision.Epoch, record.Epoch) {
		if isArmedHere && record.Reservation.Epoch == release.Epoch && n.canConfirm(release.Position) && !n.leaving {
			return &Transition{Kind: AcceptRelease, Release: release, Incarnation: n.replica.Incarnation}
		}
		if isPrimary && (!isArmedHere || record.Reservation.Epoch != release.Epoch) {
			return &Transition{Kind: RefuseRelease, Epoch: release.Epoch}
		}
	}
	if record.Reservation != (EpochReservation{}) && n.now-n.armedAt >= record.Reservation.Timeout {
		return &Transition{Kind: RefuseRelease, Epoch: record.Reservation.Epoch}
	}
	request := n.findRemoteRequest()
	// The source releases on a confirmation, and would then wait for a store that has died since the arm.
	if record.Reservation != (EpochReservation{}) && request.Position != (domain.Position{}) && request.Position != n.gossip.requestedPosition {
		n.gossip.requestedPosition, n.gossip.confirmationTicket = request.Position, n.store.requestRead()
	}
	if request.AttemptID == record.Reservation.AttemptID {
		n.lastArmedAttemptID = request.AttemptID
	}
	if request.ArmEpoch != 0 && request.AttemptID != n.lastArmedAttemptID && n.canConfirm(request.Position) && !n.leaving {
		return &Transition{Kind: ArmEpoch, Reservation: EpochReservation{
			AttemptID: request.AttemptID, Epoch: request.ArmEpoch, Incarnation: n.replica.Incarnation, Timeout: request.ArmTimeout,
		}}
	}
	return n.chooseTargetChange()
}
