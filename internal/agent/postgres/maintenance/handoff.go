package maintenance

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/handoffcheck"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/ownership"
)

// handoff is the part of a handoff that only PostgreSQL needs.
type handoff struct {
	*Maintainer
	lifetime context.Context
	order    ownership.HandoffOrder
	// reportProgress shows step in the status, and extends the timeout of the preparation.
	reportProgress func(step string)
	// recheck is set by ownership.TaskCheck, which has succeeded before any other task starts.
	recheck   *handoffcheck.Recheck
	sendPages unlogged.Sender
	startedAt time.Time
	// warming ends with stopWarming, before writes are held.
	warming     context.Context
	stopWarming context.CancelFunc
}

// StartHandoff implements engine.Maintainer.
func (m *Maintainer) StartHandoff(lifetime context.Context, order ownership.HandoffOrder, reportProgress func(string)) engine.TaskRunner {
	h := &handoff{Maintainer: m, lifetime: lifetime, order: order, reportProgress: reportProgress, sendPages: m.sendPagesToOtherSite, startedAt: time.Now()}
	h.warming, h.stopWarming = context.WithCancel(lifetime)
	return h.runTask
}

func (h *handoff) runTask(ctx context.Context, kind ownership.TaskKind) error {
	switch kind {
	case ownership.TaskCheck:
		return h.checkFindings(ctx)
	case ownership.TaskWarm:
		if err := h.copyUnloggedRelations(ctx); err != nil {
			return err
		}
		awaitWarming := h.startWarming()
		if err := h.prepareSessions(ctx, h.lifetime); err != nil {
			return err
		}
		awaitWarming(ctx)
	case ownership.TaskCheckpoint:
		if !h.order.DryRun {
			if err := h.skipArchivedTimelines(ctx); err != nil {
				return err
			}
		}
		if h.recheck.HasUnloggedSequence() {
			return h.runFlush(ctx, "flushing the buffers at both sites, for the unlogged sequences", h.flushUnloggedSequences)
		}
		if !h.order.DryRun && !h.order.IsReturn {
			// The size of the WAL is no reason to decline a cutover.
			if err := h.runFlush(ctx, "completing the checkpoints that earlier handoffs have interrupted", h.completeOverdueCheckpoints); err != nil {
				h.Logger.Info("an overdue checkpoint may be incomplete", "error", err)
			}
		}
	case ownership.TaskSample:
		if !h.order.AwaitsBatch() {
			h.stopWarming()
		}
		if err := h.sendUnloggedChanges(ctx, false); err != nil {
			return err
		}
		h.Gate.CaptureIdleSessions(ctx)
		return h.recheck.FindBlocker(ctx, handoffcheck.StageOpen)
	case ownership.TaskRecheckDrained:
		if err := h.sendUnloggedChanges(ctx, true); err != nil {
			return err
		}
		return h.recheck.FindBlocker(ctx, handoffcheck.StageDrained)
	case ownership.TaskRecheckSealed:
		if err := h.endUnloggedTransfer(ctx); err != nil {
			return err
		}
		if err := h.recheck.FindBlocker(ctx, handoffcheck.StageSealed); err != nil {
			return err
		}
		return h.recheck.FindSealedHostBlocker(ctx, h.GetState().Position.LSN, h.readSealedUsage)
	case ownership.TaskRendezvous:
		h.stopWarming()
	case ownership.TaskAdmit:
	}
	return nil
}

// checkFindings starts the recheck first, so that every change is seen by the one or the other.
func (h *handoff) checkFindings(ctx context.Context) (err error) {
	if !h.order.IsReturn && h.Server.Agent.Site == h.Peers.Inventory.Get().SourceSite {
		if err := h.Server.CheckArchiveAccess(ctx, !h.order.DryRun); err != nil {
			return err
		}
	}
	if h.recheck, err = h.Server.Checker.StartRecheck(ctx); err != nil {
		return err
	}
	context.AfterFunc(h.lifetime, h.recheck.Close)
	context.AfterFunc(h.lifetime, h.recheck.Transfer.Close)
	findings, err := h.refreshFindingsWithSlotCopies(ctx)
	if blocker := preflight.JoinBlocking(findings); blocker != nil {
		return blocker
	}
	return err
}
