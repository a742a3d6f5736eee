package postgres

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestTheFinalTransferOfAnUnloggedTableFlushesARollback(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t, "wal_writer_delay=10s", "autovacuum=off"))
	runSQL := instancetest.OpenSession(t, e.Instance)
	runSQL("CREATE UNLOGGED TABLE public.carts AS SELECT 1 AS id")
	transfer, err := e.Unlogged.PlanTransfer(t.Context(), []string{"postgres"})
	require.NoError(t, err)
	defer transfer.Close()
	discardPages := func(context.Context, *api.UnloggedPages) error { return nil }
	require.NoError(t, transfer.SendChanges(t.Context(), discardPages, false))

	var rollbackLSN string
	require.NoError(t, runSQL("BEGIN", "DELETE FROM public.carts", "ROLLBACK").QueryRow(t.Context(), "SELECT pg_current_wal_insert_lsn()::text").Scan(&rollbackLSN))
	require.NoError(t, transfer.SendChanges(t.Context(), discardPages, true))
	var isFlushed bool
	require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn() >= $1::text::pg_lsn", rollbackLSN).Scan(&isFlushed))
	require.True(t, isFlushed, "a seal within the segment would end the log before the rollback at %s", rollbackLSN)
}
