// Package eventloop forwards bytes between many connections with no goroutine switch, and with one
// system call for all the streams that share a connection. A Conn is an ordinary net.Conn to blocking
// code, such as a handshake or a login, except that Write buffers instead of blocking. For the steady
// state, its goroutine calls Reader.Consume and sleeps, while an epoll loop runs its handler.
//
// The number of threads follows the load. All loops share one at first. A busy loop gets its own (threads.go), and
// if that is not enough, workers take over the connections of its sessions (workers.go).
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	maxLoopCount  = 8
	maxEventCount = 128
	// maxDeferredPassCount covers a barrier, its replies and their write. Actions from other threads must not keep a loop from its events.
	maxDeferredPassCount = 4
)

var (
	loops          = createLoops(min(max(runtime.GOMAXPROCS(0)/2, 1), maxLoopCount))
	selectionCount atomic.Uint32
	// resourceLoops maps the name of a resource to its *Loop.
	resourceLoops sync.Map
)

// Loop dispatches the events of its sockets on one thread at a time.
type Loop struct {
	index int32
	// busyPollEnd is the uptime until which a stream expects data.
	busyPollEnd atomic.Int64
	// busyTime sums the loads of the rounds on a dedicated thread. messageCount counts the data frames of the loop's streams.
	busyTime, messageCount atomic.Int64
	// hasQueuedWork lets a polling thread check deferred and postponed without the mutex.
	hasQueuedWork atomic.Bool
	workers       workerPool
	// home is the loop that a worker works for.
	home *Loop

	mutex sync.Mutex
	// poller watches the sockets. It is nil before the first one.
	poller  *poller
	sockets map[int32]*socket
	// isAwake is set while the thread will run deferred without a further event.
	isAwake bool
	// batchCount is the number of running calls of RunBatch.
	batchCount int
	// wakeUp is set for a running worker.
	wakeUp func()
	// running is the previous value of deferred, which only the thread uses.
	deferred, running []func()
	postponed         []*Reader
}

func createLoops(count int) []Loop {
	created := make([]Loop, count)
	for index := range created {
		created[index].index, created[index].sockets = int32(index), map[int32]*socket{}
	}
	return created
}

// SelectLoop returns each of the process's loops in turn. Connections that forward to each other work on
// any loops, but only those on one loop share system calls.
func SelectLoop() *Loop { return &loops[selectionCount.Add(1)%uint32(len(loops))] }

// GetResourceLoop returns the loop that all connections of resource share in this process.
func GetResourceLoop(resource string) *Loop {
	loop, found := resourceLoops.Load(resource)
	if !found {
		loop, _ = resourceLoops.LoadOrStore(resource, SelectLoop())
	}
	return loop.(*Loop)
}

func (l *Loop) dispatchEvents(events []unix.EpollEvent) {
	var ready [maxEventCount]*socket
	l.mutex.Lock()
	postponed := l.postponed
	l.isAwake, l.postponed = true, nil
	for index, event := range events {
		ready[index] = l.sockets[event.Fd]
	}
	l.mutex.Unlock()
	for index, event := range events {
		if ready[index] != nil {
			ready[index].handleEvents(event.Events)
		}
	}
	for _, reader := range postponed {
		reader.isPostponed.Store(false)
		reader.Resume()
	}
}

// postponeReader resumes reader after the next events, unless the loop is waiting for some.
func (l *Loop) postponeReader(reader *Reader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAwake && !reader.isPostponed.Swap(true) {
		l.postponed = append(l.postponed, reader)
		l.hasQueuedWork.Store(true)
	}
}

// RunAfterEvents calls action once the loop has dispatched its current events, so that one call can
// serve them all. If the loop is waiting, the caller runs action at once. action must not block.
func (l *Loop) RunAfterEvents(action func()) {
	if !l.deferAction(action) {
		action()
	}
}

// RunBatch calls work, whose calls of RunAfterEvents are batched even if the loop is waiting. The caller then runs those
// actions after work, so it must hold no mutex.
func (l *Loop) RunBatch(work func()) {
	l.mutex.Lock()
	l.batchCount++
	l.mutex.Unlock()
	work()
	for passCount, isLast := 1, false; !isLast; passCount++ {
		var actions []func()
		l.mutex.Lock()
		if !l.isAwake {
			actions, l.deferred = l.deferred, nil
		}
		if isLast = len(actions) == 0 || passCount == maxDeferredPassCount; isLast {
			l.batchCount--
		}
		l.mutex.Unlock()
		for _, action := range actions {
			action()
		}
	}
}

// deferAction does nothing if the loop is waiting, unless it is a worker, which it wakes.
func (l *Loop) deferAction(action func()) (isDeferred bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isAwake && l.batchCount == 0 {
		if l.wakeUp == nil {
			return false
		}
		l.isAwake = true
		l.wakeUp()
	}
	l.deferred = append(l.deferred, action)
	l.hasQueuedWork.Store(true)
	return true
}

// runDeferred runs the deferred actions, and then those that were deferred meanwhile, up to maxPassCount times.
func (l *Loop) runDeferred(maxPassCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; len(l.deferred) > 0 && maxPassCount > 0; maxPassCount-- {
		l.running, l.deferred = l.deferred, l.running[:0]
		l.mutex.Unlock()
		for _, action := range l.running {
			action()
		}
		clear(l.running)
		l.mutex.Lock()
	}
	l.hasQueuedWork.Store(len(l.deferred)+len(l.postponed) > 0)
}

// beginWait reports whether the thread may sleep, which it may not with queued work.
func (l *Loop) beginWait() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAwake = len(l.deferred)+len(l.postponed) > 0
	return !l.isAwake
}

// runEvents is one round of the loop. It leaves the loop awake.
func (l *Loop) runEvents(events []unix.EpollEvent) {
	l.dispatchEvents(events)
	l.runDeferred(maxDeferredPassCount)
}

func (l *Loop) addSocket(s *socket) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.poller == nil {
		l.poller, err = startSharedThread()
	}
	if err != nil {
		return err
	}
	l.sockets[int32(s.descriptor)] = s
	return l.poller.watchSocket(s, l)
}

// removeSocket is needed also before a close, since another process may hold a duplicate of the socket.
func (l *Loop) removeSocket(s *socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.poller != nil {
		l.poller.unwatchSocket(s)
	}
	delete(l.sockets, int32(s.descriptor))
}

// moveToPoller must run between two rounds of the current poller. No event is lost, since next reports the state of each socket anew.
func (l *Loop) moveToPoller(next *poller) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.sockets {
		l.poller.unwatchSocket(s)
		if next.watchSocket(s, l) != nil {
			go s.conn.Close()
		}
	}
	l.poller = next
}
