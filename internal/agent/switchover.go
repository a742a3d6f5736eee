package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	switchoverPollInterval = 2 * time.Millisecond
	// switchoverGapTimeout is how long a switchover waits, with writes flowing, for a time without long transactions.
	switchoverGapTimeout = 20 * time.Second
	urgentGapTimeout     = 500 * time.Millisecond
	// electionWaitTimeout limits how long the operator waits for a successor. The election itself goes on.
	electionWaitTimeout = 30 * time.Second
	// maxOnboardingSwitchoverCount limits the holds that one onboarding causes.
	maxOnboardingSwitchoverCount = 4
)

var (
	errSwitchoverUnsettled = errors.New("the election continues")
	errPrimaryDeposed      = errors.New("a failover has deposed the primary during the preparation; repeat the command")
	errPrimaryReopened     = errors.New("the primary has reopened, since a session did not drain, no standby caught up or the site store did not answer in time")
)

type switchoverOrder struct {
	terminatesSessions bool
	// successor, if set, is the preferred agent.
	successor string
	// confirm, if set, can call the switchover off between its preparation and its hold.
	confirm func() error
}

// movePrimaries serves rpc.MovePrimaries. It moves one primary at a time, and stops at the first failure.
func (a *agent) movePrimaries(ctx context.Context, request *api.EvacuateRequest) (*api.Evacuation, error) {
	result := &api.Evacuation{Agent: a.config.Name, Primaries: []api.EvacuatedPrimary{}}
	for _, r := range a.listAllReplicas() {
		if !r.isOwnerPrimary() {
			continue
		}
		primary := api.EvacuatedPrimary{Resource: r.resource}
		var err error
		if request.DryRun {
			primary.Sessions, err = r.inspectSwitchover(ctx, request.TerminateSessions)
		} else if !result.HasProblem() {
			err = a.changeReplica(ctx, r.resource, func(ctx context.Context, r *replica) (err error) {
				primary.Successor, primary.Sessions, err = r.runReportedSwitchover(ctx, switchoverOrder{terminatesSessions: request.TerminateSessions})
				return err
			})
		}
		if err != nil {
			primary.Problem, primary.IsUnsettled = err.Error(), errors.Is(err, errSwitchoverUnsettled)
		}
		result.Primaries = append(result.Primaries, primary)
	}
	return result, nil
}

func (r *replica) checkSwitchover(ctx context.Context) (err error) {
	r.updateNode(func(node *ownership.Node, _ time.Duration) { err = node.CheckSwitchover() })
	if err != nil {
		return err
	}
	return errors.Join(r.supervisor.checkDirectClients(ctx), r.supervisor.maintenance.CheckSuccessors(ctx, r.listLocalPeers()))
}

// inspectSwitchover is the dry run of runSwitchover.
func (r *replica) inspectSwitchover(ctx context.Context, terminatesSessions bool) ([]domain.SessionReport, error) {
	if err := r.checkSwitchover(ctx); err != nil {
		return nil, err
	}
	var result ownership.HandoffResult
	// The host that is being evacuated may be too slow to wait for.
	r.inspectSessions(budget.WithUrgency(ctx), ownership.HandoffOrder{TerminateStragglers: terminatesSessions}, &result)
	return result.Sessions, checkSessionsCanFollow(result.Sessions, terminatesSessions)
}

// checkSessionsCanFollow is stricter than a handoff, which closes a session whose state cannot move.
func checkSessionsCanFollow(sessions []domain.SessionReport, terminatesSessions bool) error {
	for _, session := range sessions {
		switch {
		case terminatesSessions:
		case session.Effect == domain.SessionBlocks:
			return errors.New("a session would not let the primary drain; end it, or add --terminate-sessions")
		case session.Effect == domain.SessionWillClose:
			return errors.New("a session has state that cannot move; end it, or add --terminate-sessions")
		}
	}
	return nil
}

// runReportedSwitchover is runSwitchover, and also returns the sessions that it has affected. It must run in changeReplica.
func (r *replica) runReportedSwitchover(ctx context.Context, order switchoverOrder) (successor string, sessions []domain.SessionReport, err error) {
	r.gate.BeginHandoff(!order.terminatesSessions)
	successor, err = r.runSwitchover(ctx, order)
	return successor, r.gate.EndHandoff(err == nil), err
}

// runOnboardingSwitchover is runReportedSwitchover for a primary that has to move, but not urgently. It must run in changeReplica.
func (r *replica) runOnboardingSwitchover(ctx context.Context) error {
	return repeatAbortedSwitchover(ctx, r.logger, func() error {
		_, _, err := r.runReportedSwitchover(ctx, switchoverOrder{})
		return err
	})
}

// repeatAbortedSwitchover calls runSwitchover again if the primary has reopened. The pause keeps a request from waiting through two holds.
func repeatAbortedSwitchover(ctx context.Context, logger *slog.Logger, runSwitchover func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := runSwitchover()
		if !errors.Is(err, errPrimaryReopened) || attemptCount == maxOnboardingSwitchoverCount {
			return err
		}
		logger.Info("repeating an aborted switchover", "delay", ownership.StallLimit, "error", err)
		if clock.Sleep(ctx, ownership.StallLimit) != nil {
			return err
		}
	}
}

// movePrimary passes the primary to a standby of this site without an operator. It closes a session that does not drain.
// successor may be empty. With budget.WithUrgency, the move does not wait for a checkpoint.
func (r *replica) movePrimary(ctx context.Context, cause, successor string) error {
	return r.runUnattendedSwitchover(ctx, cause, switchoverOrder{terminatesSessions: true, successor: successor})
}

func (r *replica) runUnattendedSwitchover(ctx context.Context, cause string, order switchoverOrder) error {
	r.logger.Warn("moving the primary", "cause", cause, "successor", order.successor)
	return r.agent.changeReplica(ctx, r.resource, func(ctx context.Context, r *replica) error {
		_, _, err := r.runReportedSwitchover(ctx, order)
		return err
	})
}

// runSwitchover passes the primary to a standby of this site, and returns the agent of that standby.
func (r *replica) runSwitchover(ctx context.Context, order switchoverOrder) (successor string, err error) {
	if err := r.checkSwitchover(ctx); err != nil {
		return "", err
	}
	ctx, endSwitchover := context.WithCancel(ctx)
	defer endSwitchover()
	runTransferTask, err := r.supervisor.maintenance.StartSwitchover(ctx, r.listLocalPeers())
	if err != nil {
		return "", err
	}
	if err := r.runWhilePrimary(ctx, func(ctx context.Context) error { return r.prepareSwitchover(ctx, order, runTransferTask) }); err != nil {
		return "", err
	}
	if order.confirm != nil {
		if err := order.confirm(); err != nil {
			return "", err
		}
	}
	if budget.IsUrgent(ctx) {
		captureContext, cancel := context.WithTimeout(ctx, ownership.CaptureTimeout)
		defer cancel()
		if !order.terminatesSessions {
			captureContext = ctx
		}
		defer r.gate.LimitCaptures(captureContext)()
	}
	r.isLeaving.Store(true)
	defer r.isLeaving.Store(false)
	r.updateNode(func(node *ownership.Node, now time.Duration) {
		if err = node.StartSwitchover(now, order.terminatesSessions); err == nil {
			node.PreferSuccessor(order.successor)
		}
	})
	if err != nil {
		return "", err
	}
	needsSealCheck, err := r.checkDrainedPrimary(ctx, runTransferTask)
	if err == nil && needsSealCheck {
		err = r.checkSealedPrimary(ctx, runTransferTask)
	}
	if err != nil {
		return "", err
	}
	if err := r.awaitEndOfPhase(ctx, ownership.SwitchoverMoving); err != nil {
		return "", fmt.Errorf("%w: %w", errSwitchoverUnsettled, err)
	}
	if r.isOwnerPrimary() {
		return "", errPrimaryReopened
	}
	r.supervisor.maintenance.DescribeHandoffLoss(ctx) // It logs a warning.
	return r.getNodeStatus().Record.Primary, nil
}

// StartSwitchover implements engine.Maintainer.
func (noMaintenance) StartSwitchover(context.Context, []string) (engine.TaskRunner, error) {
	return nil, nil
}

// runWhilePrimary cancels work once a failover has deposed this primary, whose checkpoint or marker may then never complete.
func (r *replica) runWhilePrimary(ctx context.Context, work func(context.Context) error) error {
	epoch := r.getNodeStatus().Record.Epoch
	return runWhile(ctx, func() error {
		if record := r.getNodeStatus().Record; record.Epoch != epoch || record.Primary != r.agent.config.Name {
			return errPrimaryDeposed
		}
		return nil
	}, work)
}

// prepareSwitchover runs with writes flowing. runTransferTask, here and below, is the result of engine.Maintainer.StartSwitchover.
func (r *replica) prepareSwitchover(ctx context.Context, order switchoverOrder, runTransferTask engine.TaskRunner) error {
	if err := r.prepareSuccessors(ctx, runTransferTask); err != nil {
		return err
	}
	if err := r.supervisor.engine.Preflight(ctx); err != nil {
		return err
	}
	if !order.terminatesSessions {
		gapTimeout := switchoverGapTimeout
		if budget.IsUrgent(ctx) {
			gapTimeout = urgentGapTimeout
		}
		gapContext, cancel := context.WithTimeout(ctx, gapTimeout)
		defer cancel()
		if err := r.gate.AwaitRestartGap(gapContext); err != nil {
			return err
		}
	}
	// The seal does not wait for a standby that lacks this marker.
	ctx, cancel := context.WithTimeout(ctx, electionWaitTimeout)
	defer cancel()
	if _, err := r.supervisor.engine.WriteMarker(ctx); err != nil {
		return fmt.Errorf("save a marker on a standby: %w", err)
	}
	return nil
}

func (r *replica) prepareSuccessors(ctx context.Context, runTransferTask engine.TaskRunner) error {
	if err := r.supervisor.maintenance.FlushBuffers(ctx); err != nil || runTransferTask == nil {
		return err
	}
	if err := runTransferTask(ctx, ownership.TaskWarm); err != nil {
		return err
	}
	return runTransferTask(ctx, ownership.TaskSample)
}

// checkDrainedPrimary finds what a transaction has created since the first check.
func (r *replica) checkDrainedPrimary(ctx context.Context, runTransferTask engine.TaskRunner) (needsSealCheck bool, err error) {
	err = r.awaitEndOfPhase(ctx, ownership.SwitchoverDraining)
	if err == nil && runTransferTask != nil {
		// The task takes locks, which must not outlast a switchover that has timed out.
		err = r.runDuringPhase(ctx, ownership.SwitchoverChecking, runTransferTask, ownership.TaskRecheckDrained)
	} else if err == nil {
		err = r.supervisor.maintenance.CheckSuccessors(ctx, nil)
	}
	needsSealCheck = runTransferTask != nil || r.gate.NeedsReservationRecheck()
	r.updateNode(func(node *ownership.Node, _ time.Duration) {
		if needsSealCheck && node.IsSwitchingOver() {
			node.RequireSealCheck()
		}
		node.ObserveSwitchoverCheck(err == nil)
	})
	return needsSealCheck, err
}

// checkSealedPrimary completes the reservations and the transfer before any election can begin.
func (r *replica) checkSealedPrimary(ctx context.Context, runTransferTask engine.TaskRunner) error {
	err := r.awaitEndOfPhase(ctx, ownership.SwitchoverSealing)
	if err == nil {
		err = r.runDuringPhase(ctx, ownership.SwitchoverSealed, func(ctx context.Context, kind ownership.TaskKind) error {
			if err := r.gate.RecheckReservations(ctx); err != nil || runTransferTask == nil {
				return err
			}
			return runTransferTask(ctx, kind)
		}, ownership.TaskRecheckSealed)
	}
	r.updateNode(func(node *ownership.Node, _ time.Duration) { node.ObserveSealCheck(err == nil) })
	return err
}

// runDuringPhase cancels the task at the end of phase.
func (r *replica) runDuringPhase(ctx context.Context, phase ownership.SwitchoverPhase, runTask engine.TaskRunner, kind ownership.TaskKind) error {
	if r.getSwitchoverPhase() != phase {
		return errPrimaryReopened
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = r.awaitEndOfPhase(ctx, phase)
		cancel()
	}()
	err := runTask(ctx, kind)
	if errors.Is(err, context.Canceled) && r.getSwitchoverPhase() != phase {
		return errPrimaryReopened
	}
	return err
}

func (r *replica) getSwitchoverPhase() ownership.SwitchoverPhase {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.node.GetSwitchoverPhase()
}

func (r *replica) awaitEndOfPhase(ctx context.Context, phase ownership.SwitchoverPhase) error {
	ctx, cancel := context.WithTimeout(ctx, electionWaitTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, switchoverPollInterval, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.node.GetSwitchoverPhase() == phase {
			return fmt.Errorf("the switchover is still %s: %s", phase, r.node.GetBlocker())
		}
		return nil
	})
}
