package pagecheck

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/test/knownbug"
)

// No election can read every page, and damage can follow any pass.
func TestAPageThatIsZeroedAfterAPassGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	site := startSite(t, true)
	var path string
	var rowCount int
	require.NoError(t, site[0].executeSQL(t.Context(), "CREATE TABLE orders AS SELECT 1", "CREATE TABLE filler AS SELECT 1", "INSERT INTO filler SELECT generate_series(1, 200000)"))
	require.NoError(t, errors.Join(site[0].RunCheckpoint(t.Context()), site[0].pool.QueryRow(t.Context(), "SELECT pg_relation_filepath('orders')").Scan(&path)))
	// The filler has evicted the page from the standby's buffers.
	require.NoError(t, errors.Join(site[1].runPass(t.Context()), os.WriteFile(filepath.Join(site[1].GetDataDirectory(), path), make([]byte, pgdata.PageSize), 0o600)))
	require.NoError(t, site[1].executeSQL(t.Context(), "SELECT pg_promote()"))
	err := site[1].pool.QueryRow(t.Context(), "SELECT count(*) FROM orders").Scan(&rowCount)
	knownbug.Expect(t, "L81", err == nil && rowCount == 0, "the promoted replica lacks the row of a page that was zeroed after its pass")
}
