package statistics

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// startRestoration returns a server whose database shop has run setup and then lost its counters.
func startRestoration(t *testing.T, setup string) (*Restoration, *pgxpool.Pool) {
	t.Parallel()
	server := testserver.StartPostgres(t, "autovacuum_naptime=1d")
	pool, err := pgxpool.New(t.Context(), server.SocketURL)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	connect := func(ctx context.Context, database string) (*pgx.Conn, error) {
		return pgx.Connect(ctx, server.SocketURL+"&dbname="+database)
	}
	_, err = pool.Exec(t.Context(), "CREATE DATABASE shop")
	require.NoError(t, err)
	shop, err := connect(t.Context(), "shop")
	require.NoError(t, err)
	defer shop.Close(t.Context())
	for _, sql := range []string{setup, "SELECT pg_stat_force_next_flush()", "SELECT pg_stat_reset()"} {
		_, err = shop.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	return &Restoration{Monitor: pool, Connect: connect, IsPaused: func() bool { return false }, PromotedAt: time.Now(), Logger: slog.Default()}, pool
}

func TestCountersReturnExceptWhereAutovacuumIsDisabledOrAnalyzeFails(t *testing.T) {
	restoration, _ := startRestoration(t, `CREATE TABLE "Orders" AS SELECT generate_series(1, 50000) id; DELETE FROM "Orders" WHERE id > 20000;
		CREATE TABLE pinned WITH (autovacuum_enabled = off, fillfactor = 90) AS SELECT generate_series(1, 50000);
		CREATE TABLE empty (id int);
		CREATE FUNCTION invert(int) RETURNS int IMMUTABLE RETURN 1; CREATE TABLE failing AS SELECT generate_series(1, 40000) id; CREATE INDEX ON failing (invert(id));
		CREATE OR REPLACE FUNCTION invert(int) RETURNS int IMMUTABLE RETURN $1 / 0`)
	for _, expected := range []bool{false, true} {
		isComplete, err := restoration.Advance(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, isComplete, "each call has time for one table")
	}
	shop, err := restoration.Connect(t.Context(), "shop")
	require.NoError(t, err)
	defer shop.Close(t.Context())
	var counters []string
	const query = "SELECT array(SELECT concat_ws(' ', c.relname, n_dead_tup, reltuples) FROM pg_stat_user_tables JOIN pg_class c ON oid = relid ORDER BY 1)"
	require.NoError(t, shop.QueryRow(t.Context(), query).Scan(&counters))
	require.Equal(t, []string{"Orders 30000 20000", "empty 0 -1", "failing 0 40000", "pinned 0 -1"}, counters)
}

func TestRestorationYieldsToSchemaChangesAndHandoffs(t *testing.T) {
	restoration, pool := startRestoration(t, `CREATE FUNCTION delay(int) RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE slow AS SELECT generate_series(1, 40000) id; CREATE INDEX ON slow (delay(id));
		CREATE OR REPLACE FUNCTION delay(int) RETURNS int IMMUTABLE RETURN (SELECT $1 FROM pg_sleep(1))`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var isPaused atomic.Bool
	restoration.IsPaused = isPaused.Load
	executeSQL := func(database, sql string) {
		connection, err := restoration.Connect(ctx, database)
		require.NoError(t, err)
		defer connection.Close(ctx)
		_, err = connection.Exec(ctx, sql)
		require.NoError(t, err)
	}
	waitForAnalyze := func(expected bool) {
		require.Eventually(t, func() (isRunning bool) {
			const query = "SELECT EXISTS (SELECT FROM pg_stat_progress_analyze WHERE phase = 'computing statistics')"
			return pool.QueryRow(ctx, query).Scan(&isRunning) == nil && isRunning == expected
		}, time.Minute, 10*time.Millisecond)
	}
	for _, interrupt := range []func(){
		func() { isPaused.Store(true) },
		func() { executeSQL("shop", "ALTER TABLE slow ADD note text") },
		func() {
			executeSQL("shop", "CREATE TABLE other (id int)")
			executeSQL("shop", "CREATE INDEX CONCURRENTLY ON other (id)")
		},
		func() { executeSQL("postgres", "DROP DATABASE shop") },
	} {
		isPaused.Store(false)
		var isComplete bool
		var err error
		var worker sync.WaitGroup
		worker.Go(func() { isComplete, err = restoration.Advance(ctx, time.Hour) })
		waitForAnalyze(true)
		interrupt()
		worker.Wait()
		require.NoError(t, err)
		require.False(t, isComplete)
		waitForAnalyze(false)
	}
}
