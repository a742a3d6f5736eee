package gate_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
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
