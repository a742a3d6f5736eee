package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestAPlannerCostKeepsItsDigitsWithoutAccessToTheServersMemory(t *testing.T) {
	t.Parallel()
	f := startUnreadableFixture(t, testserver.StartPostgres(t))
	connection := f.connect("SET cpu_tuple_cost = 1000.0001")
	readPlan := func() (plan string) {
		require.NoError(t, connection.QueryRow(t.Context(), "EXPLAIN SELECT generate_series(1, 1000000000)").Scan(&plan))
		return plan
	}
	before := readPlan()
	f.handOff()
	knownbug.Expect(t, "W69", readPlan() != before, "the moved session has a cost that is rounded to six digits")
}
