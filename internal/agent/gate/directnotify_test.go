package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

// The drain holds neither a direct client nor a background worker.
func TestAListenerReceivesTheNotificationOfADirectClientDuringTheHold(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	f := startTwoServerFixture(t, servers)
	listener := f.connect("LISTEN events")
	listenerPID := f.queryText(listener, "SELECT pg_backend_pid()::text")
	require.NoError(t, f.drain(testTimeout))
	f.getPrimary().DetachSessions()
	direct := f.connectTo(servers[0].SocketURL)
	require.Eventually(t, func() bool {
		return f.queryText(direct, "SELECT count(*)::text FROM pg_stat_activity WHERE pid = "+listenerPID) == "0"
	}, testTimeout, time.Millisecond)
	require.NoError(t, f.execute(direct, "NOTIFY events, 'direct'"))
	f.switchPrimary()
	f.connect("NOTIFY events, 'proxied'")
	notification, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	knownbug.Expect(t, "W70", notification.Payload != "direct", "the listener has missed a notification, and was not closed")
}
