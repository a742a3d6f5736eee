package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// headroomTimeout is how long a cutover waits for a backlog to drain before its preparation. The prediction then decides.
const headroomTimeout = 8 * time.Second

// errOverloaded marks the reason for declining a cutover whose clients are behind.
var errOverloaded = errors.New("the resource has no headroom")

// checkLoad returns errOverloaded if the clients of a cutover are too far behind for any hold. A return is never declined for that.
func (h *handoffRun) checkLoad() error {
	if h.order.IsReturn {
		return nil
	}
	if overload := h.gate.GetLoad().DescribeOverload(h.order.StallBudget); overload != "" {
		return fmt.Errorf("%w: %s; lower its load or add capacity, and repeat the command", errOverloaded, overload)
	}
	return nil
}

// awaitHeadroom precedes all work of a cutover.
func (h *handoffRun) awaitHeadroom(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, headroomTimeout)
	defer cancel()
	for !h.order.IsReturn && h.gate.GetLoad().HasBacklog() {
		if err := h.checkLoad(); err != nil || clock.Sleep(ctx, loadPollInterval) != nil {
			return err
		}
	}
	return nil
}

// runWhile cancels work as soon as check fails, and then returns the error of check.
func runWhile(ctx context.Context, check func() error, work func(context.Context) error) (err error) {
	var checkErr error
	hasFailed := func() bool {
		checkErr = check()
		return checkErr != nil
	}
	clock.RunUntil(ctx, hasFailed, func(ctx context.Context) { err = work(ctx) })
	return cmp.Or(checkErr, err)
}

// runPreparation runs a task that loads the hosts while writes flow. In a cutover, it fails as soon as the clients are behind, or a
// request has waited for the whole stall budget.
func (h *handoffRun) runPreparation(ctx context.Context, kind ownership.TaskKind) error {
	check := func() error {
		if wait := h.gate.GetWaits().Recent; wait > h.order.StallBudget && !h.order.IsReturn {
			return fmt.Errorf("a request has waited for %s during the preparation, expected at most %s", wait.Round(time.Millisecond), h.order.StallBudget)
		}
		return h.checkLoad()
	}
	return runWhile(ctx, check, func(ctx context.Context) error { return h.runEngineTask(ctx, kind) })
}

// predictClientDelay returns ownership.TaskResult.ClientDelay and its largest cause.
func (h *handoffRun) predictClientDelay() (delay time.Duration, cause string) {
	delay, cause = h.backlog.awaitPrediction()
	load := h.gate.GetLoad()
	if load.SaturationDuration > 0 {
		// The backlog of a hold would never drain.
		return delay + max(load.Delay, ownership.StallLimit), load.DescribeSaturation()
	}
	recentWait := max(h.gate.GetWaits().Recent, load.AnsweredDelay)
	if recentWait > delay {
		cause = fmt.Sprintf("requests wait for %s already", recentWait.Round(time.Millisecond))
	}
	return delay + recentWait, cause
}

// predictCaptureDuration keeps the drain of many sessions from being released and repeated although no transaction delays it.
func (h *handoffRun) predictCaptureDuration() time.Duration {
	const sessionCost, maxDuration = 250 * time.Microsecond, 300 * time.Millisecond
	if !h.traits.IsHandoffExpensive {
		return 0
	}
	return min(time.Duration(h.gate.GetLoad().ActiveCount)*sessionCost, maxDuration)
}
