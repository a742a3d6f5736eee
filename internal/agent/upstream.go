package agent

import (
	"context"
	"net"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// upstream implements engine.Upstream for one goal.
type upstream struct {
	supervisor *supervisor
	goal       ownership.Goal
}

func (u upstream) IsRemote() bool {
	peer, _ := u.supervisor.agent.inventory.Get().FindAgent(u.goal.Upstream)
	return peer.Site != u.supervisor.agent.config.Site
}

func (u upstream) GetSealedPosition() domain.Position {
	return u.supervisor.getTunnelPolicy().SealedPosition
}

func (u upstream) Dial(ctx context.Context, isCopy bool) (net.Conn, engine.Description, error) {
	s := u.supervisor
	connection, description, err := s.agent.dialUpstream(ctx, u.goal.Upstream,
		replicationHello{Resource: s.resource, Epoch: s.getTunnelPolicy().DialEpoch, IsCopy: isCopy})
	s.updateReport(u.goal, func(report *supervision.Report) { report.Disconnected = err != nil && ctx.Err() == nil })
	return connection, description, err
}

// DialCopy implements engine.Upstream.
func (u upstream) DialCopy(ctx context.Context, part engine.CopyPart) (net.Conn, engine.Description, error) {
	s := u.supervisor
	return s.agent.dialUpstream(ctx, u.goal.Upstream, replicationHello{Resource: s.resource, Epoch: s.getTunnelPolicy().DialEpoch, IsCopy: true, CopyPart: part})
}

// RunOwnerCheckpoint implements engine.Upstream.
func (u upstream) RunOwnerCheckpoint(ctx context.Context) error {
	s := u.supervisor
	_, err := callPeer(ctx, s.agent, s.getTunnelPolicy().RemotePrimary, rpc.RunCheckpoint, &api.CheckpointRequest{Resource: s.resource})
	return err
}

// RunCheckpoint implements engine.Upstream.
func (u upstream) RunCheckpoint(ctx context.Context) error {
	s := u.supervisor
	_, err := callPeer(ctx, s.agent, u.goal.Upstream, rpc.RunCheckpoint, &api.CheckpointRequest{Resource: s.resource})
	return err
}

func (u upstream) ReportStreaming(position domain.Position) {
	u.supervisor.updateReport(u.goal, func(report *supervision.Report) { report.ObserveStreamStart(position) })
	sendSignal(u.supervisor.trackingChanged)
}

func (u upstream) ReportRebuild() {
	u.supervisor.updateReport(u.goal, func(report *supervision.Report) { report.ObserveRebuild(u.goal.Upstream) })
}

// AwaitRestart implements engine.RestartScheduler.
func (u upstream) AwaitRestart(ctx context.Context) error {
	setPhase := func(phase ownership.RestartPhase) {
		u.supervisor.updateReport(u.goal, func(report *supervision.Report) { report.Restart = phase })
	}
	setPhase(ownership.RestartRequested)
	u.supervisor.logger.Info("the standby restarts once another can acknowledge the commits")
	for !u.supervisor.getTunnelPolicy().CanRestart {
		if err := clock.Sleep(ctx, startingPollInterval); err != nil {
			setPhase("")
			return err
		}
	}
	setPhase(ownership.RestartRunning)
	return nil
}
