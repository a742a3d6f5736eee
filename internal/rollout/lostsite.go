package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

var lostSitePhases = map[api.CommandKind]ownership.LostSitePhase{
	api.CommandOpenSite: ownership.LostSiteReadable, api.CommandRejoinSite: ownership.LostSiteRejoined,
}

// declineWhileSiteIsLost declines a command that would send traffic, data or the migration state to a lost site.
func (c *change) declineWhileSiteIsLost(command api.Command) bool {
	lostSite, needsLostSite := c.state.GetLostSite(), false
	switch command.Kind {
	case api.CommandRollback, api.CommandAbort:
		needsLostSite = lostSite == c.Inventory.SourceSite
	case api.CommandAdvance, api.CommandFinalize, api.CommandFinalizeBatch:
		needsLostSite = lostSite == c.Inventory.TargetSite
	case api.CommandHandoff, api.CommandMoveControl:
		needsLostSite = lostSite == command.Site
	case api.CommandRehearse:
		needsLostSite = lostSite != ""
	default:
	}
	if needsLostSite {
		c.finishUnsubmitted(command, api.CommandDeclined, fmt.Sprintf("site %s has been taken over, and has not rejoined", lostSite),
			fmt.Sprintf("once it is back, run `siteshift site rejoin %s`", lostSite))
	}
	return needsLostSite
}

// submitLostSitePhase goes by the records too, which outlast a restore of the migration state.
func (c *change) submitLostSitePhase(command api.Command) {
	if c.attachCommand(command, func(running api.Command) bool { return running.Site == command.Site }) {
		return
	}
	operation := c.createOperation(command)
	switch {
	case command.Site == c.Site && c.hasRecord(c.getOtherSite(), isOtherSiteLost):
		// Each site has declared the other lost.
		operation.Result.NextAction = fmt.Sprintf("let site %[1]s rejoin if it has not, run `siteshift control move --to %[1]s`, and repeat the command", c.getOtherSite())
		c.finishOperation(operation, api.CommandDeclined, fmt.Sprintf("the command must run at site %s, which has taken over from this one", c.getOtherSite()))
	case command.Site == c.Site || c.state.GetLostSite() != command.Site && !c.hasRecord(c.Site, isOtherSiteLost):
		c.finishOperation(operation, api.CommandDeclined, fmt.Sprintf("site %s has not been taken over, or has rejoined", command.Site))
	default:
		c.declineOnConflict(operation)
	}
}

// startLostSitePhase follows the preflight. A site must have stored the takeover before it is sent any log.
func (c *change) startLostSitePhase(operation *Operation) {
	lostSite := operation.Command.Site
	if unaware := c.listUnawareResources(ownership.LostSiteStopped); len(unaware) > 0 {
		if reason := fmt.Sprintf("the agents of site %s have not recorded the takeover of %s", lostSite, joinNames(unaware)); c.measureSince(operation.PhaseStartedAt) < fenceTimeout {
			c.reportWait(operation, reason)
		} else {
			c.stopOperation(operation, reason, "start its agents and control nodes with the current release, and repeat the command")
		}
		return
	}
	takeover := SiteTakeover{Report: api.TakeoverReport{LostSite: lostSite, Survivor: c.Site, Time: c.WallTime}}
	if c.state.GetLostSite() == lostSite {
		takeover = *c.state.Takeover
	}
	c.raiseGeneration(operation)
	takeover.Report.Phase, takeover.PhaseGeneration = max(takeover.Report.Phase, lostSitePhases[operation.Command.Kind]), operation.Generation
	c.state.Takeover, operation.HasEffect = &takeover, true
	operation.Result.DivergentCopies = c.listDivergentCopies()
	for _, name := range c.listAllResources() {
		if c.Records[lostSite][name].Detached && !c.Records[c.Site][name].Detached {
			addWarning(operation, fmt.Sprintf("site %s has detached %s, whose servers there may still accept writes; "+
				"stop them, move their data directories away, and run `siteshift adopt %[2]s`", lostSite, name))
		}
	}
	c.enterPhase(operation, PhaseLostSite)
}

// listDivergentCopies names the last primary of each resource that the lost site has lost, which has the longest log. After
// an adoption or a restore, that site's record names none, and the result has each of its replicas.
func (c *change) listDivergentCopies() (copies []api.DivergentCopy) {
	for _, resource := range c.Inventory.Resources {
		own, remote := c.Records[c.Site][resource.Name], c.Records[c.getOtherSite()][resource.Name]
		if !own.Takeovers.IsOtherSiteDeposed() || own.Detached || remote.Detached || resource.Cache {
			continue
		}
		replicas := c.Inventory.ListReplicas(resource, c.getOtherSite())
		if replica, found := resource.FindReplica(cmp.Or(remote.Primary, remote.LastPrimary)); found {
			replicas = []inventory.Replica{replica}
		}
		for _, replica := range replicas {
			copies = append(copies, api.DivergentCopy{
				Resource: resource.Name, Agent: replica.Agent, Address: replica.Address, SetAsidePath: resource.Kind.GetSetAsidePath(replica.DataDirectory, own.Takeovers.Won.Epoch),
			})
		}
	}
	return copies
}

// listUnawareResources returns the resources whose record at the lost site has not reached phase of this site's takeover. A site that
// has detached a resource records nothing and asks for no log. Its next adoption gives it the marks. A takeover also ends the wait for both
// sites of a resource that this site owned already, and a follower that kept that wait would report its own takeover as lossless.
func (c *change) listUnawareResources(phase ownership.LostSitePhase) []string {
	return slices.DeleteFunc(c.listAllResources(), func(resource string) bool {
		own, remote := c.Records[c.Site][resource], c.Records[c.getOtherSite()][resource]
		won, lost := own.Takeovers.Won, remote.Takeovers.Lost
		keepsEndedWait := own.Role == ownership.RoleOwner && own.Takeovers.IsOtherSiteLost() && !own.IsFinal() && remote.WaitsForBothSites
		return own.Detached || remote.Detached || !keepsEndedWait && (won.Epoch <= own.Takeovers.Lost.Epoch || lost.Epoch == won.Epoch && lost.Phase >= phase)
	})
}

func (c *change) stepLostSitePhase(operation *Operation) {
	lostSite, phase := operation.Command.Site, lostSitePhases[operation.Command.Kind]
	waiting := slices.Concat(c.listUnawareResources(phase), slices.Sorted(maps.Keys(c.ListTakeoverTransitions(c.site, c.RestoreID, c.Records))))
	reason := "these records have not changed yet: " + joinNames(slices.Compact(slices.Sorted(slices.Values(waiting))))
	switch {
	case len(waiting) > 0 && c.measureSince(operation.PhaseStartedAt) < takeoverTimeout:
		c.reportWait(operation, reason)
	case len(waiting) > 0:
		c.stopOperation(operation, reason, removeBlockerAction)
	case phase == ownership.LostSiteReadable:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("the servers of site %s start read-only, with their data from before the takeover", lostSite))
	default:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s follows again; `siteshift status` shows its copies", lostSite))
	}
}

// recoverTakeover commits a takeover again that this site's records show and its state lacks, as after a restore. The lost site's
// state would otherwise send the services and the jobs back to where no data is.
func (c *change) recoverTakeover() {
	known := cmp.Or(c.state.Takeover, &SiteTakeover{})
	isUnknown := func(record ownership.Record) bool {
		marks := record.Takeovers
		return marks.IsOtherSiteLost() && marks.DeclaredGeneration > max(known.Generation, known.PhaseGeneration) && record.FindTakeoverBlocker() == ""
	}
	if !c.hasRecord(c.Site, isUnknown) || c.state.IsFinalized || c.state.GetLostSite() == c.Site {
		return
	}
	report := api.TakeoverReport{LostSite: c.getOtherSite(), Survivor: c.Site, Time: c.WallTime}
	for _, name := range c.listAllResources() {
		if record := c.Records[c.Site][name]; record.Takeovers.IsOtherSiteLost() {
			report.Resources = append(report.Resources, api.ResourceTakeover{Name: name, Loss: api.LossUnknown})
		}
	}
	c.startTakeover(api.Command{ID: fmt.Sprintf("recovered-takeover-%d", c.WallTime.UnixMilli()), Kind: api.CommandTakeover, Site: report.LostSite}, report)
	operation := &c.state.Operations[len(c.state.Operations)-1]
	c.logEvent(operation, "the agents report a takeover that the migration state lacks")
	c.commitTakeover(operation)
}

// isTakenFromTarget reports whether the source site has taken resource over, and the target site's record may not show that yet.
// A finalization in that record then does not count, since the source site had not heard of it.
func (c *change) isTakenFromTarget(resource string) bool {
	source, target := c.Inventory.SourceSite, c.Inventory.TargetSite
	return c.Records[source][resource].Takeovers.Won.Epoch > c.Records[target][resource].Epoch ||
		c.state.GetLostSite() == target && !c.state.Takeover.IsRestored && slices.Contains(listTakenResources(c.state.Takeover.Report), resource)
}

// outranksState reports whether state replaces other. A finalized state outranks one that a site took by force without knowing
// of it, but not a later takeover of the resources, which have moved.
func (m Machine) outranksState(state, other State) bool {
	hasLaterTakeover := func(state, finalized State) bool {
		return state.TakeoverVersion.Compare(finalized.Version) > 0 && state.GetLostSite() == m.Inventory.TargetSite
	}
	switch {
	case state.IsFinalized == other.IsFinalized:
		return state.Version.Compare(other.Version) > 0
	case state.IsFinalized:
		return !hasLaterTakeover(other, state)
	default:
		return hasLaterTakeover(state, other)
	}
}

func (c *change) hasRecord(site domain.Site, isSelected func(ownership.Record) bool) bool {
	for _, record := range c.Records[site] {
		if isSelected(record) {
			return true
		}
	}
	return false
}

func isOtherSiteLost(record ownership.Record) bool { return record.Takeovers.IsOtherSiteLost() }
