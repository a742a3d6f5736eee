package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/checkpoint"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestConsecutiveHandoffsLetCheckpointsComplete(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	connection := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	// The server's own schedule writes 10 buffers a second, and so would take minutes for these 2,000.
	executeSQL(t, connection, "CREATE TABLE pages WITH (fillfactor = 10) AS SELECT repeat('x', 500) AS padding FROM generate_series(1, 2000)")
	for range checkpoint.MaxPromotionCount {
		l.MustRunCommand(t, "batch", "advance", "orders", "--to", "100", "--skip-analysis")
		executeSQL(t, connection, "UPDATE pages SET padding = padding")
		count, err := checkpoint.Runner{DataDirectory: l.WaitForPrimary(t, database).DataDirectory}.ReadPromotionCount()
		require.NoError(t, err)
		// The target may have missed the source's last checkpoint by one cutover, which adds two promotions to this one.
		require.LessOrEqual(t, count, checkpoint.MaxPromotionCount+2)
		l.MustRunCommand(t, "batch", "rollback", "orders")
		executeSQL(t, connection, "UPDATE pages SET padding = padding")
		l.RequireHealthy(t)
	}
}
