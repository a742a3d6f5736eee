package control_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func TestDetachedReplicaFinalizesAStoreThatWasRestoredFromAnEarlierBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.Verify, Basis: ownership.NewRecord(false)})
	node, path := c.inv.Controls[1], filepath.Join(t.TempDir(), "backup")
	backup, err := rpc.BackupStore.Call(t.Context(), c.newClient().API(), node.API.Address, &api.Empty{})
	require.NoError(t, err)
	require.NoError(t, store.WriteBackupFile(path, *backup))

	c.stopControls(north)
	c.stopControls(ridge)
	c.reportsFinalization.Store(true)
	_, err = store.StageRestore(t.Context(), c.inv, identitytest.ForNode(t, c.inv, node.Name), node.Name, path)
	require.NoError(t, err)
	c.startControls(ridge)
	c.waitForStatus(c.newClient(ridge), func(t *assert.CollectT, status *api.Status) {
		assert.True(t, status.IsFinalized)
		assert.EqualValues(t, 100, c.snapshots[ridge].Load().Weights["shop"])
	})
}

func TestProxiesGetTheDeadlineOfARehearsal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator, advance := c.newClient(north), buildAdvance(100)
	for _, advance.Batch = range []string{"shop", "accounts"} {
		c.requireOutcome(api.CommandDone, operator, advance)
	}
	earliest := time.Now().Add(time.Hour)
	requireOutcome := c.startCommand(t.Context(), operator, api.Command{Kind: api.CommandRehearse, Duration: time.Hour})
	require.Eventually(t, func() bool { return c.snapshots[north].Load().IsRefusing }, waitTimeout, pollInterval)
	require.WithinRange(t, c.snapshots[north].Load().RefusalDeadline, earliest, time.Now().Add(time.Hour+2*time.Second))
	c.requireOutcome(api.CommandDone, operator, api.Command{Kind: api.CommandEndRehearsal})
	requireOutcome(api.CommandDone)
}
