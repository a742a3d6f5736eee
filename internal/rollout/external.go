package rollout

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// The fence follows the hold after minDrainDuration, in which proxies close connections between two requests. It waits up to
	// maxDrainDuration for a proxy that has not acknowledged the hold.
	minDrainDuration = 200 * time.Millisecond
	maxDrainDuration = 600 * time.Millisecond
	// leaseWaitDuration, from the fence on, outlasts the route of such a proxy, also if its control node has yet to notice a lost quorum.
	leaseWaitDuration = api.ExternalLeaseDuration + 500*time.Millisecond
	// A command stops waiting for a hook that has failed maxAwaitedFailures times in a row. The hook is still retried.
	maxAwaitedFailures = 3
)

// ExternalStep is a step of the handoff of an external resource.
type ExternalStep string

// The steps, in order. Each but externalHold, externalUnfenced and externalDiscover runs the hook of its name.
const (
	externalIdle  ExternalStep = ""
	externalCheck ExternalStep = "check"
	// externalHold waits until the other site's store has the hold, so that a site which takes the state by force knows of the fence.
	externalHold    ExternalStep = "hold"
	externalFence   ExternalStep = "fence"
	externalConfirm ExternalStep = "confirm"
	// The write of externalPromote is the commit point: only the undo can follow an earlier step, and only completion this one. The
	// hook waits until the other site's store has it, so that no site can still undo.
	externalPromote ExternalStep = "promote"
	externalFollow  ExternalStep = "follow"

	externalUnfence ExternalStep = "unfence"
	// externalUnfenced follows the undo of a former writer's handoff. That writer may have fenced again, so the undo is repeated once it has stopped.
	externalUnfenced ExternalStep = "unfenced"
	// externalDiscover follows a loss of the stores. It runs the check in each direction in turn, until one succeeds.
	externalDiscover ExternalStep = "discover"
)

// ExternalState is the ownership of one external resource, and its running or last handoff.
type ExternalState struct {
	// Route is zero until the first hold.
	Route api.ExternalRoute `json:"route,omitzero"`
	// VerifiedEpoch is the State.MinJobEpoch under which Route is known to be right.
	VerifiedEpoch domain.Epoch `json:"verified_epoch,omitempty"`

	Step ExternalStep `json:"step,omitempty"`
	From domain.Site  `json:"from,omitempty"`
	To   domain.Site  `json:"to,omitempty"`
	// CommandID started the handoff. A command gets one attempt in each direction, since each may hold the clients.
	CommandID string `json:"command_id,omitempty"`
	IsDryRun  bool   `json:"dry_run,omitempty"`
	// Version is the state that holds the last write which the other site must have, until it is known to have that.
	Version Version `json:"version,omitzero"`
	// WriterEpoch is the Version.Epoch that started the handoff.
	WriterEpoch uint64 `json:"writer_epoch,omitempty"`
	// AbortReason is why the handoff has ended, or is being undone.
	AbortReason string `json:"abort_reason,omitempty"`
	// FailureCount counts the consecutive failures of a hook that is retried, and Failure is the last.
	FailureCount int    `json:"failure_count,omitempty"`
	Failure      string `json:"failure,omitempty"`

	// Call is stored before it starts. IsCallLost is set if a former leader started it.
	Call        HookCall      `json:"call,omitzero"`
	CallTimeout time.Duration `json:"call_timeout,omitempty"`
	IsCallLost  bool          `json:"is_call_lost,omitempty"`
	// StartSequence makes the idempotency keys of this handoff.
	StartSequence uint64 `json:"start_sequence,omitempty"`
	// TermID is the leader's term of HeldSince and Deadline. Deadline ends Call, or delays the next one.
	TermID       string    `json:"term_id,omitempty"`
	HeldSince    time.Time `json:"held_since,omitzero"`
	Deadline     time.Time `json:"deadline,omitzero"`
	HeldWallTime time.Time `json:"held_wall_time,omitzero"`
	// LeaseEnd, in the same term, is set while a proxy of site From may use the route from before the hold. It delays the promotion.
	LeaseEnd time.Time `json:"lease_end,omitzero"`
}

// externalHandoff is one transition of an ExternalState in the making.
type externalHandoff struct {
	*change
	ExternalState
	service inventory.Service
	// operation is the running command that needs the resource at destination, or nil.
	operation   *Operation
	destination domain.Site
}

// GetExternalRoutes omits the resources that have never been held, and those whose owner is unknown. Proxies keep what they know of them.
func (s State) GetExternalRoutes() (routes map[string]api.ExternalRoute) {
	for name, external := range s.Externals {
		if external.Route.Epoch > 0 && external.VerifiedEpoch == s.MinJobEpoch {
			if routes == nil {
				routes = map[string]api.ExternalRoute{}
			}
			routes[name] = external.Route
		}
	}
	return routes
}

// ListExternalCalls is ListHookCalls for the hooks of external resources.
func (m Machine) ListExternalCalls(state State, termID string) (calls []DueHookCall) {
	for _, external := range state.Externals {
		if external.Call.Hook != "" && external.TermID == termID && !external.IsCallLost && m.GetHomeSite(state) == m.Site {
			calls = append(calls, DueHookCall{HookCall: external.Call, Deadline: external.Deadline})
		}
	}
	return calls
}

// getExternalRoute has no owner while that is unknown.
func (c *change) getExternalRoute(name string) api.ExternalRoute {
	switch external := c.state.Externals[name]; {
	case c.state.IsFinalized:
		return api.ExternalRoute{Owner: c.Inventory.TargetSite, Epoch: max(external.Route.Epoch, c.state.MinJobEpoch, 1)}
	case external.VerifiedEpoch != c.state.MinJobEpoch:
		return api.ExternalRoute{}
	case external.Route.Epoch == 0:
		return api.ExternalRoute{Owner: c.Inventory.SourceSite, Epoch: 1}
	default:
		return external.Route
	}
}

// stepExternals makes at most one step of each handoff, so that every step is stored before the next one acts.
func (c *change) stepExternals() {
	for _, service := range c.Inventory.ListExternalResources() {
		h := externalHandoff{change: c, ExternalState: c.state.Externals[service.Name], service: service}
		h.operation, h.destination = c.findExternalOrder(service.Name)
		switch {
		case c.state.IsFinalized:
			h.ExternalState = ExternalState{Route: h.Route, VerifiedEpoch: h.VerifiedEpoch}
		case c.state.hasFinalizedBatch(c.findBatchOf(service.Name)):
			// No hook can find the owner after a restore, since the source site's server may be gone.
			if !c.isExternalServedAt(service.Name, c.Inventory.TargetSite) {
				h.Route = api.ExternalRoute{Owner: c.Inventory.TargetSite, Epoch: max(h.Route.Epoch+1, c.state.MinJobEpoch)}
			}
			h.ExternalState = ExternalState{Route: h.Route, VerifiedEpoch: c.state.MinJobEpoch}
		case h.endCall():
			h.continueHandoff()
		}
		if h.ExternalState != c.state.Externals[service.Name] {
			if c.state.Externals == nil {
				c.state.Externals = map[string]ExternalState{}
			}
			c.state.Externals[service.Name] = h.ExternalState
		}
	}
}

// endCall reports whether no call is running.
func (h *externalHandoff) endCall() bool {
	if h.Step != externalIdle && h.TermID != h.change.TermID {
		h.TermID, h.HeldSince, h.Deadline, h.IsCallLost = h.change.TermID, h.Now, h.Now, h.Call.Hook != ""
		if !h.LeaseEnd.IsZero() {
			h.LeaseEnd = h.Now.Add(leaseWaitDuration)
		}
		if h.IsCallLost {
			h.Deadline = h.Now.Add(h.CallTimeout + lostCallMargin)
			h.logStep("a former leader started hook %s; waiting %s for that call to end", h.Call.Hook, h.CallTimeout.Round(time.Millisecond))
		}
	}
	failure, hasResult := h.HookResults[h.Call.Sequence]
	switch {
	case h.Call.Hook == "":
	case h.IsCallLost && !h.Now.Before(h.Deadline):
		// The clients have waited for the leader in any case, so the handoff gets the time to finish.
		h.Call, h.IsCallLost, h.HeldSince = HookCall{}, false, h.Now
	case !h.IsCallLost && hasResult:
		if failure != "" {
			failure = fmt.Sprintf("hook %s failed: %.*s", h.Call.Hook, maxReasonLength, failure)
		}
		h.Call, h.Deadline = HookCall{}, h.Now
		h.applyResult(failure)
	}
	return h.Call.Hook == ""
}

func (h *externalHandoff) applyResult(failure string) {
	switch isUndoable := h.Step == externalCheck || h.Step == externalFence || h.Step == externalConfirm; {
	case failure != "" && isUndoable:
		h.abortHandoff(failure)
	case failure != "":
		h.scheduleRetry(failure)
	case h.Step == externalCheck && (h.IsDryRun || !h.isOrdered()):
		h.logStep("ready to move to site %s", h.To)
		h.enterStep(externalIdle)
	case h.Step == externalCheck:
		h.Route, h.Version, h.HeldSince, h.HeldWallTime = h.getExternalRoute(h.service.Name), h.getNextVersion(), h.Now, h.WallTime
		h.Route.IsHeld, h.operation.HasEffect = true, true
		h.enterStep(externalHold)
	case h.Step == externalFence:
		h.enterStep(externalConfirm)
	case h.Step == externalConfirm && !h.isOrdered():
		h.abortHandoff("its command has ended")
	case h.Step == externalConfirm:
		h.Route.Owner, h.Route.Epoch, h.Version = h.To, h.Route.Epoch+1, h.getNextVersion()
		h.enterStep(externalPromote)
	case h.Step == externalPromote:
		h.Route.IsHeld = false
		h.logStep("moved to site %s in epoch %d; connections were held for %s", h.To, h.Route.Epoch, h.measureWallTime(h.HeldWallTime).Round(time.Millisecond))
		h.enterStep(externalFollow)
	case h.Step == externalUnfence && h.WriterEpoch != h.state.Version.Epoch:
		h.Route.IsHeld = false
		h.enterStep(externalUnfenced)
	case h.Step == externalUnfence:
		h.Route.IsHeld = false
		h.logStep("site %s takes writes again", h.From)
		h.enterStep(externalIdle)
	case h.Step == externalDiscover:
		h.Route, h.VerifiedEpoch = api.ExternalRoute{Owner: h.From, Epoch: max(h.Route.Epoch+1, h.state.MinJobEpoch)}, h.state.MinJobEpoch
		h.logStep("the check shows that site %s owns it", h.From)
		h.enterStep(externalIdle)
	default:
		h.enterStep(externalIdle)
	}
}

func (h *externalHandoff) scheduleRetry(failure string) {
	h.FailureCount, h.Failure = h.FailureCount+1, failure
	h.Deadline = h.Now.Add(min(time.Duration(h.FailureCount*h.FailureCount)*retryDelayStep, maxUndoDelay))
	if h.FailureCount <= maxLoggedUndoFailures {
		h.logStep("%s; it is retried", failure)
	}
	if h.Step == externalDiscover {
		h.From, h.To = h.To, h.From
	}
}

// isOrdered reports whether a running command still needs the handoff, and this writer has started it.
func (h *externalHandoff) isOrdered() bool {
	return h.operation != nil && !h.operation.Command.DryRun && h.destination == h.To &&
		h.WriterEpoch == h.state.Version.Epoch && h.VerifiedEpoch == h.state.MinJobEpoch
}

// abortHandoff applies before the commit point. Even a fence that has failed may have had its effect.
func (h *externalHandoff) abortHandoff(reason string) {
	h.AbortReason = reason
	h.logStep("not moving to site %s: %s", h.To, reason)
	if h.Step == externalCheck || h.Step == externalHold && h.WriterEpoch == h.state.Version.Epoch {
		h.Route.IsHeld = false
		h.enterStep(externalIdle)
	} else {
		h.enterStep(externalUnfence)
	}
}

func (h *externalHandoff) continueHandoff() {
	holdTimeLeft := h.service.External.GetMaxHold() - h.Now.Sub(h.HeldSince)
	isBeforeCommit := h.Step == externalHold || h.Step == externalFence || h.Step == externalConfirm
	if !h.Now.Before(h.LeaseEnd) || h.isHoldAcknowledged() {
		h.LeaseEnd = time.Time{}
	}
	switch {
	case h.VerifiedEpoch != h.state.MinJobEpoch && h.Step != externalDiscover:
		h.ExternalState = ExternalState{Route: h.Route, VerifiedEpoch: h.VerifiedEpoch}
		h.startHandoff(externalDiscover, h.Inventory.TargetSite)
	case h.Step == externalIdle:
		if h.operation != nil && h.isLinkUp() && h.getExternalRoute(h.service.Name).Owner != h.destination && !h.isAttemptOf(h.operation, h.destination) {
			h.startHandoff(externalCheck, h.destination)
			h.CommandID, h.IsDryRun = h.operation.Command.ID, h.operation.Command.DryRun
		}
	case isBeforeCommit && !h.isOrdered():
		h.abortHandoff("its command has ended, or another writer has started it")
	case isBeforeCommit && holdTimeLeft <= 0:
		h.abortHandoff(fmt.Sprintf("step %s was not finished within max_hold, which is %s", h.Step, h.service.External.GetMaxHold()))
	case h.Step == externalHold:
		if h.hasPeerMirrored(h.Version) && h.isDrained() {
			if h.enterStep(externalFence); !h.isHoldAcknowledged() {
				h.LeaseEnd = h.Now.Add(leaseWaitDuration)
			}
		}
	case isBeforeCommit:
		h.startCall(min(holdTimeLeft, h.service.External.GetTimeout()))
	case h.Step == externalUnfenced:
		if h.hasPeerMirrored(Version{Epoch: h.state.Version.Epoch}) {
			// The former writer's last call has the same timeout as this one's.
			h.WriterEpoch, h.Deadline = h.state.Version.Epoch, h.Now.Add(h.service.External.GetTimeout()+lostCallMargin)
			h.enterStep(externalUnfence)
		}
	case h.Step == externalPromote && (!h.isCommitAtBothSites() || !h.LeaseEnd.IsZero()):
	case h.Step == externalFollow && h.state.GetLostSite() == h.From:
		// That hook may erase the writes that only the lost site has.
	case !h.Now.Before(h.Deadline):
		h.startCall(h.service.External.GetTimeout())
	}
}

func (h *externalHandoff) isCommitAtBothSites() bool {
	if h.Version != (Version{}) && (h.hasPeerMirrored(h.Version) || h.GetHomeSite(State{Version: h.Version}) != h.Site) {
		h.Version = Version{}
	}
	return h.Version == Version{}
}

func (h *externalHandoff) isDrained() bool {
	elapsed := h.Now.Sub(h.HeldSince)
	isAcknowledged := len(h.Reports[h.Site].PendingProxies)+len(h.Reports[h.getOtherSite()].PendingProxies) == 0
	return elapsed >= maxDrainDuration || elapsed >= minDrainDuration && isAcknowledged
}

// isHoldAcknowledged concerns site From alone, since the other site's proxies reach its server only through these.
func (h *externalHandoff) isHoldAcknowledged() bool {
	report, found := h.Reports[h.From]
	return found && report.Version.Compare(h.Version) >= 0 && len(report.PendingProxies)+len(report.SilentProxies) == 0
}

func (e ExternalState) isAttemptOf(operation *Operation, destination domain.Site) bool {
	return e.CommandID == operation.Command.ID && e.To == destination
}

func (h *externalHandoff) startHandoff(step ExternalStep, destination domain.Site) {
	h.state.HookSequence++
	h.ExternalState = ExternalState{
		Route: h.Route, VerifiedEpoch: h.VerifiedEpoch, Step: step, From: h.Inventory.GetOtherSite(destination), To: destination,
		WriterEpoch: h.state.Version.Epoch, StartSequence: h.state.HookSequence, TermID: h.change.TermID, Deadline: h.Now,
	}
}

func (h *externalHandoff) enterStep(step ExternalStep) {
	h.Step, h.FailureCount, h.Failure = step, 0, ""
}

func (h *externalHandoff) startCall(timeout time.Duration) {
	hook, epoch := string(h.Step), h.getExternalRoute(h.service.Name).Epoch
	if h.Step == externalDiscover {
		hook = string(externalCheck)
	}
	if h.Step == externalFence || h.Step == externalConfirm || h.Step == externalCheck {
		epoch++
	}
	h.state.HookSequence++
	h.CallTimeout, h.Deadline = timeout, h.Now.Add(timeout)
	batch := h.findBatchOf(h.service.Name)
	h.Call = HookCall{
		Hook: hook, Batch: batch, Weight: h.state.Batches[batch].Weight, IsUndo: h.Step == externalUnfence, Sequence: h.state.HookSequence,
		IdempotencyKey: fmt.Sprintf("%s-%s-%s-%d-%d", h.service.Name, hook, h.To, h.WriterEpoch, h.StartSequence),
		Resource:       h.service.Name, From: h.From, To: h.To, Epoch: epoch,
	}
}

func (h *externalHandoff) logStep(format string, values ...any) {
	h.logEvent(h.operation, "%s: %s", h.service.Name, fmt.Sprintf(format, values...))
}
