package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres/handoffcheck"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// StartSwitchover implements engine.Maintainer. It transfers the unlogged relations as a handoff does, but waits for each of
// agents, since the election may promote any of them.
func (m *Maintainer) StartSwitchover(lifetime context.Context, agents []string) (engine.TaskRunner, error) {
	recheck, err := m.Server.Checker.StartRecheck(lifetime)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(lifetime, recheck.Close)
	context.AfterFunc(lifetime, recheck.Transfer.Close)
	if len(recheck.Transfer.ListNames()) == 0 {
		return nil, nil
	}
	if budget.IsUrgent(lifetime) {
		return nil, errors.New("an urgent move has no time to copy the unlogged relations")
	}
	h := &handoff{Maintainer: m, recheck: recheck, reportProgress: func(string) {}}
	h.sendPages = func(ctx context.Context, message *api.UnloggedPages) error {
		return m.sendPagesWithinSite(ctx, agents, message)
	}
	return func(ctx context.Context, kind ownership.TaskKind) error {
		switch kind {
		case ownership.TaskWarm:
			return h.copyUnloggedRelations(ctx)
		case ownership.TaskSample:
			return errors.Join(h.sendUnloggedChanges(ctx, false), recheck.FindBlocker(ctx, handoffcheck.StageOpen))
		case ownership.TaskRecheckDrained:
			// The task itself finds an unlogged relation that the transfer does not cover.
			if err := m.checkSuccessors(ctx, nil, func([]string) ([]string, error) { return nil, nil }); err != nil {
				return err
			}
		default:
		}
		return h.runTask(ctx, kind)
	}, nil
}

// sendPagesWithinSite also stages message on this replica, which an election promotes again if no standby can take over.
func (m *Maintainer) sendPagesWithinSite(ctx context.Context, agents []string, message *api.UnloggedPages) error {
	message.Resource = m.Resource
	var deliveries errgroup.Group
	for _, agent := range agents {
		deliveries.Go(func() error {
			if err := m.deliverPages(ctx, agent, message); err != nil {
				return fmt.Errorf("agent %s has not accepted the pages of the unlogged relations: %w", agent, err)
			}
			return nil
		})
	}
	_ = m.stageRelayedPages(message) // This copy is optional.
	return deliveries.Wait()
}

// HaveChecksums reports whether each of agents answers, and has a replica with data checksums.
func (m *Maintainer) HaveChecksums(ctx context.Context, agents []string) bool {
	return !slices.ContainsFunc(agents, func(agent string) bool {
		ctx, cancel := context.WithTimeout(ctx, upstreamProfileTimeout)
		defer cancel()
		profile, err := peers.Call(ctx, m.Peers, agent, rpc.ReadProfile, &api.ProfileRequest{Resource: m.Resource})
		return err != nil || !profile.HasChecksums
	})
}
