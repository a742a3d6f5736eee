package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func startRejoiningCluster(t *testing.T) *modelCluster {
	c := startClusterAt(t, 100)
	require.False(t, c.getBatchStatus(north, 0).IsRejoining)
	c.editObservation = editReplicas(func(replica *api.ReplicaStatus) {
		replica.Healthy = replica.Site == ridge
	})
	return c
}

func TestBatchIsRejoiningOnlyShortlyAfterACutoverWithNoOtherObstacle(t *testing.T) {
	for name, arrange := range map[string]func(c *modelCluster){
		"rejoinPeriod has ended":      func(c *modelCluster) { c.runFor(rejoinPeriod) },
		"north has too few instances": func(c *modelCluster) { c.instanceCounts[north] = 4 },
		"the link is cut":             func(c *modelCluster) { c.isCut = true },
		"a replica is being copied": func(c *modelCluster) {
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) {
				replica.Healthy, replica.Copies = replica.Site == ridge, []api.CopyStatus{{}}
			})
		},
		"the primary is not writable": func(c *modelCluster) {
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Healthy, replica.Writable = false, false })
		},
	} {
		c := startRejoiningCluster(t)
		c.runFor(time.Second)
		status := c.getBatchStatus(north, 0)
		require.Equal(t, []bool{true, false}, []bool{status.IsRejoining, status.IsReversible})
		arrange(c)
		c.runFor(3 * time.Second)
		status = c.getBatchStatus(north, 0)
		require.Equal(t, []bool{false, false}, []bool{status.IsRejoining, status.IsReversible}, name)
	}
}
