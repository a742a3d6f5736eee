package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (l *Loop) isOnSharedThread() bool {
	shared, _ := startSharedThread()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.poller == shared
}

func TestABusyLoopLeavesTheSharedThreadUntilItIsIdle(t *testing.T) {
	dialed, accepted := connectSockets(t)
	require.NoError(t, accepted.MoveToLoop(&loops[0]))
	shared, err := startSharedThread()
	require.NoError(t, err)
	var load atomic.Int64
	load.Store(int64(time.Hour))
	reader := NewReader(accepted)
	go func() {
		_ = reader.Consume(func() Action {
			loops[0].deferAction(func() {
				// Real work would depend on the share of a CPU that the test gets.
				if loops[0].isOnSharedThread() {
					shared.busyTimes[0] += time.Duration(load.Load())
				}
			})
			_, _ = accepted.Write(reader.Bytes())
			reader.Discard(reader.Buffered())
			return ReadMore
		})
	}()
	// The socket's deadline limits both waits.
	for loops[0].isOnSharedThread() {
		requireEcho(t, dialed)
	}
	load.Store(0)
	for !loops[0].isOnSharedThread() {
		requireEcho(t, dialed)
		time.Sleep(sharedWindow)
	}
	requireEcho(t, dialed)
}
