package agent

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/rendezvous"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// rendezvousCallTimeout exceeds the time within which a queue answers.
	rendezvousCallTimeout     = time.Second
	preparationReportInterval = 2 * time.Second
)

// rendezvousClient is one handoff's part in the rendezvous of its batch. Safety does not depend on it, so the handoff goes
// on if the rendezvous's agent fails.
type rendezvousClient struct {
	*supervisor
	order     ownership.HandoffOrder
	startedAt time.Time
	hasPassed atomic.Bool
}

// joinRendezvous reports the handoff's preparation until lifetime ends, and then its end.
func (s *supervisor) joinRendezvous(lifetime context.Context, order ownership.HandoffOrder) *rendezvousClient {
	c := &rendezvousClient{supervisor: s, order: order, startedAt: time.Now()}
	if order.Rendezvous.Agent == "" {
		return c
	}
	if order.AwaitsBatch() {
		go c.reportPreparation(lifetime)
	}
	context.AfterFunc(lifetime, func() {
		request := c.buildRequest()
		if request.HasEnded = true; c.hasPassed.Load() {
			request.Count = 0
		}
		_, _ = c.sendRequest(context.WithoutCancel(lifetime), request) // The queue has a timeout for each handoff.
	})
	return c
}

func (c *rendezvousClient) reportPreparation(ctx context.Context) {
	report := &api.PreparationReport{Generation: c.order.Generation, Resource: c.resource}
	for ctx.Err() == nil && !c.hasPassed.Load() {
		callContext, cancel := context.WithTimeout(ctx, rendezvousCallTimeout)
		_, _ = callPeer(callContext, c.agent, c.order.Rendezvous.Agent, rpc.ReportPreparation, report) // Release 8fd8432b lacks the procedure.
		cancel()
		_ = clock.Sleep(ctx, preparationReportInterval)
	}
}

// awaitPermission returns once the handoff may hold writes.
func (c *rendezvousClient) awaitPermission(ctx context.Context) {
	request := c.buildRequest()
	err := rendezvous.AwaitAdmission(ctx, c.order, func() (*api.RendezvousResponse, error) { return c.sendRequest(ctx, request) })
	if err != nil && ctx.Err() == nil {
		c.logger.Info("the handoff goes on without the rest of its batch", "error", err)
	}
	c.hasPassed.Store(err == nil || ctx.Err() == nil)
}

func (c *rendezvousClient) buildRequest() *api.RendezvousRequest {
	ordered, host := c.order.Rendezvous, c.agent.hostMonitor.DescribeHost()
	request := &api.RendezvousRequest{
		Generation: c.order.Generation, Resource: c.resource, Count: ordered.Count, Timeout: ordered.Timeout, Group: ordered.Group,
		IdleCoreCount: int(host.CoreCount - host.BusyCoreCount),
	}
	if c.order.IsReturn {
		// Simultaneous holds end sooner and stall for longer, which only a return is worth.
		request.CoreCount = runtime.NumCPU()
		request.Timeout = max(ordered.Timeout-time.Since(c.startedAt), time.Nanosecond)
	}
	if c.traits.IsHandoffExpensive {
		request.Hosts = slices.Compact([]string{c.agent.findHost(c.agent.config.Name), c.agent.findHost(c.getTunnelPolicy().RemotePrimary)})
	}
	return request
}

func (c *rendezvousClient) sendRequest(ctx context.Context, request *api.RendezvousRequest) (*api.RendezvousResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, rendezvousCallTimeout)
	defer cancel()
	return callPeer(ctx, c.agent, c.order.Rendezvous.Agent, rpc.AwaitRendezvous, request)
}

// findHost names the machine of an agent. Agents on loopback addresses share one.
func (a *agent) findHost(name string) string {
	peer, _ := a.inventory.Get().FindAgent(name)
	host, _, _ := net.SplitHostPort(peer.API.Address)
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}
