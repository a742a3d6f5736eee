package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// The first measurement of a server's CPU time ends with the shortest preparation.
const (
	firstForecastDelay = 50 * time.Millisecond
	forecastInterval   = time.Second
)

// backlogForecast follows the backlog that a handoff would leave, while the handoff is being prepared.
type backlogForecast struct {
	// isReady is closed once there is a prediction.
	isReady chan struct{}

	mutex sync.Mutex
	delay time.Duration
	cause string
	// isPromotionTooSlow is set if every measurement has found that the target's flushes alone exceed the stall limit.
	isPromotionTooSlow atomic.Bool
}

// startBacklogForecast updates its result until ctx ends, except while writes are held. It keeps the lowest, since the later
// samples include the load of the preparation, which ends before the hold.
func (s *supervisor) startBacklogForecast(ctx context.Context, g *gate.Gate, isReturn bool) *backlogForecast {
	f := &backlogForecast{isReady: make(chan struct{})}
	markReady := sync.OnceFunc(func() { close(f.isReady) })
	go func() {
		defer markReady()
		sampledAt, serverTime := time.Now(), capacity.ReadServerTime(s.process.GetPID())
		for delay := firstForecastDelay; s.traits.IsHandoffExpensive && clock.Sleep(ctx, delay) == nil; delay = forecastInterval {
			// One slow flush must not keep an undo waiting for as long as its backlog lasts.
			if delay != firstForecastDelay && g.HasBacklog() && !f.isPromotionTooSlow.Load() {
				continue
			}
			previousAt, previousTime := sampledAt, serverTime
			sampledAt, serverTime = time.Now(), capacity.ReadServerTime(s.process.GetPID())
			move := s.describeMove(g, g.GetLoad())
			move.ServerCoreCount = max(0, serverTime-previousTime).Seconds() / sampledAt.Sub(previousAt).Seconds()
			move.Source, move.Target = s.describeHosts(ctx, isReturn)
			f.isPromotionTooSlow.Store(move.Target.DataFlushLatency >= capacity.MaxDataFlushLatency && (delay == firstForecastDelay || f.isPromotionTooSlow.Load()))
			f.mutex.Lock()
			if predicted, cause := move.PredictBacklog(); delay == firstForecastDelay || predicted < f.delay {
				f.delay, f.cause = predicted, cause
			}
			f.mutex.Unlock()
			s.logger.Debug("predicted the backlog", "move", move)
			markReady()
		}
	}()
	return f
}

// describeMove leaves the hosts and the server's CPU use to the caller.
func (s *supervisor) describeMove(g *gate.Gate, load demand.Status) capacity.Move {
	inspector, canInspect := s.engine.(engine.WorkloadInspector)
	return capacity.Move{Demand: load, FirstUseCount: g.CountFirstUses(load, capacity.Window), KeepsCaches: canInspect && inspector.KeepsCachesAtPromotion()}
}

func (f *backlogForecast) awaitPrediction() (delay time.Duration, cause string) {
	<-f.isReady
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.delay, f.cause
}

// describeHosts returns the zero value for a target that does not answer.
func (s *supervisor) describeHosts(ctx context.Context, isReturn bool) (source, target api.HostLoad) {
	timeout := peers.OptionalCallTimeout
	if isReturn {
		timeout += capacity.MaxDataFlushLatency
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var own sync.WaitGroup
	own.Go(func() { source = s.describeHost() })
	if load, err := callPeer(ctx, s.agent, s.getTunnelPolicy().RemotePrimary, rpc.ReadHostLoad, &api.StallRequest{Resource: s.resource, IsReturn: isReturn}); err == nil {
		target = *load
	}
	own.Wait()
	return source, target
}

func (s *supervisor) describeHost() api.HostLoad {
	load := s.agent.hostMonitor.DescribeHost()
	load.FlushLatency = budget.MeasureFlushLatency(s.traits.CommitDirectory)
	return load
}

func (a *agent) readHostLoad(ctx context.Context, request *api.StallRequest) (*api.HostLoad, error) {
	r, err := a.authorizePeer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	var dataFlushLatency time.Duration
	var probe sync.WaitGroup
	probe.Go(func() { dataFlushLatency = capacity.MeasureDataFlush(r.supervisor.dataDirectory, request.IsReturn) })
	load := r.supervisor.describeHost()
	probe.Wait()
	load.DataFlushLatency = dataFlushLatency
	return &load, nil
}
