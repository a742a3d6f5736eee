package agent

import (
	"context"
	"errors"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

var errNotPrimary = errors.New("this replica is no longer the primary")

// readClock reads a monotonic clock that also counts the time for which the machine was suspended.
func readClock() time.Duration {
	var reading unix.Timespec
	// unix.ClockGettime would tell the scheduler of the call, and thereby wake its monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(reading.Nano())
}

// leaseHolder publishes the node's lease to the gate's goroutines.
type leaseHolder struct {
	mutex sync.Mutex
	lease ownership.Lease
	// epochContext ends with lease.Epoch. It is nil while the replica is not the primary.
	epochContext context.Context
	endEpoch     context.CancelFunc
	// changed is set while a reply waits for the lease.
	changed chan struct{}
}

func (h *leaseHolder) publishLease(lease ownership.Lease) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if lease.Epoch != h.lease.Epoch {
		if h.epochContext != nil {
			h.endEpoch()
			h.epochContext = nil
		}
		if lease.Epoch != 0 {
			h.epochContext, h.endEpoch = context.WithCancel(context.Background())
		}
	}
	if lease != h.lease && h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
	h.lease = lease
}

type barrierCallback = func(wait func(context.Context) error)

// addLeaseCheck returns a callback that makes finish wait for a valid lease of the current epoch as well.
// Nothing that the server returned before this call can then have been overwritten by a later primary.
func (h *leaseHolder) addLeaseCheck(finish barrierCallback) barrierCallback {
	h.mutex.Lock()
	epoch, epochContext := h.lease.Epoch, h.epochContext
	h.mutex.Unlock()
	return func(wait func(context.Context) error) {
		switch {
		case epochContext == nil:
			finish(func(context.Context) error { return errNotPrimary })
		case wait == nil && h.hasLease(epoch):
			finish(nil)
		default:
			finish(func(ctx context.Context) (err error) {
				waitContext, cancel := context.WithTimeout(epochContext, ownership.StallLimit)
				defer cancel()
				defer context.AfterFunc(ctx, cancel)()
				if wait != nil {
					err = wait(waitContext)
				}
				if err == nil {
					err = h.waitForLease(waitContext, epoch)
				}
				return err
			})
		}
	}
}

func (h *leaseHolder) hasLease(epoch domain.Epoch) bool {
	h.mutex.Lock()
	lease := h.lease
	h.mutex.Unlock()
	return lease.Epoch == epoch && readClock() < lease.Expiry
}

func (h *leaseHolder) waitForLease(ctx context.Context, epoch domain.Epoch) error {
	for {
		h.mutex.Lock()
		if h.changed == nil {
			h.changed = make(chan struct{})
		}
		changed := h.changed
		h.mutex.Unlock()
		if h.hasLease(epoch) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
