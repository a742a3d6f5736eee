package gate_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestASimilarityThresholdKeepsItsDigitsOrClosesTheSession(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE EXTENSION pg_trgm")
	const compare = "SELECT 'red bus' % 'red bus fan', show_limit()"
	var pairs []sessionPair
	for _, assignment := range []string{
		"SET pg_trgm.similarity_threshold = 0.6666666666666666", "SET pg_trgm.similarity_threshold TO '0.5000001'", "SET pg_trgm.similarity_threshold = 0.666667",
		"SELECT set_config('pg_trgm.similarity_threshold', '0.6666666666666666', false)", "SELECT set_limit(0.25)",
		"SET pg_trgm.similarity_threshold = 0.3000001; RESET ALL", "SELECT set_limit(0.4)", "SELECT set_config('pg_trgm.similarity_threshold', (0.1 + 0.6)::text, false)",
		"SET pg_trgm.similarity_threshold = 0.5000001; SELECT set_limit(0.5)",
		"BEGIN; SET pg_trgm.similarity_threshold = 0.5; COMMIT; BEGIN; SET pg_trgm.similarity_threshold = 0.5000001; ROLLBACK",
		"RESET pg_trgm.similarity_threshold; SET pg_trgm.similarity_threshold = 0.6666666666666666 /* shop */",
	} {
		pair := f.connectPair()
		pair.runQuery(assignment + "; " + compare)
		pairs = append(pairs, pair)
	}
	computed := []*pgx.Conn{
		f.connect("SELECT set_limit(2 / 3.0)"), f.connect("SELECT set_limit(0.5000001)"),
		f.connect("SET extra_float_digits = 0", "SELECT set_config('pg_trgm.similarity_threshold', (0.5 + 1e-7)::text, false)", compare),
	}
	for handoffCount := range 3 {
		require.Len(t, f.getPrimary().InspectSessions(t.Context(), false), len(computed)*(1-min(1, handoffCount)))
		f.handOff()
		for _, pair := range pairs {
			pair.runQuery(compare)
		}
	}
	for _, connection := range computed {
		requireClosedAtHandoff(t, connection, "pg_trgm.similarity_threshold")
	}

	hidden := f.connectPair()
	hidden.runQuery("SELECT set_config('pg_trgm.similarity_threshold', (0.5 + 1e-9)::text, false); " + compare)
	f.handOff()
	const compareHalf = "SELECT 'abc' % 'abc xyz'"
	expected, actual := exchangeQuery(hidden.direct, compareHalf), exchangeQuery(hidden.proxied, compareHalf)
	rounded := exchangeQuery(f.connectDirectly("SELECT set_limit(0.5)"), compareHalf)
	require.NotEqual(t, expected, rounded)
	knownbug.Expect(t, "W53", slices.Equal(rounded, actual), "a computed threshold that rounds to fewer than six digits is rounded")
}
