package agent

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/ownership"
)

// leasePollInterval is how often a reply that waits for a lapsed lease checks it again.
const leasePollInterval = 5 * time.Millisecond

var errNotPrimary = errors.New("this replica is no longer the primary")

// readClock reads a monotonic clock that also counts the time for which the machine was suspended.
func readClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(err)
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
	h.lease = lease
}

// runUnderLease calls wait, and then returns nil once the lease of the same epoch is valid. Nothing
// that the server returned before the call can then have been overwritten by a later primary.
func (h *leaseHolder) runUnderLease(ctx context.Context, wait func(context.Context) error) error {
	h.mutex.Lock()
	epoch, epochContext := h.lease.Epoch, h.epochContext
	h.mutex.Unlock()
	if epochContext == nil {
		return errNotPrimary
	}
	waitContext, cancel := context.WithTimeout(epochContext, ownership.StallLimit)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	err := wait(waitContext)
	for ; err == nil; err = clock.Sleep(waitContext, leasePollInterval) {
		h.mutex.Lock()
		lease := h.lease
		h.mutex.Unlock()
		if lease.Epoch == epoch && readClock() < lease.Expiry {
			return nil
		}
	}
	return err
}
