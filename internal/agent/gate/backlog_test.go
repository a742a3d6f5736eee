package gate

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogRunsTheOldestRequestsFirstAndNeverWaitsForSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createSession := func(age time.Duration) *session {
			proxy, _ := net.Pipe()
			return &session{proxy: proxy, wakeup: make(chan struct{}, 1), heldSince: time.Now().Add(-age)}
		}
		g := New(Config{})
		g.startBacklog()
		queue := g.backlog.Load()
		var running *session
		for range backlogConcurrency {
			running = createSession(0)
			require.True(t, queue.tryAdmitSession(running))
		}
		const waitingCount = 20
		oldestFirst := make([]*session, waitingCount)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(waitingCount) {
			oldestFirst[index] = createSession(time.Duration(waitingCount-index) * time.Millisecond)
			require.False(t, queue.tryAdmitSession(oldestFirst[index]))
		}
		for index, next := range oldestFirst[:waitingCount/2] {
			queue.releaseSession(running)
			require.Len(t, next.wakeup, 1)
			require.True(t, queue.tryAdmitSession(next))
			require.False(t, queue.tryAdmitSession(oldestFirst[index+1]))
			running = next
		}
		require.True(t, queue.tryAdmitSession(createSession(2*maxQueuedAge)))

		time.Sleep(backlogTick)
		synctest.Wait()
		require.True(t, queue.tryAdmitSession(oldestFirst[waitingCount-1]), "unanswered requests must make room")
		time.Sleep(minBacklogDuration)
		require.False(t, g.HasBacklog())
	})
}
