package rollout

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// maxLocalRollbackRepeats is the number of equal local rollbacks whose progress remains available.
const maxLocalRollbackRepeats = 8

// savedRoutingTimeout limits the wait of an unverified site's leader for the weights that its proxies have saved.
const savedRoutingTimeout = 4 * time.Second

// savedRollbackPrefix starts the ID of a rollback that was recovered from a proxy.
const savedRollbackPrefix = "saved-routing-"

// adoptPeerState takes the other site's migration state if that is newer. A home site that had lost
// state continues in a new epoch, so that it never reuses a version. An unverified site verifies no other: if
// both are, the home of the newer state continues with it as unconfirmed, and the other site adopts that.
func (c *change) adoptPeerState() {
	peer, hasLostState := c.Peer.Migration, !c.site.IsVerified(c.RestoreID)
	isPeerNewer := c.outranksState(peer, *c.state)
	newer := *c.state
	if isPeerNewer {
		newer = peer
	}
	haveBothLostState := hasLostState && c.Peer.IsUnverified
	if haveBothLostState && c.GetHomeSite(newer) != c.Site {
		return
	}
	if haveBothLostState || hasLostState && peer.ConfirmedVersion.Compare(c.state.Version) > 0 {
		c.site.LocalRollbacks = c.site.ListSharedRollbacks(c.RestoreID)
	}
	c.site.UnverifiedRollbackIDs = nil
	if isPeerNewer {
		hasLostState = hasLostState || c.GetHomeSite(*c.state) == c.Site
		if peer.TakeoverVersion.Compare(c.state.Version) > 0 {
			// A takeover has replaced every weight that this site knows.
			c.site.LocalRollbacks = nil
		} else {
			c.keepRollbacksAfterForcedMove(peer)
		}
		c.base, *c.state = peer, peer.clone()
	}
	if hasLostState && c.GetHomeSite(*c.state) == c.Site {
		c.startEpoch(c.Site)
	}
	if haveBothLostState && (c.RestoreID != "" || c.Peer.IsRestored) {
		c.markUnconfirmed()
	}
	c.markVerified()
}

// isAwaitingSavedRouting reports whether a proxy that has not reported yet may know of a rollback that both sites lack.
func (c *change) isAwaitingSavedRouting() bool {
	return !c.site.IsVerified(c.RestoreID) && c.SavedRouting.IsIncomplete && c.Now.Sub(c.LeaderSince) < savedRoutingTimeout &&
		(c.state.Plan != nil || c.Peer.Migration.Plan != nil) && !c.Peer.Migration.IsFinalized
}

// markVerified lets the site send its weights to the proxies.
func (c *change) markVerified() {
	wasVerified := c.site.IsVerified(c.RestoreID)
	c.site.HasHeardPeer, c.site.RestoreID = true, c.RestoreID
	if !wasVerified {
		c.recoverSavedRollbacks()
		if c.isWriter() {
			c.dropUnusedApprovals()
			c.endRestoredRehearsal()
		}
	}
}

// recoverSavedRollbacks stores a local rollback for each batch that a proxy has seen lowered since its last known increase.
func (c *change) recoverSavedRollbacks() {
	saved, weights := c.SavedRouting, c.site.GetWeights()
	isBackupOutdated := c.base.Version == c.previous.Migration.Version && saved.RoutingVersion > c.previous.RoutingVersion
	for index, name := range slices.Sorted(maps.Keys(weights)) {
		// A batch that a later plan lacks was at weight 0.
		weight := saved.Weights[name]
		// A rollback to the backup's weight may have preempted the backup's running advance.
		hasOutdatedAdvance := isBackupOutdated && weight == weights[name] && weight < fullWeight &&
			slices.ContainsFunc(c.state.listRunning(), func(running *Operation) bool {
				return running.Command.Kind == api.CommandAdvance && running.Command.Batch == name && !running.Command.DryRun
			})
		if c.state.isConfirmed(name) && saved.RoutingVersion > c.getRaisedRoutingVersion(name) && (weight < weights[name] || hasOutdatedAdvance) {
			command := buildSettlingCommand(name, weight)
			command.ID = fmt.Sprintf("%s%d-%d-%d", savedRollbackPrefix, saved.RoutingVersion, index, weight)
			c.storeLocalRollback(command)
		}
	}
}

// getRaisedRoutingVersion returns Batch.RaisedRoutingVersion or, after an increase by an earlier release, an upper bound from the operations.
func (c *change) getRaisedRoutingVersion(name string) uint64 {
	if batch := c.state.Batches[name]; batch.RaisedRoutingVersion > 0 || batch.Weight == 0 {
		return batch.RaisedRoutingVersion
	}
	var lastAdvance, firstFinish int64
	for _, operation := range c.state.Operations {
		if operation.Command.Kind == api.CommandAdvance && operation.Command.Batch == name {
			lastAdvance = max(lastAdvance, operation.RoutedWallTime.UnixMilli())
		}
		// An evicted advance has finished before every operation that remains.
		if finish := operation.PhaseWallTime.UnixMilli(); operation.Phase == PhaseFinished && (firstFinish == 0 || finish < firstFinish) {
			firstFinish = finish
		}
	}
	return uint64(max(lastAdvance, firstFinish))
}

// ListSharedRollbacks returns the local rollbacks that the home site may execute. It omits those from a
// backup until the site is verified, because the home site may have executed and evicted them.
func (s SiteState) ListSharedRollbacks(restoreID string) []api.Command {
	if s.IsVerified(restoreID) {
		return s.LocalRollbacks
	}
	return slices.DeleteFunc(slices.Clone(s.LocalRollbacks), func(command api.Command) bool { return !slices.Contains(s.UnverifiedRollbackIDs, command.ID) })
}

// keepRollbacksAfterForcedMove turns the rollbacks that peer lacks into local ones, if the other site
// has taken the state from this one by force. It has advanced nothing since, because that needs this site.
func (c *change) keepRollbacksAfterForcedMove(peer State) {
	if !c.isWriter() || peer.IsFinalized || peer.Version.Epoch == c.state.Version.Epoch || peer.ConfirmedVersion.Compare(c.state.Version) > 0 {
		return
	}
	for _, operation := range c.state.Operations {
		command := operation.Command
		if command.Kind == api.CommandRollback && !command.DryRun &&
			peer.findOperation(command.ID) == nil && c.state.Batches[command.Batch].Weight == *command.Weight {
			c.storeLocalRollback(command)
		}
	}
	// An automatic rollback and an undo have no command, and an operator's may have been evicted.
	weights := SiteState{Migration: peer, LocalRollbacks: c.site.LocalRollbacks}.GetWeights()
	for index, name := range slices.Sorted(maps.Keys(c.state.Batches)) {
		if weight := c.state.Batches[name].Weight; weight < weights[name] {
			command := buildSettlingCommand(name, weight)
			command.ID = fmt.Sprintf("former-home-%d-%d", peer.Version.Epoch, index)
			c.storeLocalRollback(command)
		}
	}
}

// startEpoch makes home the writer.
func (c *change) startEpoch(home domain.Site) {
	c.state.Version = Version{Epoch: c.state.Version.Epoch + 1}
	if c.GetHomeSite(*c.state) != home {
		c.state.Version.Epoch++
	}
	c.logEvent(nil, "site %s writes the migration state from epoch %d", home, c.state.Version.Epoch)
}

// releaseState is the commit point of a move. This site's last write names the other site as the
// writer, and the other site accepts when the mirror delivers it. No timeout takes a release back.
func (c *change) releaseState(operation *Operation, destination domain.Site) {
	c.logEvent(operation, "site %s has released the migration state", c.Site)
	c.enterPhase(operation, PhaseReleased)
	c.startEpoch(destination)
}

// acceptState continues the operation that released the state to this site.
func (c *change) acceptState(operation *Operation) {
	if operation.Command.Kind == api.CommandFinalize {
		c.startFinalize(operation)
		return
	}
	c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s has accepted the migration state", c.Site))
}

// takeStateByForce makes this site the writer of its own copy. The other site adopts that copy, and
// keeps only its own later rollbacks, when it next hears this site.
func (c *change) takeStateByForce(command api.Command) {
	c.seizeState()
	operation := c.createOperation(command)
	c.takeJobsByForce(operation)
	c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s has taken the migration state without a release", c.Site))
}

// seizeState is the part of takeStateByForce that a takeover shares.
func (c *change) seizeState() {
	c.startEpoch(c.Site)
	c.recordSeizedFinalization()
	switch {
	case c.site.IsVerified(c.RestoreID):
	case c.RestoreID != "":
		c.site.LocalRollbacks = c.site.ListSharedRollbacks(c.RestoreID)
		c.markUnconfirmed()
	default:
		c.revokeAllJobs()
	}
	c.markVerified()
}

// storeLocalRollback lowers this site's weight until the home site has the command.
func (c *change) storeLocalRollback(command api.Command) {
	var repeatIndexes []int
	for index, stored := range c.site.LocalRollbacks {
		if stored.ID == command.ID {
			return
		}
		if stored.Batch == command.Batch && *stored.Weight == *command.Weight {
			repeatIndexes = append(repeatIndexes, index)
		}
	}
	if len(repeatIndexes) >= maxLocalRollbackRepeats {
		c.site.LocalRollbacks = slices.Delete(c.site.LocalRollbacks, repeatIndexes[0], repeatIndexes[0]+1)
	}
	c.site.LocalRollbacks = append(c.site.LocalRollbacks, command)
	if !c.site.IsVerified(c.RestoreID) {
		ids := []string{command.ID}
		for _, earlier := range c.site.ListSharedRollbacks(c.RestoreID) {
			ids = append(ids, earlier.ID)
		}
		c.site.UnverifiedRollbackIDs = ids
	}
}

// submitLocalRollbacks executes the rollbacks that either site accepted while it was not the writer.
// A rollback never raises a weight, so the lower weight wins.
func (c *change) submitLocalRollbacks() {
	commands := c.site.LocalRollbacks
	if c.Peer != nil {
		commands = slices.Concat(commands, c.Peer.LocalRollbacks)
	}
	for _, command := range commands {
		if c.state.findOperation(command.ID) == nil && !c.declineAfterFinalize(command) && !c.declineWhileSiteIsLost(command) {
			c.submitRollback(command)
		}
	}
}
