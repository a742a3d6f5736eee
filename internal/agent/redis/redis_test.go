package redis

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

func createEngine(t *testing.T, isCache bool, replica inventory.Replica) *Engine {
	return createObservedEngine(t, isCache, replica, func() { t.Error("the server has crashed") })
}

func createObservedEngine(t *testing.T, isCache bool, replica inventory.Replica, onCrash func()) *Engine {
	serverPath, err := toolchain.FindRedis()
	require.NoError(t, err)
	process := engine.NewProcess(replica.DataDirectory, filepath.Join(replica.DataDirectory, "engine.log"), onCrash)
	process.SetOwned(true)
	e, err := New(engine.Config{
		Resource: inventory.Resource{Kind: domain.KindRedis, Cache: isCache}, Replica: replica,
		Agent: inventory.Agent{Node: inventory.Node{Name: "agent"}, RedisServerPath: serverPath}, Process: process,
		Downstreams: new(engine.Downstreams), Management: new(engine.ManagementFile),
	})
	require.NoError(t, err)
	t.Cleanup(e.Close)
	e.Downstreams.Admit(true, false)
	return e
}

// localUpstream connects two engines of one site in the test's process.
type localUpstream struct {
	engine.Upstream
	primary *Engine
}

func (localUpstream) ReportStreaming(domain.Position) {}

func (localUpstream) ReportRebuild() {}

func (localUpstream) IsRemote() bool { return false }

func (u localUpstream) Dial(ctx context.Context, _ bool) (net.Conn, engine.Description, error) {
	ctx, cancel := context.WithCancel(ctx)
	downstream := u.primary.Downstreams.Register(false, false, cancel)
	description, err := u.primary.Describe(ctx)
	if err != nil {
		return nil, description, err
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		_ = u.primary.ServeDownstream(ctx, far, downstream)
	}()
	return near, description, nil
}

func (u localUpstream) DialCopy(ctx context.Context, _ engine.CopyPart) (net.Conn, engine.Description, error) {
	description, err := u.primary.Describe(ctx)
	connection, _ := net.Pipe()
	return connection, description, err
}

// startStandby returns an engine that follows primary until stop is called.
func startStandby(t *testing.T, primary *Engine, address string) (standby *Engine, stop func()) {
	standby = createEngine(t, primary.Resource.Cache, inventory.Replica{Address: address, DataDirectory: t.TempDir()})
	return standby, followPrimary(t, standby, primary)
}

func followPrimary(t *testing.T, standby, primary *Engine) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	follower.Go(func() { followRepeatedly(ctx, standby, localUpstream{primary: primary}) })
	stop = func() {
		cancel()
		follower.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestAdoptedPrimaryKeepsItsContentsInItsEpochAndIsDemotedAfterIt(t *testing.T) {
	t.Parallel()
	const epoch = 7
	for name, isCache := range map[string]bool{"cache": true, "data": false} {
		t.Run(name, func(t *testing.T) {
			ctx, server := t.Context(), testserver.StartRedis(t)
			e := createEngine(t, isCache, inventory.Replica{Address: server.Address, DataDirectory: server.Directory})
			e.OnEmptied = func() {}
			require.NoError(t, e.client.Set(ctx, "count", 1, 0).Err())
			require.NoError(t, e.AttachPrimary(ctx))
			startStandby(t, e, server.Host+":20003")
			e.AssumeEpoch(epoch)
			leadContext, endLead := context.WithCancel(ctx)
			require.NoError(t, e.Promote(leadContext, ownership.Goal{Epoch: epoch}))
			_, err := e.WriteMarker(ctx)
			endLead()
			require.NoError(t, err)
			require.EqualValues(t, 2, e.client.Incr(ctx, "count").Val())

			position, err := e.Freeze(ctx)
			require.NoError(t, err)
			require.ErrorContains(t, e.client.Incr(ctx, "count").Err(), "READONLY")
			if !isCache {
				require.EqualValues(t, epoch, position.Timeline)
			}
			require.NoError(t, e.Promote(ctx, ownership.Goal{Epoch: epoch + 1}))
			require.Equal(t, isCache, e.client.DBSize(ctx).Val() == 0, "only a cache is emptied by a failover")
		})
	}
}

func TestSnapshotIsNeverOverwrittenAndBecomesTheDataOfItsPrimary(t *testing.T) {
	t.Parallel()
	ctx, origin, directory := t.Context(), testserver.StartRedis(t), t.TempDir()
	client := goredis.NewClient(&goredis.Options{Addr: origin.Address})
	defer client.Close()
	require.NoError(t, client.Set(ctx, "count", 1, 0).Err())
	require.NoError(t, client.Save(ctx).Err())
	require.NoError(t, os.CopyFS(directory, os.DirFS(origin.Directory)))

	e := createEngine(t, false, inventory.Replica{Address: origin.Host + ":20002", DataDirectory: directory})
	require.ErrorIs(t, e.Follow(ctx, nil), engine.ErrNeedsOperator)

	require.NoError(t, e.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
	startStandby(t, e, origin.Host+":20003")
	_, err := e.WriteMarker(ctx)
	require.NoError(t, err)
	require.NoError(t, e.client.Incr(ctx, "count").Err())
	e.Reset()
	position, err := e.Freeze(ctx)
	require.NoError(t, err)
	require.EqualValues(t, ownership.FirstEpoch, position.Timeline)
	require.Equal(t, "2", e.client.Get(ctx, "count").Val())
}

// followRepeatedly reconnects until ctx ends, as the supervisor does. The first connection can be that of a server before its restart.
func followRepeatedly(ctx context.Context, standby *Engine, upstream engine.Upstream) {
	for clock.Sleep(ctx, startPollDelay) == nil {
		_ = standby.Follow(ctx, upstream)
	}
}
