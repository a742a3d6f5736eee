package gate_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestAPlannerCostKeepsItsDigitsWithoutAccessToTheServersMemory(t *testing.T) {
	t.Parallel()
	f := startUnreadableFixture(t, testserver.StartPostgres(t))
	literal, computed := f.connect("SET cpu_tuple_cost = 1000.0001"), f.connect("SELECT set_config('cpu_tuple_cost', (1000 + 1e-4)::text, false)")
	readPlan := func(connection *pgx.Conn) (plan string) {
		require.NoError(t, connection.QueryRow(t.Context(), "EXPLAIN SELECT generate_series(1, 1000000000)").Scan(&plan))
		return plan
	}
	before := readPlan(literal)
	f.handOff()
	require.Equal(t, before, readPlan(literal))
	knownbug.Expect(t, "W69", readPlan(computed) != before, "the moved session has a computed cost that is rounded to six digits")

	require.NoError(t, f.execute(literal, "SET cpu_tuple_cost = 2000.0002"))
	before = readPlan(literal)
	for range 2 {
		f.handOff()
		require.Equal(t, before, readPlan(literal))
	}
}
