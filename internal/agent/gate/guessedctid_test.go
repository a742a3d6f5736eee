package gate_test

import (
	"testing"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAHandoffRenumbersTheRowsOfATemporaryTable(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	connection := f.connect("CREATE TEMPORARY TABLE numbers (id int)", "INSERT INTO numbers VALUES (1), (2), (3)", "DELETE FROM numbers WHERE id = 1")
	f.handOff()
	results, err := connection.PgConn().Exec(t.Context(), "SELECT max(id) FROM numbers WHERE ctid = '(0,2)'").ReadAll()
	knownbug.Expect(t, "W49", err == nil && string(results[0].Rows[0][0]) == "3", "the ctid of row 2 names row 3")
}
