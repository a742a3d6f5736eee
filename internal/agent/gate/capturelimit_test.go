package gate_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestLimitedCapturesKeepEverySessionUntilTheirDeadline(t *testing.T) {
	t.Parallel()
	const sessionCount = 30
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	var connections []*pgx.Conn
	for range sessionCount {
		connections = append(connections, f.connect("SET work_mem = '7MB'"))
	}
	stop := f.getPrimary().LimitCaptures(t.Context())
	f.handOff()
	stop()
	for _, connection := range connections {
		require.Equal(t, "7MB", f.queryText(connection, "SHOW work_mem"))
	}

	expired, cancel := context.WithDeadline(t.Context(), time.Now().Add(-time.Second))
	defer cancel()
	stop = f.getPrimary().LimitCaptures(expired)
	require.NoError(t, f.drain(testTimeout))
	stop()
	f.getPrimary().Open(f.epoch)
	for _, connection := range connections {
		require.Equal(t, "7MB", f.queryText(connection, "SHOW work_mem"), "an aborted move closes no session")
	}

	defer f.getPrimary().LimitCaptures(expired)()
	f.handOff()
	for _, connection := range connections {
		require.Error(t, f.execute(connection, "SELECT 1"))
	}
	f.connect("SELECT 1")
}

// moveWithoutCaptureTime returns the only session of a user with a limit of one, after a move whose captures had no time.
func moveWithoutCaptureTime(t *testing.T) (postgresFixture, *pgx.Conn) {
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE USER shop PASSWORD 'pw' CONNECTION LIMIT 1")
	connection := f.connectTo(f.getURL("shop", "pw"), "SELECT")
	expired, cancel := context.WithDeadline(t.Context(), time.Now().Add(-time.Second))
	t.Cleanup(cancel)
	source, target := f.getPrimary(), f.gates[(f.epoch+1)%2]
	source.BeginHandoff(false)
	t.Cleanup(source.LimitCaptures(expired))
	source.Hold(f.epoch)
	require.NoError(t, source.WaitDrained(t.Context()))
	require.NoError(t, source.SendReservations(t.Context(), true, func(_ context.Context, sent api.Reservations) error { return target.ReserveServers(sent) }))
	source.DetachSessions()
	f.switchPrimary()
	target.ExtendClaimPeriod(2 * testTimeout)
	return f, connection
}

func TestNoSlotIsKeptForASessionThatTheMoveCloses(t *testing.T) {
	t.Parallel()
	f, _ := moveWithoutCaptureTime(t)
	// The old server process holds the slot until it has exited.
	require.Eventually(t, func() bool {
		connection, err := pgx.Connect(t.Context(), f.getURL("shop", "pw"))
		return err == nil && connection.Close(t.Context()) == nil
	}, testTimeout, 10*time.Millisecond)
}

func TestKnownBugASlowHostClosesSessionsThatHaveNoState(t *testing.T) {
	t.Parallel()
	f, connection := moveWithoutCaptureTime(t)
	knownbug.Expect(t, "T35", f.execute(connection, "SELECT") != nil, "a session that its slow host has not captured in time is closed")
}
