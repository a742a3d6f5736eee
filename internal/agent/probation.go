package agent

import (
	"context"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// divergenceValidity outlasts several polls of the control plane.
	divergenceValidity = 2 * time.Second
	// A target is to blame for a backlog if it answers less than maxRateShare of what the source did, or maxSharedRateShare
	// on an overloaded host that both share. Otherwise the demand has risen, and a return would only add a stall.
	maxRateShare, maxSharedRateShare = 0.9, 0.5
	// The workload is inspected from a delay of minInspectedDelay. A cause in it explains the backlog for workloadCauseValidity.
	minInspectedDelay     = 250 * time.Millisecond
	workloadCauseValidity = 10 * time.Second
)

// startProbation follows the backlog of a new primary for ownership.ProbationDuration, unless it does so already.
func (r *replica) startProbation(ctx context.Context, watch *api.DrainWatch) {
	if previous := r.probation.Load(); previous != nil && previous.Generation == watch.Generation || !r.probation.CompareAndSwap(previous, watch) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ownership.ProbationDuration)
		defer cancel()
		var explainedAt time.Time
		for r.isOwnerPrimary() && r.getNodeStatus().Record.Generation <= watch.Generation && r.probation.Load() == watch {
			load, delay := r.gate.GetLoad(), loadPollInterval
			if load.Delay < demand.ShortDuration {
				delay = clock.UntilTick(5 * loadPollInterval)
			}
			trend := r.gate.ObserveTrend(load, watch.WarmUp)
			if load.Delay >= minInspectedDelay && r.isDelayedByWorkload(ctx, load) {
				explainedAt = time.Now()
			}
			if trend != demand.TrendBounded && time.Since(explainedAt) >= workloadCauseValidity && r.isSlowerThanSource(*watch, load, trend) {
				r.divergedAt.Store(new(time.Now()))
			}
			if clock.Sleep(ctx, delay) != nil {
				break
			}
		}
		if r.probation.CompareAndSwap(watch, nil) {
			r.gate.ReleaseShortKinds()
		}
	}()
}

// isDelayedByWorkload reports whether locks or long requests delay the short ones, as they would at any site.
func (r *replica) isDelayedByWorkload(ctx context.Context, load demand.Status) bool {
	inspector, canInspect := r.supervisor.engine.(engine.WorkloadInspector)
	if !canInspect || load.LongRequestCount > 0 && r.agent.hostMonitor.IsSaturated() {
		return load.LongRequestCount > 0
	}
	ctx, cancel := context.WithTimeout(ctx, minInspectedDelay)
	defer cancel()
	isWaiting, _ := inspector.IsWaitingForLocks(ctx) // A server that is too slow to answer has shown no such cause.
	return isWaiting
}

func (r *replica) isSlowerThanSource(watch api.DrainWatch, load demand.Status, trend demand.Trend) bool {
	switch {
	case load.RepliesPerSecond >= maxRateShare*watch.RequestsPerSecond:
		return false
	case capacity.SharesOverloadedHost(watch.Source, r.supervisor.describeHost()):
		return trend == demand.TrendDiverged && load.RepliesPerSecond < maxSharedRateShare*watch.RequestsPerSecond
	}
	// The primary leaves a slow host for another of this site, which costs less.
	return trend == demand.TrendDiverged || r.agent.getSlowness() == nil
}

// hasDiverged reports whether the probation has just found the resource better off at the site that it has left.
func (r *replica) hasDiverged() bool {
	divergedAt := r.divergedAt.Load()
	return divergedAt != nil && time.Since(*divergedAt) < divergenceValidity && r.probation.Load() != nil
}
