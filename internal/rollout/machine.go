package rollout

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxFinishedOperations is the number of results that remain available to repeated requests.
	maxFinishedOperations = 64
	// linkGracePeriod is the time that a new leader has to connect to the other site.
	linkGracePeriod = 2 * time.Second
)

// change is one transition of a SiteState in the making.
type change struct {
	Machine
	Observation
	previous SiteState
	site     SiteState
	// state points to site.Migration, and base is its value before this site's own writes.
	state  *State
	base   State
	orders []Order
	// batchOfMember is built on first use.
	batchOfMember map[string]string
}

// Step advances every running operation as far as observation allows. The caller sends the orders
// after it has stored the state. Only the leader of a site calls Step.
func (m Machine) Step(site SiteState, observation Observation) (SiteState, []Order) {
	c := m.beginChange(site, observation)
	if c.Peer != nil && !c.isAwaitingSavedRouting() {
		c.adoptPeerState()
	}
	c.recoverFinalization()
	c.recoverTakeover()
	if c.isWriter() {
		c.recoverFinalizedBatches()
		c.takeOverAddedServices()
		c.clearSeizedFinalization()
		c.settleFinalizedBatches()
		c.detectLostPlan()
		c.submitLocalRollbacks()
		c.rollBackSustainedFallbacks()
		c.returnDivergingResources()
		c.startDueRepeats()
		for _, operation := range c.state.listRunning() {
			c.adoptTimers(operation)
		}
		c.endHookCalls()
		c.stepJobs()
		c.stepExternals()
		for _, operation := range c.state.listRunning() {
			c.stepOperation(operation)
		}
	}
	if c.isWriter() {
		c.startHookCalls()
	}
	return c.finishChange(), c.orders
}

func (m Machine) beginChange(site SiteState, observation Observation) *change {
	c := &change{Machine: m, Observation: observation, previous: site, site: site, base: site.Migration}
	c.site.Migration, c.site.LocalRollbacks = site.Migration.clone(), slices.Clone(site.LocalRollbacks)
	c.state = &c.site.Migration
	return c
}

// finishChange applies the size limits and raises the versions.
func (c *change) finishChange() SiteState {
	c.site.LocalRollbacks = slices.DeleteFunc(c.site.LocalRollbacks, func(command api.Command) bool { return c.state.findOperation(command.ID) != nil })
	if !reflect.DeepEqual(c.base, *c.state) {
		c.dropUsedApprovals()
		c.evictOperations()
		c.state.AuditLog = keepLast(c.state.AuditLog, maxAuditLogLength)
		c.state.Version.Counter++
	}
	if c.site.IsVerified(c.RestoreID) != c.previous.IsVerified(c.RestoreID) || c.site.IsSourceRefusing() != c.previous.IsSourceRefusing() ||
		c.state.IsUnconfirmed != c.previous.Migration.IsUnconfirmed || !reflect.DeepEqual(c.state.Plan, c.previous.Migration.Plan) ||
		!maps.Equal(c.state.GetExternalRoutes(), c.previous.Migration.GetExternalRoutes()) ||
		!maps.Equal(c.site.GetConfirmedWeights(), c.previous.GetConfirmedWeights()) ||
		!slices.Equal(c.state.FinalizedBatches, c.previous.Migration.FinalizedBatches) || c.state.GetLostSite() != c.previous.Migration.GetLostSite() {
		c.site.RoutingVersion = c.getNextRoutingVersion()
	}
	if !reflect.DeepEqual(c.previous, c.site) {
		c.site.FormatVersion = FormatVersion
	}
	return c.site
}

// getNextRoutingVersion uses the wall clock, which keeps a version from repeating after a restore from a backup.
func (c *change) getNextRoutingVersion() uint64 {
	return max(c.site.RoutingVersion+1, uint64(c.WallTime.UnixMilli()))
}

// evictOperations keeps the maxFinishedOperations whose results were completed last.
func (c *change) evictOperations() {
	for len(c.state.Operations)-len(c.state.listRunning()) > maxFinishedOperations {
		oldestIndex, oldestSequence := -1, uint64(math.MaxUint64)
		for index := range c.state.Operations {
			// The result of a preempted operation is that of its rollback.
			if last, _ := c.state.followPreemptions(&c.state.Operations[index]); last.Phase == PhaseFinished && last.FinishSequence < oldestSequence {
				oldestIndex, oldestSequence = index, last.FinishSequence
			}
		}
		if oldestIndex < 0 {
			oldestIndex = slices.IndexFunc(c.state.Operations, func(operation Operation) bool { return operation.Phase == PhaseFinished })
		}
		c.state.Operations = slices.Delete(c.state.Operations, oldestIndex, oldestIndex+1)
	}
}

// stepOperation runs the phases of operation until one has to wait.
func (c *change) stepOperation(operation *Operation) {
	c.watchCutover(operation)
	for previous := Phase(""); operation.Phase != previous && c.isWriter(); {
		previous = operation.Phase
		switch operation.Phase {
		case PhasePreflight:
			c.stepPreflight(operation)
		case PhaseDriftCheck:
			c.stepDriftCheck(operation)
		case PhaseReadiness:
			c.stepReadiness(operation)
		case PhaseQueued:
			c.stepQueued(operation)
		case PhasePaused:
			c.stepPaused(operation)
		case PhaseRouting:
			c.stepRouting(operation)
		case PhaseAnalysis:
			c.stepAnalysis(operation)
		case PhaseExternals:
			c.stepExternalsPhase(operation)
		case PhaseCutover:
			c.stepCutover(operation)
		case PhaseReturn:
			c.stepReturn(operation)
		case PhaseHooks:
			c.stepHooksPhase(operation)
		case PhaseJobs:
			c.stepJobsPhase(operation)
		case PhaseRehearsal:
			c.stepRehearsal(operation)
		case PhaseFence:
			c.stepFence(operation)
		case PhaseFinalize:
			c.stepFinalize(operation)
		case PhaseBatchFence:
			c.stepBatchFence(operation)
		case PhaseBatchFinalize:
			c.stepBatchFinalize(operation)
		case PhaseFenceSite:
			c.stepSiteFence(operation)
		case PhaseTakeover:
			c.stepTakeover(operation)
		case PhaseLostSite:
			c.stepLostSitePhase(operation)
		case PhaseReleased:
			c.acceptState(operation)
		case PhaseFinished:
		}
	}
}

func (c *change) enterPhase(operation *Operation, phase Phase) {
	operation.Phase, operation.PhaseStartedAt, operation.PhaseWallTime = phase, c.Now, c.WallTime
	operation.Wait = Wait{}
}

func (c *change) finishOperation(operation *Operation, outcome api.CommandOutcome, reason string) {
	outcome, reason = failForClosedTargets(operation, outcome, reason)
	c.enterPhase(operation, PhaseFinished)
	operation.Result.Outcome, operation.Result.Reason = outcome, reason
	c.retainBaseline(operation)
	operation.Resources, operation.Transfers, operation.Baseline = nil, nil, nil
	if batch, found := c.state.Batches[operation.Command.Batch]; found {
		operation.Result.Weight = &batch.Weight
		if outcome == api.CommandIncomplete {
			batch.Blocker, batch.NextAction = reason, operation.Result.NextAction
			c.state.Batches[operation.Command.Batch] = batch
		}
	}
	event := c.logEvent(operation, "%s: %s", outcome, reason)
	if operation.FinishSequence = event.Sequence; operation.HasEffect && !operation.Command.DryRun {
		c.markNotice(event, api.NoticeResult)
	}
}

// markNotice has this site tell the owners of event.
func (c *change) markNotice(event *api.Event, notice api.Notice) {
	event.Notice, event.Site = notice, c.Site
}

// logEvent appends to the audit log, and returns the new event.
func (c *change) logEvent(operation *Operation, format string, values ...any) *api.Event {
	event := api.Event{Sequence: c.state.getLastSequence() + 1, Time: c.WallTime, Message: fmt.Sprintf(format, values...)}
	if operation != nil {
		event.OperationID = operation.Command.ID
	}
	c.state.AuditLog = append(c.state.AuditLog, event)
	return &c.state.AuditLog[len(c.state.AuditLog)-1]
}

func (c *change) isWriter() bool {
	return c.site.IsVerified(c.RestoreID) && c.GetHomeSite(*c.state) == c.Site
}

func (c *change) getOtherSite() domain.Site { return c.Inventory.GetOtherSite(c.Site) }

func (c *change) isLinkUp() bool {
	_, found := c.Reports[c.getOtherSite()]
	return found
}

// isLinkDown is not the negation of isLinkUp while a new leader is still connecting.
func (c *change) isLinkDown() bool {
	return !c.isLinkUp() && c.Now.Sub(c.LeaderSince) >= linkGracePeriod
}

func (c *change) describeUnreachableSite() string {
	return fmt.Sprintf("site %s cannot reach the control nodes of site %s", c.Site, c.getOtherSite())
}
