package maintenance

import (
	"context"
	"errors"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// sessionPreparationTimeout is how long a handoff waits, with writes flowing, for the target's server connections
	// and for the sessions that block it.
	sessionPreparationTimeout  = 10 * time.Second
	sessionMaintenanceInterval = 5 * time.Second
	// minMaintainedSessionAge excludes the connections that are likely to end before a handoff.
	minMaintainedSessionAge = 10 * time.Second
)

// prepareSessions has the replica that a handoff would promote open the sessions' server connections, and keeps
// those current until lifetime ends. It fails if a session blocks the handoff, or if much state would cross the link inside the stall.
// The next order continues where this one has ended. A rollback that has waited for as long as it can closes the other sessions instead.
func (h *handoff) prepareSessions(ctx, lifetime context.Context) error {
	replicator := h.getSessionReplicator()
	ctx, cancel := replicator.LimitPreparation(ctx, sessionPreparationTimeout, h.order.IsReturn, func() { h.reportProgress("") })
	defer cancel()
	if err := replicator.Synchronize(ctx); err != nil {
		mayClose := h.order.IsReturn && h.order.TerminateStragglers && errors.Is(ctx.Err(), context.DeadlineExceeded)
		if ctx.Err() != nil && replicator.HasUnsentState() && (!mayClose || !replicator.CloseUnsentSessions()) {
			return errors.New("the sessions' state has not reached the other site in time; check the link and that site's primary, and repeat the command")
		}
		h.Logger.Info("some sessions have no connection at the other site yet", "error", err)
	} else if err := replicator.CatchUp(ctx); err != nil {
		h.Logger.Info("some new sessions have no connection at the other site yet", "error", err)
	}
	if err := replicator.AwaitUnblocked(ctx); err != nil {
		return err
	}
	go replicator.Run(lifetime)
	return nil
}

// keepSessionsPrepared runs on a primary, so that a cutover or a rollback finds few sessions left to prepare.
func (m *Maintainer) keepSessionsPrepared(ctx context.Context) {
	var preparedTarget string
	var preparedAt time.Time
	for delay := firstWarmDelay; clock.Sleep(ctx, delay) == nil; delay = clock.UntilTick(readinessPollInterval) {
		target := m.GetState().Tunnel.RemotePrimary
		isDue := m.isHandoffExpected() && (target != preparedTarget || time.Since(preparedAt) >= sessionMaintenanceInterval)
		if _, isStreaming := m.Server.Downstreams.GetRemoteReplay(); isDue && isStreaming && !m.Gate.HasBacklog() {
			m.runUntilHandoff(ctx, "sessions", func(ctx context.Context) error {
				return m.getSessionReplicator().Maintain(ctx, minMaintainedSessionAge)
			})
			preparedTarget, preparedAt = target, time.Now()
		}
	}
}

func (m *Maintainer) newSessionReplicator() *gate.SessionReplicator {
	replicator := m.Gate.NewSessionReplicator(func(ctx context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
		// A handoff waits for these logins, and so does the rest of its batch.
		request.IsUrgent = budget.IsUrgent(ctx) || m.GetState().IsHandingOff
		return peers.Call(ctx, m.Peers, m.GetState().Tunnel.RemotePrimary, rpc.PrepareSession, request)
	})
	replicator.Budget = m.Server.Budget
	return replicator
}

func (s Service) prepareSession(ctx context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if request.IsUrgent {
		ctx = budget.WithUrgency(ctx)
	}
	if request.IsUrgent && request.State != nil {
		defer m.Server.Budget.BeginBurst(ctx)()
	}
	err = m.Server.Budget.RunStep(ctx, func() error { return m.Gate.PrepareServer(request) })
	if err != nil {
		m.Logger.Info("cannot prepare a session's connection", "error", err)
	}
	result := &api.SessionResult{HasFailed: err != nil}
	if request.ListsPrepared {
		result.PreparedIDs = m.Gate.ListPreparedIDs()
	}
	return result, nil
}

func (s Service) reserveSessions(ctx context.Context, request *api.Reservations) (*api.Empty, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	return &api.Empty{}, m.Gate.ReserveServers(*request)
}
