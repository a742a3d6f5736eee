package gate_test

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestSessionsShareConnectionsAndAClientThatDoesNotReadDelaysNoOther(t *testing.T) {
	f := startRedisFixture(t)
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	stalled := f.dial(f.getAddress())
	f.exchange(stalled, "SETRANGE large 999999 x\r\n", ":1000000\r\n")
	f.exchange(stalled, strings.Repeat("GET large\r\n", 32), "$1000000\r\n")
	const sessionCount = 50
	for range sessionCount {
		f.exchange(f.dial(f.getAddress()), "PING\r\n", "+PONG\r\n")
	}
	require.Less(t, len(f.gateListeners[f.epoch%2].listConnections()), sessionCount/2, "a slow host adds route queries")
	require.ErrorIs(t, f.drain(observationTime), context.DeadlineExceeded)
	f.getPrimary().TerminateTransactions()
	f.handOff()
}

func TestSessionsCrossTheLinkInStripesThatConnectBeforeTheHold(t *testing.T) {
	f := startRedisFixture(t)
	f.handOff() // The primary is now at the proxy's site.
	f.table.ObserveRoute(resourceName, getRoute(f.epoch))
	clients := make([]net.Conn, 17)
	for index := range clients {
		clients[index] = f.dial(f.getAddress())
		f.exchange(clients[index], "PING\r\n", "+PONG\r\n")
	}
	f.getPrimary().SetHandoffTarget(getRoute(f.epoch + 1).Agent)
	target := f.gateListeners[(f.epoch+1)%2]
	require.Eventually(t, func() bool { return len(target.listConnections()) >= 3 }, testTimeout, time.Millisecond)
	f.handOff()
	for _, client := range clients {
		f.exchange(client, "PING\r\n", "+PONG\r\n")
	}
	require.Less(t, len(target.listConnections()), len(clients))
}

func TestRequestOfANewSessionIsNotWrittenToASilentGate(t *testing.T) {
	f := startRedisFixture(t)
	f.exchange(f.dial(f.getAddress()), "PING\r\n", "+PONG\r\n")
	client := f.dial(f.getAddress())
	f.replyCut.Lock()
	time.Sleep(3 * gatewire.HeartbeatInterval)
	f.exchange(client, "INCR counter\r\n", "")
	time.Sleep(observationTime)
	keyCount := f.countKeys()
	f.switchPrimary()
	f.replyCut.Unlock()
	require.Zero(t, keyCount)
	f.exchange(client, "", ":1\r\n")
}

func TestProxyOpensAConnectionForEachSessionAtAGateOfAnEarlierVersion(t *testing.T) {
	f := startRedisFixture(t)
	route, oldGate, proxy := getRoute(f.epoch), listen(t), listen(t)
	// The old gate refuses to multiplex, and leaves everything else to a real one.
	go link.ServeConnections(t.Context(), link.AcceptPeers(oldGate, agentCredential, link.Policy{Roles: []identity.Role{identity.RoleProxy}}), func(ctx context.Context, connection net.Conn) {
		hello, err := gatewire.ReadHello(connection)
		if err != nil || hello.Purpose == gatewire.PurposeMultiplex {
			_ = gatewire.WriteFrame(connection, gatewire.FrameRefusal, 0, []byte("unknown purpose"))
		} else if inner, err := link.DialNode(ctx, proxyCredential, identity.RoleAgent, f.table.GetGateAddresses(route.Agent)); err == nil {
			defer inner.Close()
			_ = gatewire.WriteHello(inner, hello, nil)
			go func() { _, _ = io.Copy(connection, inner) }()
			_, _ = io.Copy(inner, connection)
		}
	})
	table := routing.NewTable(&inventory.Inventory{
		SourceSite: "north", TargetSite: "ridge",
		Agents:    []inventory.Agent{{Node: inventory.Node{Name: route.Agent, Site: route.Site}, Gate: inventory.Endpoint{Address: oldGate.Addr().String()}}},
		Resources: []inventory.Resource{{Name: resourceName, Replicas: []inventory.Replica{{Agent: route.Agent}}}},
	}, route.Site)
	go redisproxy.Serve(t.Context(), proxy, relay.Config{Resource: resourceName, Table: table, Credential: proxyCredential})
	client := f.dial(proxy.Addr().String())
	f.exchange(client, "MULTI\r\nINCR counter\r\n", "+OK\r\n+QUEUED\r\n")
	// Without heartbeats, the gate would end the transaction meanwhile.
	time.Sleep(gatewire.SilenceTimeout + 4*gatewire.HeartbeatInterval)
	f.exchange(client, "EXEC\r\n", "*1\r\n:1\r\n")
}
