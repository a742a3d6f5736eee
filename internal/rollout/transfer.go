package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// The delay before another attempt grows by retryDelayStep each time, up to maxRetryDelay.
	retryDelayStep = 200 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// resultTimeout is the wait for an agent's result once the records show the outcome.
	resultTimeout = ownership.BacklogTimeout + time.Second
	// resultGracePeriod is the wait for the records once the agent has reported a move.
	resultGracePeriod = 2 * time.Second
	// undeliveredResultTimeout is the age by which an order to a dead agent has ended. Giving up on it earlier would charge it a hold.
	undeliveredResultTimeout = ProbeTimeout * 3 / 2
	// These limits bound the size of the audit log.
	maxLoggedDeclines = 3
	maxLoggedPhases   = 20
	maxReasonLength   = 400
)

func (t Transfer) isPending() bool { return t.Pending.Agent != "" }

// redirectTo returns a transfer to destination that keeps the unanswered order and the holds.
func (t Transfer) redirectTo(destination domain.Site) Transfer {
	return Transfer{Resource: t.Resource, Destination: destination, Pending: t.Pending, Holds: t.Holds, HasNoEarlierOrder: t.hasNoOrder()}
}

func (t Transfer) hasNoOrder() bool { return t.HasNoEarlierOrder && t.AttemptCount == 0 }

// ListPendingOrders returns the orders whose results the state still awaits.
func (s State) ListPendingOrders() map[OrderID]bool {
	pending := map[OrderID]bool{}
	for _, operation := range s.Operations {
		for _, transfer := range operation.Transfers {
			if transfer.isPending() {
				pending[transfer.Pending.ID] = true
			}
		}
	}
	return pending
}

// raiseGeneration gives operation a generation above those of the state and of all records.
func (c *change) raiseGeneration(operation *Operation) {
	for _, records := range c.Records {
		for _, record := range records {
			c.state.Generation = max(c.state.Generation, record.Generation)
		}
	}
	c.state.Generation++
	operation.Generation = c.state.Generation
}

// observeTransfers applies the agents' results and the records. The operation's transfers are
// complete when all have arrived and no result or opening is outstanding.
func (c *change) observeTransfers(operation *Operation) (arrivedCount int, isComplete bool) {
	isComplete = true
	for index := range operation.Transfers {
		transfer := &operation.Transfers[index]
		for _, records := range c.Records {
			// Only a state that was restored from a backup or taken by force can be behind a record.
			if records[transfer.Resource].Generation > operation.Generation {
				c.raiseGeneration(operation)
			}
		}
		// An owner that is fenced at the operation's generation can no longer release the resource,
		// so this conclusion holds however old the record is.
		destination := c.Records[transfer.Destination][transfer.Resource]
		isOwned := destination.Role == ownership.RoleOwner && findRecordBlocker(destination, operation.Generation) == ""
		if transfer.ArrivedAt.IsZero() && (isOwned || operation.Phase == PhaseReturn && c.hasNothingToReturn(operation, transfer)) {
			transfer.ArrivedAt = c.Now
		}
		if transfer.isPending() {
			c.resolvePendingOrder(operation, transfer)
		}
		c.chargeFailover(operation, transfer)
		c.chargeLostRelease(operation, transfer)
		if c.getOriginRecord(transfer).IsElecting() {
			transfer.DeclinedSince = time.Time{}
		}
		if !transfer.ArrivedAt.IsZero() {
			arrivedCount++
			c.observeTargetOpening(operation, transfer)
		}
		isComplete = isComplete && !transfer.ArrivedAt.IsZero() && !c.awaitsOpening(*transfer) && !transfer.isPending()
	}
	if arrivedCount == len(operation.Transfers) && operation.Result.OwnershipDuration == 0 && arrivedCount > 0 && !operation.Command.DryRun {
		operation.Result.OwnershipDuration = c.measureWallTime(operation.PhaseWallTime)
	}
	return arrivedCount, isComplete
}

// hasNothingToReturn reports whether the resource of transfer is known to stay at the source site, although
// that site's record does not show it.
func (c *change) hasNothingToReturn(operation *Operation, transfer *Transfer) bool {
	origin, destination := c.getOriginRecord(transfer), c.Records[transfer.Destination][transfer.Resource]
	switch {
	case transfer.Destination != c.Inventory.SourceSite || origin.Role != ownership.RoleFollower:
		return false
	case origin.Unverified || destination.Unverified || origin.Initialized != destination.Initialized:
		// Only the agents can tell an unmanaged resource from a lost or outdated record.
		replicas := c.Health.Replicas[transfer.Resource]
		isAtDestination := func(replica api.ReplicaStatus) bool { return replica.Site == transfer.Destination }
		isManaged := func(replica api.ReplicaStatus) bool {
			return cmp.Or(replica.Management, api.ManagementManaged) == api.ManagementManaged
		}
		return c.hasCurrentHealth(operation) && slices.ContainsFunc(replicas, isAtDestination) && !slices.ContainsFunc(replicas, isManaged) &&
			!c.hasUnmanagedPrimaryAtOrigin(transfer)
	case destination.Detached && destination.Role == ownership.RoleOwner:
		return true
	case destination.Detached || !destination.Initialized:
		// The records of an unfinished or undone adoption name no primary.
		return c.hasCurrentHealth(operation) && !c.hasUnmanagedPrimaryAtOrigin(transfer)
	default:
		// The destination's fence is not visible in a cut, but there is no order for it to stop.
		return transfer.hasNoOrder() && c.isLinkDown() && c.Site != transfer.Destination &&
			origin.Reservation == ownership.EpochReservation{} && origin.Generation >= operation.Generation
	}
}

// isDetachedAtOrigin reports whether no handoff can return the resource of transfer.
func (c *change) isDetachedAtOrigin(operation *Operation, transfer *Transfer) bool {
	origin := c.getOriginRecord(transfer)
	return origin.Detached && transfer.ArrivedAt.IsZero() &&
		(origin.Role == ownership.RoleOwner || c.hasCurrentHealth(operation) && c.hasUnmanagedPrimaryAtOrigin(transfer))
}

func (c *change) hasUnmanagedPrimaryAtOrigin(transfer *Transfer) bool {
	return slices.ContainsFunc(c.Health.Replicas[transfer.Resource], func(replica api.ReplicaStatus) bool {
		primary, found := c.Inventory.FindAgent(replica.UnmanagedPrimary)
		return found && primary.Site != transfer.Destination
	})
}

// resolvePendingOrder applies the result of the pending order, or stops waiting for it.
func (c *change) resolvePendingOrder(operation *Operation, transfer *Transfer) {
	order := transfer.Pending
	agent, _ := c.Inventory.FindAgent(order.Agent)
	origin := c.getOriginRecord(transfer)
	call, isSent := c.Calls[order.ID]
	switch {
	case call != nil:
	case !isSent:
		call = &CallResult{Error: "the control node that sent the order is no longer the leader"}
	case agent.Site != c.Site && c.isLinkDown():
		call = &CallResult{Error: c.describeUnreachableSite()}
	case origin.Role == ownership.RoleOwner && origin.Primary != "" && origin.Primary != order.Agent && origin.Generation >= operation.Generation:
		if c.Now.Sub(order.OrderedAt) < undeliveredResultTimeout || c.awaitsResultOfRefusal(operation, transfer) {
			return
		}
		call = &CallResult{Error: "the primary is now " + origin.Primary}
	case !transfer.ArrivedAt.IsZero() && c.Now.Sub(transfer.ArrivedAt) >= c.getResultTimeout(transfer):
		call = &CallResult{Error: "the agent has not answered"}
	default:
		return
	}
	transfer.Pending, transfer.RetryAt = Order{}, c.Now.Add(min(time.Duration(transfer.AttemptCount)*retryDelayStep, maxRetryDelay))
	transfer.HasLongTransaction = call.Result.HasLongTransaction
	if !transfer.FirstFailedAt.IsZero() {
		transfer.FirstFailedAt = transfer.FirstFailedAt.Add(call.Result.GetRendezvousDuration())
	} else if !transfer.HasLongTransaction {
		transfer.FirstFailedAt = c.Now
	}
	// A primary that has held writes or waited for a transaction was serving until now.
	if transfer.FailingSince.IsZero() || call.Result.HoldDuration > 0 || transfer.HasLongTransaction {
		transfer.FailingSince, transfer.FailingEpoch = c.Now, origin.Epoch
		if origin.IsElecting() && origin.Epoch > 0 {
			transfer.FailingEpoch-- // The election has taken its epoch already.
		}
	}
	if call.Error == "" {
		if call.Result.Outcome == ownership.OutcomeDeclined && !transfer.HasLongTransaction && transfer.DeclinedSince.IsZero() {
			transfer.DeclinedSince = order.OrderedAt
		}
		transfer.Holds.addResult(order, call.Result, c.Now)
		c.applyHandoffResult(operation, transfer, c.Inventory.GetOtherSite(agent.Site), call.Result)
		if order.ID.Generation < operation.Generation {
			transfer.LastFailure = "" // the operation has fenced that order itself
		}
		return
	}
	transfer.LastFailure = fmt.Sprintf("no result from agent %s: %.*s", order.Agent, maxReasonLength, call.Error)
	if !call.IsUndelivered && !order.Handoff.DryRun {
		transfer.Holds.addLostOrder(order)
		operation.HasEffect = true
	}
	if transfer.AttemptCount <= maxLoggedDeclines {
		c.logEvent(operation, "%s: %s", transfer.Resource, transfer.LastFailure)
	}
}

// applyHandoffResult logs the result of an order toward destination. Whether the resource
// moved is decided by the records alone.
func (c *change) applyHandoffResult(operation *Operation, transfer *Transfer, destination domain.Site, result ownership.HandoffResult) {
	result.Reason, result.Phases = fmt.Sprintf("%.*s", maxReasonLength, result.Reason), keepLast(result.Phases, maxLoggedPhases)
	transfer.LastFailure = ""
	message := fmt.Sprintf("handoff %s: %s", result.Outcome, result.Reason)
	switch result.Outcome {
	case ownership.OutcomeMoved:
		operation.HasEffect = true
		c.recordHold(transfer.Resource, cmp.Or(result.Stall, result.HoldDuration))
		message = fmt.Sprintf("moved to site %s in epoch %d; writes were held for %s", destination, result.Route.Epoch, result.HoldDuration.Round(time.Millisecond))
		if destination == transfer.Destination {
			transfer.RetryAt = c.Now.Add(resultGracePeriod)
		}
	case ownership.OutcomeReady:
		message = "ready to move to site " + string(destination)
		if operation.Command.DryRun {
			transfer.ArrivedAt = c.Now
		}
	case ownership.OutcomeDeclined:
		transfer.LastFailure = message + summarizeSessions(result.Sessions)
		if transfer.AttemptCount > maxLoggedDeclines {
			return
		}
	default:
		operation.HasEffect, transfer.LastFailure = true, message+summarizeSessions(result.Sessions)
		transfer.AbortCount++
		if result.Outcome == ownership.OutcomeUnsettled {
			transfer.LastFailure, transfer.RetryAt = "", c.Now.Add(resultGracePeriod)
		}
	}
	if result.Stall > 0 && result.HoldDuration > 0 {
		message += fmt.Sprintf("; the longest request waited %s", result.Stall.Round(time.Millisecond))
	}
	if result.Warning != "" {
		result.Warning = fmt.Sprintf("%.*s", maxReasonLength, result.Warning)
		addWarning(operation, transfer.Resource+": "+result.Warning)
		message += "; warning: " + result.Warning
		if result.HasLostData {
			operation.Result.LostData = append(slices.Clip(operation.Result.LostData), transfer.Resource+": "+result.Warning)
		}
	}
	message += summarizeSessions(result.Sessions)
	c.limitSessions(&result)
	c.logEvent(operation, "%s: %s", transfer.Resource, message).Handoff = &api.HandoffReport{
		Resource: transfer.Resource, Destination: destination, HandoffResult: result,
	}
}

func (c *change) getOriginRecord(transfer *Transfer) ownership.Record {
	return c.Records[c.Inventory.GetOtherSite(transfer.Destination)][transfer.Resource]
}

func (c *change) isOrderable(operation *Operation, transfer *Transfer) bool {
	return transfer.ArrivedAt.IsZero() && !transfer.isPending() && !c.Now.Before(transfer.RetryAt) && c.findOrderBlocker(operation, transfer) == ""
}

// orderHandoff starts an attempt, if one can start now.
func (c *change) orderHandoff(operation *Operation, transfer *Transfer) {
	if !c.isOrderable(operation, transfer) {
		return
	}
	// Only the first attempt is urgent, since a long transaction would abort each.
	isUrgent := transfer.Holds.IsDiverging && transfer.AbortCount == 0
	transfer.AttemptCount++
	transfer.OrderedEpoch = c.getOriginRecord(transfer).Epoch
	transfer.Pending = Order{
		ID:        OrderID{Resource: transfer.Resource, Generation: operation.Generation, Attempt: transfer.AttemptCount},
		Agent:     c.getOriginRecord(transfer).Primary,
		OrderedAt: c.Now,
		Handoff: ownership.HandoffOrder{
			Generation: operation.Generation, StallBudget: c.computeStallBudget(operation, transfer), TotalBudget: c.computeTotalBudget(operation, transfer),
			TerminateStragglers: operation.TerminatesStragglers || operation.Command.TerminateSessions, DryRun: operation.Command.DryRun,
			FailFast: transfer.AttemptCount == 1 && !isUrgent, Rendezvous: c.buildRendezvous(operation, transfer), IsReturn: operation.Phase == PhaseReturn,
			AwaitsTransactions: c.awaitsTransactions(operation) && !isUrgent, IsUrgent: isUrgent,
			Lost:        transfer.Holds.describeLostOrders(c.getOriginRecord(transfer).Primary, c.Now),
			AwaitsDrain: operation.Phase == PhaseCutover && !operation.Command.DryRun, ThrottlesWrites: operation.Phase == PhaseReturn && operation.Command.ThrottlesWrites,
		},
	}
	c.orders = append(c.orders, transfer.Pending)
}

// findOrderBlocker returns "" if both records are fenced and settled, and the origin has a primary.
func (c *change) findOrderBlocker(operation *Operation, transfer *Transfer) string {
	if !c.isLinkUp() {
		return c.describeUnreachableSite()
	}
	origin := c.Inventory.GetOtherSite(transfer.Destination)
	for _, site := range []domain.Site{transfer.Destination, origin} {
		if blocker := findRecordBlocker(c.Records[site][transfer.Resource], operation.Generation); blocker != "" {
			return fmt.Sprintf("site %s %s", site, blocker)
		}
	}
	if c.Records[origin][transfer.Resource].Role != ownership.RoleOwner || c.Records[transfer.Destination][transfer.Resource].Role != ownership.RoleFollower {
		return "the records of the two sites have not converged"
	}
	return ""
}

// findRecordBlocker returns what keeps a site with record from acting in generation, or "".
func findRecordBlocker(record ownership.Record, generation domain.Generation) string {
	switch {
	case record.Unverified:
		return "has a restored record that its agents have not verified"
	case record.Role == ownership.RoleReleased:
		return fmt.Sprintf("has released epoch %d and awaits the other site's verdict", record.Release.Epoch)
	case record.Detached:
		return "has detached the resource"
	case record.IsElecting() && !record.Initialized:
		return "has not adopted the resource, or has lost its record"
	case record.IsElecting():
		return "is electing a primary"
	case record.Generation < generation:
		return fmt.Sprintf("has not reached generation %d", generation)
	default:
		return ""
	}
}

func (c *change) describeTransferBlocker(operation *Operation, transfer *Transfer) string {
	blocker := c.findOrderBlocker(operation, transfer)
	switch {
	case blocker != "" && transfer.LastFailure != "":
		blocker += "; " + transfer.LastFailure
	case transfer.LastFailure != "":
		blocker = transfer.LastFailure
	case blocker == "":
		blocker = fmt.Sprintf("it has not moved to site %s yet", transfer.Destination)
	}
	return transfer.Resource + ": " + blocker
}

func (c *change) listResourcesAwayFrom(site domain.Site, resources []string) []string {
	var away []string
	for _, resource := range resources {
		if c.GetRoute(c.Records, resource).Site != site {
			away = append(away, resource)
		}
	}
	return away
}
