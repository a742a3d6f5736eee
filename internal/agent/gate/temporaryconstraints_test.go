package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// Like now(), this setting lets a row pass a constraint at its insertion and fail it later.
const exceedsMinimumSQL = "> current_setting('test.minimum')::int"

func TestATemporaryTableMovesWithRowsThatNoLongerPassItsCheck(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	pair := f.connectPair()
	pair.runQuery("SET test.minimum = 0")
	pair.runQuery("CREATE TEMP TABLE tokens (id int CONSTRAINT fresh CHECK (id " + exceedsMinimumSQL + "), note text CONSTRAINT quoted CHECK (note <> '%s''$$'))")
	pair.runQuery("INSERT INTO tokens VALUES (1, 'a')")
	pair.runQuery("SET test.minimum = 5")
	for range 2 {
		require.Empty(t, f.getPrimary().InspectSessions(t.Context(), false))
		f.handOff()
		pair.runQuery("TABLE tokens")
		pair.runQuery("INSERT INTO tokens VALUES (2, 'b')")
		pair.runQuery("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'tokens'::regclass AND conname = 'quoted'")
	}
}

func TestTheDryRunNamesATemporaryTableWithValuesThatNoLongerPassTheirDomain(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE DOMAIN fresh AS int CHECK (VALUE " + exceedsMinimumSQL + ")")
	pair := f.connectPair()
	pair.runQuery("SET test.minimum = 0")
	pair.runQuery("CREATE TEMP TABLE tokens (id fresh)")
	pair.runQuery("INSERT INTO tokens VALUES (1)")
	require.Empty(t, f.getPrimary().InspectSessions(t.Context(), false))
	f.handOff()
	pair.runQuery("TABLE tokens")
	pair.runQuery("SET test.minimum = 5")
	require.Len(t, f.getPrimary().InspectSessions(t.Context(), false), 1)
}
