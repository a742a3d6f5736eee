package agent

import (
	"context"
	"errors"
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/platform/clock"
)

// connectRelays gives the direct clients and the subscriptions of server the gate's startBarrier.
func (r *replica) connectRelays(server *postgres.Engine, startBarrier barrierStarter) {
	awaitWorkerBarrier := r.newBlockingBarrier(server, startBarrier)
	server.Subscriptions.AwaitBarrier = func(ctx context.Context) error { return awaitWorkerBarrier(ctx, false) }
	server.Direct.Hooks = direct.Hooks{
		CopyRequests:  (&session.Driver{HasSharedHost: r.hasSharedHost}).CopyRequests,
		CopyFeedback:  (&session.Driver{CheckStreamStart: server.CheckStreamStart}).CopyFeedback,
		PrepareBackup: server.PrepareBackup,
		AwaitBarrier:  r.newBlockingBarrier(server, server.Subscriptions.AddChangeWait(startBarrier)),
		IsDetached:    r.forwarding.isOpen.Load, IsUserRefused: r.supervisor.directClients.IsUserRefused, CheckPassword: session.CheckPassword,
		// After a takeover, `site open` shows the lost writes on purpose.
		MayShowUnsavedWrites: func() bool {
			return server.MayShowUnsavedWrites() && !r.supervisor.getTunnelPolicy().Takeovers.IsDeposed()
		},
		NewReplyObserver: func() func(byte, []byte) {
			var hasChange bool
			return func(kind byte, body []byte) { server.Subscriptions.ObserveReply(&hasChange, kind, body) }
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
func (b postgresBinding) updateSubscriptions(ctx context.Context) error {
	switch {
	case b.supervisor.isLeading():
		return errors.Join(b.server.Subscriptions.RouteSubscriptions(ctx), b.server.CheckTriggers(ctx))
	case !b.isOwnerPrimary():
		b.server.Subscriptions.Close()
	}
	return nil
}

func (b postgresBinding) needsWatchdog() bool { return !b.isPrivate() }

func (b postgresBinding) isPrivate() bool { return b.server.IsPrivate() }

func (b postgresBinding) refreshListeners() { b.server.Direct.RefreshListeners() }

func (b postgresBinding) closeListeners(ctx context.Context, includesPrimary bool) error {
	switch management := b.management.Get(); {
	case b.server.IsEmpty():
		return nil
	case b.isPrivate() && includesPrimary:
		return b.replacePrimaryWithoutChecksums(ctx)
	case b.isPrivate():
		return b.enableChecksums(ctx)
	case management.GetState() != api.ManagementManaged && management.Adoption.Primary == b.agent.config.Name:
		return errors.New("the adoption is not complete")
	case !b.isOwnerPrimary():
		if err := b.restartStandby(ctx, b.server); err != nil {
			return err
		}
		return b.enableChecksums(ctx)
	case !includesPrimary:
		return nil
	}
	b.logger.Info("moving the primary to close its own listeners")
	if err := b.runOnboardingSwitchover(ctx); err != nil {
		return err
	}
	if err := b.awaitPrivateStandby(ctx); err != nil {
		return err
	}
	return b.enableChecksums(ctx)
}

func (r *replica) restartStandby(ctx context.Context, server *postgres.Engine) error {
	if report := r.supervisor.getReport(); !report.IsStreaming && server.Process.GetPID() == 0 {
		return nil
	} else if !report.IsStreaming {
		return fmt.Errorf("the standby is not healthy: %s", report.Blocker)
	}
	server.Configuration.RequestRestart()
	return r.awaitPrivateStandby(ctx)
}

// awaitPrivateStandby also returns if a failover has promoted the standby meanwhile.
func (r *replica) awaitPrivateStandby(ctx context.Context) error {
	return clock.WaitUntil(ctx, startingPollInterval, func() error {
		if isPrivate, report := r.binding.isPrivate(), r.supervisor.getReport(); !isPrivate || !report.IsStreaming && !r.isOwnerPrimary() || !r.getNodeStatus().Ready {
			return fmt.Errorf("the standby has not returned from its restart: %s", report.Blocker)
		}
		return nil
	})
}
