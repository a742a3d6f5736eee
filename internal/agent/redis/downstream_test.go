package redis

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
)

const interruptionOffset = 64 << 10

// interruptedUpstream calls interrupt once it has delivered interruptionOffset bytes.
type interruptedUpstream struct {
	localUpstream
	net.Conn
	readSize  int
	interrupt func()
}

func (u *interruptedUpstream) Dial(ctx context.Context, isCopy bool) (_ net.Conn, description engine.Description, err error) {
	u.Conn, description, err = u.localUpstream.Dial(ctx, isCopy)
	return u, description, err
}

func (u *interruptedUpstream) Read(buffer []byte) (int, error) {
	size, err := u.Conn.Read(buffer)
	if u.readSize += size; u.readSize > interruptionOffset {
		u.interrupt()
	}
	return size, err
}

func TestCopySurvivesAConfigurationChangeAndGetsItBeforeAnyLaterWrite(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	p.stopFollowing()
	restartServer(t, p.standby)
	require.NoError(t, p.primary.setConfiguration(ctx, map[string]string{"rdbcompression": "no", backlogSizeName: "16kb"}))
	require.NoError(t, p.primary.publishConfiguration(ctx))
	require.NoError(t, p.primary.client.SetRange(ctx, "large", 1<<20, "x").Err())
	require.NoError(t, p.primary.client.ConfigResetStat(ctx).Err())
	copying, changed, followed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	upstream := &interruptedUpstream{localUpstream: localUpstream{primary: p.primary}, interrupt: sync.OnceFunc(func() {
		close(copying)
		<-changed
	})}
	go func() {
		var err error
		// The first connection can be that of the server before its restart.
		for upstream.readSize <= interruptionOffset && ctx.Err() == nil {
			err = errors.Join(err, p.standby.Follow(ctx, upstream))
		}
		followed <- err
	}()
	select {
	case <-copying:
	case err := <-followed:
		require.FailNow(t, "the copy has not begun", err)
	}
	require.NoError(t, p.primary.client.ConfigSet(ctx, "timeout", "300").Err())
	require.NoError(t, p.primary.publishConfiguration(ctx))
	for range 100 {
		require.NoError(t, p.primary.client.Set(ctx, "later", strings.Repeat("x", 64<<10), 0).Err())
	}
	close(changed)
	t.Log("the connection has ended:", <-followed)
	require.Zero(t, p.standby.client.Exists(ctx, "later").Val())

	followPrimary(t, p.standby, p.primary)
	p.writeMarker()
	require.Equal(t, "300", p.standby.client.ConfigGet(ctx, "timeout").Val()["timeout"])
	require.Equal(t, "1", p.primary.client.InfoMap(ctx, "stats").Item("Stats", "sync_full"))
}

func TestACopyIsSparedFromBeforeItsFork(t *testing.T) {
	t.Parallel()
	const reply = "+FULLRESYNC 0123456789abcdef 0\r\n"
	for snapshot, expectedErr := range map[string]error{disklessPrefix + "mark": nil, "$100\r\nREDIS": errOutdatedConfiguration} {
		e := createEngine(t, true, inventory.Replica{Address: "127.0.0.1:1", DataDirectory: t.TempDir()})
		relay := &downstreamRelay{engine: e, downstream: e.Downstreams.Register(false, false, func() { t.Error("the copy is closed") })}
		server, input := io.Pipe()
		go func() {
			// An empty write returns once the relay has handled the reply and reads again.
			_, _ = io.WriteString(input, reply)
			_, _ = input.Write(nil)
			e.closeOutdatedStreams()
			_, _ = io.WriteString(input, snapshot)
			_ = input.Close()
		}()
		var replica strings.Builder
		if err := relay.forwardStream(t.Context(), &replica, server); expectedErr != nil {
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, reply, replica.String())
		} else {
			require.Equal(t, reply+snapshot, replica.String())
		}
		relay.downstream.Unregister()
	}
}
