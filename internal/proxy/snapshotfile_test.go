package proxy

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestRoutingVersionIsSavedAtOnceAndInstancesAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newSnapshotStore(t.TempDir())
		buildSnapshot := func(version uint64, port int) api.Snapshot {
			return api.Snapshot{RoutingVersion: version, Instances: map[string][]string{"orders": {fmt.Sprint("host:", port)}}}
		}
		requireSaved := func(expected api.Snapshot) {
			t.Helper()
			loaded, err := store.loadSnapshot()
			require.NoError(t, err)
			require.Equal(t, expected, loaded)
		}
		// An earlier build kept the instances in the same file.
		require.NoError(t, store.writeFile(snapshotFileName, buildSnapshot(1, 0)))
		requireSaved(buildSnapshot(1, 0))
		for port := range 10 {
			require.NoError(t, store.saveSnapshot(buildSnapshot(1, port)))
			requireSaved(buildSnapshot(1, port))
		}
		large := buildSnapshot(1, 0)
		large.Instances["orders"] = []string{strings.Repeat("x", maxWriteBurst)}
		require.NoError(t, store.saveSnapshot(large))
		require.NoError(t, store.saveSnapshot(buildSnapshot(2, 10)))
		large.RoutingVersion = 2
		requireSaved(large)
		time.Sleep(time.Second)
		require.NoError(t, store.saveSnapshot(buildSnapshot(2, 10)))
		requireSaved(buildSnapshot(2, 10))
	})
}
