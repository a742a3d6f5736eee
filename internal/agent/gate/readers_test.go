package gate_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestReadersOfAReadReplica(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startReaderFixture := func(t *testing.T) (f postgresFixture, isLagging *atomic.Bool) {
		config, isLagging := buildPostgresConfig(t, server), new(atomic.Bool)
		config.Driver = session.ReaderDriver{Driver: config.Driver.(*session.Driver), Dumps: new(session.DumpReservation), CheckLag: func() error {
			if isLagging.Load() {
				return errors.New("the standby lags")
			}
			return nil
		}}
		return postgresFixture{server: server, fixture: startFixture(t, config)}, isLagging
	}

	t.Run("a dump returns only those that can move", func(t *testing.T) {
		f, _ := startReaderFixture(t)
		admin := f.connectDirectly("CREATE USER app PASSWORD 'pw'")
		movable, cursor, locker := f.connect(), f.connect("DECLARE export NO SCROLL CURSOR WITH HOLD FOR SELECT 'row'"), f.connect("SELECT pg_advisory_lock(1)")
		rotated := f.connectTo(f.getURL("app", "pw"))
		require.NoError(t, f.execute(admin, "ALTER USER app PASSWORD 'rotated'"))
		countRemaining := f.getPrimary().TrackSessions()
		f.getPrimary().ReturnReadersForDump(t.Context())
		require.Equal(t, 3, countRemaining())
		require.Equal(t, "row", f.queryText(cursor, "FETCH export"))
		require.NoError(t, errors.Join(f.execute(movable, "SELECT"), f.execute(locker, "SELECT"), f.execute(rotated, "SELECT")))
	})

	for rollback, keepsSnapshot := range map[string]bool{
		"ROLLBACK TO section": true, "ROLLBACK WORK TO SAVEPOINT section; RELEASE section": true,
		"ROLLBACK AND CHAIN": false, "ROLLBACK TO section; ABORT; BEGIN": false,
	} {
		t.Run("the lag limit after "+rollback, func(t *testing.T) {
			f, isLagging := startReaderFixture(t)
			report := f.connect("BEGIN; ROLLBACK", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1", "SAVEPOINT section", rollback)
			isLagging.Store(true)
			require.Equal(t, keepsSnapshot, f.execute(report, "SELECT 1") == nil)
		})
	}
}

func TestAReturnedReaderIsNotServedAgainDuringADump(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	config, dumps := buildPostgresConfig(t, server), new(session.DumpReservation)
	config.Driver = session.ReaderDriver{Driver: config.Driver.(*session.Driver), Dumps: dumps, CheckLag: func() error { return nil }}
	f := postgresFixture{server: server, fixture: startFixture(t, config)}
	dumps.ReturnReaders = func(context.Context) {}
	returnSessions := func() {
		countRemaining := f.getPrimary().TrackSessions()
		f.getPrimary().ReturnSessions()
		require.Eventually(t, func() bool { return countRemaining() == 0 }, testTimeout, time.Millisecond)
	}
	// The proxy has no other gate, as when the other standbys have not proved their lag yet.
	reader, locker := f.connect(), f.connect("SELECT pg_advisory_lock(1)")
	returnSessions()
	require.NoError(t, f.execute(reader, "SELECT"))
	f.connectTo(strings.Replace(f.getURL(server.User, server.Password), "=client", "=pg_dump", 1))
	f.getPrimary().ReturnReadersForDump(t.Context())
	requireSQLState(t, f.execute(reader, "SELECT"), "57P03")
	require.NoError(t, f.execute(locker, "SELECT"))
}
