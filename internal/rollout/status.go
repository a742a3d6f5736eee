package rollout

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// splitDelay is the time after which a stalled rollback or undo shows its batch as split.
const splitDelay = 3 * time.Second

// GetStatus returns this site's knowledge of the migration, without the list of replicas.
func (m Machine) GetStatus(site SiteState, observation Observation) api.Status {
	c := m.beginChange(site, observation)
	status := api.Status{
		Batches: []api.BatchStatus{}, Resources: []api.ResourceStatus{}, Site: m.Site, HomeSite: m.GetHomeSite(*c.state), IsLinkUp: c.isLinkUp(), Mode: c.state.Mode,
		Stages: m.Inventory.Analysis.Stages,
	}
	status.IsSourceRefusing, status.IsFinalized, status.AbortID = site.IsSourceRefusing(), c.state.IsFinalized, c.state.AbortID
	for _, job := range m.Inventory.Jobs {
		status.Jobs = append(status.Jobs, m.GetJobSignal(site, c.RestoreID, job).JobStatus)
	}
	if c.state.GetLostSite() != "" {
		status.Takeover = &c.state.Takeover.Report
	}
	status.ExternalResources = c.describeExternals()
	if !c.isWriter() && (!c.isLinkUp() || !site.IsVerified(c.RestoreID)) {
		status.Blocker = c.describeWriter()
	}
	if c.state.IsUnconfirmed {
		status.ConfirmationAction = c.describeConfirmation()
	}
	isRejoining, weights := c.findRejoiningResources(), site.GetWeights()
	status.Sites = c.describeSites(weights)
	if c.state.Plan != nil {
		for _, batch := range c.state.Plan.Batches {
			status.Batches = append(status.Batches, c.describeBatch(batch.Name, weights[batch.Name], isRejoining))
		}
	}
	c.addRoutingStatus(&status)
	isClosed := m.FindClosedReplicas(*c.state)
	for _, resource := range m.Inventory.Resources {
		route := m.GetRoute(c.Records, resource.Name)
		entry := api.ResourceStatus{
			Name: resource.Name, Kind: resource.Kind, Owner: route.Site, Epoch: route.Epoch, Primary: route.Agent, ReplicaCount: len(resource.Replicas),
			IsCache: resource.Cache,
		}
		if entry.IsFinalized = isClosed(resource.Name, m.Inventory.SourceSite); entry.IsFinalized {
			entry.ReplicaCount = len(m.Inventory.ListReplicaAgents(resource, m.Inventory.TargetSite))
		}
		if record := c.Records[route.Site][resource.Name]; record.Role != ownership.RoleFollower {
			entry.IsReleased = record.Role == ownership.RoleReleased
			if blocker := findRecordBlocker(record, 0); blocker != "" {
				entry.Blockers = append(entry.Blockers, fmt.Sprintf("site %s %s", route.Site, blocker))
			}
		}
		entry.IsRejoining = isRejoining[resource.Name] && !entry.IsFinalized
		if entry.IsRejoining {
			entry.Blockers = append(entry.Blockers,
				fmt.Sprintf("the former primary at site %s is rejoining as a standby, as after every handoff", m.Inventory.GetOtherSite(route.Site)))
		}
		status.Resources = append(status.Resources, entry)
	}
	return status
}

func (c *change) describeBatch(name string, weight domain.Weight, isRejoining map[string]bool) api.BatchStatus {
	batch := c.state.Batches[name]
	status := api.BatchStatus{
		Name: name, Weight: weight, State: api.BatchShifting, Resources: c.listBatchResources(name), Blocker: batch.Blocker, NextAction: batch.NextAction,
	}
	if batch.RaisedRoutingVersion > 0 {
		// See getNextRoutingVersion.
		status.RaisedAt = time.UnixMilli(int64(batch.RaisedRoutingVersion)).UTC()
	}
	status.Digest = c.computeBatchDigest(name, weight, status.Resources)
	status.IrreversibleReasons = c.listRollbackBlockers(name, status.Resources, nil)
	status.IsReversible = len(status.IrreversibleReasons) == 0
	status.IsRejoining = !status.IsReversible && len(c.listRollbackBlockers(name, status.Resources, isRejoining)) == 0
	if c.state.hasFinalizedBatch(name) {
		status.State, status.Blocker, status.NextAction = api.BatchFinalized, "", ""
		return status
	}
	if status.Blocker == "" {
		status.Blocker = cmp.Or(c.describeDueUndo(name), joinNames(c.describeMovingJobs(name)))
	}
	status.RollbackCause = batch.RollbackCause
	if weight > 0 {
		status.RollbackHazard, _ = c.findRollbackHazard(name, status.Resources, false)
	}
	if status.RollbackHazard != "" && status.IsReversible {
		status.IsReversible, status.IrreversibleReasons = false, []string{status.RollbackHazard}
	}
	if c.isLinkUp() {
		status.EffectiveWeight, status.EffectiveWeightReason = describeEffectiveWeight(c.sumTraffic(name))
		if weight < fullWeight {
			status.CapacityProblems = c.findCapacityProblems(name, c.Inventory.TargetSite, c.getNextStage(weight))
		}
	}
	expectedOwner := c.Inventory.SourceSite
	switch weight {
	case 0:
		status.State = api.BatchPending
	case fullWeight:
		status.State, expectedOwner = api.BatchMoved, c.Inventory.TargetSite
		if batch.NeedsAnalysis {
			status.State = api.BatchCuttingOver
		}
	}
	if !c.state.isConfirmed(name) {
		status.Blocker, status.NextAction = c.describeWeightEvidence(name, status.Resources), "state it with `siteshift control confirm`"
		return status
	}
	away, pinnedJobs := c.listStoresAwayFrom(expectedOwner, name), c.listPinnedJobs(name)
	for _, operation := range c.state.listRunning() {
		if operation.Command.Batch == name && !operation.Command.DryRun {
			c.describeRunningBatch(operation, &status)
			if weight == batch.Weight {
				return status
			}
		}
	}
	switch {
	case weight < batch.Weight:
		status.State, status.Blocker, status.NextAction = api.BatchRollingBack, c.describeWriter(), c.describeStallAction()
		if len(away) > 0 && !c.isLinkUp() {
			status.State = api.BatchSplit
		}
	case len(away) > 0:
		status.State, status.NextAction = api.BatchSplit, "run "+describeCommand(buildSettlingCommand(name, weight))
		if status.Blocker == "" {
			status.Blocker = fmt.Sprintf("site %s does not own %s", expectedOwner, joinNames(away))
		}
	case len(pinnedJobs) > 0:
		status.Blocker = cmp.Or(status.Blocker, fmt.Sprintf("a takeover of the services has left jobs at site %s: %s", batch.JobSite, joinNames(pinnedJobs)))
		status.NextAction = "run " + describeCommand(buildSettlingCommand(name, weight))
	case c.state.GetLostSite() != "":
		// No batch moves until that site has rejoined, which the problem of the takeover says.
	case !c.isLinkUp() && (weight == 0 || weight == fullWeight || status.RollbackHazard != ""):
		status.NextAction = "restore the link"
	case !c.isLinkUp():
		status.NextAction = "restore the link, or run " + describeCommand(buildSettlingCommand(name, 0))
	case status.NextAction == "" && weight < fullWeight:
		status.NextAction = "run " + describeCommand(api.Command{Kind: api.CommandAdvance, Batch: name, Weight: new(c.getNextStage(weight))})
	}
	return status
}

func (c *change) describeRunningBatch(operation *Operation, status *api.BatchStatus) {
	status.HasRunningCommand = true
	status.Blocker, status.NextAction = c.findBlocker(operation), "wait for "+describeCommand(operation.Command)
	switch {
	case c.isStalled(operation) && (!c.isLinkUp() || c.measureWallTime(operation.PhaseWallTime) >= splitDelay):
		status.State, status.NextAction = api.BatchSplit, c.describeStallAction()
	case operation.Phase == PhaseReturn:
		status.State = api.BatchRollingBack
	case operation.Phase == PhaseCutover || operation.Phase == PhaseExternals || status.Weight == fullWeight:
		status.State = api.BatchCuttingOver
	case operation.HasEffect:
		status.State = api.BatchShifting
	}
}

// describeEffectiveWeight returns the target's share of traffic, and why it differs from the weight.
func describeEffectiveWeight(traffic api.BatchTraffic) (percentage *float64, reason string) {
	requestCount := traffic.Source.RequestCount + traffic.Target.RequestCount
	if requestCount == 0 {
		return nil, ""
	}
	var reasons []string
	if traffic.PinnedCount > 0 {
		reasons = append(reasons, fmt.Sprintf("owner affinity pinned %d of %d calls", traffic.PinnedCount, requestCount))
	}
	if traffic.SpilloverCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of %d calls spilled over for lack of a healthy instance", traffic.SpilloverCount, requestCount))
	}
	return new(math.Round(1000*float64(traffic.Target.RequestCount)/float64(requestCount)) / 10), strings.Join(reasons, "; ")
}
