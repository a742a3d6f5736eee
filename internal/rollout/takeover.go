package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// takeoverEpochStep lifts the survivor's state above every version that the lost site can reach by restores and forced moves. It is even, which keeps the home.
	takeoverEpochStep = 1 << 20
	// takeoverTimeout limits how long a command waits for the records and the replicas. They continue without it.
	takeoverTimeout = time.Minute
	// lateReplicaTimeout is how long a takeover waits for the replicas of a resource that had not answered before it.
	lateReplicaTimeout = 15 * time.Second
	// FenceSiteHook is the HookCall.Hook of the inventory's site_fence.
	FenceSiteHook = "site_fence"
)

// SiteTakeover is the last takeover of the resources. It is replaced, and never modified.
type SiteTakeover struct {
	Report api.TakeoverReport `json:"report"`
	// Generation is that of the takeover, and PhaseGeneration that of the command which has set Report.Phase.
	Generation      domain.Generation `json:"generation"`
	PhaseGeneration domain.Generation `json:"phase_generation,omitempty"`
	// EmptiedCaches are those that the survivor owned already, and that may hold values of the writes which this run has given up.
	EmptiedCaches []string `json:"emptied_caches,omitempty"`
	// IsRestored is set if no intact store has verified the takeover. It may have ended since, so it takes no further resource.
	IsRestored bool `json:"is_restored,omitempty"`
}

// GetLostSite returns the site that has been taken over and has not rejoined, or "".
func (s State) GetLostSite() domain.Site {
	if s.Takeover == nil || s.Takeover.Report.Phase == ownership.LostSiteRejoined {
		return ""
	}
	return s.Takeover.Report.LostSite
}

func (c *change) markTakeoverRestored() {
	if c.state.Takeover != nil {
		takeover := *c.state.Takeover
		takeover.IsRestored, c.state.Takeover = true, &takeover
	}
}

// SubmitTakeover is Submit for api.CommandTakeover, with a report from InspectTakeover. A site that is not the writer has no place
// for a result, so one that changes nothing in the migration state is returned instead.
func (m Machine) SubmitTakeover(site SiteState, command api.Command, report api.TakeoverReport, observation Observation) (SiteState, *api.CommandResult, error) {
	if err := cmp.Or(m.checkCommand(&command), m.checkApprovalRequest(command)); err != nil {
		return site, nil, err
	}
	c := m.beginChange(site, observation)
	result := &api.CommandResult{Kind: command.Kind, DryRun: command.DryRun, Outcome: api.CommandDeclined, Takeover: &report}
	approval := site.TakeoverApproval
	switch {
	case c.state.findOperation(command.ID) != nil:
		return site, nil, nil
	case command.ApprovedActor != "":
		c.site.TakeoverApproval = Approval{Digest: c.computeTakeoverDigest(command, command.ApprovedActor), Approver: command.Actor, ExpiresAt: c.WallTime.Add(approvalLifetime)}
		result.Outcome, result.Takeover = api.CommandDone, nil
		result.Reason = fmt.Sprintf("%s has approved that %s runs %s once, within %s", command.Actor, command.ApprovedActor, describeCommand(command), approvalLifetime)
		return c.finishChange(), result, nil
	case len(report.Blockers) > 0:
		result.Reason, result.NextAction = joinNames(report.Blockers), "remove the cause, and repeat the command"
		return site, result, nil
	case command.DryRun && report.DescribeBlockedResources() != "":
		result.Reason, result.NextAction = report.DescribeBlockedResources(), "repair them, or take over the others without --dry-run"
		return site, result, nil
	case command.DryRun:
		result.Outcome, result.Reason = api.CommandDone, "the dry run found no blocker"
		return site, result, nil
	case c.isWriter() && c.attachCommand(command, func(running api.Command) bool { return running.IsStatelessOnly == command.IsStatelessOnly }):
		return c.finishChange(), nil, nil
	case !m.needsApproval(command):
	case approval.Digest != c.computeTakeoverDigest(command, command.Actor) || c.WallTime.After(approval.ExpiresAt) ||
		c.Trust.IsRevokedSince(approval.Approver, approval.ExpiresAt.Add(-approvalLifetime)):
		result.Reason = describeCommand(command) + " needs the approval of a second operator"
		result.NextAction = fmt.Sprintf("another operator runs the same command with --approve-for %s; then repeat it", command.Actor)
		return site, result, nil
	default:
		command.Approver, c.site.TakeoverApproval = approval.Approver, Approval{}
	}
	c.startTakeover(command, report)
	return c.finishChange(), nil, nil
}

// computeTakeoverDigest covers the last restore, in whose lost changes an earlier approval may have been used. A restored
// store cannot drop the approval at its verification, since that needs the lost site.
func (c *change) computeTakeoverDigest(command api.Command, actor string) string {
	return computeApprovalDigest(command, actor) + c.RestoreID
}

func (c *change) startTakeover(command api.Command, report api.TakeoverReport) {
	seizesState := !c.isWriter()
	if seizesState {
		c.seizeState()
	}
	operation := c.createOperation(command)
	operation.Result.Takeover, operation.HasEffect = &report, seizesState || len(c.state.listRunning()) > 1
	c.endOtherOperations(operation)
	c.enterPhase(operation, PhaseFenceSite)
}

func (c *change) endOtherOperations(takeover *Operation) {
	for _, running := range c.state.listRunning() {
		if running != takeover {
			running.Result.NextAction = "see `siteshift status`"
			c.finishOperation(running, api.CommandIncomplete, fmt.Sprintf("site %s is being taken over", takeover.Command.Site))
		}
	}
}

// ListFenceCalls is ListHookCalls for the inventory's site_fence.
func (m Machine) ListFenceCalls(state State, termID string) []DueHookCall {
	operation := m.findOperationInPhase(state, PhaseFenceSite)
	if operation == nil || operation.FenceTermID != termID || m.Inventory.SiteFence == nil {
		return nil
	}
	call := HookCall{Hook: FenceSiteHook, Sequence: operation.HookSequence, IdempotencyKey: operation.Command.ID, From: operation.Command.Site, To: m.Site}
	return []DueHookCall{{HookCall: call, Deadline: operation.PhaseStartedAt.Add(m.Inventory.SiteFence.GetTimeout())}}
}

// stepSiteFence precedes the commit point. Stateless services need no fence, and the site that it would switch off may still be writing.
func (c *change) stepSiteFence(operation *Operation) {
	failure, hasResult := c.HookResults[operation.HookSequence]
	switch {
	case c.Inventory.SiteFence == nil || operation.Command.IsStatelessOnly:
		c.commitTakeover(operation)
	case operation.FenceTermID != c.TermID:
		// A new leader repeats the call at once, since two fences do no harm.
		c.state.HookSequence++
		operation.FenceTermID, operation.HookSequence, operation.PhaseStartedAt = c.TermID, c.state.HookSequence, c.Now
		c.logEvent(operation, "running site_fence for site %s", operation.Command.Site)
	case !hasResult:
		c.reportWait(operation, "site_fence has not finished")
	case failure != "":
		if operation.HasEffect {
			addWarning(operation, fmt.Sprintf("no service or resource has moved, but running commands have ended, and site %s has the migration state; "+
				"a pause or a command that only site %s has stored is dropped", c.Site, operation.Command.Site))
		}
		c.stopOperation(operation, fmt.Sprintf("site_fence failed: %.*s", maxReasonLength, failure), "repair the hook, and repeat the command")
	default:
		c.commitTakeover(operation)
	}
}

// commitTakeover routes every service to this site. The records follow through ListTakeoverTransitions.
func (c *change) commitTakeover(operation *Operation) {
	c.endOtherOperations(operation)
	c.state.Version = Version{Epoch: c.state.Version.Epoch + takeoverEpochStep}
	c.state.TakeoverVersion, c.site.LocalRollbacks, operation.HasEffect = c.getNextVersion(), nil, true
	c.markNotice(c.logEvent(operation, "site %s takes over from site %s", c.Site, operation.Command.Site), api.NoticeStep)
	c.routeAllBatchesHere(operation)
	if !operation.Command.IsStatelessOnly {
		c.raiseGeneration(operation)
		emptiedCaches := c.listEmptiedCaches(*operation.Result.Takeover)
		report := mergeTakeoverReports(c.state, *operation.Result.Takeover)
		c.state.Takeover, operation.Result.Takeover = &SiteTakeover{Report: report, Generation: operation.Generation, EmptiedCaches: emptiedCaches}, &report
		operation.Resources = c.listAllResources()
		c.takeOverJobs()
		c.takeOverExternals()
	}
	c.markRoutingChange(operation)
	operation.Result.UnroutedSites = []domain.Site{c.Site}
	c.enterPhase(operation, PhaseTakeover)
}

// listEmptiedCaches includes those of an earlier run that their records lack.
func (c *change) listEmptiedCaches(report api.TakeoverReport) (names []string) {
	for _, resource := range report.Resources {
		isPending := c.state.GetLostSite() == report.LostSite && slices.Contains(c.state.Takeover.EmptiedCaches, resource.Name) &&
			c.Records[c.Site][resource.Name].Takeovers.DeclaredGeneration < c.state.Takeover.Generation
		if resource.IsOwned && resource.Loss == api.LossCacheContents || isPending {
			names = append(names, resource.Name)
		}
	}
	return names
}

// mergeTakeoverReports keeps what an earlier run of the command has stated of the resources that it has taken over.
func mergeTakeoverReports(state *State, report api.TakeoverReport) api.TakeoverReport {
	if state.GetLostSite() != report.LostSite {
		return report
	}
	earlier := state.Takeover.Report
	report.Phase, report.Resources = earlier.Phase, slices.Clone(report.Resources)
	for index, resource := range report.Resources {
		earlierIndex := slices.IndexFunc(earlier.Resources, func(candidate api.ResourceTakeover) bool { return candidate.Name == resource.Name })
		if resource.IsOwned && resource.Loss != api.LossCacheContents && earlierIndex >= 0 && earlier.Resources[earlierIndex].Loss != api.LossUnavailable {
			report.Resources[index] = earlier.Resources[earlierIndex]
		}
	}
	return report
}

func listTakenResources(report api.TakeoverReport) (names []string) {
	for _, resource := range report.Resources {
		if resource.Loss != api.LossUnavailable && !resource.IsExternal {
			names = append(names, resource.Name)
		}
	}
	return names
}

func (c *change) routeAllBatchesHere(operation *Operation) {
	var weight domain.Weight
	if c.Site == c.Inventory.TargetSite {
		weight = fullWeight
		c.addUnplannedMembers("takeover")
	}
	if c.state.Batches == nil {
		c.state.Batches = map[string]Batch{}
	}
	var skippedHooks []string
	for _, planned := range cmp.Or(c.state.Plan, &domain.Plan{}).Batches {
		previous, batch := c.state.Batches[planned.Name], Batch{Weight: weight}
		if c.isBatchFinalized(planned.Name) {
			continue
		}
		if weight > previous.Weight {
			batch.RaisedRoutingVersion = c.getNextRoutingVersion()
		} else if weight > 0 {
			batch.RaisedRoutingVersion = previous.RaisedRoutingVersion
		}
		if jobSite := c.getJobSite(previous); operation.Command.IsStatelessOnly && jobSite != c.Site {
			batch.JobSite = jobSite
		}
		c.state.Batches[planned.Name] = batch
		if _, isDue := c.findDueHook(planned.Name, c.getHookLevel(weight)); isDue {
			skippedHooks = append(skippedHooks, planned.Name)
		}
	}
	if len(skippedHooks) > 0 {
		addWarning(operation, "a takeover runs no hook of a batch; do their work manually for: "+joinNames(skippedHooks))
	}
	c.state.Trials, c.state.Baselines, c.state.IsUnconfirmed, c.state.ConfirmedBatches = nil, nil, false, nil
}

// takeOverAddedServices gives this site those that the inventory has gained since it has taken over from the source site. No batch can advance meanwhile.
func (c *change) takeOverAddedServices() {
	if c.state.GetLostSite() != c.Inventory.SourceSite || c.Site != c.Inventory.TargetSite || c.state.Plan == nil ||
		c.state.Takeover.IsRestored || c.state.IsUnconfirmed || c.state.IsFinalized {
		return
	}
	isAdded := func(service inventory.Service) bool {
		return !service.RunsAtBothSites && service.External == nil && c.findBatchOf(service.Name) == ""
	}
	added := domain.Batch{Name: c.findUnusedBatchName("takeover")}
	for _, service := range c.Inventory.Services {
		if isAdded(service) {
			added.Members = append(added.Members, service.Name)
		}
	}
	if len(added.Members) == 0 {
		return
	}
	plan := *c.state.Plan
	plan.Batches = append(slices.Clip(plan.Batches), added)
	c.state.Plan, c.batchOfMember = &plan, nil
	c.state.Batches[added.Name] = Batch{Weight: fullWeight, RaisedRoutingVersion: c.getNextRoutingVersion()}
	c.logEvent(nil, "site %s serves the services that were added since its takeover: %s", c.Site, joinNames(added.Members))
}

// takeOverJobs skips one epoch, which the lost site may have granted itself after the last revocation that this site knows.
func (c *change) takeOverJobs() {
	for _, definition := range c.Inventory.Jobs {
		if job := c.getJobState(*c.state, definition.Name); c.getJobDestination(definition) == c.Site && (job.isRevoked() || job.Site != c.Site) {
			job = c.buildRevocation(definition)
			job.Epoch, job.IsOtherSiteStopped = job.Epoch+1, true
			c.storeJobState(definition.Name, job)
		}
	}
}

// takeOverExternals runs the hook promote without fence and confirm. It skips an epoch as takeOverJobs does.
func (c *change) takeOverExternals() {
	externals := maps.Clone(c.state.Externals)
	for _, service := range c.Inventory.ListExternalResources() {
		h := externalHandoff{change: c, ExternalState: externals[service.Name], service: service}
		route := c.getExternalRoute(service.Name)
		switch {
		case route.Owner != c.Site && !c.isBatchFinalized(c.findBatchOf(service.Name)):
			call := h.Call
			h.Route = api.ExternalRoute{Owner: c.Site, Epoch: max(h.Route.Epoch, route.Epoch, c.state.MinJobEpoch) + 2, IsHeld: true}
			h.VerifiedEpoch = c.state.MinJobEpoch
			h.startHandoff(externalPromote, c.Site)
			h.HeldSince, h.HeldWallTime = c.Now, c.WallTime
			if call.Hook != "" {
				// A call that is still running must end first.
				h.Call, h.CallTimeout, h.TermID = call, service.External.GetTimeout(), ""
			}
		case h.Step == externalPromote:
			h.Version = Version{}
		default:
			continue
		}
		if externals == nil {
			externals = map[string]ExternalState{}
		}
		externals[service.Name] = h.ExternalState
	}
	c.state.Externals = externals
}

// addLateResources includes the resources whose replicas have answered since the first inspection, which a busy agent may miss. It returns those that still may.
func (c *change) addLateResources(operation *Operation) (late []string) {
	for index, entry := range operation.Result.Takeover.Resources {
		resource, found := c.Inventory.FindResource(entry.Name)
		if entry.Loss != api.LossUnavailable || !found || c.findLastingBlocker(resource.Name) != "" || c.measureSince(operation.PhaseStartedAt) >= lateReplicaTimeout {
			continue
		}
		if entry = c.inspectResource(resource, entry.LosesUnloggedTables); entry.Loss == api.LossUnavailable || !c.hasCurrentHealth(operation) {
			late = append(late, entry.Name)
			continue
		}
		takeover := *c.state.Takeover
		takeover.Report.Resources = slices.Clone(takeover.Report.Resources)
		takeover.Report.Resources[index] = entry
		c.state.Takeover, operation.Result.Takeover = &takeover, &takeover.Report
	}
	return late
}

// stepTakeover only waits. Nothing undoes a takeover.
func (c *change) stepTakeover(operation *Operation) {
	late := c.addLateResources(operation)
	isRouted, report := c.collectAcknowledgements(operation), operation.Result.Takeover
	isPolled := c.hasCurrentHealth(operation)
	waiting := slices.DeleteFunc(listTakenResources(*report), func(resource string) bool {
		return c.Records[c.Site][resource].Takeovers.DeclaredGeneration >= operation.Generation && isPolled && c.findPrimary(resource, c.Site).Writable
	})
	waiting = append(waiting, late...)
	var unavailable []string
	for _, resource := range report.Resources {
		if resource.Loss == api.LossUnavailable {
			unavailable = append(unavailable, resource.Name)
		} else if resource.IsExternal && !c.isExternalServedAt(resource.Name, c.Site) {
			waiting = append(waiting, resource.Name)
		}
	}
	if isOverdue := c.measureSince(operation.PhaseStartedAt) >= takeoverTimeout; !isOverdue && (len(waiting) > 0 || !isRouted) {
		c.reportWait(operation, "these do not serve yet: "+cmp.Or(joinNames(waiting), "the proxies"))
		return
	}
	if len(operation.Result.UnroutedSites) > 0 {
		addWarning(operation, c.describeUnroutedSites(operation))
	}
	switch {
	case len(waiting) > 0:
		c.stopOperation(operation, "these do not serve yet: "+joinNames(waiting), "see `siteshift status`; they open by themselves once the blockers are removed")
	case len(unavailable) > 0:
		c.stopOperation(operation, fmt.Sprintf("site %s serves everything but %s", c.Site, joinNames(unavailable)), "repair those whose replicas are down, and repeat the command")
	case operation.Command.IsStatelessOnly:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("every service is routed to site %s; no resource or job has moved", c.Site))
	default:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s serves everything", c.Site))
	}
}

// ListTakeoverTransitions returns the change that each record of this site lacks. The caller repeats them until none is left.
func (m Machine) ListTakeoverTransitions(site SiteState, restoreID string, records SiteRecords) map[string]ownership.Transition {
	takeover := site.Migration.Takeover
	if takeover == nil || takeover.Report.Survivor != m.Site || !site.IsVerified(restoreID) {
		return nil
	}
	transitions, phase := map[string]ownership.Transition{}, takeover.Report.Phase
	for name, record := range records[m.Site] {
		marks := record.Takeovers
		isDue := phase == ownership.LostSiteRejoined && marks.IsOtherSiteLost() || marks.IsOtherSiteDeposed() && marks.Won.Phase < phase
		if isDue && marks.DeclaredGeneration <= takeover.PhaseGeneration && !record.Unverified {
			transitions[name] = ownership.Transition{Kind: ownership.AdvanceLostSite, Generation: takeover.PhaseGeneration, Takeover: ownership.TakeoverMark{Phase: phase}}
		}
	}
	if phase == ownership.LostSiteRejoined || takeover.IsRestored {
		return transitions
	}
	for _, name := range listTakenResources(takeover.Report) {
		record, remote := records[m.Site][name], records[takeover.Report.LostSite][name]
		if max(record.Takeovers.DeclaredGeneration, record.Takeovers.RejoinedGeneration) < takeover.Generation && record.FindTakeoverBlocker() == "" {
			transitions[name] = ownership.Transition{
				Kind: ownership.TakeOver, Generation: takeover.Generation, Epoch: max(remote.Epoch, remote.HighestUsedEpoch), IsSourceSite: m.Site == m.Inventory.SourceSite,
				EmptiesCache: slices.Contains(takeover.EmptiedCaches, name),
			}
		}
	}
	return transitions
}
