package gate

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// backlogTick is the period after which an unanswered request stops counting as running.
	backlogTick = 50 * time.Millisecond
	// The queue ends at its first empty tick after minBacklogDuration, by when the redirected sessions
	// have arrived, and at the latest after maxBacklogDuration.
	minBacklogDuration = 500 * time.Millisecond
	maxBacklogDuration = 2 * time.Second
	// maxQueuedAge keeps the queue from taking a request that was held for long past the stall limit.
	maxQueuedAge = time.Second
)

// backlogConcurrency keeps every core busy while most transactions wait for their commit.
var backlogConcurrency = max(64, 4*runtime.NumCPU())

// backlogQueue starts the transactions that a hold has collected, oldest first and a limited number at a
// time. A thousand runnable server processes would starve the WAL senders that their commits wait for.
type backlogQueue struct {
	mutex sync.Mutex
	// running maps a session to the admission of its unanswered request.
	running map[*session]time.Time
	// waiting is sorted by heldSince, and isWaiting indexes it.
	waiting   []queuedSession
	isWaiting map[*session]bool
	// extraCount raises the concurrency while requests are slow, since those need little of a core.
	extraCount int
	hasEnded   bool
}

type queuedSession struct {
	session   *session
	heldSince time.Time
}

// HasBacklog reports whether the gate holds transactions, or is still working off those of its last hold.
func (g *Gate) HasBacklog() bool {
	return g.status.Load().mode == modeHolding || g.backlog.Load() != nil
}

func (g *Gate) startBacklog() {
	queue := &backlogQueue{running: map[*session]time.Time{}, isWaiting: map[*session]bool{}}
	g.backlog.Store(queue)
	go func() {
		defer g.backlog.CompareAndSwap(queue, nil)
		for startedAt := time.Now(); queue.advanceTime(time.Since(startedAt)); {
			time.Sleep(backlogTick)
		}
	}()
}

// advanceTime reports whether the queue goes on.
func (q *backlogQueue) advanceTime(age time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasEnded = age >= maxBacklogDuration || age >= minBacklogDuration && len(q.waiting) == 0
	for s, admittedAt := range q.running {
		if time.Since(admittedAt) >= backlogTick {
			delete(q.running, s)
			q.extraCount++
		}
	}
	q.admitWaitingLocked()
	return !q.hasEnded
}

func (q *backlogQueue) hasRoomLocked() bool {
	return q.hasEnded || len(q.running) < backlogConcurrency+q.extraCount
}

func (q *backlogQueue) admitWaitingLocked() {
	for ; len(q.waiting) > 0 && q.hasRoomLocked(); q.waiting = q.waiting[1:] {
		s := q.waiting[0].session
		delete(q.isWaiting, s)
		q.running[s] = time.Now()
		s.wakeUp()
	}
}

// tryAdmitSession reports whether s may start a transaction, and otherwise wakes it once it may. The
// receiver may be nil.
func (q *backlogQueue) tryAdmitSession(s *session) bool {
	if q == nil {
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	heldSince := cmp.Or(s.heldSince, now)
	if q.isWaiting[s] {
		return false
	}
	if _, isAdmitted := q.running[s]; isAdmitted || q.hasRoomLocked() || now.Sub(heldSince) > maxQueuedAge {
		q.running[s] = now
		return true
	}
	index, _ := slices.BinarySearchFunc(q.waiting, heldSince, func(queued queuedSession, at time.Time) int { return queued.heldSince.Compare(at) })
	q.waiting, q.isWaiting[s] = slices.Insert(q.waiting, index, queuedSession{s, heldSince}), true
	return false
}

// releaseSession follows a reply to s. The receiver may be nil.
func (q *backlogQueue) releaseSession(s *session) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, isRunning := q.running[s]; isRunning {
		delete(q.running, s)
		q.extraCount = max(q.extraCount-1, 0)
		q.admitWaitingLocked()
	}
}
