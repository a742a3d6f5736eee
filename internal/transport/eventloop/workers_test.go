package eventloop

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// startUnmanagedLoop returns a loop whose workers only the test adjusts.
func startUnmanagedLoop(t *testing.T) *Loop {
	home, err := startWorker(&Loop{})
	require.NoError(t, err)
	t.Cleanup(func() {
		home.resizeWorkerPool(0)
		home.stopWorker()
	})
	return &home.Loop
}

func TestNoByteIsLostWhileConnectionsChangeTheirWorker(t *testing.T) {
	const sessionCount, resizeCount = 16, 40
	home := startUnmanagedLoop(t)
	dialed, accepted := connectSockets(t)
	require.NoError(t, accepted.MoveToLoop(home))
	client, _ := serveStreams(dialed, nil)
	serveStreams(accepted, func(c *Conn) {
		c.Distribute()
		echoInput(c)
	})
	var isFinished atomic.Bool
	var sessions errgroup.Group
	echoed := make(chan struct{})
	for index := range sessionCount {
		stream := openStream(t, client)
		if index%2 == 0 {
			var server *Conn
			stream, server = connectSockets(t)
			require.NoError(t, server.MoveToLoop(home))
			server.Distribute()
			go echoInput(server)
		}
		sessions.Go(func() error {
			for number := 0; !isFinished.Load(); number++ {
				expected := bytes.Repeat(fmt.Append(nil, index, number), 1<<rand.IntN(17))
				actual := make([]byte, len(expected))
				_, _ = stream.Write(expected)
				if _, err := io.ReadFull(stream, actual); err != nil || !bytes.Equal(expected, actual) {
					isFinished.Store(true)
					return fmt.Errorf("message %d of session %d has changed or is missing: %w", number, index, err)
				}
				select {
				case echoed <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	result := make(chan error, 1)
	go func() { result <- sessions.Wait() }()
	for range resizeCount {
		home.resizeWorkerPool(rand.IntN(4))
		select {
		case <-echoed:
		case err := <-result:
			require.FailNow(t, "the sessions have ended", "%v", err)
		}
	}
	isFinished.Store(true)
	require.NoError(t, <-result)
}

func TestAFollowerSharesTheThreadOfItsLeader(t *testing.T) {
	home := startUnmanagedLoop(t)
	var leaders, followers [3]*Conn
	for index := range leaders {
		leaders[index], followers[index] = connectSockets(t)
		require.NoError(t, leaders[index].MoveToLoop(home))
		leaders[index].Distribute()
		followers[index].Follow(leaders[index])
	}
	for _, workerCount := range []int{3, 2, 0} {
		home.resizeWorkerPool(workerCount)
		usedLoops := map[*Loop]bool{}
		for index, leader := range leaders {
			require.Same(t, leader.loop.Load(), followers[index].loop.Load())
			usedLoops[leader.loop.Load()] = true
		}
		require.Len(t, usedLoops, max(workerCount, 1))
		require.Equal(t, workerCount == 0, usedLoops[home])
	}
	for index, leader := range leaders {
		require.NoError(t, leader.Close())
		require.NoError(t, followers[index].Close())
	}
	_, memberCount := home.workers.listWorkers()
	require.Zero(t, memberCount)
}

func TestABatchOnAWaitingLoopRunsItsActionsAfterItsWork(t *testing.T) {
	var loop Loop
	var steps []string
	loop.RunBatch(func() {
		loop.RunAfterEvents(func() {
			loop.RunAfterEvents(func() { steps = append(steps, "write") })
			steps = append(steps, "barrier")
		})
		steps = append(steps, "work")
	})
	loop.RunAfterEvents(func() { steps = append(steps, "later") })
	require.Equal(t, []string{"work", "barrier", "write", "later"}, steps)
}
