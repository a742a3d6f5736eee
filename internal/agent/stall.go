package agent

import (
	"context"
	"fmt"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// stallWindow is how long a gate still times its requests after a handoff or a promotion, unless a backlog lasts.
	stallWindow         = capacity.Window
	backlogPollInterval = 10 * time.Millisecond
	loadPollInterval    = 100 * time.Millisecond
	// A new primary has to answer the requests of firstReplyWindow, and at least one, unless they do not arrive within firstReplyTimeout.
	firstReplyWindow  = 100 * time.Millisecond
	firstReplyTimeout = time.Second
)

// stopAfterBacklog calls stop after stallWindow, or when the backlog has drained.
func (r *replica) stopAfterBacklog(stop func()) {
	deadline := time.Now().Add(ownership.DrainTimeout + stallWindow)
	var check func()
	check = func() {
		if summarizeLoad(r.gate.GetLoad()).IsSlow() && time.Now().Before(deadline) {
			time.AfterFunc(time.Second, check)
		} else {
			stop()
		}
	}
	time.AfterFunc(stallWindow, check)
}

// recordStall sets the Stall of result, and adds a warning if that is above the limit or only a lower bound.
func recordStall(result *ownership.HandoffResult, measurement api.StallResponse, earlierStall time.Duration) {
	result.Stall, result.IsDiverging = max(earlierStall, measurement.Stall), measurement.IsDiverging
	var warning string
	switch stall := result.Stall.Round(time.Millisecond); {
	case result.HoldDuration > ownership.StallLimit:
		// A gate refuses each request before that, so no single wait shows it.
		result.Stall = max(result.Stall, result.HoldDuration)
		warning = fmt.Sprintf("writes were held or refused for %s, expected at most %s", result.HoldDuration.Round(time.Millisecond), ownership.StallLimit)
	case measurement.IsGrowing && !measurement.IsDiverging:
		warning = fmt.Sprintf("a request waited %s, and the backlog was still growing when the measurement ended; check the load of the primary's host", stall)
	case stall > ownership.StallLimit:
		warning = fmt.Sprintf("a request waited %s, expected at most %s", stall, ownership.StallLimit)
	default:
		return
	}
	result.Warning = strings.TrimPrefix(result.Warning+"; "+warning, "; ")
}

// measureStall returns the longest wait of a request since the start of order, which has ended with result. load preceded the order.
func (r *replica) measureStall(ctx context.Context, order ownership.HandoffOrder, result ownership.HandoffResult, load demand.Status) api.StallResponse {
	ownStall := r.gate.GetWaits().Longest
	switch result.Outcome {
	case ownership.OutcomeMoved:
		if result.IsTargetClosed {
			break
		}
		if target, err := r.readTargetStall(ctx, order, result.Route.Agent, load); err == nil {
			target.Stall = max(ownStall, target.Stall)
			return *target
		}
	case ownership.OutcomeAborted:
		return r.awaitStall(ctx, api.StallRequest{})
	case ownership.OutcomeUnsettled, ownership.OutcomeDeclined, ownership.OutcomeReady:
	}
	return api.StallResponse{Stall: max(ownStall, result.HoldDuration)}
}

// readTargetStall lets the new primary's agent measure in several calls, so that a silent one delays the result by one only.
func (r *replica) readTargetStall(ctx context.Context, order ownership.HandoffOrder, agent string, load demand.Status) (*api.StallResponse, error) {
	kinds := r.gate.ListShortKinds()
	request := &api.StallRequest{Resource: r.resource, ShortKinds: kinds.Keys, UsualDurations: kinds.UsualDurations}
	if order.AwaitsDrain {
		request.Drain = &api.DrainWatch{Generation: order.Generation, Source: r.agent.hostMonitor.DescribeHost(), RequestsPerSecond: load.RequestsPerSecond}
		if load.RequestsPerSecond > 0 && r.supervisor.traits.IsHandoffExpensive {
			move := r.supervisor.describeMove(r.gate, load)
			move.Source = request.Drain.Source
			request.Drain.WarmUp = min(move.PredictWarmUp(), ownership.DrainTimeout/2)
			request.Drain.FirstReplyTimeout = firstReplyTimeout
		}
	}
	var latest *api.StallResponse
	for deadline := time.Now().Add(ownership.DrainTimeout - ownership.BacklogTimeout); ; {
		callContext, cancel := context.WithTimeout(ctx, ownership.BacklogTimeout+peers.OptionalCallTimeout/2)
		response, err := callPeer(callContext, r.agent, agent, rpc.ReadStall, request)
		cancel()
		switch {
		case err != nil && latest != nil:
			return latest, nil
		case err != nil || !response.CanContinue || time.Now().After(deadline):
			return response, err
		}
		latest = response
	}
}

// awaitStall returns the longest wait at this gate, once its backlog has ended or after ownership.BacklogTimeout. With a
// request.Drain it also returns once the backlog diverges, or a later command has superseded the handoff.
func (r *replica) awaitStall(ctx context.Context, request api.StallRequest) api.StallResponse {
	ctx, cancel := context.WithTimeout(ctx, ownership.BacklogTimeout)
	defer cancel()
	var load demand.Status
	var loadReadAt time.Time
	for startedAt, watch := time.Now(), request.Drain; ; {
		err := clock.Sleep(ctx, backlogPollInterval)
		waits := r.gate.GetWaits()
		response := api.StallResponse{Stall: waits.Longest, IsGrowing: !waits.IsSettled && !waits.IsPastPeak}
		if watch != nil && time.Since(loadReadAt) >= loadPollInterval {
			load, loadReadAt = r.gate.GetLoad(), time.Now()
			if r.getNodeStatus().Record.Generation > watch.Generation {
				return response
			}
			if r.isDiverging(*watch, load) {
				return api.StallResponse{Stall: waits.Longest, IsGrowing: true, IsDiverging: true}
			}
		}
		// The meter sees a request only once it has left the admission queue, and its session has arrived.
		hasUnseenRequests := r.gate.HasQueuedBacklog() && !waits.IsPastPeak ||
			watch != nil && float64(waits.ShortReplyCount) <= watch.RequestsPerSecond*firstReplyWindow.Seconds() && time.Since(startedAt) < watch.FirstReplyTimeout
		if err != nil || waits.IsSettled && !hasUnseenRequests || waits.IsPastPeak && !load.MayHaveBacklog() {
			response.CanContinue = err != nil && load.MayHaveBacklog() && summarizeLoad(load).IsSlow()
			return response
		}
	}
}

// isDiverging reports whether the resource would be better off at the host that it has left.
func (r *replica) isDiverging(watch api.DrainWatch, load demand.Status) bool {
	switch r.gate.ObserveTrend(load, watch.WarmUp) {
	case demand.TrendDiverging:
		// A move within an overloaded host gains nothing, so it needs more evidence that the server itself is slow.
		return !capacity.SharesOverloadedHost(watch.Source, r.supervisor.describeHost())
	case demand.TrendDiverged:
		return true
	case demand.TrendBounded:
	}
	return false
}

func (a *agent) readStall(ctx context.Context, request *api.StallRequest) (*api.StallResponse, error) {
	r, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	if !r.membership.getResource().IsReplicaAgent(rpc.GetCaller(ctx).Subject) {
		return nil, rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	}
	r.gate.AddShortKinds(demand.ShortKinds{Keys: request.ShortKinds, UsualDurations: request.UsualDurations})
	if request.Drain != nil && request.Drain.RequestsPerSecond > 0 {
		r.gate.KeepShortKinds()
		defer r.startProbation(ctx, request.Drain)
	}
	return new(r.awaitStall(ctx, *request)), nil
}

// describeLoad returns nil unless the replica is writable.
func (r *replica) describeLoad(isWritable bool) *api.ResourceLoad {
	if !isWritable {
		return nil
	}
	load := r.gate.GetLoad()
	summary := summarizeLoad(load)
	summary.IsDiverging = r.hasDiverged()
	summary.Headroom = capacity.MeasureHeadroom(load, r.agent.hostMonitor.DescribeHost())
	return &summary
}

func summarizeLoad(load demand.Status) api.ResourceLoad {
	return api.ResourceLoad{Delay: load.Delay, HasBacklog: load.HasBacklog(), SaturationDuration: load.SaturationDuration}
}

func (a *agent) getPathDelay(site domain.Site) time.Duration {
	if site == a.config.Site {
		return 0
	}
	return a.scheduler.pacer.GetLoad().RTT
}
