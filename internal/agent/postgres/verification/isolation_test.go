package verification

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// newComparison starts a standby of server. The comparison writes its markers through primary.
func newComparison(t *testing.T, server *testserver.Postgres, primary *pgx.Conn) Comparison {
	standby := server.StartCopy(t, func(dataDirectory string) {
		program := filepath.Join(server.BinDirectory, "pg_basebackup")
		output, err := exec.CommandContext(t.Context(), program, "-d", server.URL, "-D", dataDirectory, "-R", "-c", "fast", "--no-sync").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	standbyConfig, err := pgx.ParseConfig(standby.URL)
	require.NoError(t, err)

	return Comparison{
		Primary: Server{"primary", primary.Config()}, Standbys: []Server{{"standby", standbyConfig}}, ReportProgress: func(api.Verification) {},
		WriteMarker: func(context.Context) (position domain.Position, err error) {
			err = primary.QueryRow(t.Context(), "SELECT 1, (pg_logical_emit_message(true, 'test', '') - '0/0')::int8").Scan(&position.Timeline, &position.LSN)
			return position, err
		},
	}
}

func connectAndExecute(t *testing.T, server *testserver.Postgres, sql string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	_, err = connection.Exec(t.Context(), sql)
	require.NoError(t, err)
	return connection
}

func TestNoFunctionOfAUserRunsAsTheSuperuser(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, `CREATE EXTENSION amcheck; CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; SET ROLE app;
		CREATE FUNCTION report_user() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', current_user; RETURN 0; END$$;
		CREATE TABLE indexed AS SELECT 1 AS n; CREATE INDEX ON indexed (n) WHERE n > report_user();
		CREATE TABLE estimated AS SELECT 1 AS n; CREATE STATISTICS sums ON (n + report_user()) FROM estimated;
		CREATE TYPE state AS ENUM ('open');
		CREATE MATERIALIZED VIEW plain_view AS SELECT 'open'::state AS s; CREATE INDEX ON plain_view (s) WHERE s = 'open';
		CREATE MATERIALIZED VIEW indexed_view AS SELECT 1 AS n; CREATE INDEX ON indexed_view ((n + report_user()));
		CREATE TABLE late (n int, doubled int GENERATED ALWAYS AS (2 * n) STORED); RESET ROLE`))
	// The snapshot does not show these statistics.
	comparison.ReportProgress = func(api.Verification) {
		connectAndExecute(t, server, "SET ROLE app; CREATE STATISTICS IF NOT EXISTS late_sums ON (n + report_user()) FROM late")
	}
	var callCount atomic.Int32
	for _, replica := range append(comparison.Standbys, comparison.Primary) {
		replica.Config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
			if notice.Message == server.User {
				callCount.Add(1)
			}
		}
	}
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Zero(t, callCount.Load())
	require.Empty(t, result.Differences)
	require.EqualValues(t, 3, result.RowCount)
	require.Len(t, result.Skipped, 2)
	for index, name := range []string{"public.indexed_view", "public.late"} {
		require.Equal(t, name, result.Skipped[index].Table)
		require.Contains(t, result.Skipped[index].Detail, "function public.report_user()")
	}
}

func TestAClosedDatabaseIsReportedAsSkipped(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	result, err := newComparison(t, server, connectAndExecute(t, server, "CREATE DATABASE closed ALLOW_CONNECTIONS false")).CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Len(t, result.Skipped, 1)
	require.Equal(t, "closed", result.Skipped[0].Database)
}

// pausedConnection calls pause before it sends a request that contains trigger.
type pausedConnection struct {
	net.Conn
	trigger string
	pause   func()
}

func (c pausedConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(c.trigger)) {
		c.pause()
	}
	return c.Conn.Write(data)
}

func TestASilentStandbyDoesNotDelayASchemaChange(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, "CREATE SCHEMA app; CREATE TABLE app.orders AS SELECT 1 AS n"))
	for _, trigger := range []string{"app.orders", "ROLLBACK TO scan"} {
		paused, resumed, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		pause := sync.OnceFunc(func() { close(paused); <-resumed })
		comparison.Standbys[0].Config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return pausedConnection{connection, trigger, pause}, err
		}
		go func() {
			defer close(finished)
			_, _ = comparison.CompareDatabases(t.Context())
		}()
		<-paused
		_, err := connectAndExecute(t, server, "SET lock_timeout = '10s'").Exec(t.Context(), "BEGIN; LOCK app.orders; COMMIT")
		close(resumed)
		<-finished
		require.NoError(t, err, trigger)
	}
}

func TestTheNameOfTheIndexCheckerCannotChangeBeforeItsCall(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, "CREATE SCHEMA tools; CREATE EXTENSION amcheck SCHEMA tools; CREATE TABLE orders (id int PRIMARY KEY)"))
	owner := connectAndExecute(t, server, "SELECT")
	var results []error
	tryLockingNames := sync.OnceFunc(func() {
		for _, row := range []string{"pg_namespace WHERE nspname = 'tools'", "pg_proc WHERE proname = 'bt_index_check'"} {
			_, err := owner.Exec(t.Context(), "SELECT FROM "+row+" FOR NO KEY UPDATE NOWAIT")
			results = append(results, err)
		}
	})
	comparison.Standbys[0].Config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return pausedConnection{connection, "tools.bt_index_check(", tryLockingNames}, err
	}
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Empty(t, append(result.Skipped, result.Differences...))
	require.Len(t, results, 2)
	for _, err := range results {
		require.ErrorContains(t, err, "55P03")
	}
}
