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
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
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

func TestAHandoffKeepsAScriptThatWasLoadedDirectly(t *testing.T) {
	t.Parallel()
	const script = "return 1"
	p := startDataPair(t, "")
	require.NoError(t, p.primary.client.ScriptLoad(t.Context(), script).Err())
	p.switchPrimary(ownership.FirstEpoch + 1)
	isLoaded, err := p.primary.client.ScriptExists(t.Context(), session.HashScript(script)).Result()
	require.NoError(t, err)
	knownbug.Expect(t, "D93", !isLoaded[0], "the new primary lacks the script")
}

func TestAHandoffKeepsAScriptThatWasLoadedDirectlyAndCalledThroughTheGate(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	// The second one gets a prefix, and so another digest at the server.
	var calls [][]string
	for _, script := range []string{"return 1", "return #redis.call('SCAN', 0)"} {
		require.NoError(t, p.primary.client.ScriptLoad(t.Context(), script).Err())
		calls = append(calls, []string{"EVALSHA", session.HashScript(script), "0"})
	}
	p.runInSession(1000, append(calls, []string{"SCRIPT", "EXISTS", session.HashScript("never loaded")})...)
	require.NoError(t, p.primary.Preflight(t.Context()))
	p.runInSession(1000, calls...)
	p.switchPrimary(ownership.FirstEpoch + 1)
	if p.primary.client.InfoMap(t.Context(), "server").Item("Server", "valkey_version") == "" {
		knownbug.Expect(t, "D93", !p.primary.client.ScriptExists(t.Context(), calls[0][1]).Val()[0], "Redis has not returned the text of the script")
		return
	}
	require.Equal(t, "2", p.runInSession(1000, calls...).GetText())
}
