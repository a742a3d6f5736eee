package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestReportCountsHealthyInstancesWithoutTraffic(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	// Ridge's proxy is not started, so its address refuses connections.
	instances := d.inv.Services[0].Instances
	instances["north"] = append(instances["north"], d.inv.Proxies[1].EgressAddress)
	getReport, _ := d.startControl(newSnapshot(0))
	d.startProxy("north")
	require.Eventually(t, func() bool { return getReport().Instances["orders"] == api.InstanceCount{Total: 2, Healthy: 1} }, testTimeout, pollInterval)
}
