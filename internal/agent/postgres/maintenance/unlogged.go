package maintenance

import (
	"context"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres/unlogged"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// maxComparisonDuration is about the time that a cutover has between its drain and its seal.
const maxComparisonDuration = time.Second

// copyUnloggedRelations sends most of their pages before the hold. That is within the host's budget unless others wait for it.
func (h *handoff) copyUnloggedRelations(ctx context.Context) error {
	if h.order.IsAwaited() {
		ctx = budget.WithUrgency(ctx)
	}
	return h.recheck.Transfer.CatchUp(ctx, func(ctx context.Context, message *api.UnloggedPages) error {
		h.reportProgress("copying the unlogged tables")
		for _, file := range message.Files {
			if err := h.Server.Budget.WaitForBytes(ctx, len(file.Pages)); err != nil {
				return err
			}
		}
		return h.sendPages(ctx, message)
	})
}

func (h *handoff) sendUnloggedChanges(ctx context.Context, isFinal bool) error {
	if h.order.DryRun {
		return nil
	} else if isFinal {
		return h.recheck.Transfer.SendChanges(ctx, h.sendPages, true)
	}
	err := h.recheck.Transfer.CatchUp(ctx, h.sendPages)
	if duration := h.recheck.Transfer.GetComparisonDuration(); err == nil && !h.order.IsReturn && duration > maxComparisonDuration {
		return fmt.Errorf("comparing the unlogged relations would hold writes for %s, expected at most %s; alter the largest with SET LOGGED",
			duration.Round(time.Millisecond), maxComparisonDuration)
	}
	return err
}

// sendPagesToOtherSite is an unlogged.Sender.
func (m *Maintainer) sendPagesToOtherSite(ctx context.Context, message *api.UnloggedPages) error {
	message.Resource = m.Resource
	m.relayPages(message, true)
	target := m.GetState().Tunnel.RemotePrimary
	if _, err := peers.Call(ctx, m.Peers, target, rpc.StageUnloggedPages, message); err != nil {
		return fmt.Errorf("agent %s has not accepted the pages of the unlogged relations: %w", target, err)
	}
	return nil
}

func (s Service) stageUnloggedPages(ctx context.Context, message *api.UnloggedPages) (*api.Empty, error) {
	m, err := s.FindMaintainer(ctx, message.Resource)
	if err != nil {
		return nil, err
	}
	caller, state := rpc.GetCaller(ctx).Name, m.GetState()
	isRelayed := caller != state.Tunnel.RemotePrimary
	if isRelayed && caller != state.Goal.Upstream {
		return nil, rpc.DenyCaller(ctx, "send pages of resource %q, whose primary it is not", message.Resource)
	}
	if message.Index == 0 {
		var command string
		if err := m.Server.Pool.QueryRow(ctx, "SHOW recovery_end_command").Scan(&command); err != nil {
			return nil, err
		}
		if command != unlogged.InstallCommand {
			return nil, fmt.Errorf("recovery_end_command is %q, expected %q; restart this standby", command, unlogged.InstallCommand)
		}
	}
	if isRelayed {
		return &api.Empty{}, m.stageRelayedPages(message)
	}
	m.relayPages(message, false)
	return &api.Empty{}, m.Server.Unlogged.StagePages(message, m.Server.Process.GetPID())
}
