package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAHandoffRenumbersNoTemporaryRowsWhoseIdentifiersTheSessionMayKnow(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(
		"CREATE FUNCTION find_row() RETURNS tid LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT min(ctid) FROM numbers); END $$",
		"CREATE FUNCTION read_column(name text, OUT value text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I FROM numbers', name) INTO value; END $$",
		"CREATE FUNCTION count_rows(name text, OUT value int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO value; END $$")
	for query, readsIdentifier := range map[string]bool{
		"SELECT ctid FROM numbers WHERE id = 2": true, "SELECT numbers.xmin FROM numbers": true, "SELECT find_row()": true, "SELECT read_column('ctid')": true,
		"DO $$ BEGIN EXECUTE format('ANALYZE %I', 'numbers'); END $$": false,
		"ANALYZE numbers": false, "SELECT count_rows('numbers')": false, "SELECT ctid FROM numbers; TRUNCATE numbers": false,
	} {
		t.Run(query, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect("CREATE TEMPORARY TABLE numbers (id int)", "INSERT INTO numbers VALUES (1), (2), (3)", "DELETE FROM numbers WHERE id = 1")
			f.prepareHandoff(1)
			require.NoError(t, f.execute(connection, query))
			expected := exchangeQuery(connection, "TABLE numbers")
			require.Equal(t, readsIdentifier, len(f.getPrimary().InspectSessions(t.Context(), false)) > 0)
			f.handOff()
			if readsIdentifier {
				requireClosedAtHandoff(t, connection, "ctid")
			} else {
				require.Equal(t, expected, exchangeQuery(connection, "TABLE numbers"))
			}
		})
	}
}
