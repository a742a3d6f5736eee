package gate_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/knownbug"
)

// The drain holds neither a direct client nor a background worker.
func TestAListenerMissesNoNotificationOfADirectClientUnnoticed(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	f := startTwoServerFixture(t, servers)
	notifyDirectly := func(epoch domain.Epoch) { f.connectTo(servers[epoch%2].SocketURL, "NOTIFY events, 'direct'") }
	listener, holder := f.connect("LISTEN events"), f.connect("SELECT pg_advisory_lock(1)")
	requireNotification := func() {
		notification, err := listener.WaitForNotification(t.Context())
		require.NoError(t, err)
		require.Equal(t, "direct", notification.Payload)
	}
	finishHandoff := func() {
		require.NoError(t, f.getPrimary().RecheckReservations(t.Context()))
		f.getPrimary().DetachSessions()
		f.switchPrimary()
	}

	t.Log("a notification from before the drain follows the listener")
	notifyDirectly(f.epoch)
	require.NoError(t, f.drain(testTimeout))
	finishHandoff()
	requireNotification()
	require.NoError(t, f.execute(listener, "SELECT"))

	t.Log("one during the hold aborts a handoff that waits for sessions")
	source := f.getPrimary()
	source.BeginHandoff(true)
	require.NoError(t, f.drain(testTimeout))
	notifyDirectly(f.epoch)
	require.ErrorContains(t, source.RecheckReservations(t.Context()), "has sent a notification during the hold")
	source.Open(f.epoch)
	require.Equal(t, domain.SessionBlocks, source.EndHandoff(false)[0].Effect)
	requireNotification()

	t.Log("any other handoff closes the listener")
	source.BeginHandoff(false)
	require.NoError(t, f.drain(testTimeout))
	notifyDirectly(f.epoch)
	finishHandoff()
	require.Equal(t, domain.SessionClosed, source.EndHandoff(true)[0].Effect)
	require.Error(t, f.execute(listener, "SELECT"))

	t.Log("so does a notification at the next primary before its activation")
	listener = f.connect("LISTEN events")
	require.NoError(t, f.drain(testTimeout))
	notifyDirectly(f.epoch + 1)
	finishHandoff()
	require.Error(t, f.execute(listener, "SELECT"))
	require.Equal(t, "true", f.queryText(holder, "SELECT pg_advisory_unlock(1)::text"))
}

// unreadableQueueDriver may not read the server's memory.
type unreadableQueueDriver struct{ *session.Driver }

func (unreadableQueueDriver) WatchMessages(context.Context, string) (string, func() bool, error) {
	return "", nil, pgdata.ErrUnreadableMemory
}

func TestAListenerMissesNoNotificationWithoutAccessToTheServersMemory(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	configs := [2]gate.Config{buildPostgresConfig(t, servers[0]), buildPostgresConfig(t, servers[1])}
	for index, config := range configs {
		configs[index].Driver = unreadableQueueDriver{config.Driver.(*session.Driver)}
	}
	f := postgresFixture{server: servers[1], fixture: startGates(t, configs, nil)}
	listener := f.connect("LISTEN events")
	require.NoError(t, f.drain(testTimeout))
	f.connectTo(servers[f.epoch%2].SocketURL, "NOTIFY events, 'direct'")
	require.NoError(t, f.getPrimary().RecheckReservations(t.Context()))
	f.getPrimary().DetachSessions()
	f.switchPrimary()
	f.connect("NOTIFY events, 'proxied'")
	notification, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	knownbug.Expect(t, "W70", notification.Payload != "direct", "the listener has missed a notification, and was not closed")
}
