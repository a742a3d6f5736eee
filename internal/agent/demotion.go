package agent

import (
	"context"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// maxDemotionDelay is how long after its seal a former primary may stay suspended for the sake of other handoffs.
	maxDemotionDelay     = 15 * time.Second
	backgroundSpacing    = 700 * time.Millisecond
	demotionPollInterval = 50 * time.Millisecond
	// backlogDelayPerProcess is about the time for which each session prolongs the new primary's backlog.
	backlogDelayPerProcess = time.Millisecond
)

// awaitBacklog keeps the exits of a former primary's processCount processes out of its own write stall, since proxies or the
// new primary may share its host. It does not delay an order to return.
func (s *supervisor) awaitBacklog(ctx context.Context, processCount int) {
	deadline := time.Now().Add(time.Duration(processCount) * backlogDelayPerProcess)
	for time.Now().Before(deadline) && time.Since(s.sealedAt) < maxDemotionDelay && !s.outbound.hasPeerHandoff() {
		if clock.Sleep(ctx, min(demotionPollInterval, time.Until(deadline))) != nil {
			return
		}
	}
}

// awaitOtherHolds keeps the crash recovery of a former primary out of the holds that its batch still has to run on
// this host. The site's other two replicas serve meanwhile, unless the resource is ordered back.
func (s *supervisor) awaitOtherHolds(ctx context.Context) {
	isAboutToHold := func(r *replica) bool {
		return r.supervisor != s && r.supervisor.outbound.handoffState.Load() == handoffAdmitted
	}
	for s.traits.IsHandoffExpensive && time.Since(s.sealedAt) < maxDemotionDelay && !s.outbound.hasPeerHandoff() {
		if !slices.ContainsFunc(s.agent.listAllReplicas(), isAboutToHold) || clock.Sleep(ctx, demotionPollInterval) != nil {
			return
		}
	}
}

// awaitOtherHandoffs does the same for the background work of a new primary. That work runs on timers, so the
// primaries of a host then begin it backgroundSpacing apart.
func (s *supervisor) awaitOtherHandoffs(ctx context.Context) {
	isMoving := func(r *replica) bool { return r.supervisor != s && r.supervisor.outbound.isHandoffActive() }
	for startedAt := time.Now(); time.Since(startedAt) < maxDemotionDelay; {
		if !slices.ContainsFunc(s.agent.listAllReplicas(), isMoving) || clock.Sleep(ctx, demotionPollInterval) != nil {
			break
		}
	}
	_ = s.agent.backgroundStarts.Wait(ctx) // The work ends with ctx too.
}

// hasPeerHandoff reports whether another replica has announced a handoff, and not its end.
func (o *outbound) hasPeerHandoff() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.handoffSource != ""
}
