// Package processors sets GOMAXPROCS by the load. The Go scheduler wakes an idle processor's thread for
// nearly every message, so processors that a process does not need cost CPU time; see journal/fleet-cost.md.
package processors

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// maxUtilization is the highest share of the workers' time that is in use before they are doubled.
	maxUtilization = 0.85
	// More than maxQueueLength runnable goroutines for each worker show a backlog also where other processes limit the CPU time.
	maxQueueLength = 8
	// The workers are doubled from the minOverloadCount-th consecutive sample with either sign on. Fewer follow each pause of the host.
	minOverloadCount = 3
	// The load is sampled every idleSampleInterval below idleCores.
	sampleInterval     = 100 * time.Millisecond
	idleSampleInterval = time.Second
	idleCores          = 0.05
	// A raised count lasts for overloadHoldTime, or for burstHoldTime after ExpectBurst.
	overloadHoldTime = time.Second
	burstHoldTime    = 30 * time.Second
)

var (
	mutex         sync.Mutex
	reservedCount int
	current       = policy{maxWorkerCount: runtime.GOMAXPROCS(0), workerCount: runtime.GOMAXPROCS(0)}
	// reservedTime sums the calls of ChargeReservedTime.
	reservedTime atomic.Int64
)

// policy decides the number of processors for ordinary goroutines.
type policy struct {
	maxWorkerCount, workerCount int
	overloadCount               int
	heldUntil                   time.Time
}

func (p *policy) raiseCount(count int, until time.Time) {
	p.workerCount = min(count, p.maxWorkerCount)
	if until.After(p.heldUntil) {
		p.heldUntil = until
	}
}

func (p *policy) observeLoad(now time.Time, usedCores float64, runnableCount int) {
	// In an idle process, the runnable goroutines are the periodic tasks that share the sample's tick.
	hasQueue := usedCores >= idleCores && runnableCount > maxQueueLength*p.workerCount
	neededCount := max(1, int(math.Ceil(usedCores/maxUtilization)))
	if neededCount <= p.workerCount && !hasQueue {
		if p.overloadCount = 0; now.After(p.heldUntil) {
			p.workerCount = max(neededCount, p.workerCount-1)
		}
	} else if p.overloadCount++; p.overloadCount >= minOverloadCount {
		p.raiseCount(2*p.workerCount, now.Add(overloadHoldTime))
	}
}

// applyChange sets GOMAXPROCS after change, which stops the world only if the value differs.
func applyChange(change func()) {
	mutex.Lock()
	defer mutex.Unlock()
	change()
	runtime.GOMAXPROCS(current.workerCount + reservedCount)
}

// ReserveProcessor adds a processor for a goroutine that blocks without giving up its own. It waits for a running garbage collection.
func ReserveProcessor() (release func()) {
	applyChange(func() { reservedCount++ })
	return func() { applyChange(func() { reservedCount-- }) }
}

// ChargeReservedTime reports CPU time on a reserved processor, which AdaptToLoad then does not count against the others.
func ChargeReservedTime(duration time.Duration) { reservedTime.Add(int64(duration)) }

// HasOneWorker reports whether all ordinary goroutines share one processor.
func HasOneWorker() bool {
	mutex.Lock()
	defer mutex.Unlock()
	return current.workerCount == 1
}

// ExpectBurst enables every processor before work that is too short for AdaptToLoad to react to.
func ExpectBurst() {
	applyChange(func() { current.raiseCount(current.maxWorkerCount, time.Now().Add(burstHoldTime)) })
}

// AdaptFromOneWorker is AdaptToLoad for a process that is mostly idle. It begins with one worker, and uses at most maxWorkerCount.
func AdaptFromOneWorker(ctx context.Context, maxWorkerCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		applyChange(func() { current = policy{maxWorkerCount: min(maxWorkerCount, current.maxWorkerCount), workerCount: 1} })
		AdaptToLoad(ctx)
	}
}

// AdaptToLoad runs until ctx ends. It does nothing if the environment sets GOMAXPROCS.
func AdaptToLoad(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	for interval := sampleInterval; ; {
		startTime, startCPUTime, delay := time.Now(), readWorkerTime(), max(sampleInterval/2, clock.UntilTick(interval))
		if clock.Sleep(ctx, delay) != nil {
			return
		}
		elapsed := time.Since(startTime)
		usedCores := float64(readWorkerTime()-startCPUTime) / float64(elapsed)
		applyChange(func() { current.observeLoad(time.Now(), usedCores, countRunnableGoroutines()) })
		interval = sampleInterval
		if usedCores < idleCores {
			interval = idleSampleInterval
		}
	}
}

func countRunnableGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func readWorkerTime() time.Duration { return readCPUTime() - time.Duration(reservedTime.Load()) }

func readCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // It fails only for an unknown clock.
	return time.Duration(used.Nano())
}
