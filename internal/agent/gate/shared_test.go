package gate_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

func TestSessionsShareConnectionsAndAClientThatDoesNotReadDelaysNoOther(t *testing.T) {
	t.Parallel()
	f := redisFixture{fixture: startLatencyTolerantFixture(t, gate.Config{BackendAddress: testserver.StartRedis(t).Address, Driver: new(redissession.Driver)})}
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
