package redis

import (
	"os"
	"path/filepath"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestSnapshotIsNeverOverwrittenAndBecomesTheDataOfItsPrimary(t *testing.T) {
	ctx, origin, directory := t.Context(), testserver.StartRedis(t), t.TempDir()
	client := goredis.NewClient(&goredis.Options{Addr: origin.Address})
	defer client.Close()
	require.NoError(t, client.Set(ctx, "count", 1, 0).Err())
	require.NoError(t, client.Save(ctx).Err())
	require.NoError(t, os.CopyFS(directory, os.DirFS(origin.Directory)))

	serverPath, err := toolchain.FindRedis()
	require.NoError(t, err)
	process := engine.NewProcess(directory, filepath.Join(directory, "engine.log"), func() { t.Error("the server has crashed") })
	process.SetOwned(true)
	e, err := New(engine.Config{
		Resource: inventory.Resource{Kind: domain.KindRedis}, Replica: inventory.Replica{Address: origin.Host + ":20002", DataDirectory: directory},
		Agent: inventory.Agent{Node: inventory.Node{Name: "agent"}, RedisServerPath: serverPath}, Process: process,
	})
	require.NoError(t, err)
	defer e.Close()
	require.ErrorIs(t, e.Follow(ctx, nil), engine.ErrNeedsOperator)

	require.NoError(t, e.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
	_, err = e.WriteMarker(ctx)
	require.NoError(t, err)
	require.NoError(t, e.client.Incr(ctx, "count").Err())
	e.Reset()
	position, err := e.Freeze(ctx)
	require.NoError(t, err)
	require.EqualValues(t, ownership.FirstEpoch, position.Timeline)
	require.Equal(t, "2", e.client.Get(ctx, "count").Val())
}
