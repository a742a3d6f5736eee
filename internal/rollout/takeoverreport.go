package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// LostSiteProbe is what this site has found when it tried to reach the other.
type LostSiteProbe struct {
	// AnsweringNodes are those of the other site that have answered on some path.
	AnsweringNodes []string
	// OutdatedNodes are those of this site whose release cannot take part in a takeover.
	OutdatedNodes []string
	// HasUnloggedTables has an entry for each resource of which a replica at this site has answered that.
	HasUnloggedTables map[string]bool
}

// InspectTakeover states what a takeover from the other site would lose. observation.Health must hold a poll that has ended at observation.WallTime.
func (m Machine) InspectTakeover(site SiteState, isStatelessOnly bool, probe LostSiteProbe, observation Observation) api.TakeoverReport {
	c := m.beginChange(site, observation)
	report := api.TakeoverReport{LostSite: c.getOtherSite(), Survivor: m.Site, Time: c.WallTime}
	addBlocker := func(isBlocked bool, format string, values ...any) {
		if isBlocked {
			report.Blockers = append(report.Blockers, fmt.Sprintf(format, values...))
		}
	}
	addBlocker(len(probe.AnsweringNodes) > 0, "site %s is not lost, since these nodes answer: %s", report.LostSite, joinNames(probe.AnsweringNodes))
	addBlocker(len(probe.OutdatedNodes) > 0, "these nodes need an upgrade first: %s", joinNames(probe.OutdatedNodes))
	addBlocker(c.state.IsFinalized, "the migration is finalized, and site %s is closed", m.Inventory.SourceSite)
	addBlocker(c.state.GetLostSite() == m.Site, "site %s has been taken over, and has not rejoined", m.Site)
	var unserved []string
	for _, service := range m.Inventory.Services {
		if count, isProbed := c.Reports[m.Site].Instances[service.Name]; isProbed && count.Healthy == 0 {
			unserved = append(unserved, service.Name)
		}
	}
	if len(unserved) > 0 {
		report.Warnings = append(report.Warnings, fmt.Sprintf("services without a healthy instance at site %s: %s", m.Site, joinNames(unserved)))
	}
	if isStatelessOnly {
		return report
	}
	var unchecked []string
	for _, resource := range m.Inventory.Resources {
		hasUnloggedTables, isChecked := probe.HasUnloggedTables[resource.Name]
		entry := c.inspectResource(resource, hasUnloggedTables)
		if report.Resources = append(report.Resources, entry); !isChecked && !entry.IsOwned && !resource.Cache {
			unchecked = append(unchecked, resource.Name)
		}
	}
	if len(unchecked) > 0 {
		report.Warnings = append(report.Warnings, "these also lose the rows of any unlogged table, for which no agent has checked them: "+joinNames(unchecked))
	}
	for _, service := range m.Inventory.ListExternalResources() {
		entry := api.ResourceTakeover{Name: service.Name, IsExternal: true, Loss: api.LossUnknown}
		if entry.IsOwned = c.getExternalRoute(service.Name).Owner == m.Site; entry.IsOwned {
			entry.Loss = api.LossNone
		} else if c.isBatchFinalized(c.findBatchOf(service.Name)) {
			entry.Loss, entry.Blocker = api.LossUnavailable, "its batch is finalized at the other site"
		}
		report.Resources = append(report.Resources, entry)
	}
	c.markOutdatedCaches(report.Resources)
	return report
}

// markOutdatedCaches empties each cache of the survivor if any other resource may lose a write, since nothing shows what a cache was filled from.
func (c *change) markOutdatedCaches(entries []api.ResourceTakeover) {
	mayLoseWrites := slices.ContainsFunc(entries, func(entry api.ResourceTakeover) bool {
		isStaying := entry.Loss == api.LossUnavailable && (entry.IsExternal || c.findLastingBlocker(entry.Name) != "")
		return entry.Loss != api.LossNone && entry.Loss != api.LossCacheContents && !isStaying
	})
	for index, entry := range entries {
		if resource, _ := c.Inventory.FindResource(entry.Name); mayLoseWrites && resource.Cache && entry.Loss == api.LossNone {
			entries[index].Loss = api.LossCacheContents
		}
	}
}

// inspectResource reports the second best replica, since the winner of an election holds at least what a majority does.
func (c *change) inspectResource(resource inventory.Resource, hasUnloggedTables bool) api.ResourceTakeover {
	record := c.Records[c.Site][resource.Name]
	entry := api.ResourceTakeover{Name: resource.Name, Loss: api.LossNone, IsOwned: record.Role == ownership.RoleOwner, WaitedForBothSites: record.WaitsForBothSites}
	entry.WaitedForBothSites = entry.WaitedForBothSites && (entry.IsOwned || !slices.Contains(c.listFinalizingResources(), resource.Name))
	entry.LosesUnloggedTables = hasUnloggedTables && !entry.IsOwned
	if record.Role == ownership.RoleReleased {
		// The other site confirms no write until this one follows, if its own record has the wait.
		entry.WaitedForBothSites = entry.WaitedForBothSites && c.Records[c.getOtherSite()][resource.Name].WaitsForBothSites
	}
	var positions []domain.Position
	var ages []time.Duration
	var answerCount int
	var hasPrimaryData bool
	for _, replica := range c.Health.Replicas[resource.Name] {
		if replica.Site != c.Site || replica.Arrival == nil {
			continue
		}
		if answerCount++; replica.Arrival.HasData {
			positions, hasPrimaryData = append(positions, replica.Position), hasPrimaryData || replica.Agent == record.Primary
		}
		if age := replica.Arrival.Age; age != nil && replica.Arrival.HasData {
			ages = append(ages, *age)
		}
	}
	replicaCount := len(c.Inventory.ListReplicaAgents(resource, c.Site))
	majorityCount := replicaCount/2 + 1
	if isOnlyCopy := len(positions) == 1 && hasPrimaryData && answerCount == replicaCount; isOnlyCopy {
		majorityCount = 1
	}
	switch entry.Blocker = c.findLastingBlocker(resource.Name); {
	case entry.Blocker != "", entry.IsOwned:
	case resource.Cache:
		entry.Loss = api.LossCacheContents
	case len(positions) < majorityCount:
		entry.Blocker = fmt.Sprintf("%d replicas answer and have a copy, expected at least %d", len(positions), majorityCount)
	default:
		slices.SortFunc(positions, func(a, b domain.Position) int { return b.Compare(a) })
		slices.Sort(ages)
		if entry.Position = positions[majorityCount-1]; len(ages) >= majorityCount {
			// The age was read at some time during the poll.
			entry.CompleteUntil = c.WallTime.Add(-ages[majorityCount-1] - c.Now.Sub(c.Health.PolledAt))
		}
		if !entry.WaitedForBothSites {
			entry.Loss = api.LossRecentWrites
		} else if entry.LosesUnloggedTables {
			entry.Loss = api.LossUnloggedTables
		}
	}
	if entry.Blocker != "" {
		entry.Loss = api.LossUnavailable
	}
	return entry
}

func waitsForBothSites(record ownership.Record) bool { return record.WaitsForBothSites }

// SeizedFinalization outlasts a finalization that was running when a site took the migration state by force. The other site may
// have completed it, until it has stored Version.
type SeizedFinalization struct {
	Version   Version  `json:"version"`
	Resources []string `json:"resources"`
}

// listFinalizingResources returns those that the other site may have finalized since this one last heard it, which ends the wait for both sites.
func (c *change) listFinalizingResources() (names []string) {
	if seized := c.state.SeizedFinalization; seized != nil {
		names = slices.Clone(seized.Resources)
	}
	for _, running := range c.state.listRunning() {
		if kind := running.Command.Kind; (kind == api.CommandFinalize || kind == api.CommandFinalizeBatch) && !running.Command.DryRun {
			names = append(names, running.Resources...)
		}
	}
	return names
}

func (c *change) recordSeizedFinalization() {
	if names := c.listFinalizingResources(); len(names) > 0 {
		c.state.SeizedFinalization = &SeizedFinalization{Version: c.getNextVersion(), Resources: slices.Compact(slices.Sorted(slices.Values(names)))}
	}
}

func (c *change) clearSeizedFinalization() {
	if seized := c.state.SeizedFinalization; seized != nil && c.hasPeerMirrored(seized.Version) {
		c.state.SeizedFinalization = nil
	}
}

// findLastingBlocker says why resource cannot be taken over, whatever its replicas hold, or returns "".
func (c *change) findLastingBlocker(resource string) string {
	record := c.Records[c.Site][resource]
	if record.Role != ownership.RoleOwner && (c.Records[c.getOtherSite()][resource].IsFinal() || c.state.hasFinalizedBatch(c.findBatchOf(resource))) {
		return "it is finalized at the other site, and this site's copy is no longer updated"
	}
	return record.FindTakeoverBlocker()
}
