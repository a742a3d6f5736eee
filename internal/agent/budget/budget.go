// Package budget paces the background work of one host, so that it does not delay the host's commits. All
// work shares one level. While any runs, a probe times what each commit waits for on this host, which is a
// wakeup and a flush on the disk of the log. The level halves when that is slow, and rises otherwise. A host
// that takes no part in any commit is not paced, and neither is work that a deadline or a majority waits for. See journal/background-work.md.
package budget

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// bytesPerLevel is the disk traffic a second at level 1, which also allows one step to run all the time.
	bytesPerLevel = 32 << 20
	// maxRestDuration bounds the rest after a step that has waited for something other than this host.
	maxRestDuration = 200 * time.Millisecond
	// byteAllowance is the unused time that WaitForBytes makes up for. It exceeds the resolution of a timer.
	byteAllowance = 10 * time.Millisecond
)

// Budget is safe for concurrent use. A nil Budget paces nothing.
type Budget struct {
	*hostState
	// isAwaited is nil, except in the result of ExemptWhile.
	isAwaited func() bool
}

// hostState is shared by all budgets of a host.
type hostState struct {
	// listDirectories returns the log directories whose flushes a commit may wait for.
	listDirectories func() []string
	flush           func(directories []string)
	bursts          *semaphore.Weighted

	mutex      sync.Mutex
	controller controller
	isProbing  bool
	isPacing   bool
	usedAt     time.Time
	// stepCount includes the steps that have ended and still rest.
	stepCount int
	// changed is closed when another step may be able to start.
	changed chan struct{}
	// bytesPaidAt is the time by which all granted bytes are paid for.
	bytesPaidAt time.Time
}

// New returns the budget of a host. listDirectories returns the log directories whose flushes a commit may wait for.
func New(listDirectories func() []string) *Budget {
	return &Budget{hostState: &hostState{
		listDirectories: listDirectories, flush: flushProbeFiles, bursts: semaphore.NewWeighted(int64(burstsPerCore * runtime.NumCPU())),
		controller: newController(), changed: make(chan struct{}),
	}}
}

// ExemptWhile returns a budget that shares the level of b, and paces nothing while isAwaited returns true.
func (b *Budget) ExemptWhile(isAwaited func() bool) *Budget {
	if b == nil {
		return nil
	}
	return &Budget{hostState: b.hostState, isAwaited: isAwaited}
}

func (b *Budget) isExempt(ctx context.Context) bool {
	return b == nil || IsUrgent(ctx) || b.isAwaited != nil && b.isAwaited()
}

type urgencyKey struct{}

// WithUrgency returns a context whose work is not paced, because a deadline waits for it.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// IsUrgent reports whether ctx derives from WithUrgency.
func IsUrgent(ctx context.Context) bool { return ctx.Value(urgencyKey{}) != nil }

// RunStep calls step when the level allows it. A step should take milliseconds, and finish its own disk traffic.
func (b *Budget) RunStep(ctx context.Context, step func() error) error {
	if b.isExempt(ctx) {
		return step()
	}
	if err := b.beginStep(ctx, func() {}); err != nil {
		return err
	}
	defer b.endStep(time.Now())
	return step()
}

// beginStep calls beforeWait each time that it has to wait.
func (b *Budget) beginStep(ctx context.Context, beforeWait func()) error {
	for ctx.Err() == nil {
		b.markUsed()
		b.mutex.Lock()
		changed := b.changed
		isAllowed := !b.isPacing || b.stepCount < int(math.Ceil(b.controller.level))
		if isAllowed {
			b.stepCount++
		}
		b.mutex.Unlock()
		if isAllowed {
			return nil
		}
		beforeWait()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// endStep keeps the step's slot occupied for as long as a level below 1 requires.
func (b *Budget) endStep(startedAt time.Time) {
	b.mutex.Lock()
	rest := time.Duration(float64(time.Since(startedAt)) * (1/b.controller.level - 1))
	needsRest := b.isPacing && rest > 0
	b.mutex.Unlock()
	if needsRest {
		time.AfterFunc(min(rest, maxRestDuration), b.releaseSlot)
	} else {
		b.releaseSlot()
	}
}

func (b *Budget) releaseSlot() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stepCount--
	b.wakeWaitersLocked()
}

func (b *Budget) wakeWaitersLocked() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// WaitForBytes returns when the caller may read or write byteCount bytes, which should be at most a megabyte.
func (b *Budget) WaitForBytes(ctx context.Context, byteCount int) error {
	if b.isExempt(ctx) {
		return context.Cause(ctx)
	}
	b.markUsed()
	if delay := b.reserveBytes(byteCount); delay > 0 {
		return clock.Sleep(ctx, delay)
	}
	return context.Cause(ctx)
}

func (b *Budget) reserveBytes(byteCount int) (delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isPacing {
		return 0
	}
	delay = max(time.Until(b.bytesPaidAt), -byteAllowance)
	cost := time.Duration(float64(byteCount) / (bytesPerLevel * b.controller.level) * float64(time.Second))
	b.bytesPaidAt = time.Now().Add(delay + cost)
	return delay
}

// ThrottleProcess paces work that has no steps, until ctx ends. It calls pause only when the work has to wait,
// and resume after each pause.
func (b *Budget) ThrottleProcess(ctx context.Context, pause, resume func()) {
	const sliceDuration = 50 * time.Millisecond
	for !b.isExempt(ctx) {
		isPaused := false
		err := b.beginStep(ctx, sync.OnceFunc(func() {
			isPaused = true
			pause()
		}))
		if isPaused {
			resume()
		}
		if err != nil {
			return
		}
		startedAt := time.Now()
		_ = clock.Sleep(ctx, sliceDuration) // beginStep returns the error.
		b.endStep(startedAt)
		// A waiting step takes the slot first.
		_ = clock.Sleep(ctx, time.Millisecond)
	}
}

// GetByteRate returns the disk traffic a second that is allowed now, for work that paces itself.
func (b *Budget) GetByteRate() float64 {
	if b == nil {
		return maxLevel * bytesPerLevel
	}
	b.markUsed()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.controller.level * bytesPerLevel
}

// ChargeBytes delays other work by the traffic of work that paces itself.
func (b *Budget) ChargeBytes(byteCount int) {
	if b != nil {
		b.reserveBytes(byteCount)
	}
}
