package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestTheStatusNamesTheMissingCapacityThatDeclinesTheNextStep(t *testing.T) {
	c := startClusterAt(t, 5)
	require.Empty(t, c.getBatchStatus(north, 0).CapacityProblems)
	c.instanceCounts[ridge] = 0
	reason := c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 20)).Reason
	require.Equal(t, []string{reason}, c.getBatchStatus(north, 0).CapacityProblems)
}

func TestNoBatchNeedsTheLinkAfterATakeover(t *testing.T) {
	c := startClusterAt(t, 5).loseSite()
	require.Contains(t, c.getBatchStatus(ridge, 0).NextAction, "restore the link")
	c.requireTakeover(api.CommandDone, api.Command{Site: north})
	require.Empty(t, c.getBatchStatus(ridge, 0).NextAction)
}
