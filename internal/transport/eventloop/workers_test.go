package eventloop

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// startUnmanagedLoop returns a loop whose workers only the test adjusts.
func startUnmanagedLoop(t *testing.T) *Loop {
	home, err := startWorker(&Loop{})
	require.NoError(t, err)
	home.home = nil
	t.Cleanup(func() {
		home.resizeWorkerPool(0)
		home.stopWorker()
	})
	return &home.Loop
}

// longTestTimeout covers many changes of GOMAXPROCS, each of which waits for every thread of a starved process.
const longTestTimeout = 5 * testTimeout

func connectLongLivedSockets(t *testing.T) (dialed, accepted *Conn) {
	dialed, accepted = connectSockets(t)
	require.NoError(t, errors.Join(dialed.SetDeadline(time.Time{}), accepted.SetDeadline(time.Time{})))
	return dialed, accepted
}

func TestNoByteIsLostWhileConnectionsChangeTheirWorker(t *testing.T) {
	const sessionCount, resizeCount = 24, 24
	home := startUnmanagedLoop(t)
	var clients [2]*Multiplexer
	for index := range clients {
		dialed, accepted := connectLongLivedSockets(t)
		require.NoError(t, accepted.MoveToLoop(home))
		if index > 0 {
			accepted.Distribute()
		}
		clients[index], _ = serveStreams(dialed, nil)
		serveStreams(accepted, func(c *Conn) {
			c.Distribute()
			echoInput(c)
		})
	}
	var isFinished atomic.Bool
	var sessions errgroup.Group
	echoed := make(chan struct{})
	for index := range sessionCount {
		stream := openStream(t, clients[index%len(clients)])
		if index%5 == 0 {
			var server *Conn
			stream, server = connectLongLivedSockets(t)
			require.NoError(t, server.MoveToLoop(home))
			server.Distribute()
			go echoInput(server)
		}
		require.NoError(t, stream.SetDeadline(time.Now().Add(longTestTimeout)))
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

func TestAWaitingWorkerDoesNotStallTheCollectorOnOneCPU(t *testing.T) {
	const childVariable = "SITESHIFT_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		startUnmanagedLoop(t).resizeWorkerPool(2)
		for range 20 {
			runtime.GC()
		}
		return
	}
	// The child inherits the affinity of this thread, which ends with the test.
	runtime.LockOSThread()
	var allowed, single unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; single.Count() == 0; index++ {
		if allowed.IsSet(index) {
			single.Set(index)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &single))
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
