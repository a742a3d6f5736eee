package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// flushHeartbeatInterval is the longest time between two messages of watchFlushProcedure.
	flushHeartbeatInterval = 250 * time.Millisecond
	// flushSilenceTimeout is the time without such a message after which the owner tries the next path.
	flushSilenceTimeout = 4 * flushHeartbeatInterval
	flushRetryDelay     = 20 * time.Millisecond
)

// watchFlushProcedure streams the position that two replicas of the follower site have flushed.
var watchFlushProcedure = rpc.NewStream[api.SavedPositionRequest, domain.Position]("/siteshift.v1.Agent/WatchFlush", rpc.Agent)

var errNotAtBothSites = fmt.Errorf("the other site has not flushed the write within %s, and the resource has wait_for_both_sites", ownership.StallLimit)

// remoteFlush is the wait of a resource with wait_for_both_sites. It delays a reply at the gate, so a commit's locks are free meanwhile.
// journal/bugs/L84-both-sites-confirms-early.md has its cost.
type remoteFlush struct {
	majority   engine.MajorityTracker
	isRequired atomic.Bool
	flushed    atomic.Pointer[domain.Position]
	changed    wakeup.Signal

	// The run loop owns source, the agent whose flushes are watched, and stopWatch.
	source    string
	stopWatch context.CancelFunc
}

// addReplyChecks returns the callback of an engine's barrier. It waits for the lease, and then for the other site.
// Any reply can reveal a commit: that of a procedure, or another session's in a row or a notification.
func (r *replica) addReplyChecks(finish lease.BarrierCallback) lease.BarrierCallback {
	if r.nodeConfig.IsCache() || !r.remoteFlush.isRequired.Load() && !r.membership.resource.Load().WaitsForBothSites {
		return r.lease.AddCheck(finish)
	}
	return r.lease.AddCheck(r.remoteFlush.addWait(finish))
}

// addWait relies on the barrier: once that has passed, all that the reply depends on is on a majority of this site.
func (f *remoteFlush) addWait(finish lease.BarrierCallback) lease.BarrierCallback {
	return func(wait func(context.Context) error) {
		var position domain.Position
		if wait == nil {
			if position = f.majority.GetMajorityPosition(); f.hasPassed(position) {
				finish(nil)
				return
			}
		}
		finish(func(ctx context.Context) error {
			if wait != nil {
				if err := wait(ctx); err != nil {
					return err
				}
				position = f.majority.GetMajorityPosition()
			}
			return f.waitForPosition(ctx, position)
		})
	}
}

// hasPassed fails for the zero position, which a primary has only once its streams have been reset.
func (f *remoteFlush) hasPassed(position domain.Position) bool {
	flushed := f.flushed.Load()
	return !f.isRequired.Load() || position.LSN != 0 && flushed != nil && flushed.Covers(position)
}

func (f *remoteFlush) waitForPosition(ctx context.Context, position domain.Position) error {
	timeout := time.NewTimer(ownership.StallLimit)
	defer timeout.Stop()
	for {
		changed := f.changed.GetChannel()
		if f.hasPassed(position) {
			return nil
		}
		select {
		case <-changed:
		case <-timeout.C:
			return errNotAtBothSites
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyWaitPolicy precedes the opening of the gate.
func (r *replica) applyWaitPolicy(ctx context.Context, tasks *sync.WaitGroup, output ownership.Output) {
	f, source := &r.remoteFlush, ""
	// A former primary keeps the wait, since its replies may still be waiting.
	if output.Lease.Epoch != 0 && f.isRequired.Swap(output.Tunnel.WaitsForBothSites) != output.Tunnel.WaitsForBothSites {
		f.changed.NotifyAll()
	}
	if output.Lease.Epoch != 0 && output.Tunnel.WaitsForBothSites {
		source = output.Tunnel.RemotePrimary
	}
	if source == f.source {
		return
	}
	if f.source != "" {
		f.stopWatch()
	}
	if f.source = source; source != "" {
		ctx, f.stopWatch = context.WithCancel(ctx)
		tasks.Go(func() { r.watchRemoteFlush(ctx, source) })
	}
}

// watchRemoteFlush keeps one stream from the agent called source open until ctx ends. It tries each path in turn.
func (r *replica) watchRemoteFlush(ctx context.Context, source string) {
	f := &r.remoteFlush
	for attempt := 0; ; attempt++ {
		peer, _ := r.agent.inventory.Get().FindAgent(source)
		addresses := peer.API.GetAddresses(r.agent.config.Site, peer.Site)
		streamContext, cancel := context.WithCancel(ctx)
		silenceTimer := time.AfterFunc(flushSilenceTimeout, cancel)
		// A reply that has waited in vain reports the failure.
		_ = watchFlushProcedure.Call(streamContext, r.agent.store.client, addresses[attempt%len(addresses)], &api.SavedPositionRequest{Resource: r.resource},
			func(position *domain.Position) error {
				silenceTimer.Reset(flushSilenceTimeout)
				f.flushed.Store(position)
				f.changed.NotifyAll()
				return nil
			})
		silenceTimer.Stop()
		cancel()
		if clock.Sleep(ctx, flushRetryDelay) != nil {
			return
		}
	}
}

// streamFlushes serves watchFlushProcedure.
func (a *agent) streamFlushes(ctx context.Context, request *api.SavedPositionRequest, send func(*domain.Position) error) error {
	r, err := a.findReplica(request.Resource)
	if err != nil {
		return err
	}
	if !r.membership.getResource().IsReplicaAgent(rpc.GetCaller(ctx).Subject) {
		return rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	}
	var sent domain.Position
	for ctx.Err() == nil {
		waitContext, cancel := context.WithTimeout(ctx, flushHeartbeatInterval)
		position := r.remoteFlush.majority.AwaitMajorityAfter(waitContext, sent)
		if position == sent {
			<-waitContext.Done()
		}
		cancel()
		if !r.readOnly.isFollowing.Load() || r.supervisor.getTunnelPolicy().Takeovers.IsDeposed() {
			return errors.New("the replica does not follow the other site")
		}
		if err := send(&position); err != nil {
			return err
		}
		sent = position
	}
	return nil
}
