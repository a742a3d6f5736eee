package redis

import (
	"context"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// remoteUpstream connects a follower's primary to the owner's.
type remoteUpstream struct {
	localUpstream
	// isSlow delivers the stream one byte at a time.
	isSlow atomic.Bool
}

type slowConnection struct {
	net.Conn
	isSlow *atomic.Bool
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	if c.isSlow.Load() {
		return io.LimitReader(c.Conn, 1).Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (u *remoteUpstream) Dial(ctx context.Context, _ bool) (net.Conn, engine.Description, error) {
	ctx, cancel := context.WithCancel(ctx)
	downstream := u.primary.Downstreams.Register(true, false, cancel)
	description, err := u.primary.Describe(ctx)
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		_ = u.primary.ServeDownstream(ctx, far, downstream)
	}()
	return slowConnection{near, &u.isSlow}, description, err
}

func (p *dataPair) startFollower() (*Engine, *remoteUpstream) {
	p.primary.Downstreams.Admit(true, true)
	follower := createEngine(p.T, false, inventory.Replica{Address: p.host + ":20004", DataDirectory: p.TempDir()})
	upstream := &remoteUpstream{localUpstream: localUpstream{primary: p.primary}}
	var task sync.WaitGroup
	p.Cleanup(task.Wait)
	task.Go(func() { followRepeatedly(p.Context(), follower, upstream) })
	awaitValue(p.T, follower, "first")
	return follower, upstream
}

func TestTheOtherSiteReceivesOnlySavedWrites(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	follower, _ := p.startFollower()
	p.stopFollowing()
	require.NoError(t, p.primary.client.Set(t.Context(), "key", "unsaved", 0).Err())
	require.Never(t, func() bool { return follower.client.Get(t.Context(), "key").Val() == "unsaved" }, ownership.LeaseDuration, startPollDelay)
	followPrimary(t, p.standby, p.primary)
	awaitValue(t, follower, "unsaved")
}

func TestOnlyAStandbyThatAwaitsTheRestOfACommandReportsPartialProgress(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	follower, upstream := p.startFollower()
	isReceiving := func() bool {
		progress, err := follower.ReadProgress(t.Context())
		return err == nil && progress.PartialLSN != 0
	}
	readOffset := func(e *Engine, name string) int {
		offset, _ := strconv.Atoi(e.client.InfoMap(t.Context(), "replication").Item("Replication", name))
		return offset
	}
	require.NoError(t, follower.client.Do(t.Context(), "CLIENT", "PAUSE", sealDuration.Milliseconds(), "WRITE").Err())
	p.saveValue("second")
	require.Eventually(t, func() bool {
		return readOffset(follower, "slave_read_repl_offset") >= readOffset(p.primary, "master_repl_offset")
	}, testTimeout, startPollDelay)
	require.Less(t, readOffset(follower, "slave_repl_offset"), readOffset(follower, "slave_read_repl_offset"))
	for range 3 {
		require.False(t, isReceiving(), "the server is paused")
	}
	require.NoError(t, follower.client.ClientUnpause(t.Context()).Err())
	upstream.isSlow.Store(true)
	p.saveValue(strings.Repeat("v", 16<<20))
	require.Eventually(t, isReceiving, testTimeout, startPollDelay)
}
