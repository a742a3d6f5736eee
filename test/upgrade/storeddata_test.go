package upgrade

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// applyToProcesses calls action concurrently for each process that has one of roles.
func applyToProcesses(t *testing.T, processes []lab.Process, action func(context.Context, string) error, roles ...lab.Role) {
	var group errgroup.Group
	for _, process := range processes {
		if slices.Contains(roles, process.Role) {
			group.Go(func() error { return action(t.Context(), process.Name) })
		}
	}
	require.NoError(t, group.Wait())
}

// killProcesses kills the nodes and servers among processes.
func (c cluster) killProcesses(t *testing.T, processes []lab.Process) {
	// Paused agents cannot start an election when the first of them exits.
	applyToProcesses(t, processes, c.PauseProcess, lab.RoleAgent)
	applyToProcesses(t, processes, c.KillProcess, lab.RoleAgent)
	applyToProcesses(t, processes, c.KillProcess, lab.RolePostgres, lab.RoleRedis, lab.RoleMySQL, lab.RoleControl, lab.RoleProxy)
}

func (c cluster) startNodes(t *testing.T, processes []lab.Process) {
	applyToProcesses(t, processes, c.StartProcess, lab.RoleControl, lab.RoleAgent, lab.RoleProxy)
}

// TestAClusterWithAMySQLAndATakeoverIsUpgraded opens the stored data of latestRelease.
func TestTheStoredDataOfEachReleaseOpens(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{firstRelease, secondRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := startReleasedLab(t, commit, lab.SizeSmall)
			c.warmUpPools(t)
			var batches []string
			checkHistory := c.runUnderLoad(t, func() { batches = c.moveBatches(t) })
			moved, seedingCount, processes := c.listMovedResources(t), c.countCopies(t), c.MustGetStatus(t).Processes

			c.killProcesses(t, processes)
			installExecutable(t, labtest.GetExecutable(t), c.executablePath)
			c.startNodes(t, processes)

			require.Equal(t, moved, c.listMovedResources(t))
			checkHistory()
			c.runUnderLoad(t, func() { c.rollBackBatches(t, batches) })
			require.Equal(t, seedingCount, c.countCopies(t), "no replica is copied again")
		})
	}
}
