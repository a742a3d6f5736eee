package gate_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/clock"
)

func TestRedisClientsTakeNeitherTheAgentsSlotsNorThoseOfMovedSessions(t *testing.T) {
	t.Parallel()
	const maxClients, sessionCount = 24, 14
	server := testserver.StartRedis(t)
	var drivers [2]redissession.Driver
	var configs [2]gate.Config
	for index := range drivers {
		drivers[index].Slots.SetMaxClients(maxClients)
		configs[index] = gate.Config{BackendAddress: server.Address, Driver: &drivers[index]}
	}
	f := redisFixture{startGates(t, configs, nil), server}
	requireRefusal := func() {
		client := f.dial(f.getAddress())
		f.exchange(client, "PING\r\n", "-TRYA")
		reply, _ := io.ReadAll(client)
		require.Contains(t, string(reply), "max number of clients reached")
	}
	var clients [sessionCount]net.Conn
	for index := range clients {
		clients[index] = f.dial(f.getAddress())
		f.exchange(clients[index], "PING\r\n", "+PONG\r\n")
	}
	requireRefusal()

	admin := f.connect(redis.Options{Addr: server.Address})
	lastID := admin.ClientID(t.Context()).Val()
	count, isScarce := drivers[1].Slots.CountSessions()
	require.True(t, isScarce)
	f.handOff()
	drivers[0].Slots.ExpectSessions(count)
	go func() { // This keeps the slots for as long as a slow host needs.
		for clock.Sleep(t.Context(), observationTime) == nil {
			drivers[0].Slots.ExpectSessions(count)
		}
	}()
	requireRefusal()
	require.Eventually(t, func() bool {
		return admin.Do(t.Context(), "CLIENT", "LIST", "ID", lastID+sessionCount).Val() != ""
	}, testTimeout, time.Millisecond, "idle sessions have to claim their slots")
	for _, client := range clients {
		f.exchange(client, "PING\r\n", "+PONG\r\n")
	}
}
