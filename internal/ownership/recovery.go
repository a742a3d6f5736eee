package ownership

import (
	"cmp"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// versionsPerMillisecond lifts a reconstructed record above every version that the lost store may
// have issued: above those that an agent remembers and, if none does, above earlier reconstructions.
const versionsPerMillisecond = 1 << 20

// unsyncedEpochCount is the number of epochs that a site may have used beyond its agents' stored routes,
// which are written in the background.
const unsyncedEpochCount = 2

// recoveryState proves that the other site's record is current. A delayed status, or one from an
// agent that is cut off from its own store, could otherwise make both sites the owner.
type recoveryState struct {
	nonce, remoteNonce uint64
	echoTicket         uint64
	storedRoute        domain.Route
}

// ObserveStoredRoute passes the last result of GetLastRoute of the agent's previous run.
func (n *Node) ObserveStoredRoute(route domain.Route) { n.recovery.storedRoute = route }

// GetLastRoute returns the highest epoch that this site's record is known to have had, and the owner in
// that epoch. The caller stores it on the agent's host, where it outlives the site store.
func (n *Node) GetLastRoute() domain.Route {
	last := n.recovery.storedRoute
	for _, record := range []*Record{&n.record, &n.unverified} {
		if record.Initialized && record.Epoch > last.Epoch {
			last = domain.Route{Epoch: record.Epoch, Site: n.config.Site}
			if record.Role == RoleFollower {
				last.Site = n.config.RemoteSite
			}
		}
	}
	return last
}

func (n *Node) beginRecovery(unverified Record) {
	if unverified != n.unverified && n.isRecoveryCoordinator() {
		n.recovery.nonce = n.generateID()
	}
	n.unverified = unverified
}

// isRecoveryCoordinator selects one agent to reconstruct the record, which needs them all anyway.
func (n *Node) isRecoveryCoordinator() bool { return n.config.Agent < slices.Min(n.config.LocalPeers) }

func (n *Node) observeRecovery(status Status, isLocal bool) {
	if isLocal && status.Recovery.Active != (n.unverified != Record{}) {
		n.store.requestRead()
	}
	if nonce := status.Recovery.Nonce; !isLocal && nonce != 0 && nonce != n.recovery.remoteNonce {
		n.recovery.remoteNonce, n.recovery.echoTicket = nonce, n.store.requestRead()
	}
}

// needsSurvey reports whether the store's record is unverified and some agent of the site has
// restarted since the last verified one. That agent may have been the only one to see the last
// change, so the record must be derived from the replicas' data and from the other site.
func (n *Node) needsSurvey() bool {
	if n.unverified == (Record{}) {
		return false
	}
	return !n.record.isVerified() || slices.ContainsFunc(n.config.LocalPeers, func(agent string) bool {
		peer, found := n.peers[agent]
		return found && peer.Recovery.Active && !peer.Record.isVerified()
	})
}

func (n *Node) buildRecovery() Recovery {
	recovery := Recovery{Active: true, Finalized: n.isSourceSiteClosed(), FinalizedAlone: n.isFinalizedAlone(), Nonce: n.recovery.nonce, LastRoute: n.GetLastRoute(), Takeovers: n.takeovers}
	for _, agent := range n.config.LocalPeers {
		peer := n.peers[agent].Recovery
		if n.hasLastLoss(peer.Takeovers) {
			recovery.Finalized, recovery.FinalizedAlone = recovery.Finalized || peer.Finalized, recovery.FinalizedAlone || peer.FinalizedAlone
		}
		if peer.LastRoute.Supersedes(recovery.LastRoute) {
			recovery.LastRoute = peer.LastRoute
		}
	}
	if promises := n.listPromises(0); n.needsSurvey() && len(promises) == n.getReplicaCount() {
		recovery.Surveyed = true
		recovery.Position = slices.MaxFunc(promises, func(a, b Status) int { return a.Promise.Position.Compare(b.Promise.Position) }).Promise.Position
		if n.config.GetDurableRank != nil {
			// Otherwise a follower whose servers kept running would outrank an owner whose servers restarted.
			recovery.Position = n.config.GetDurableRank(recovery.Position)
		}
	}
	return recovery
}

// reconstructRecord returns the record that replaces a new or restored one.
func (n *Node) reconstructRecord() (record Record, blocker string) {
	if n.isAttaching() {
		return n.buildAttachedRecord()
	}
	recovering := filterStatuses(n.listLocalStatuses(), func(status Status) bool { return status.Recovery.Active })
	if len(recovering) < n.getReplicaCount() {
		return record, fmt.Sprintf("the site store's record is new or restored, and needs a report from %v", n.listMissingAgents(recovering))
	}
	if !n.isRecoveryCoordinator() {
		return record, fmt.Sprintf("the site store's record is new or restored, and %s is verifying it", slices.Min(n.config.LocalPeers))
	}
	if !n.needsSurvey() {
		return n.record, ""
	}
	survey := n.buildRecovery()
	if !survey.Surveyed {
		return record, n.describeMissingPromises("the site store's record is new or restored, and", 0)
	}
	known := slices.MaxFunc(recovering, func(a, b Status) int { return cmp.Compare(a.Record.Version, b.Record.Version) }).Record
	record = Record{
		FormatVersion:  RecordFormatVersion,
		Version:        n.getVersionAbove(known.Version),
		Generation:     known.Generation,
		Role:           RoleFollower,
		SealedPosition: cmp.Or(known.SealedPosition, n.unverified.SealedPosition),
		Takeovers:      n.takeovers,
	}
	// A timeline lacks the era, which the other sources supply.
	takeoverEpoch := n.takeovers.getLastEpoch()
	newestEpoch := max(takeoverEpoch, known.Epoch, survey.LastRoute.Epoch, n.remoteRecord.Epoch, n.adoption.Epoch, n.unverified.HighestUsedEpoch)
	ownEpoch := max(newestEpoch.WithTimeline(survey.Position.Timeline), known.GetRoute(n.config.Site).Epoch)
	if survey.LastRoute.Site == n.config.Site {
		ownEpoch = max(ownEpoch, survey.LastRoute.Epoch)
	}
	record.Finalized, record.FinalizedAlone, record.Closed = survey.Finalized, survey.FinalizedAlone, known.Closed || n.unverified.Closed
	isOwner := (record.IsFinal() || n.takeovers.IsOtherSiteLost() && !n.isOtherSiteLaterOwner()) && !n.takeovers.IsDeposed()
	if !isOwner && !record.Closed && !n.takeovers.IsDeposed() {
		isOwner, blocker = n.decideOwnership(survey, ownEpoch)
	}
	if isOwner {
		record.Role, record.MinPosition = RoleOwner, survey.Position
		record.Epoch = max(firstEpoch, ownEpoch+1, known.getNextEpoch(), n.remoteRecord.getNextEpoch(), n.adoption.Epoch+1, n.unverified.HighestUsedEpoch+1)
		record.Epoch = max(record.Epoch, n.getEpochAboveRoutes(survey), takeoverEpoch+1)
		record.WaitsForBothSites = (known.WaitsForBothSites || n.remoteRecord.WaitsForBothSites) && !n.takeovers.IsOtherSiteLost()
		if n.unverified.isReset() && survey.Position == (domain.Position{}) {
			record.ReadoptionEpoch = record.Epoch
		}
	} else {
		record.Epoch, record.HighestUsedEpoch = max(n.remoteRecord.Epoch, takeoverEpoch), n.remoteRecord.getNextEpoch()-1
		if n.takeovers.IsOtherSiteLost() {
			// The other site has rejoined, since it owns the resource.
			record.Takeovers.RejoinedGeneration, record.Takeovers.Won.Phase = n.takeovers.DeclaredGeneration, LostSiteRejoined
		}
	}
	if record.Closed {
		record.Epoch = max(record.Epoch, survey.LastRoute.Epoch)
	}
	return record, blocker
}

// isOtherSiteLaterOwner reports whether the other site has answered as the owner in an epoch above this site's takeover.
func (n *Node) isOtherSiteLaterOwner() bool {
	return slices.ContainsFunc(n.listRecentStatuses(n.config.RemotePeers, LeaseDuration), func(status Status) bool {
		return status.Echo == n.recovery.nonce && !status.Recovery.Active && status.Record.Role == RoleOwner && status.Record.Epoch > n.takeovers.Won.Epoch
	})
}

// getEpochAboveRoutes returns an epoch that supersedes every route that a proxy may hold, or 0 if there was none.
func (n *Node) getEpochAboveRoutes(survey Recovery) domain.Epoch {
	last := survey.LastRoute.Epoch
	for _, agent := range n.config.RemotePeers {
		last = max(last, n.peers[agent].Recovery.LastRoute.Epoch)
	}
	if last == 0 {
		return 0
	}
	return last + unsyncedEpochCount + 1
}

// getVersionAbove returns the version of a reconstructed record.
func (n *Node) getVersionAbove(known uint64) uint64 {
	return max(known, n.unverified.Version, uint64(n.config.StartTime.UnixMilli())*versionsPerMillisecond) + versionsPerMillisecond
}

// decideOwnership reports whether this site, which has written in no epoch above ownEpoch, is the owner.
func (n *Node) decideOwnership(survey Recovery, ownEpoch domain.Epoch) (isOwner bool, blocker string) {
	for _, status := range n.listRecentStatuses(n.config.RemotePeers, LeaseDuration) {
		remote := status.Record
		switch {
		case status.Echo != n.recovery.nonce:
		case status.Recovery.Surveyed:
			// Neither site has a record. One becomes the owner, and the other then follows.
			if n.outranksSite(survey, status.Recovery) {
				return true, ""
			}
		case status.Recovery.Active || !remote.isVerified() || remote != n.remoteRecord || remote.Reservation != EpochReservation{}:
		case remote.Detached && remote.Role == RoleFollower && (status.Adopting || n.adoption.Primary != ""):
			// A detach has undone the adoption, and the primary at that site stays writable.
			return false, "the detach is incomplete; run it again"
		case remote.Role == RoleReleased:
			return ownEpoch >= remote.Release.Epoch, ""
		default:
			return remote.Role == RoleFollower, ""
		}
	}
	return false, fmt.Sprintf("the site store's record is new or restored, and needs the record of site %s", n.config.RemoteSite)
}

// outranksSite compares the surveys of the two sites. It is true at no more than one of them.
func (n *Node) outranksSite(own, remote Recovery) bool {
	switch order := own.Position.Compare(remote.Position); {
	case remote.Finalized || remote.FinalizedAlone, remote.Takeovers.IsOtherSiteLost():
		return false
	case order != 0:
		return order > 0
	case remote.Nonce == 0:
		// Only the status of the other site's coordinator shows which of the following rules it applies.
		return false
	case own.LastRoute.Epoch == 0 || remote.LastRoute.Epoch == 0:
		return n.config.IsSourceSite
	case own.LastRoute.Epoch > remote.LastRoute.Epoch || own.LastRoute.Epoch == remote.LastRoute.Epoch && n.config.IsSourceSite:
		return own.LastRoute.Site == n.config.Site
	default:
		return remote.LastRoute.Site == n.config.Site
	}
}
