package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const sessionInspectionTimeout = 10*time.Second + gate.MaxPacedRoundDuration

// handoffRun carries out the tasks of one handoff at its source. The node orders them one at a time.
type handoffRun struct {
	*supervisor
	gate  *gate.Gate
	order ownership.HandoffOrder
	// runEngineTask does the part of a task that is particular to the kind of resource.
	runEngineTask engine.TaskRunner
	backlog       *backlogForecast
	rendezvous    *rendezvousClient
	// orderLifetime ends with the handoff, or with its abort. lifetime also ends with a change of the target.
	orderLifetime, lifetime               context.Context
	cancel, cancelPreparation, cancelTask context.CancelFunc
}

func (r *replica) startHandoffRun(ctx context.Context, order ownership.HandoffOrder) *handoffRun {
	run := handoffRun{supervisor: r.supervisor, gate: r.gate, order: order, cancelTask: func() {}}
	if order.IsReturn {
		ctx = budget.WithUrgency(ctx)
	}
	if !order.DryRun {
		r.gate.SetWaitsForSessions(!order.TerminateStragglers)
	}
	run.orderLifetime, run.cancel = context.WithCancel(ctx)
	run.rendezvous = r.supervisor.joinRendezvous(run.orderLifetime, order)
	go r.replaceSlowTarget(run.orderLifetime)
	return r.startPreparation(run)
}

// startPreparation returns a copy of run for the current target. The tasks for a former one may still be using the original.
func (r *replica) startPreparation(run handoffRun) *handoffRun {
	run.lifetime, run.cancelPreparation = context.WithCancel(run.orderLifetime)
	run.backlog = r.supervisor.startBacklogForecast(run.lifetime, r.gate, run.order.IsReturn)
	run.runEngineTask = r.supervisor.maintenance.StartHandoff(run.lifetime, run.order, r.reportPreparationProgress)
	return &run
}

func (r *replica) reportPreparationProgress(step string) {
	r.supervisor.outbound.preparationStep.Store(&step)
	r.updateNode((*ownership.Node).ObserveProgress)
}

// applyTask cancels the task of the previous output, and starts task.
func (r *replica) applyTask(ctx context.Context, goroutines *sync.WaitGroup, task ownership.Task) {
	if r.handoff != nil && task.HandoffID != r.previous.Task.HandoffID {
		r.handoff.cancel()
		r.handoff = nil
	}
	if task.ID == 0 {
		return
	}
	if r.handoff == nil {
		r.handoff = r.startHandoffRun(ctx, task.Order)
	} else if task.Kind == ownership.TaskCheck { // The target has changed.
		r.handoff.cancelPreparation()
		r.handoff = r.startPreparation(*r.handoff)
	}
	run := r.handoff
	run.cancelTask()
	taskContext, cancel := context.WithCancel(run.lifetime)
	run.cancelTask = cancel
	goroutines.Go(func() {
		r.gate.LimitDeferral(task.DeferralLimit)
		position, err := run.runTask(taskContext, task.Kind)
		result := ownership.TaskResult{
			ID: task.ID, Position: position, Deferral: r.gate.GetDeferral(),
			HasLongTransaction: errors.Is(err, gate.ErrLongTransaction), IsOverloaded: errors.Is(err, errOverloaded),
		}
		if task.Kind == ownership.TaskSample {
			result.ClientDelay, result.DelayCause = run.predictClientDelay()
			result.CaptureDuration, result.IsPromotionTooSlow = run.predictCaptureDuration(), run.backlog.isPromotionTooSlow.Load()
		}
		if err != nil {
			result.Blocker = err.Error()
		}
		r.updateNode(func(node *ownership.Node, now time.Duration) { node.ObserveTask(now, result) })
	})
}

func (h *handoffRun) runTask(ctx context.Context, kind ownership.TaskKind) (position domain.Position, err error) {
	switch kind {
	case ownership.TaskCheck:
		if err = h.checkDirectClients(ctx); err == nil {
			err = h.awaitHeadroom(ctx)
		}
	case ownership.TaskAdmit:
		ctx, cancel := h.limitOptionalTask(ctx)
		defer cancel()
		h.admitHandoff(ctx)
	case ownership.TaskCheckpoint:
		err = h.engine.Preflight(ctx)
	case ownership.TaskRendezvous:
		stop := h.gate.KeepCapturesPrepared(ctx)
		h.rendezvous.awaitPermission(ctx)
		stop()
	case ownership.TaskSample:
		h.backlog.awaitPrediction()
	case ownership.TaskRecheckSealed:
		err = h.gate.RecheckReservations(ctx)
	case ownership.TaskWarm, ownership.TaskRecheckDrained:
	case ownership.TaskAwaitTransactions, ownership.TaskAwaitGap:
		return position, runWhile(ctx, h.checkLoad, func(ctx context.Context) error { return h.awaitTransactions(ctx, kind) })
	default:
		err = fmt.Errorf("unknown task kind %q", kind)
	}
	if err == nil && (kind == ownership.TaskCheck || kind == ownership.TaskWarm) {
		err = h.runPreparation(ctx, kind)
	} else if err == nil {
		err = h.runEngineTask(ctx, kind)
	}
	// The marker comes last, since the node measures the lag from its result.
	if err == nil && kind == ownership.TaskSample {
		return h.engine.WriteMarker(ctx)
	}
	return position, err
}

// limitOptionalTask ends ctx with the optional preparation of a return.
func (h *handoffRun) limitOptionalTask(ctx context.Context) (context.Context, context.CancelFunc) {
	if !h.order.IsReturn {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, h.rendezvous.startedAt.Add(ownership.ReturnPreparationTimeout))
}

// runReportedHandoff runs order, and names in its result the sessions that do not simply follow.
func (r *replica) runReportedHandoff(ctx context.Context, order ownership.HandoffOrder) <-chan ownership.HandoffResult {
	if !order.DryRun {
		r.gate.BeginHandoff(!order.TerminateStragglers)
	}
	ended, reported := r.startHandoff(ctx, order), make(chan ownership.HandoffResult, 1)
	go func() {
		result := <-ended
		if order.DryRun && !result.IsOverloaded {
			r.inspectSessions(ctx, order, &result)
		} else if !order.DryRun {
			result.Sessions = r.gate.EndHandoff(result.Outcome == ownership.OutcomeMoved)
			result.Warning, result.HasLostData = r.supervisor.maintenance.DescribeHandoffLoss(context.WithoutCancel(ctx))
		}
		if result.IsOverloaded && result.Outcome == ownership.OutcomeDeclined {
			result.Sessions = nil // Every session of an overloaded server is in flight.
		}
		for _, report := range result.Sessions {
			r.logger.Info("handoff session report", "is_dry_run", order.DryRun, "report", report.String())
		}
		reported <- result
	}()
	return reported
}

// inspectSessions completes the result of a dry run.
func (r *replica) inspectSessions(ctx context.Context, order ownership.HandoffOrder, result *ownership.HandoffResult) {
	ctx, cancel := context.WithTimeout(ctx, sessionInspectionTimeout)
	defer cancel()
	result.Sessions = r.gate.InspectSessions(ctx, !order.TerminateStragglers)
	for index, report := range result.Sessions {
		switch {
		case report.Effect != domain.SessionBlocks:
		case order.TerminateStragglers:
			result.Sessions[index].Effect = domain.SessionWillClose
		case result.Outcome == ownership.OutcomeReady:
			result.Outcome, result.Reason = ownership.OutcomeDeclined, "a session would not let the handoff drain"
		}
	}
}
