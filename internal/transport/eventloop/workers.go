package eventloop

import (
	"cmp"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/processors"
)

// Most of a loop's time goes into the system calls of its sessions' own sockets, and into waking their readers. Workers take
// those sockets and the sessions' handlers over. The loop keeps what gains from batching: the shared connections, and whatever
// calls RunAfterEvents. No peer can tell, and an idle loop has no worker. See journal/database-workers.md.

// maxFollowingStreamCount is the number of streams that share the worker of a distributed multiplexer, which saves them two changes of thread.
const maxFollowingStreamCount = 9

// affinity selects the worker of a connection. The zero value is that of one which stays on its loop.
type affinity struct {
	home *Loop
	key  uint32
}

// workerPool belongs to one of the process's loops. Its mutex follows that of a Conn.
type workerPool struct {
	lastKey atomic.Uint32

	mutex   sync.Mutex
	workers []*worker
	// members holds the open connections whose affinity names the loop.
	members map[*Conn]struct{}
}

// worker is a loop with a dedicated thread, which another thread can wake.
type worker struct {
	Loop
	isStopping atomic.Bool
}

// Distribute lets a worker of the loop of c serve c, whenever that loop has workers. They take their connections in turn.
// A stream whose other end is in this process follows that, and one of few follows its multiplexer's socket. MoveToLoop undoes each.
func (c *Conn) Distribute() {
	if peer := c.findLocalPeer(); peer != nil {
		c.Follow(peer)
	} else if s, isStream := c.transport.(*stream); isStream && s.multiplexer.CountStreams() <= maxFollowingStreamCount {
		c.Follow(s.multiplexer.socket)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.affinity.home == nil {
		home := cmp.Or(c.loop.Load().home, c.loop.Load())
		c.setAffinityLocked(affinity{home, home.workers.lastKey.Add(1)})
		c.applyAffinityLocked()
	}
}

// Follow keeps c on the same thread as leader, to which it forwards. It does nothing unless leader is distributed.
func (c *Conn) Follow(leader *Conn) {
	leader.mutex.Lock()
	followed := leader.affinity
	leader.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if followed.home != nil {
		c.setAffinityLocked(followed)
		c.applyAffinityLocked()
	}
}

func (c *Conn) setAffinityLocked(next affinity) {
	if previous := c.affinity.home; previous != nil {
		previous.workers.setMember(c, false)
	}
	c.affinity = affinity{}
	if next.home != nil && !c.isClosed {
		c.affinity = next
		next.home.workers.setMember(c, true)
	}
}

// applyAffinityLocked closes a socket that the kernel cannot watch.
func (c *Conn) applyAffinityLocked() {
	if c.affinity.home != nil && c.setLoopLocked(c.affinity.selectLoop()) != nil {
		c.closeLocked()
	}
}

func (a affinity) selectLoop() *Loop {
	pool := &a.home.workers
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.workers) == 0 {
		return a.home
	}
	return &pool.workers[a.key%uint32(len(pool.workers))].Loop
}

func (p *workerPool) setMember(c *Conn, isMember bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !isMember:
		delete(p.members, c)
	case p.members == nil:
		p.members = map[*Conn]struct{}{c: {}}
	default:
		p.members[c] = struct{}{}
	}
}

// listWorkers also returns the number of members.
func (p *workerPool) listWorkers() (workers []*worker, memberCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.workers, len(p.members)
}

// resizeWorkerPool leaves fewer than workerCount workers if no descriptor is free. Calls must not overlap.
func (l *Loop) resizeWorkerPool(workerCount int) {
	p := &l.workers
	previous, _ := p.listWorkers()
	keptCount := min(workerCount, len(previous))
	workers := slices.Clone(previous[:keptCount])
	for len(workers) < workerCount {
		started, err := startWorker(l)
		if err != nil {
			break
		}
		workers = append(workers, started)
	}
	p.mutex.Lock()
	p.workers = workers
	members := slices.Collect(maps.Keys(p.members))
	p.mutex.Unlock()
	// A later member finds the new workers by itself.
	for _, c := range members {
		c.mutex.Lock()
		c.applyAffinityLocked()
		c.mutex.Unlock()
	}
	for _, unused := range previous[keptCount:] {
		unused.stopWorker()
	}
}

func startWorker(home *Loop) (*worker, error) {
	dedicated, err := newPoller()
	if err != nil {
		return nil, err
	}
	signal, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		// Each write causes an edge, so the counter is never read.
		err = unix.EpollCtl(dedicated.descriptor, unix.EPOLL_CTL_ADD, signal, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: -1})
	}
	closeDescriptors := func() { _, _ = unix.Close(dedicated.descriptor), unix.Close(signal) }
	if err != nil {
		closeDescriptors()
		return nil, os.NewSyscallError("eventfd", err)
	}
	w, increment := &worker{}, binary.NativeEndian.AppendUint64(nil, 1)
	w.home, w.poller, w.sockets = home, dedicated, map[int32]*socket{}
	w.wakeUp = func() {
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(signal), uintptr(unsafe.Pointer(&increment[0])), uintptr(len(increment)))
	}
	totalWorkerCount.Add(1)
	releaseProcessor := processors.ReserveProcessor()
	go func() {
		dedicated.runDedicated(&w.Loop, &w.isStopping, func(events []unix.EpollEvent) { home.RunBatch(func() { w.runEvents(events) }) })
		closeDescriptors()
		releaseProcessor()
	}()
	return w, nil
}

// stopWorker needs a worker without connections. Its thread still runs what has been deferred, and later callers run their actions themselves.
func (w *worker) stopWorker() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.wakeUp = nil
	w.isStopping.Store(true)
	totalWorkerCount.Add(-1)
}

// adjustWorkersWhileBusy returns once l needs neither workers nor a dedicated thread.
func (l *Loop) adjustWorkersWhileBusy() {
	var policy threadPolicy
	l.busyTime.Store(0)
	for sampledAt := getUptime(); ; {
		time.Sleep(sharedWindow)
		workers, memberCount := l.workers.listWorkers()
		now := getUptime()
		sample := loadSample{duration: now - sampledAt, loopTime: time.Duration(l.busyTime.Swap(0))}
		sampledAt = now
		for _, w := range workers {
			sample.workerTime += time.Duration(w.busyTime.Swap(0))
		}
		// A session has at least two members.
		limit := min(len(workers)+getMaxWorkerCount()-int(totalWorkerCount.Load()), memberCount/2)
		workerCount, isIdle := policy.observeLoad(sample, len(workers), limit)
		if workerCount != len(workers) {
			l.resizeWorkerPool(workerCount)
		} else if isIdle {
			return
		}
	}
}
