package subscriptions

import (
	"context"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// changeTimeout bounds how long replies wait for a lock on pg_subscription.
const changeTimeout = 500 * time.Millisecond

// changeCounter counts the statements that may have changed a subscription.
type changeCounter struct{ observedCount, routedCount atomic.Uint64 }

// ObserveReply must precede the barrier of each CommandComplete and ReadyForQuery. hasChange belongs to the reply's
// session, and is set from CREATE SUBSCRIPTION or ALTER SUBSCRIPTION to the end of its transaction.
func (r *Relay) ObserveReply(hasChange *bool, kind byte, body []byte) {
	if *hasChange || kind == pgwire.ReplyCommandComplete && (string(body) == "CREATE SUBSCRIPTION\x00" || string(body) == "ALTER SUBSCRIPTION\x00") {
		r.changes.observedCount.Add(1)
		*hasChange = kind != pgwire.ReplyReadyForQuery || string(body) != pgwire.StatusIdle
	}
}

// AddChangeWait returns a barrier that first relays the subscriptions after such a change. Its worker
// then starts without waiting for the periodic call. Safety does not depend on that.
func (r *Relay) AddChangeWait(startBarrier func(bool, lease.BarrierCallback)) func(bool, lease.BarrierCallback) {
	return func(confirmsCommit bool, finish lease.BarrierCallback) {
		observedCount := r.changes.observedCount.Load()
		if observedCount == r.changes.routedCount.Load() {
			startBarrier(confirmsCommit, finish)
			return
		}
		finish(func(ctx context.Context) error {
			routeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), changeTimeout)
			defer cancel()
			// The periodic call reports and repeats a failure.
			_ = r.RouteSubscriptions(routeContext)
			r.changes.routedCount.Store(observedCount)
			return lease.AwaitBarrier(ctx, startBarrier)
		})
	}
}
