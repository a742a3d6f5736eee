package agent

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// stallWindow is how long a gate still times its requests after a handoff or a promotion.
	stallWindow         = capacity.Window
	backlogPollInterval = 10 * time.Millisecond
)

// recordStall sets the Stall of result, and adds a warning if that is above the limit or only a lower bound.
func recordStall(result *ownership.HandoffResult, measurement api.StallResponse, earlierStall time.Duration) {
	result.Stall = max(earlierStall, measurement.Stall)
	var warning string
	switch stall := result.Stall.Round(time.Millisecond); {
	case measurement.IsGrowing:
		warning = fmt.Sprintf("a request waited %s, and the backlog was still growing %s after the hold; check the load of the primary's host", stall, ownership.BacklogTimeout)
	case stall > ownership.StallLimit:
		warning = fmt.Sprintf("a request waited %s, expected at most %s", stall, ownership.StallLimit)
	default:
		return
	}
	result.Warning = strings.TrimPrefix(result.Warning+"; "+warning, "; ")
}

// measureStall returns the longest wait of a request since the start of the handoff that has ended with result.
func (r *replica) measureStall(ctx context.Context, result ownership.HandoffResult) api.StallResponse {
	ownStall := r.gate.GetWaits().Longest
	switch result.Outcome {
	case ownership.OutcomeMoved:
		ctx, cancel := context.WithTimeout(ctx, ownership.BacklogTimeout+peers.OptionalCallTimeout/2)
		defer cancel()
		request := &api.StallRequest{Resource: r.resource, ShortKinds: r.gate.ListShortKinds()}
		if target, err := callPeer(ctx, r.agent, result.Route.Agent, rpc.ReadStall, request); err == nil {
			return api.StallResponse{Stall: max(ownStall, target.Stall), IsGrowing: target.IsGrowing}
		}
	case ownership.OutcomeAborted:
		return r.awaitStall(ctx)
	case ownership.OutcomeUnsettled, ownership.OutcomeDeclined, ownership.OutcomeReady:
	}
	return api.StallResponse{Stall: max(ownStall, result.HoldDuration)}
}

// awaitStall returns the longest wait at this gate, once its backlog has ended.
func (r *replica) awaitStall(ctx context.Context) api.StallResponse {
	ctx, cancel := context.WithTimeout(ctx, ownership.BacklogTimeout)
	defer cancel()
	for {
		err := clock.Sleep(ctx, backlogPollInterval)
		if waits := r.gate.GetWaits(); waits.IsSettled || err != nil {
			return api.StallResponse{Stall: waits.Longest, IsGrowing: !waits.IsSettled}
		}
	}
}

func (a *agent) readStall(ctx context.Context, request *api.StallRequest) (*api.StallResponse, error) {
	r, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	if !r.membership.getResource().IsReplicaAgent(rpc.GetCaller(ctx).Subject) {
		return nil, rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	}
	r.gate.AddShortKinds(request.ShortKinds)
	return new(r.awaitStall(ctx)), nil
}

// predictClientDelay returns ownership.TaskResult.ClientDelay and its largest cause.
func (h *handoffRun) predictClientDelay() (delay time.Duration, cause string) {
	delay, cause = h.backlog.awaitPrediction()
	recentWait := h.gate.GetWaits().Recent
	if recentWait > delay {
		cause = fmt.Sprintf("requests wait for %s already", recentWait.Round(time.Millisecond))
	}
	return delay + recentWait, cause
}

// runPreparation runs a task that loads the hosts while writes flow. In a cutover, it fails as soon as a request has
// waited for the whole stall budget.
func (h *handoffRun) runPreparation(ctx context.Context, kind ownership.TaskKind) (err error) {
	if h.traits.IsHandoffExpensive {
		defer h.agent.budget.BeginBurst(ctx)()
	}
	var waitErr error
	exceedsBudget := func() bool {
		if wait := h.gate.GetWaits().Recent; wait > h.order.StallBudget && !h.order.IsReturn {
			waitErr = fmt.Errorf("a request has waited for %s during the preparation, expected at most %s", wait.Round(time.Millisecond), h.order.StallBudget)
		}
		return waitErr != nil
	}
	clock.RunUntil(ctx, exceedsBudget, func(ctx context.Context) { err = h.runEngineTask(ctx, kind) })
	return cmp.Or(waitErr, err)
}
