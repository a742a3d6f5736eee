package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestAFailoverReissuesNoOIDThatAFileOfTheCrashedPrimaryMayHave(t *testing.T) {
	t.Parallel()
	const objectIDBatchSize = 8192
	l := startLabWithTable(t)
	oldPrimary, url := l.WaitForPrimary(t, database), l.GetURL(database, lab.North)
	direct := labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	executeSQL(t, direct, "CHECKPOINT")
	var firstUnloggedOID, tableOID int64
	require.NoError(t, direct.QueryRow(t.Context(), "SELECT next_oid::int8 FROM pg_control_checkpoint()").Scan(&firstUnloggedOID))
	runLabCommand(t, l, "kill", oldPrimary.Name)
	labtest.WaitUntil(t, func() error {
		connection, err := pgx.Connect(t.Context(), url)
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		if _, err := connection.Exec(t.Context(), "CREATE TABLE IF NOT EXISTS later ()"); err != nil {
			return err
		}
		return connection.QueryRow(t.Context(), "SELECT 'later'::regclass::oid::int8").Scan(&tableOID)
	})
	require.GreaterOrEqual(t, tableOID, firstUnloggedOID+objectIDBatchSize)
}
