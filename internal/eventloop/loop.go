// Package eventloop forwards bytes between many connections with no goroutine switch, and with one
// system call for all the streams that share a connection. A Conn is an ordinary net.Conn to blocking
// code, such as a handshake or a login, except that Write buffers instead of blocking. For the steady
// state, its goroutine calls Reader.Consume and sleeps, while an epoll loop runs its handler.
package eventloop

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxLoopCount  = 8
	maxEventCount = 128
	// parkTimeoutMilliseconds is the time without events after which a loop returns its thread to the scheduler.
	parkTimeoutMilliseconds = 5
)

var (
	loops          = make([]Loop, min(max(runtime.GOMAXPROCS(0)/2, 1), maxLoopCount))
	selectionCount atomic.Uint32
)

// Loop dispatches the events of its sockets on one goroutine, from its first socket until the process ends.
type Loop struct {
	descriptor int
	// parking is a second epoll instance, which Go's poller watches. It reports the events of descriptor
	// only while the loop is parked, so that they wake no second thread otherwise.
	parking syscall.RawConn

	mutex sync.Mutex
	// sockets is nil until the loop has started.
	sockets       map[int32]*socket
	isDispatching bool
	deferred      []func()
	postponed     []*Reader
}

// SelectLoop returns each of the process's loops in turn. Connections that forward to each other work on
// any loops, but only those on one loop share system calls.
func SelectLoop() *Loop { return &loops[selectionCount.Add(1)%uint32(len(loops))] }

func (l *Loop) startLocked() error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	parking, parkingErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = errors.Join(err, parkingErr); err == nil {
		err = errors.Join(unix.SetNonblock(parking, true), unix.EpollCtl(parking, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	if err != nil {
		_, _ = unix.Close(descriptor), unix.Close(parking)
		return os.NewSyscallError("epoll", err)
	}
	if l.parking, err = os.NewFile(uintptr(parking), "epoll").SyscallConn(); err != nil {
		return err
	}
	l.descriptor, l.sockets = descriptor, map[int32]*socket{}
	// The scheduler counts a loop in pollEvents as running, so each loop needs a processor of its own.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	go l.run()
	return nil
}

func (l *Loop) run() {
	events := make([]unix.EpollEvent, maxEventCount)
	for hasPostponed := false; ; hasPostponed = l.runDeferred() {
		timeout := parkTimeoutMilliseconds
		if hasPostponed {
			timeout = 0
		}
		eventCount, isInterrupted := pollEvents(l.descriptor, events, timeout)
		if isInterrupted {
			runtime.Gosched()
		} else if eventCount == 0 && !hasPostponed {
			l.parkUntilEvent(events)
		}
		l.dispatchEvents(events[:eventCount])
	}
}

func (l *Loop) dispatchEvents(events []unix.EpollEvent) {
	var ready [maxEventCount]*socket
	l.mutex.Lock()
	postponed := l.postponed
	l.isDispatching, l.postponed = true, nil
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
func (l *Loop) postponeReader(reader *Reader) (isPostponed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDispatching && !reader.isPostponed.Swap(true) {
		l.postponed = append(l.postponed, reader)
	}
	return l.isDispatching
}

// pollEvents waits without telling the scheduler, which would wake up to two more threads for each
// event. A preemption signal ends the wait, so the garbage collector is not delayed.
func pollEvents(descriptor int, events []unix.EpollEvent, timeoutMilliseconds int) (eventCount int, isInterrupted bool) {
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMilliseconds), 0, 0)
	if errno != 0 {
		return 0, true
	}
	return int(result), false
}

func (l *Loop) parkUntilEvent(scratch []unix.EpollEvent) {
	isArmed := false
	_ = l.parking.Read(func(parking uintptr) (isDone bool) {
		if !isArmed {
			isArmed = unix.EpollCtl(int(parking), unix.EPOLL_CTL_MOD, l.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) == nil
		}
		eventCount, isInterrupted := pollEvents(int(parking), scratch, 0)
		return !isArmed || isInterrupted || eventCount > 0
	})
}

// RunAfterEvents calls action once the loop has dispatched its current events, so that one call can
// serve them all. If the loop is waiting, the caller runs action at once. action must not block.
func (l *Loop) RunAfterEvents(action func()) {
	l.mutex.Lock()
	isDeferred := l.isDispatching
	if isDeferred {
		l.deferred = append(l.deferred, action)
	}
	l.mutex.Unlock()
	if !isDeferred {
		action()
	}
}

// runDeferred also runs the actions that actions defer.
func (l *Loop) runDeferred() (hasPostponed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := 0; index < len(l.deferred); index++ {
		action := l.deferred[index]
		l.deferred[index] = nil
		l.mutex.Unlock()
		action()
		l.mutex.Lock()
	}
	l.isDispatching, l.deferred = false, l.deferred[:0]
	return len(l.postponed) > 0
}

func (l *Loop) addSocket(s *socket) error {
	l.mutex.Lock()
	if l.sockets == nil {
		if err := l.startLocked(); err != nil {
			l.mutex.Unlock()
			return err
		}
	}
	l.sockets[int32(s.descriptor)] = s
	l.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event))
}

// removeSocket is needed also before a close, since another process may hold a duplicate of the socket.
func (l *Loop) removeSocket(s *socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	delete(l.sockets, int32(s.descriptor))
}
