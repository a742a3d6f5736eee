package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestTheCommitActionOfOneSessionDoesNotBlockAnother(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	for _, test := range []struct{ definition, creation string }{
		{"", "CREATE LOCAL TEMPORARY TABLE staging (id int) ON COMMIT DELETE ROWS"},
		{"CREATE FUNCTION stage() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE TEMP TABLE staging (id int) ON COMMIT DELETE ROWS; END $$", "SELECT stage()"},
	} {
		t.Run(test.creation, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			f.connectDirectly(test.definition)
			deleting, preserving := f.connectPair(), f.connectPair()
			deleting.runQuery(test.creation)
			preserving.runQuery("CREATE TEMP TABLE staging (id int)")
			for range 2 {
				require.Empty(t, f.getPrimary().InspectSessions(t.Context(), false))
				f.handOff()
				for _, pair := range []sessionPair{deleting, preserving} {
					pair.runQuery("INSERT INTO staging VALUES (1)")
					pair.runQuery("DELETE FROM staging")
				}
			}
		})
	}
}

func TestAStatementKeepsTheTableThatALaterTemporaryOneHides(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	const create = "CREATE TEMP TABLE notes AS SELECT 'temporary' AS note"
	startPostgresFixture(t, server).connectDirectly("CREATE TABLE notes AS SELECT 'permanent' AS note")
	for _, test := range []struct{ definition, creation string }{
		{"", create},
		{"", "ALTER TABLE earlier RENAME TO notes"},
		{"CREATE FUNCTION hide_notes() RETURNS void LANGUAGE plpgsql AS $$ BEGIN " + create + "; END $$", "SELECT hide_notes()"},
	} {
		t.Run(test.creation, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			f.connectDirectly(test.definition)
			protocol, sql, unrelated := f.connectPair(), f.connectPair(), f.connectPair()
			pairs := []sessionPair{protocol, sql, unrelated}
			for _, pair := range pairs {
				// The first temporary table changes the search path, after which the server analyzes every statement again.
				pair.runQuery("CREATE TEMP TABLE earlier (note text)")
			}
			protocol.prepareStatement("read", "TABLE notes")
			sql.runQuery("PREPARE read AS TABLE notes")
			unrelated.prepareStatement("read", "SELECT 1")
			for _, pair := range pairs {
				pair.runQuery(test.creation)
				pair.runStatement("read")
			}
			require.NoError(t, f.drain(testTimeout))
			f.getPrimary().DetachSessions()
			f.getPrimary().Open(f.epoch)
			for _, pair := range pairs {
				pair.runStatement("read")
			}
			require.Len(t, f.getPrimary().InspectSessions(t.Context(), false), 2)
			f.handOff()
			requireClosedAtHandoff(t, protocol.proxied, "hides")
			requireClosedAtHandoff(t, sql.proxied, "hides")
			unrelated.runStatement("read")
		})
	}
}

func TestATemporaryTableWithTheNameOfAStandardViewMoves(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	pair := f.connectPair()
	pair.runQuery("PREPARE earlier AS SELECT; CREATE TEMP TABLE parameters (id int); PREPARE later AS TABLE parameters")
	f.handOff()
	pair.runQuery("EXECUTE later")
}
