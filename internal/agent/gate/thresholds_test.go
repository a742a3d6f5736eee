package gate_test

import (
	"slices"
	"testing"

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
		"SET pg_trgm.similarity_threshold = 0.3000001; RESET ALL",
		"SET pg_trgm.similarity_threshold = 0.5000001; SELECT set_limit(0.5)",
		"BEGIN; SET pg_trgm.similarity_threshold = 0.5; COMMIT; BEGIN; SET pg_trgm.similarity_threshold = 0.5000001; ROLLBACK",
		"RESET pg_trgm.similarity_threshold; SET pg_trgm.similarity_threshold = 0.6666666666666666 /* shop */",
	} {
		pair := f.connectPair()
		pair.runQuery(assignment + "; " + compare)
		pairs = append(pairs, pair)
	}
	computed := f.connect("SELECT set_limit(2 / 3.0)")
	for handoffCount := range 3 {
		require.Len(t, f.getPrimary().InspectSessions(t.Context(), false), 1-min(1, handoffCount))
		f.handOff()
		for _, pair := range pairs {
			pair.runQuery(compare)
		}
	}
	requireClosedAtHandoff(t, computed, "pg_trgm.similarity_threshold")

	hidden := f.connectPair()
	hidden.runQuery("SELECT set_limit(0.5000001)")
	f.handOff()
	expected, actual := exchangeQuery(hidden.direct, compare), exchangeQuery(hidden.proxied, compare)
	rounded := exchangeQuery(f.connectDirectly("SELECT set_limit(0.5)"), compare)
	require.NotEqual(t, expected, rounded)
	knownbug.Expect(t, "W53", slices.Equal(rounded, actual), "a computed threshold that rounds to fewer than six digits is rounded")
}
