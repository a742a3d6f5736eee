package fault_test

import (
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

var (
	isLong           = flag.Bool("long", false, "run the long set")
	seed             = flag.Uint64("seed", 1, "seed of the workload, of the order of aimed faults, and of random faults")
	durationLimit    = flag.Duration("duration", 10*time.Minute, "with -long, the time after which the aimed, random and overlapping tests each start no further scenario")
	scenarioPattern  = flag.String("scenario", "", "run only the scenarios whose names match this regular expression, from the long set")
	maxLabCount      = flag.Int("labs", 3, "greatest number of labs at once")
	shardIndex       = flag.Int("shard", 0, "index, from 0, of the shard to run")
	shardCount       = flag.Int("shards", 1, "number of disjoint shards into which each test divides its selected scenarios")
	redisHoldsData   = flag.Bool("redis-data", false, "make the Redis hold data in every scenario, and check it as a database")
	isMySQL          = flag.Bool("mysql", false, "aim the faults at a MySQL; the scenarios that need PostgreSQL's own features then fail, so select with -run")
	historyDirectory = flag.String("histories", "", "existing directory that receives every scenario's history (default: the lab's logs)")
	operationRate    = flag.Float64("rate", history.DefaultRate, "operations a second on each resource")
)

const (
	// coresPerLab keeps a small machine to one lab.
	coresPerLab = 8
	// maxScenariosPerLab bounds a lab's disk use, which grows by a WAL segment on each replica in each epoch.
	maxScenariosPerLab = 25
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

// scenario is one recorded experiment, which starts and must end on a healthy cluster.
type scenario struct {
	name string
	// isShort puts the scenario into the short set.
	isShort bool
	// rateFactor, unless 0, multiplies the rate of operations in the long set.
	rateFactor float64
	// needsWholeHost runs no other lab beside the scenario. Saturated cores are then its own doing, and excuse no stall.
	needsWholeHost bool
	// prepare, unless nil, runs before the clients start.
	prepare func(*experiment)
	run     func(*experiment)
}

// selectScenarios applies the flags.
func selectScenarios(t *testing.T, scenarios []scenario) []scenario {
	pattern, err := regexp.Compile(*scenarioPattern)
	require.NoError(t, err)
	selected := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !pattern.MatchString(s.name) || !s.isShort && !*isLong && *scenarioPattern == ""
	})
	if len(selected) == 0 {
		t.Skip("no scenario is selected")
	}
	return selected
}

// runScenarios spreads the selected scenarios over several labs, and replaces a lab that has failed or is old.
// In the long set it starts none after timeLimit, unless that is 0.
func runScenarios(t *testing.T, timeLimit time.Duration, scenarios []scenario) {
	require.True(t, 0 <= *shardIndex && *shardIndex < *shardCount, "-shard is %d, expected 0 to %d", *shardIndex, *shardCount-1)
	var selected []scenario
	for index, s := range selectScenarios(t, scenarios) {
		if index%*shardCount == *shardIndex {
			selected = append(selected, s)
		}
	}
	queue, startedAt := make(chan scenario, len(selected)), time.Now()
	for _, s := range selected {
		queue <- s
	}
	close(queue)
	hasTime := func() bool { return !*isLong || timeLimit == 0 || time.Since(startedAt) < timeLimit }
	labCount := min(*maxLabCount, len(selected), max(1, runtime.NumCPU()/coresPerLab))
	if slices.ContainsFunc(selected, func(s scenario) bool { return s.needsWholeHost }) {
		labCount = 1
	}
	var workers sync.WaitGroup
	for index := range labCount {
		workers.Go(func() {
			for hasStarted := true; hasStarted && len(queue) > 0 && hasTime(); {
				hasStarted = false
				t.Run(fmt.Sprintf("lab%d", index+1), func(t *testing.T) {
					c := startCluster(t, "")
					remainingCount := maxScenariosPerLab
					for s := range queue {
						hasStarted, remainingCount = true, remainingCount-1
						if !t.Run(s.name, func(t *testing.T) { c.requireScenario(t, s) }) || !hasTime() || remainingCount == 0 {
							return
						}
					}
				})
			}
		})
	}
	workers.Wait()
	t.Logf("ran %d of %d scenarios with seed %d", len(selected)-len(queue), len(selected), *seed)
}
