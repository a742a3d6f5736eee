package processors

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// raisedNiceValue gives a thread the share of nine ordinary ones.
const raisedNiceValue = -10

// baseNiceValue is nil until RaisePriority has changed it.
var baseNiceValue atomic.Pointer[int]

// RaisePriority ranks this process above the programs that it starts through StartAtBasePriority. It needs RLIMIT_NICE or CAP_SYS_NICE.
func RaisePriority() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Nice <= raisedNiceValue {
		return err
	}
	// A thread that is created during the first pass may inherit the old value.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The kernel lists only numbers.
			if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, raisedNiceValue); err != nil && !errors.Is(err, unix.ESRCH) {
				return os.NewSyscallError("setpriority", err)
			}
			baseNiceValue.Store(new(int(attributes.Nice)))
		}
	}
	return raiseAutogroup()
}

// raiseAutogroup is for a kernel that shares the processors between sessions first, of which each PostgreSQL process has its own.
// It leaves a session alone that another process leads, such as a shell.
func raiseAutogroup() error {
	if sessionID, err := unix.Getsid(0); err != nil || sessionID != os.Getpid() {
		return err
	}
	err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(raisedNiceValue)), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// StartAtBasePriority calls start, whose child process then gets the priority that this process had before RaisePriority.
// The child must begin a session of its own.
func StartAtBasePriority(start func() error) error {
	niceValue := baseNiceValue.Load()
	if niceValue == nil {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), *niceValue); err != nil {
		return os.NewSyscallError("setpriority", err)
	}
	// RaisePriority has shown that this is permitted.
	defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), raisedNiceValue) }()
	return start()
}
