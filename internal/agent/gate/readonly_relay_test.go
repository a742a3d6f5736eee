package gate_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// startReadOnlyFixture has a read-only address at north, and one open gate at each site. That of ridge is the primary's.
// The relay does not depend on the protocol.
func startReadOnlyFixture(t *testing.T) redisFixture {
	base := startRedisFixture(t)
	f := &fixture{TB: t, proxyListener: listen(t)}
	f.path.Store(new(networkPath))
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	inv := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge", Resources: []inventory.Resource{{Name: resourceName, Kind: domain.KindPostgres}}}
	for index := range f.gates {
		f.gates[index] = gate.New(gate.Config{
			BackendAddress: base.server.Address, Driver: base.getPrimary().GetDriver(),
			StartBarrier: func(_ bool, finish func(func(context.Context) error)) { finish(nil) },
		})
		f.gates[index].Open(gatewire.ReadOnlyEpoch)
		route, listener := getRoute(domain.Epoch(index)), listen(t)
		inv.Agents = append(inv.Agents, inventory.Agent{
			Node: inventory.Node{Name: route.Agent, Site: route.Site}, Gate: inventory.Endpoint{Address: listener.Addr().String()},
		})
		inv.Resources[0].Replicas = append(inv.Resources[0].Replicas, inventory.Replica{Agent: route.Agent})
		servers.Go(func() {
			gate.Serve(t.Context(), cuttableListener{listener, t, &f.replyCut, &f.requestCut, &f.path}, agentCredential, func(string) *gate.Gate { return f.gates[index] })
		})
	}
	f.table = routing.NewTable(inv, "north")
	f.table.ObserveRoute(resourceName, getRoute(1))
	servers.Go(func() {
		redisproxy.Serve(t.Context(), f.proxyListener, relay.Config{Resource: resourceName + inventory.ReadOnlySuffix, Table: f.table, Credential: proxyCredential})
	})
	return redisFixture{f, base.server}
}

func TestAReturnedReaderDoesNotMoveToAFormerPrimaryOfTheOtherSite(t *testing.T) {
	f := startReadOnlyFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	f.table.ObserveRoute(resourceName, getRoute(2))
	f.gates[0].ReturnSessions()
	f.gates[1].ReturnSessions()
	require.Eventually(t, func() bool { return f.gates[0].CountSessions()+f.gates[1].CountSessions() == 0 }, testTimeout, time.Millisecond)
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	require.Zero(t, f.gates[1].CountSessions())
}

func TestAReaderIsClosedOnceItsGateIsSilent(t *testing.T) {
	f := startReadOnlyFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	f.replyCut.Lock()
	defer f.replyCut.Unlock()
	f.exchange(client, "PING\r\n", "")
	reply, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Empty(t, reply)
}
