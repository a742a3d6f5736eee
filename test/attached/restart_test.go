package attached

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestReadersOutlastTheGracefulExitOfTheirAgent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL(f.url, createPaymentsSQL, createArchiveSQL)
	f.waitForReadReplica(lab.North)
	idle, busy := labtest.ConnectPostgres(t, f.readOnlyURLs[lab.North]), labtest.ConnectPostgres(t, f.readOnlyURLs[lab.North])
	// The read replica serves them first, and then a voting standby.
	for range 2 {
		var agent string
		require.NoError(t, busy.PgConn().Exec(t.Context(), "BEGIN").Close())
		require.NoError(t, busy.QueryRow(t.Context(), "SELECT current_setting('cluster_name')").Scan(&agent))
		stopped := make(chan error, 1)
		go func() { stopped <- f.lab.StopProcess(t.Context(), agent) }()
		time.Sleep(500 * time.Millisecond)
		commitErr := busy.PgConn().Exec(t.Context(), "COMMIT").Close()
		require.NoError(t, <-stopped)
		require.NoError(t, readReport(t.Context(), idle, lab.North), agent)
		require.NoError(t, commitErr, agent)
		require.NoError(t, readReport(t.Context(), busy, lab.North), agent)
	}
}
