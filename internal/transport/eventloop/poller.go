package eventloop

import (
	"cmp"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance for the sockets of some loops. One goroutine runs its rounds.
type poller struct {
	descriptor int
	events     [maxEventCount]unix.EpollEvent
	busyPoll   busyPollState
	// threadTime is the CPU time of the thread after the last round.
	threadTime time.Duration
	// These have the indexes of loops. busyTimes sums the loads of their rounds.
	hasQueuedWork [maxLoopCount]bool
	busyTimes     [maxLoopCount]time.Duration
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &poller{descriptor: descriptor}, nil
}

func (p *poller) watchSocket(s *socket, l *Loop) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor), Pad: l.index}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event))
}

func (p *poller) unwatchSocket(s *socket) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil) // It fails only if watchSocket has.
}

// awaitEvents returns at once while the thread is polling.
func (p *poller) awaitEvents(timeout time.Duration, isBusyPolling bool, hasQueuedWork func() bool) (events []unix.EpollEvent, hasTimedOut bool) {
	if isBusyPolling || hasQueuedWork() {
		timeout = 0
	}
	events, isInterrupted := pollEvents(p.descriptor, p.events[:], timeout)
	if isInterrupted {
		acceptPreemption()
	} else if isBusyPolling {
		p.busyPoll.finishPoll(len(events) > 0 || hasQueuedWork())
	}
	return events, len(events) == 0 && !isInterrupted && timeout > 0
}

// acceptPreemption must be a call, since only a function's prologue stops the goroutine for the garbage collector. Gosched
// has none and clears that request, so a collector that waits for the same CPU would repeat it forever.
//
//go:noinline
func acceptPreemption() { runtime.Gosched() }

// runSharedRound waits for events, and passes each loop its own.
func (p *poller) runSharedRound(timeout time.Duration) (hasTimedOut bool) {
	events, hasTimedOut := p.awaitEvents(timeout, p.busyPoll.isActive(getUptime()), func() bool { return slices.Contains(p.hasQueuedWork[:], true) })
	slices.SortStableFunc(events, func(a, b unix.EpollEvent) int { return cmp.Compare(a.Pad, b.Pad) })
	for index := range loops {
		l, eventCount := &loops[index], 0
		for eventCount < len(events) && int(events[eventCount].Pad) == index {
			eventCount++
		}
		if eventCount > 0 || p.hasQueuedWork[index] {
			round := l.beginRound()
			l.runEvents(events[:eventCount])
			p.hasQueuedWork[index] = !l.beginWait()
			p.busyPoll.end = max(p.busyPoll.end, time.Duration(l.busyPollEnd.Load()))
			p.busyTimes[index] += p.measureLoad(round)
		}
		events = events[eventCount:]
	}
	return hasTimedOut
}

// runDedicated runs l alone, until isStopping is set and l has no queued work. While it polls, l stays awake, so that it
// batches the actions of other threads.
func (p *poller) runDedicated(l *Loop, isStopping *atomic.Bool, runEvents func([]unix.EpollEvent)) {
	defer shortenTimeSlice()()
	for {
		p.busyPoll.end = time.Duration(l.busyPollEnd.Load())
		isBusyPolling, mustStop := p.busyPoll.isActive(getUptime()), isStopping.Load()
		if (mustStop || !isBusyPolling) && l.beginWait() && mustStop {
			return
		}
		if events, _ := p.awaitEvents(sharedWindow, isBusyPolling, l.hasQueuedWork.Load); len(events) > 0 || l.hasQueuedWork.Load() {
			round := l.beginRound()
			runEvents(events)
			l.busyTime.Add(int64(p.measureLoad(round)))
		}
	}
}

// pollEvents waits without telling the scheduler, which would wake up to two more threads for each event. The caller counts as running,
// so it needs a processor of its own. A preemption signal ends the wait, so the garbage collector is not delayed.
func pollEvents(descriptor int, buffer []unix.EpollEvent, timeout time.Duration) (events []unix.EpollEvent, isInterrupted bool) {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)),
		uintptr(timeout.Milliseconds()), 0, 0)
	if errno != 0 {
		return nil, true
	}
	return buffer[:eventCount], false
}
