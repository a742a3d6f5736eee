package eventloop

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/processors"
)

// Waking a thread costs more than forwarding a message, and a busier thread sleeps less often. All loops
// therefore share one thread, until that has too much work. See journal/fleet-cost.md.
const (
	// The shared thread gives up its busiest loop once its load, sampled every sharedWindow, has exceeded maxSharedUtilization
	// by maxExcessTime. The backlog after a short pause of the process stays below that.
	sharedWindow         = 50 * time.Millisecond
	maxSharedUtilization = 0.7
	maxExcessTime        = 100 * time.Millisecond
	// parkTimeout is the time without events after which the shared thread of an idle process returns to the scheduler. That of a busy
	// process stays: its free processor would make the scheduler wake a further thread for other goroutines, and restart its monitor.
	parkTimeout = 5 * time.Millisecond
	// maxUnpolledTime spares an idle process the call of wakeRuntimePoller.
	maxUnpolledTime = time.Millisecond
)

var (
	startMutex   sync.Mutex
	sharedPoller *poller
)

// sharedThread runs the loops that have no thread of their own, until the process ends.
type sharedThread struct {
	*poller
	// parking is a second epoll instance, which Go's poller watches. It reports the events of the first
	// only while the thread is parked, so that they wake no second thread otherwise.
	parking syscall.RawConn
}

// startSharedThread returns the same poller from its first success on.
func startSharedThread() (*poller, error) {
	startMutex.Lock()
	defer startMutex.Unlock()
	if sharedPoller != nil {
		return sharedPoller, nil
	}
	created, err := newPoller()
	if err != nil {
		return nil, err
	}
	parking, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		disarmed := unix.EpollEvent{Events: unix.EPOLLONESHOT}
		err = errors.Join(unix.SetNonblock(parking, true), unix.EpollCtl(parking, unix.EPOLL_CTL_ADD, created.descriptor, &disarmed))
	}
	if err != nil {
		_, _ = unix.Close(created.descriptor), unix.Close(parking)
		return nil, os.NewSyscallError("epoll", err)
	}
	thread := sharedThread{poller: created}
	thread.parking, _ = os.NewFile(uintptr(parking), "epoll").SyscallConn() // It fails only for a nil file.
	processors.ReserveProcessor()
	go thread.runLoops()
	sharedPoller = created
	return created, nil
}

func (t sharedThread) runLoops() {
	// unparkedAt is zero once another thread has taken over Go's poller.
	var unparkedAt time.Time
	var overload overloadMeter
	var activity processors.ActivityMeter
	for {
		startTime, timeout := time.Now(), parkTimeout
		isBusy := activity.IsProcessBusy(startTime)
		if isBusy && unparkedAt.IsZero() {
			timeout = sharedWindow
		}
		for time.Since(startTime) < sharedWindow {
			if t.runSharedRound(timeout) && !isBusy {
				t.parkUntilEvent()
				unparkedAt = time.Now()
			} else if !unparkedAt.IsZero() && time.Since(unparkedAt) >= maxUnpolledTime {
				unparkedAt = time.Time{}
				wakeRuntimePoller()
			}
		}
		if overload.observeLoad(time.Since(startTime), t.sumBusyTimes()) {
			t.detachLoop(slices.Index(t.busyTimes[:], slices.Max(t.busyTimes[:])))
		}
		clear(t.busyTimes[:])
	}
}

// wakeRuntimePoller starts a thread, which then waits for Go's timers and sockets. The one that did so runs the loops after
// parkUntilEvent, and the runtime replaces it only after 10 to 20 ms. See journal/large-data.md.
func wakeRuntimePoller() { go func() {}() }

func (p *poller) sumBusyTimes() (totalTime time.Duration) {
	for _, busyTime := range p.busyTimes {
		totalTime += busyTime
	}
	return totalTime
}

func (t sharedThread) parkUntilEvent() {
	isArmed := false
	_ = t.parking.Read(func(parking uintptr) (isDone bool) {
		if !isArmed {
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
			_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, parking, unix.EPOLL_CTL_MOD, uintptr(t.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
			isArmed = errno == 0
		}
		events, isInterrupted := pollEvents(int(parking), t.events[:], 0)
		return !isArmed || isInterrupted || len(events) > 0
	})
}

// detachLoop runs a loop on a thread of its own for as long as it is busy. Without a free descriptor, the loop stays.
func (t sharedThread) detachLoop(index int) {
	dedicated, err := newPoller()
	if err != nil {
		return
	}
	l := &loops[index]
	t.hasQueuedWork[index] = false
	l.moveToPoller(dedicated)
	var isStopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		dedicated.runDedicated(l, &isStopping, l.runEvents)
		l.moveToPoller(t.poller)
		_ = unix.Close(dedicated.descriptor)
	})
	// The loop must not wait for the reservation.
	go func() {
		defer processors.ReserveProcessor()()
		l.adjustWorkersWhileBusy()
		isStopping.Store(true)
		running.Wait()
	}()
}
