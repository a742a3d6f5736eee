package seeding

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

func TestASourceReleasesOnlyWALThatIsDurableAtTheReceiver(t *testing.T) {
	t.Parallel()
	server := startSource(t)
	server.switchSegment()
	start, err := server.ReadLog(t.Context())
	require.NoError(t, err)
	var releasedLSN, durableLSN, maxExcess atomic.Int64
	source := Source{DataDirectory: server.GetDataDirectory(), Server: server, ReleaseWAL: func(position domain.Position) {
		maxExcess.Store(max(maxExcess.Load(), int64(position.LSN)-durableLSN.Load()))
		releasedLSN.Store(int64(position.LSN))
	}}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var dial DialFunc = func(_ context.Context, part engine.CopyPart) (net.Conn, engine.Description, error) {
		client, connection := net.Pipe()
		tasks.Go(func() { _ = source.ServeCopy(ctx, connection, part, server) })
		return client, engine.Description{}, nil
	}
	tasks.Go(func() {
		_ = ReceiveSegments(ctx, dial, start.Position, testSegmentSize, func(segment pgdata.Segment, _ []byte) error {
			durableLSN.Store(int64(segment.Start + testSegmentSize))
			return nil
		})
	})
	server.switchSegment()
	require.Eventually(t, func() bool { return releasedLSN.Load() > int64(start.Position.LSN) }, testTimeout, 10*time.Millisecond)
	require.Zero(t, maxExcess.Load())
}

func TestACopyWithMuchWALIsComplete(t *testing.T) {
	t.Parallel()
	source := startSource(t)
	copied := startCopy(source, func(c *copier) {
		c.runCutAttempt(source, 1<<20)
		for range 5 {
			source.switchSegment()
		}
		require.NoError(t, c.runAttempt(source))
		require.Equal(t, 1, c.startCount)
	})
	require.Equal(t, source.describeData(), copied.describeData())
}
