package maintenance

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
)

// HasSharedHost reports whether CREATE TABLESPACE must fail. Its replay links every replica to one path, so two
// replicas of a host would overwrite each other's files.
func (m *Maintainer) HasSharedHost() bool { return hasSharedHost(m.listServerAgents()) }

// SharesHost reports whether this replica is one of two such replicas.
func (m *Maintainer) SharesHost() bool {
	return slices.ContainsFunc(m.listServerAgents(), func(agent inventory.Agent) bool {
		return agent.Name != m.Server.Agent.Name && hasSharedHost([]inventory.Agent{m.Server.Agent, agent})
	})
}

func (m *Maintainer) listServerAgents() (agents []inventory.Agent) {
	for _, server := range m.Server.GetCurrentResource().ListServers() {
		agent, _ := m.Peers.Inventory.Get().FindAgent(server.Agent)
		agents = append(agents, agent)
	}
	return agents
}

// guardTablespaces runs on the primary of an open epoch, for the clients that bypass the gate.
func (m *Maintainer) guardTablespaces(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, checkInterval) == nil {
		var err error
		if m.HasSharedHost() {
			err = m.Server.ForbidNewTablespaces(ctx)
		} else {
			err = m.Server.AllowNewTablespaces()
		}
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("cannot set whether CREATE TABLESPACE is allowed", "error", err)
		}
	}
}

func hasSharedHost(agents []inventory.Agent) bool {
	hosts := map[string]bool{}
	for _, agent := range agents {
		host, _, _ := net.SplitHostPort(agent.API.Address)
		if parsed, _ := netip.ParseAddr(host); parsed.IsLoopback() {
			host = "localhost"
		} else if len(agent.API.RemoteAddresses) > 0 {
			// Both sites may use the same private address.
			host += " at " + string(agent.Site)
		}
		hosts[host] = true
	}
	return len(hosts) < len(agents)
}
