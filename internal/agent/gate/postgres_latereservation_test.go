package gate_test

import (
	"context"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/postgres/session"
)

// A switchover goes on once any standby has the reservations, and a slower one can become the primary.
func TestAReservationThatEndsAfterTheOpeningClosesItsSession(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	configs := [2]gate.Config{buildPostgresConfig(t, servers[0]), buildPostgresConfig(t, servers[1])}
	started, released := make(chan struct{}), make(chan struct{})
	driver := configs[0].Driver.(*session.Driver)
	queryAsAdmin, markStarted := driver.QueryAsAdmin, sync.OnceFunc(func() { close(started) })
	driver.QueryAsAdmin = func(ctx context.Context, query string, arguments ...any) (pgx.Rows, error) {
		markStarted()
		<-released
		return queryAsAdmin(ctx, query, arguments...)
	}
	f := postgresFixture{server: servers[1], fixture: startGates(t, configs, nil)}
	listener := f.connect("LISTEN events")
	f.getPrimary().Hold(f.epoch)
	require.NoError(t, f.getPrimary().WaitDrained(t.Context()))
	var reserved <-chan error
	require.NoError(t, f.getPrimary().SendReservations(t.Context(), true, func(_ context.Context, sent api.Reservations) error {
		reserved = runAsync(func() error { return f.gates[0].ReserveServers(sent) })
		return nil
	}))
	<-started
	f.switchPrimary()
	f.connectTo(servers[0].SocketURL, "NOTIFY events")
	close(released)
	reservationErr := <-reserved
	requireSQLState(t, f.execute(listener, "SELECT 1"), "57P03")
	require.Error(t, reservationErr)
}
