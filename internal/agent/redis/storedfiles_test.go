package redis

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestEitherFileOfTheStoredConfigurationRestoresTheOther(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	require.NoError(t, p.primary.client.ACLSetUser(t.Context(), "shop", "on", ">pw").Err())
	require.NoError(t, p.primary.publishConfiguration(t.Context()))
	p.stopFollowing()
	p.primary.Reset()
	for _, size := range []int64{-1, 0, 100} {
		for _, path := range []string{p.primary.getCarriedPath(), p.primary.getCarriedPath() + duplicateSuffix} {
			if size < 0 {
				require.NoError(t, os.Remove(path))
			} else {
				require.NoError(t, os.Truncate(path, size))
			}
			require.Contains(t, restartAgent(t, p.primary, nil).carried.get().Users, "shop", "%s with size %d", path, size)
		}
	}
}

func TestNoFailedReadAtTheStartOfAnAgentCountsAsAMissingFile(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	p.stopFollowing()
	p.primary.Reset()
	var refusalCount int
	for index, hasFailed := int64(0), true; hasFailed; index++ {
		hasFailed = runWithFailure(p.primary, index, false, func() {
			e, err := New(p.primary.Config)
			if err != nil {
				refusalCount++
				return
			}
			defer e.Close()
			require.Equal(t, p.primary.carried.get().Users, e.carried.get().Users)
		})
	}
	require.Equal(t, 3, refusalCount, "the configuration, the process ID and the clock")
}

func TestADirectoryThatCannotBeReadIsNotEmpty(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "data[1]")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "log"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "log", "store.manifest"), nil, 0o600))
	e := createEngine(t, false, inventory.Replica{Address: testserver.StartRedis(t).Host + ":20002", DataDirectory: directory})
	for index, hasFailed := int64(0), true; hasFailed; index++ {
		var inspection api.Inspection
		hasFailed = runWithFailure(e, index, false, func() { inspection = e.Inspect(t.Context(), nil) })
		require.Equal(t, hasFailed, len(inspection.Problems) > 0)
		require.Equal(t, !hasFailed, inspection.Server == api.ServerStopped)
		require.NotEqual(t, api.ServerEmpty, inspection.Server)
	}
}
