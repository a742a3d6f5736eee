package gate_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// moveUnprepared is a handoff without a preparation, or an evacuation if isLocal is set.
func (f *fixture) moveUnprepared(isLocal bool) {
	source, target, received := f.getPrimary(), f.gates[(f.epoch+1)%2], make(chan error, 2)
	source.Hold(f.epoch)
	require.NoError(f, source.WaitDrained(f.Context()))
	require.NoError(f, source.SendReservations(f.Context(), isLocal, func(_ context.Context, sent api.Reservations) error {
		received <- target.ReserveServers(sent)
		return nil
	}))
	require.NoError(f, <-received)
	source.DetachSessions()
	f.switchPrimary()
	target.ExtendClaimPeriod(testTimeout)
}

func TestANewLoginDoesNotTakeTheSlotOfASessionThatMovesUnprepared(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limit    string
		settings []string
	}{
		"role":     {limit: "ALTER USER shop CONNECTION LIMIT 3"},
		"database": {limit: "ALTER DATABASE shop CONNECTION LIMIT 3"},
		"server":   {settings: []string{"max_connections=16"}},
	} {
		for _, isLocal := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", local=", isLocal), func(t *testing.T) {
				t.Parallel()
				server := testserver.StartPostgres(t, test.settings...)
				// Unlike the agent's pool, that of the fixture would take further slots of the clients.
				config := buildPostgresConfig(t, &testserver.Postgres{Server: server.Server, SocketURL: server.SocketURL + "&pool_max_conns=1"})
				// The last login waits for every idle session, since moveUnprepared extends the claim period beyond the usual timeout.
				config.HoldTimeout = testTimeout
				f := postgresFixture{server: server, fixture: startFixture(t, config)}
				f.connectDirectly("CREATE USER shop PASSWORD 'pw'", "CREATE DATABASE shop", test.limit)
				url := strings.Replace(f.getURL("shop", "pw"), "/postgres?", "/shop?", 1)
				fillSlots := func() (connections []*pgx.Conn) {
					for {
						connection, err := pgx.Connect(t.Context(), url)
						if err != nil {
							requireSQLState(t, err, "53300")
							return connections
						}
						t.Cleanup(func() { _ = connection.Close(context.Background()) })
						connections = append(connections, connection)
					}
				}
				idle := fillSlots()
				f.moveUnprepared(isLocal)
				fillSlots()
				for _, connection := range idle {
					require.NoError(t, f.execute(connection, "SELECT"))
				}
			})
		}
	}
}

func TestTheConnectionOfASessionThatHasEndedSinceItsPreparationIsClosedAtTheHold(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	ended, live := f.connect(), f.connect()
	f.prepareHandoff(2)
	preparedAt := f.readServerTime()
	require.NoError(t, ended.Close(t.Context()))
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 1 }, testTimeout, time.Millisecond)
	source, target, received := f.getPrimary(), f.gates[(f.epoch+1)%2], make(chan error, 1)
	source.Hold(f.epoch)
	require.NoError(t, source.WaitDrained(t.Context()))
	require.NoError(t, source.SendReservations(t.Context(), false, func(_ context.Context, sent api.Reservations) error {
		received <- target.ReserveServers(sent)
		return nil
	}))
	require.NoError(t, <-received)
	require.Len(t, target.ListPreparedIDs(), 1)
	source.DetachSessions()
	f.switchPrimary()
	require.True(t, f.hasBackendFromBefore(live, preparedAt))
}

func TestAMovedSessionThatOnlyClosesStartsNoServerProcess(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config, dialCount := buildPostgresConfig(t, server), new(atomic.Int32)
	config.ObserveDial = func(net.Addr) { dialCount.Add(1) }
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	socket := f.connect().PgConn().Conn()
	require.NoError(t, f.drain(testTimeout))
	countBeforeMove := dialCount.Load()
	_, err := socket.Write(pgwire.EncodeMessages(&pgproto3.Terminate{}))
	require.NoError(t, err)
	f.getPrimary().DetachSessions()
	f.switchPrimary()
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
	require.Equal(t, countBeforeMove, dialCount.Load())
}

func TestANewLoginDoesNotWaitForMovedSessionsWhileSlotsAreFree(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE USER shop PASSWORD 'pw' CONNECTION LIMIT 1")
	absent := f.connect()
	f.moveUnprepared(true)
	require.NoError(t, absent.PgConn().Conn().Close())
	f.connectTo(f.getURL("shop", "pw"), "SELECT")
}
