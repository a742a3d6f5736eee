package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/lag"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	catchUpPollInterval, throttlePollInterval = 100 * time.Millisecond, 20 * time.Millisecond
	// The stream of a handoff lags from laggingAge on, and until caughtUpAge.
	laggingAge, caughtUpAge = time.Second, 250 * time.Millisecond
	// A throttle leaves the stream a lag of throttledLag at its current rate, and at least minThrottledLagSize.
	throttledLag        = 100 * time.Millisecond
	minThrottledLagSize = 64 << 10
	// maxThrottleDelay bounds the wait of one reply, since a bulk write can keep the lag high by itself.
	maxThrottleDelay = 4 * time.Second
)

// catchUpState describes the stream to the other site while this replica's handoff lets writes flow.
type catchUpState struct {
	// needsLink asks all other WAL to yield to a lagging return, and isDeferred is set while it yields to other returns.
	isLagging, needsLink, isDeferred atomic.Bool
	// isFutile is set while a lagging return does not ask for that.
	isFutile atomic.Bool
	// released is nil unless replies wait, and is closed to end that wait.
	released atomic.Pointer[chan struct{}]
	// stopWatching belongs to the caller of observeCatchUp. It is nil while watchCatchUp does not run.
	stopWatching func()
	// watchMutex keeps a watch from beginning before the previous one has ended.
	watchMutex sync.Mutex
	futility   lag.FutilityDetector
}

// observeCatchUp runs watchCatchUp during each such period.
func (s *supervisor) observeCatchUp(ctx context.Context, goroutines *sync.WaitGroup, output ownership.Output) {
	c, order := &s.outbound.catchUp, output.Task.Order
	switch isPreparing := ownership.IsPreparationPhase(output.Phase) && !order.DryRun; {
	case isPreparing && c.stopWatching == nil:
		ctx, c.stopWatching = context.WithCancel(ctx)
		goroutines.Go(func() { s.watchCatchUp(ctx, order) })
	case !isPreparing && c.stopWatching != nil:
		c.stopWatching()
		c.stopWatching = nil
	}
}

// watchCatchUp keeps catchUpState current until ctx ends. A throttle begins once the stream has lagged.
func (s *supervisor) watchCatchUp(ctx context.Context, order ownership.HandoffOrder) {
	c := &s.outbound.catchUp
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	setState := func(isLagging, isFutile bool) {
		c.isLagging.Store(isLagging)
		c.isFutile.Store(isFutile)
		if needsLink := isLagging && order.IsReturn && !isFutile; c.needsLink.Swap(needsLink) != needsLink {
			sendSignal(s.agent.scheduler.changed)
		}
	}
	defer setState(false, false)
	defer c.setThrottled(false)
	var throttle *lag.Throttle
	for interval := catchUpPollInterval; ctx.Err() == nil; _ = clock.Sleep(ctx, interval) {
		status := s.getReplicationStatus()
		// A throttled stream keeps the link, since its writers would otherwise get only what other WAL leaves.
		isLagging := status.IsStreaming && (status.Lag >= laggingAge || c.isLagging.Load() && (status.Lag > caughtUpAge || throttle != nil))
		isFutile := c.futility.ObserveLag(time.Now(), status.LagBytes, c.needsLink.Load() && !c.isDeferred.Load())
		setState(isLagging, isLagging && isFutile && order.IsReturn && !order.ThrottlesWrites)
		if throttle == nil && order.ThrottlesWrites && c.isLagging.Load() {
			s.logger.Warn("throttling requests until the other site has caught up", "lag", status.Lag, "lag_bytes", status.LagBytes)
			throttle, interval = new(lag.Throttle), throttlePollInterval
		}
		c.setThrottled(throttle != nil && status.IsStreaming && !s.allowsWrites(ctx, throttle))
	}
}

func (s *supervisor) allowsWrites(ctx context.Context, throttle *lag.Throttle) bool {
	progress, err := s.engine.ReadProgress(ctx)
	replayedLSN, _, _ := s.readRemoteReplay()
	minLag := max(uint64(float64(s.outbound.rawMeter.GetRate())/8*throttledLag.Seconds()), minThrottledLagSize)
	return err != nil || throttle.AllowsWrites(progress.Position.LSN, replayedLSN, minLag)
}

func (c *catchUpState) setThrottled(isThrottled bool) {
	if isThrottled {
		c.released.CompareAndSwap(nil, new(make(chan struct{})))
	} else if released := c.released.Swap(nil); released != nil {
		close(*released)
	}
}

// addThrottle wraps the gate's StartBarrier. It delays a reply after its transaction has ended, and so after its locks
// are free, unless the engine does not report that.
func (c *catchUpState) addThrottle(startBarrier barrierStarter, reportsCommits bool) barrierStarter {
	return func(confirmsCommit bool, finish lease.BarrierCallback) {
		released := c.released.Load()
		if released == nil || reportsCommits && !confirmsCommit {
			startBarrier(confirmsCommit, finish)
			return
		}
		startBarrier(confirmsCommit, func(wait func(context.Context) error) {
			finish(func(ctx context.Context) error {
				if wait != nil {
					if err := wait(ctx); err != nil {
						return err
					}
				}
				select {
				case <-*released:
				case <-time.After(maxThrottleDelay):
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		})
	}
}
