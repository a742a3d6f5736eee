package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugATerminatedDirectCommitIsVisibleBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "synchronous_standby_names=absent", "synchronous_commit=local")
	e := newTestEngine(t, server)
	instancetest.OpenSession(t, e.Instance)("CREATE TABLE public.unsaved ()", "CHECKPOINT")
	writer, err := pgconn.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer writer.Close(t.Context())
	commit := writer.Exec(t.Context(), "SET synchronous_commit = on; INSERT INTO public.unsaved DEFAULT VALUES")
	var connection engine.Connection
	require.Eventually(t, func() bool {
		const query = "SELECT pid, backend_start FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'SyncRep'"
		return e.Pool.QueryRow(t.Context(), query, writer.PID()).Scan(&connection.ID, &connection.StartedAt) == nil
	}, time.Minute, 10*time.Millisecond)
	isVisible := func() bool { return e.Pool.QueryRow(t.Context(), "TABLE public.unsaved").Scan() == nil }
	require.False(t, isVisible())
	require.NoError(t, e.TerminateConnection(t.Context(), connection))
	require.Error(t, commit.Close())
	require.Eventually(t, func() bool {
		return e.Pool.QueryRow(t.Context(), "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)", writer.PID()).Scan() == nil
	}, time.Minute, 10*time.Millisecond)
	knownbug.Expect(t, "D62", isVisible(), "a direct client reads a terminated commit that no standby has")
}
