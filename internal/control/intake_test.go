package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestNodeWhoseOTLPAddressIsTakenStillAdvancesWithAWarning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stopControls(north)
	c.stopControls(ridge)
	c.inv.Controls[0].OTLPAddresses = []string{c.linkAddress}
	c.startControls(north)
	c.startControls(ridge)
	result := c.requireOutcome(api.CommandDone, c.newClient(bothSites...), buildAdvance(100))
	require.Contains(t, result.Warnings, "drift was not checked: the plan has no basis, which `siteshift plan` writes")
}
