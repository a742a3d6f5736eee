package agent

import (
	"context"
	"net"
	"runtime"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// rendezvousCallTimeout exceeds the time within which a queue answers.
const rendezvousCallTimeout = time.Second

// callRendezvous waits for the permission to hold writes, or reports that the handoff has ended. It only saves
// latency, so a failure blocks nothing.
func (s *supervisor) callRendezvous(ctx context.Context, order ownership.HandoffOrder, hasEnded bool) {
	rendezvous := order.Rendezvous
	request := &api.RendezvousRequest{
		Generation: order.Generation, Resource: s.resource, Count: rendezvous.Count, Timeout: rendezvous.Timeout, Group: rendezvous.Group, HasEnded: hasEnded,
	}
	// Concurrent holds end sooner and stall for longer, which only a return is worth.
	if order.IsReturn {
		request.CoreCount = runtime.NumCPU()
	}
	if s.traits.IsHandoffExpensive {
		request.Hosts = slices.Compact([]string{s.agent.findHost(s.agent.config.Name), s.agent.findHost(s.getTunnelPolicy().RemotePrimary)})
	}
	for isQueued := rendezvous.Agent != ""; isQueued; {
		callContext, cancel := context.WithTimeout(ctx, rendezvousCallTimeout)
		response, err := callPeer(callContext, s.agent, rendezvous.Agent, rpc.AwaitRendezvous, request)
		cancel()
		if err != nil && !hasEnded {
			s.logger.Info("the handoff goes on without the rest of its batch", "error", err)
		}
		isQueued = err == nil && response.IsQueued
	}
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
