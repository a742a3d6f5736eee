package compat

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestRedisWithDataKeepsEveryWriteUnlessTheOperatorAcceptsALoss(t *testing.T) {
	const name = cacheName
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		inv.Resources[slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == name })].Cache = false
	}})
	client := connectRedis(t, cluster.GetURL(name, north))
	var count int64
	// increment proves that the resource is writable and has kept every earlier write.
	increment := func() {
		t.Helper()
		labtest.WaitUntil(t, func() error { return client.Ping(t.Context()).Err() })
		count++
		require.Equal(t, count, client.Incr(t.Context(), "count").Val())
	}
	waitForReplicas := func() {
		cluster.RequireHealthy(t)
		for _, process := range cluster.MustGetStatus(t).Processes {
			if process.Resource == name {
				replica := connectRedis(t, process.DirectURL)
				labtest.WaitUntil(t, func() error {
					if actual, err := replica.Get(t.Context(), "count").Int64(); actual != count {
						return errors.Join(fmt.Errorf("%s has count %d, expected %d", process.Name, actual, count), err)
					}
					return nil
				})
			}
		}
	}
	waitForBlocker := func(expected string) {
		t.Helper()
		labtest.WaitUntil(t, func() error {
			var status api.Status
			cluster.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
			resource := status.Resources[slices.IndexFunc(status.Resources, func(resource api.ResourceStatus) bool { return resource.Name == name })]
			if blockers := strings.Join(resource.Blockers, "; "); resource.Primary != "" || !strings.Contains(blockers, expected) {
				return fmt.Errorf("primary is %q and blockers are %q, expected none and %q", resource.Primary, blockers, expected)
			}
			return nil
		})
	}
	failOver := func(expectedExitCode int) {
		t.Helper()
		cluster.RunCommand(t, "resource", "failover", name, "--accept-data-loss").RequireExitCode(t, expectedExitCode)
	}

	t.Log("handoffs under load")
	stepCount := handOffUnderLoad(t, cluster, name, func(int) error { return client.Incr(t.Context(), "count").Err() })
	count += stepCount
	increment()
	failOver(3)

	t.Log("a killed primary restarts with its data, even if it is full")
	primary := cluster.WaitForPrimary(t, name)
	require.NoError(t, cluster.KillProcess(t.Context(), primary.Name))
	increment()
	require.Equal(t, primary.Name, cluster.WaitForPrimary(t, name).Name)
	require.NoError(t, client.ConfigSet(t.Context(), "maxmemory", "1").Err())
	handOffAndBack(t, cluster, name, func() {})
	require.NoError(t, client.ConfigSet(t.Context(), "maxmemory", "0").Err())

	t.Log("an agent that stops passes its primary on")
	waitForReplicas()
	require.NoError(t, cluster.StopProcess(t.Context(), primary.Agent))
	increment()
	require.NoError(t, cluster.StartProcess(t.Context(), primary.Agent))

	t.Log("every replica restarts at once")
	waitForReplicas()
	for _, process := range cluster.MustGetStatus(t).Processes {
		if process.Resource == name {
			require.NoError(t, cluster.KillProcess(t.Context(), process.Name))
		}
	}
	increment()

	t.Log("a primary with an empty disk is neither promoted nor followed")
	waitForReplicas()
	require.NoError(t, cluster.WipeProcess(t.Context(), cluster.WaitForPrimary(t, name).Name))
	waitForBlocker("has come back without all its data")
	cluster.RunCommand(t, "resource", "failover", name).RequireExitCode(t, 2)
	failOver(0)
	increment()

	t.Log("so is a primary with an old disk")
	waitForReplicas()
	primary = cluster.WaitForPrimary(t, name)
	require.NoError(t, cluster.SaveDisk(t.Context(), primary.Name))
	increment()
	readMarker := func() any { return client.FCallRO(t.Context(), "siteshift_marker", nil).Val() }
	previous := fmt.Sprint(readMarker())
	increment()
	require.Eventually(t, func() bool { return fmt.Sprint(readMarker()) != previous }, labtest.Timeout, pollInterval)
	increment()
	waitForReplicas()
	require.NoError(t, cluster.RestoreDisk(t.Context(), primary.Name))
	waitForBlocker("has come back without all its data")
	failOver(0)
	increment()

	t.Log("a dead host is not replaced unasked")
	waitForReplicas()
	primary = cluster.WaitForPrimary(t, name)
	require.NoError(t, cluster.KillProcess(t.Context(), primary.Agent))
	waitForBlocker("needs a promise from [" + primary.Agent + "]; `siteshift resource failover`")
	failOver(0)
	increment()
	require.NoError(t, cluster.StartProcess(t.Context(), primary.Agent))
	waitForReplicas()
}
