package fault_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const copyDurationPerMiB = 40 * time.Millisecond

var mysqlDataSize = flag.Int("mysql-mib", 2048, "MiB of rows in the scenario mysql/large_data")

// TestMySQLKeepsThePromises runs all its scenarios on one lab.
func TestMySQLKeepsThePromises(t *testing.T) {
	scenarios := selectScenarios(t, []scenario{
		{name: "mysql/kill_host_with_link_cut", isShort: true, prepare: placeBatchAtNorth, run: func(e *experiment) {
			e.injectFault(e.buildCutFault(""))
			e.measureFailover(selectHost)
		}},
		{name: "mysql/cut_link_at_release", isShort: true, prepare: placeBatchAtNorth, run: func(e *experiment) {
			e.runAimedFault(aim{"advance", "release"}, e.buildCutFault(""))
		}},
		{name: "mysql/large_data", prepare: loadMySQLRows, run: func(e *experiment) {
			e.injectFault(e.buildProcessFault(actionWipe, e.listReplicas(database, lab.North)[1]))
			// The copy is paced, and can outlast the wait for a recovery.
			e.keepLoad(time.Duration(*mysqlDataSize) * copyDurationPerMiB)
			e.waitForRecovery()
			e.requireCommand(buildBatchCommand(lab.Ridge))
			e.waitForRecovery()
			e.measureFailover(selectHost)
			e.waitForRecovery()
			e.requireCommand(buildBatchCommand(lab.North))
			e.waitForRecovery()
			require.Contains(e.t, e.MustRunCommand(e.t, "verify", database).Stdout, "with 5 standbys, 0 differences")
		}},
	})
	if *shardIndex != 0 {
		t.Skip("the first shard runs these scenarios")
	}
	if err := labtest.CheckMySQL(t); err != nil {
		t.Skip(err)
	}
	c := startClusterWithEngines(t, "", *redisHoldsData, true)
	for _, s := range scenarios {
		if !t.Run(s.name, func(t *testing.T) { c.requireScenario(t, s) }) {
			return
		}
	}
}

// loadMySQLRows writes mysqlDataSize MiB of random rows through a proxy, in transactions of 1 MiB.
func loadMySQLRows(e *experiment) {
	placeBatchAtNorth(e)
	pool, err := labtest.OpenMySQL(e.GetURL(database, lab.North))
	require.NoError(e.t, err)
	defer pool.Close()
	_, err = pool.ExecContext(e.t.Context(), "CREATE TABLE documents (id bigint PRIMARY KEY, content varbinary(1024))")
	require.NoError(e.t, err)
	for index := range *mysqlDataSize {
		_, err = pool.ExecContext(e.t.Context(), fmt.Sprintf(`INSERT INTO documents WITH RECURSIVE digits (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM digits WHERE n < 31)
			SELECT %d * 1024 + high.n * 32 + low.n, RANDOM_BYTES(1024) FROM digits high, digits low`, index))
		require.NoError(e.t, err)
	}
	e.RequireHealthy(e.t)
}
