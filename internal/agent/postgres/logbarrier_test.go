package postgres

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestSavingTheWholeLogCoversTheSequenceRecordsOfOpenAndAbortedTransactions(t *testing.T) {
	t.Parallel()
	f := startBarrierFixture(t)
	executeSQL(t, f.client, "CREATE SEQUENCE first; CREATE SEQUENCE second")
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	for _, statement := range []string{"BEGIN; SELECT nextval('first'); ROLLBACK", "BEGIN; SELECT nextval('second')"} {
		f.acknowledgeWAL()
		executeSQL(t, f.client, statement)
		var end domain.LSN
		require.NoError(t, f.client.QueryRow(t.Context(), "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&end))
		require.ErrorIs(t, f.engine.SaveWholeLog(expired), context.Canceled, statement)
		require.GreaterOrEqual(t, readFlushLSN(t, f.client), end, statement)
	}
	f.standby.Acknowledge(1 << 62)
	require.NoError(t, f.engine.SaveWholeLog(expired))
}
