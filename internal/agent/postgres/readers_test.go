package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestOnlyTheReaderThatBlocksTheReplayIsEnded(t *testing.T) {
	t.Parallel()
	source := testserver.StartPostgres(t, "autovacuum=off")
	runOnSource := instancetest.OpenSession(t, newTestEngine(t, source).Instance)
	runOnSource("CREATE TABLE public.locked ()", "CREATE TABLE public.vacuumed AS SELECT 1 AS id", "CREATE TABLE public.other ()")
	standby := source.StartCopy(t, func(directory string) { copyBaseBackup(t, source, directory, "-R") }, "max_standby_streaming_delay=-1")
	e := newTestEngine(t, standby)
	instancetest.OpenSession(t, e.Instance)
	startReader := func(sql string) *pgx.Conn {
		reader, err := pgx.Connect(t.Context(), standby.URL)
		require.NoError(t, err)
		t.Cleanup(func() { _ = reader.Close(t.Context()) })
		require.NoError(t, reader.PgConn().Exec(t.Context(), sql).Close())
		return reader
	}
	unrelated := startReader("BEGIN; TABLE other")
	for sql, conflict := range map[string][]string{
		"BEGIN; TABLE locked":                           {"TRUNCATE public.locked"},
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT": {"DELETE FROM public.vacuumed", "VACUUM (TRUNCATE false) public.vacuumed"},
	} {
		blocker := startReader(sql)
		runOnSource(conflict...)
		lsn := ""
		require.NoError(t, runOnSource().QueryRow(t.Context(), "SELECT pg_logical_emit_message(true, 'test', '')::text").Scan(&lsn))
		require.Eventually(t, func() bool {
			return e.EndBlockingReaders(t.Context(), nil) == nil && e.Pool.QueryRow(t.Context(), "SELECT WHERE pg_last_wal_replay_lsn() >= $1::text::pg_lsn", lsn).Scan() == nil
		}, time.Minute, 10*time.Millisecond, sql)
		require.Error(t, blocker.Ping(t.Context()), sql)
		require.NoError(t, unrelated.Ping(t.Context()), sql)
	}
}

func TestAReaderThatBlocksTheReplayIsEndedAfterItHasReleasedItsSnapshot(t *testing.T) {
	t.Parallel()
	source := testserver.StartPostgres(t, "autovacuum=off")
	runOnSource := instancetest.OpenSession(t, newTestEngine(t, source).Instance)
	runOnSource("CREATE TABLE public.vacuumed AS SELECT 1 AS id")
	standby := source.StartCopy(t, func(directory string) { copyBaseBackup(t, source, directory, "-R") }, "max_standby_streaming_delay=-1")
	e := newTestEngine(t, standby)
	instancetest.OpenSession(t, e.Instance)
	reader, err := pgx.Connect(t.Context(), standby.URL)
	require.NoError(t, err)
	defer reader.Close(t.Context())
	require.NoError(t, reader.PgConn().Exec(t.Context(), "BEGIN; DECLARE held CURSOR FOR SELECT").Close())
	runOnSource("DELETE FROM public.vacuumed", "VACUUM (TRUNCATE false) public.vacuumed", "SELECT pg_logical_emit_message(true, 'test', '')")
	require.Eventually(t, func() bool {
		return e.Pool.QueryRow(t.Context(), "SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot'").Scan() == nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, reader.PgConn().Exec(t.Context(), "CLOSE held").Close())
	require.Eventually(t, func() bool {
		const query = "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)"
		return e.EndBlockingReaders(t.Context(), nil) == nil && e.Pool.QueryRow(t.Context(), query, reader.PgConn().PID()).Scan() == nil
	}, time.Minute, 10*time.Millisecond)
}
