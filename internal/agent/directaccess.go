package agent

import (
	"context"
	"errors"
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// connectRelays gives the direct clients and the subscriptions of server the gate's startBarrier.
func (r *replica) connectRelays(server *postgres.Engine, driver *session.Driver, startBarrier barrierStarter) {
	awaitWorkerBarrier := r.newBlockingBarrier(server, startBarrier)
	server.Subscriptions.AwaitBarrier = func(ctx context.Context) error { return awaitWorkerBarrier(ctx, false) }
	server.Direct.Hooks = direct.Hooks{
		CopyRequests: (&session.Driver{HasSharedHost: r.hasSharedHost}).CopyRequests,
		AwaitBarrier: r.newBlockingBarrier(server, server.Subscriptions.AddChangeWait(startBarrier)),
		IsDetached:   r.adoption.isForwarding.Load, IsUserRefused: r.supervisor.directClients.IsUserRefused, CheckPassword: session.CheckPassword,
		NewReplyObserver: func(database string) func(byte, []byte) {
			var hasChange bool
			observeDefinitions := driver.NewDefinitionObserver(database, func() bool { return pgdata.IsMemoryReadable(server.Process.GetPID()) })
			return func(kind byte, body []byte) {
				server.Subscriptions.ObserveReply(&hasChange, kind, body)
				observeDefinitions(kind, body)
			}
		},
	}
}

func (r *replica) newBlockingBarrier(server *postgres.Engine, startBarrier barrierStarter) func(ctx context.Context, includesFlushedLog bool) error {
	// The lease ends this wait with the epoch, or once the log stops advancing.
	startLogWait := func(_ bool, finish lease.BarrierCallback) { r.lease.AddCheck(finish)(server.AwaitFlushedLog) }
	return func(ctx context.Context, includesFlushedLog bool) error {
		if !r.supervisor.isLeading() {
			return lease.ErrNotPrimary
		}
		if includesFlushedLog {
			if err := lease.AwaitBarrier(ctx, startLogWait); err != nil {
				return err
			}
		}
		return lease.AwaitBarrier(ctx, startBarrier)
	}
}

// updateSubscriptions relays those of a primary, also through a seal, which may be aborted.
func (r *replica) updateSubscriptions(ctx context.Context) error {
	switch server, isPostgres := r.supervisor.engine.(*postgres.Engine); {
	case isPostgres && r.supervisor.isLeading():
		return server.Subscriptions.RouteSubscriptions(ctx)
	case isPostgres && !r.isOwnerPrimary():
		server.Subscriptions.Close()
	}
	return nil
}

// isLeading reports whether the server's epoch marker is saved, and no seal has begun since. A sealed
// primary can still have its lease while the other site writes.
func (s *supervisor) isLeading() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.goal.Mode == ownership.ModeLead && s.report.ReachedGoalID == s.goal.ID
}

// hasPrivateServer reports whether the direct clients pass through the agent.
func (r *replica) hasPrivateServer() bool {
	server, canBePrivate := r.supervisor.engine.(interface{ IsPrivate() bool })
	return canBePrivate && server.IsPrivate()
}

func (r *replica) refreshListeners() {
	switch server := r.supervisor.engine.(type) {
	case *postgres.Engine:
		server.Direct.RefreshListeners()
	case *redis.Engine:
		_ = server.RefreshListeners() // The next call repeats it, and the server's next start reports it.
	}
}

func (a *agent) closeListener(ctx context.Context, request *api.CloseListenerRequest) (*api.Empty, error) {
	return &api.Empty{}, a.changeReplica(ctx, request.Resource, func(ctx context.Context, r *replica) error {
		if server, isRedis := r.supervisor.engine.(*redis.Engine); isRedis {
			return r.closeRedisListeners(ctx, server)
		}
		server, isPostgres := r.supervisor.engine.(*postgres.Engine)
		switch {
		case !isPostgres || server.IsPrivate() || server.IsEmpty():
			return nil
		case r.management.Get().GetState() != api.ManagementManaged && r.management.Get().Adoption.Primary == a.config.Name:
			return errors.New("the adoption is not complete")
		case !r.isOwnerPrimary():
			return r.restartStandby(ctx, server)
		case !request.IncludesPrimary:
			return nil
		}
		r.logger.Info("moving the primary to close its own listeners")
		r.gate.BeginHandoff(true)
		_, err := r.runSwitchover(ctx, false)
		r.gate.EndHandoff(err == nil)
		if err != nil {
			return err
		}
		return r.awaitPrivateStandby(ctx)
	})
}

func (r *replica) restartStandby(ctx context.Context, server *postgres.Engine) error {
	if report := r.supervisor.getReport(); !report.isStreaming && server.Process.GetPID() == 0 {
		return nil
	} else if !report.isStreaming {
		return fmt.Errorf("the standby is not healthy: %s", report.blocker)
	}
	server.Configuration.RequestRestart()
	return r.awaitPrivateStandby(ctx)
}

func (r *replica) awaitPrivateStandby(ctx context.Context) error {
	return clock.WaitUntil(ctx, startingPollInterval, func() error {
		if isPrivate, report := r.hasPrivateServer(), r.supervisor.getReport(); !isPrivate || !report.isStreaming || !r.getNodeStatus().Ready {
			return fmt.Errorf("the standby has not returned from its restart: %s", report.blocker)
		}
		return nil
	})
}

func (r *replica) buildRedisHooks(startBarrier barrierStarter) *redis.DirectHooks {
	return &redis.DirectHooks{
		IsStreaming: func() bool { return r.supervisor.getReport().isStreaming },
		AwaitBarrier: func(ctx context.Context) error {
			if !r.supervisor.isLeading() {
				return lease.ErrNotPrimary
			}
			return lease.AwaitBarrier(ctx, startBarrier)
		},
	}
}

// closeRedisListeners also ends the direct connections that the server has accepted itself.
func (r *replica) closeRedisListeners(ctx context.Context, server *redis.Engine) error {
	if server.IsPrivate() {
		return nil
	}
	if err := server.CloseOwnListeners(ctx); err != nil || !server.IsPrivate() {
		return err
	}
	connections, err := server.ListConnections(ctx)
	for _, connection := range connections {
		if !r.supervisor.directClients.IsGateAddress(connection.Address) {
			err = errors.Join(err, server.TerminateConnection(ctx, connection))
		}
	}
	return err
}
