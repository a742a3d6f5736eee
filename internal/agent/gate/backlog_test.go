package gate

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createQueuedSession(age time.Duration) *session {
	return &session{sessionSignals: sessionSignals{wakeup: make(chan struct{}, 1)}, pendingRequest: pendingRequest{heldSince: time.Now().Add(-age)}}
}

// startFullBacklog returns a gate whose queue has admitted running, each after a second. The host is saturated, except
// for one tick after each store to idleCount.
func startFullBacklog(t *testing.T, idleCount *atomic.Int32) (g *Gate, running []*session) {
	g = New(Config{})
	g.startBacklog(func() int { return maxRunnableCount - int(idleCount.Swap(0)) })
	t.Cleanup(func() { time.Sleep(maxBacklogDuration) })
	synctest.Wait()
	for index := range initialBacklogConcurrency {
		running = append(running, createQueuedSession(time.Second))
		require.True(t, g.backlog.Load().tryAdmitSession(running[index]))
	}
	return g, running
}

func TestBacklogRunsTheOldestRequestsFirstAndNeverWaitsForSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idleCount atomic.Int32
		g, running := startFullBacklog(t, &idleCount)
		queue := g.backlog.Load()
		const waitingCount, replyCount = 20, 5
		oldestFirst := make([]*session, waitingCount)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(waitingCount) {
			oldestFirst[index] = createQueuedSession(time.Duration(waitingCount-index) * time.Millisecond)
			require.False(t, queue.tryAdmitSession(oldestFirst[index]))
		}
		requireAdmitted := func(expectedCount int, reason string) {
			synctest.Wait()
			for index, s := range oldestFirst {
				require.Equal(t, index < expectedCount, len(s.wakeup) == 1, reason)
			}
		}
		for index, answered := range running[:replyCount] {
			queue.releaseSession(answered)
			requireAdmitted(2*(index+1), "a reply frees one slot and adds one")
			require.True(t, queue.tryAdmitSession(oldestFirst[2*index]))
		}
		require.True(t, queue.tryAdmitSession(createQueuedSession(2*maxQueuedAge)))

		idleCount.Store(2)
		time.Sleep(backlogTick)
		requireAdmitted(2*replyCount+2, "an idle core must make room")
		time.Sleep(slowRequestDuration)
		requireAdmitted(waitingCount, "unanswered requests must make room")
		time.Sleep(quietDuration)
		synctest.Wait()
		require.False(t, g.HasBacklog())
	})
}

func TestBacklogBoundsTheConcurrencyForAsLongAsTheServerIsCongested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, running := startFullBacklog(t, new(atomic.Int32))
		queue := g.backlog.Load()
		const latency, roundCount = 200 * time.Millisecond, 100
		for range roundCount {
			time.Sleep(latency)
			for _, answered := range running {
				queue.releaseSession(answered)
			}
			expectedCount := min(2*len(running), maxBacklogConcurrency)
			for running = nil; len(running) < expectedCount; {
				running = append(running, createQueuedSession(0))
				require.True(t, queue.tryAdmitSession(running[len(running)-1]))
			}
		}
		time.Sleep(latency)
		require.False(t, queue.tryAdmitSession(createQueuedSession(0)))
	})
}

func TestAFollowUpRequestDoesNotWaitThroughTheBacklogAgain(t *testing.T) {
	for pause, isFollowUp := range map[time.Duration]bool{followUpInterval / 2: true, followUpInterval: false} {
		synctest.Test(t, func(t *testing.T) {
			g, running := startFullBacklog(t, new(atomic.Int32))
			queue, oldest := g.backlog.Load(), running[0]
			for range 10 {
				require.False(t, queue.tryAdmitSession(createQueuedSession(time.Second/2)))
			}
			queue.releaseSession(oldest)
			time.Sleep(pause)
			oldest.heldSince = time.Time{}
			require.False(t, queue.tryAdmitSession(oldest))
			queue.releaseSession(running[1])
			require.Equal(t, isFollowUp, queue.tryAdmitSession(oldest))
		})
	}
}
