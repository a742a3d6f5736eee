package gate

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// replicationInterval separates the rounds of a SessionReplicator. A session in use is captured again after half of its
	// age, so that a new one is followed closely while it prepares its statements. maxCaptureInterval applies to one that has just changed.
	replicationInterval = 100 * time.Millisecond
	maxCaptureInterval  = 2 * time.Second
	// renewalInterval keeps an unchanged session's connection from expiring.
	renewalInterval = preparedLifetime / 2
	// A preparation goes on while it makes progress, but not until its first connections expire.
	maxPreparationDuration = preparedLifetime * 3 / 4
	// State may be left for the stall if it would be sent within maxUnsentDuration, at the preparation's rate or at minStateRate bytes a second.
	maxUnsentDuration = time.Second
	minStateRate      = 64 << 10
	// maxCatchUpRatio is the size of a round of CatchUp, relative to the one before, above which it does not run.
	maxCatchUpRatio = 0.67
	// maintenanceConcurrency is the number of sessions that Maintain handles at a time.
	maintenanceConcurrency = 4
	// capturePreparationInterval is shorter than the effect of driver.CapturePreparer.PrepareCaptures lasts.
	capturePreparationInterval = time.Second
)

// ErrBlocked is the error of a handoff whose report names the sessions that it has waited for.
var ErrBlocked = errors.New("a session has state that cannot move; end it, or add --terminate-sessions")

var errUnsentState = errors.New("its state has not reached the other site in time")

// SessionReplicator takes the transfer of the sessions out of the write stall. While writes flow, it captures each session
// between two transactions, and keeps a connection with that state at the next primary. The hold then reads and
// sends only what has changed since. A SessionReplicator serves any number of handoffs, and is safe for concurrent use.
type SessionReplicator struct {
	// Budget may be nil.
	Budget *budget.Budget

	gate *Gate
	send func(context.Context, *api.SessionRequest) (*api.SessionResult, error)
	// mutex is held for a whole round.
	mutex sync.Mutex
	// copies is indexed by session.ctx, so that it keeps no ended session in memory.
	copies map[context.Context]*sessionCopy

	// sentSize counts the state that the next primary has confirmed since preparedAt. unansweredSize is on its way there.
	sentSize, unansweredSize atomic.Int64
	preparedAt               atomic.Pointer[time.Time]
	isSynchronizing          atomic.Bool
	// abandonedSize estimates the state that was unanswered, or not yet sent, when its round was cancelled.
	abandonedSize atomic.Int64
}

// sessionCopy is what the next primary has of one session.
type sessionCopy struct {
	id            string
	definitionKey uint64
	// stateSize is that of the last request.
	stateSize int
	// consumedCount is that of the session before the capture at capturedAt.
	consumedCount      uint64
	capturedAt, sentAt time.Time
	// isCaptured is false if the session reached no transaction boundary at capturedAt.
	isCaptured, isBlocking bool
	// isMovable is set if the last capture has returned a state.
	isMovable bool
	// hasChanged is set if the last capture has found other definitions than the one before.
	hasChanged bool
}

// NewSessionReplicator returns a SessionReplicator whose send should reach the next primary's PrepareServer and ListPreparedIDs.
func (g *Gate) NewSessionReplicator(send func(context.Context, *api.SessionRequest) (*api.SessionResult, error)) *SessionReplicator {
	return &SessionReplicator{gate: g, send: send, copies: map[context.Context]*sessionCopy{}}
}

// Maintain runs one round while a handoff is only expected. It skips the sessions younger than minAge, and
// captures each of the others once in renewalInterval.
func (r *SessionReplicator) Maintain(ctx context.Context, minAge time.Duration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.resetLostCopies(ctx); err != nil {
		return err
	}
	sessions, err := r.listDueSessions(ctx, func(copied *sessionCopy, s *session) bool {
		return time.Since(s.connectedAt) >= minAge && (!copied.isCaptured || time.Since(copied.capturedAt) >= renewalInterval)
	})
	if err != nil {
		return err
	}
	r.gate.capturePacer.setCredit(0)
	return r.updateCopies(ctx, sessions, maintenanceConcurrency, maintenanceConcurrency)
}

// Synchronize runs the first round of a handoff, which captures each session that has no copy, or has been used since its
// last capture. A failure costs only time.
func (r *SessionReplicator) Synchronize(ctx context.Context) error {
	r.gate.durations.CompareAndSwap(nil, newDurationTracker())
	r.mutex.Lock()
	r.gate.capturePacer.setCredit(creditPerCore * time.Duration(runtime.NumCPU()))
	for _, s := range r.gate.listSessions() {
		if copied := r.copies[s.ctx]; copied != nil && !copied.isCurrent(s) {
			copied.capturedAt, copied.isBlocking = time.Time{}, false
		}
	}
	err := r.resetLostCopies(ctx)
	r.mutex.Unlock()
	r.isSynchronizing.Store(true)
	defer r.isSynchronizing.Store(false)
	return errors.Join(err, r.Update(ctx))
}

// LimitPreparation returns a context that ends after the first timeout in which Synchronize has completed no session, and calls
// reportProgress after each other. With awaitsLargeState, much unanswered state counts as progress too.
func (r *SessionReplicator) LimitPreparation(ctx context.Context, timeout time.Duration, awaitsLargeState bool, reportProgress func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, maxPreparationDuration)
	r.sentSize.Store(0)
	r.abandonedSize.Store(0)
	r.preparedAt.Store(new(time.Now()))
	go func() {
		defer cancel()
		// A long round leaves a whole timeout for the sessions that block.
		for previousSize, wasSynchronizing := int64(0), false; clock.Sleep(ctx, timeout) == nil; reportProgress() {
			size, isSynchronizing := r.sentSize.Load(), r.isSynchronizing.Load()
			hasProgress := size > previousSize || awaitsLargeState && r.unansweredSize.Load() >= minStateRate
			if !hasProgress || !isSynchronizing && !wasSynchronizing {
				return
			}
			previousSize, wasSynchronizing = size, isSynchronizing
		}
	}()
	return ctx, cancel
}

// HasUnsentState reports whether the context of LimitPreparation has ended a round whose rest would take too long inside the write stall.
func (r *SessionReplicator) HasUnsentState() bool {
	rate := float64(minStateRate)
	if preparedAt, size := r.preparedAt.Load(), r.sentSize.Load(); preparedAt != nil && size > 0 {
		rate = max(rate, float64(size)/time.Since(*preparedAt).Seconds())
	}
	return float64(r.abandonedSize.Load()) > rate*maxUnsentDuration.Seconds()
}

// CloseUnsentSessions closes the sessions without a copy, whose state would delay all others, and reports whether it has.
// It does nothing if the next primary has confirmed no session, since that says nothing about their state.
func (r *SessionReplicator) CloseUnsentSessions() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.ContainsFunc(slices.Collect(maps.Values(r.copies)), func(copied *sessionCopy) bool { return !copied.sentAt.IsZero() }) {
		return false
	}
	for _, s := range r.gate.listSessions() {
		if copied := r.copies[s.ctx]; copied != nil && copied.sentAt.IsZero() {
			s.mutex.Lock()
			r.gate.report.Load().setEntry(s, domain.SessionClosed, errUnsentState.Error())
			s.mutex.Unlock()
			s.stop(errUnsentState)
		}
	}
	return true
}

// Update runs a further round of a handoff.
func (r *SessionReplicator) Update(ctx context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sessions, err := r.listDueSessions(ctx, (*sessionCopy).isDue)
	if err != nil {
		return err
	}
	// The sessions without a connection at the next primary come first.
	slices.SortFunc(sessions, func(left, right *session) int { return r.copies[left.ctx].sentAt.Compare(r.copies[right.ctx].sentAt) })
	err = r.updateCopies(ctx, sessions, roundConcurrency, countWorkers(len(sessions)))
	if ctx.Err() != nil {
		r.abandonedSize.Add(r.estimateUnreachedSize(sessions))
	}
	return err
}

// CatchUp follows Synchronize, and prepares the sessions that have connected during it. It repeats that for as long as their
// number falls, since each one that is left costs a login inside the write stall. A failure costs only time.
func (r *SessionReplicator) CatchUp(ctx context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for previousCount := len(r.copies); ; {
		sessions, err := r.listDueSessions(ctx, func(copied *sessionCopy, _ *session) bool { return copied.capturedAt.IsZero() })
		if err != nil || len(sessions) == 0 || float64(len(sessions)) > maxCatchUpRatio*float64(previousCount) {
			return err
		}
		previousCount = len(sessions)
		if err := r.updateCopies(ctx, sessions, roundConcurrency, countWorkers(len(sessions))); err != nil {
			return err
		}
	}
}

// updateCopies has concurrency sessions in progress. At most workerCount of them pause for the clients, and as many are being sent.
func (r *SessionReplicator) updateCopies(ctx context.Context, sessions []*session, concurrency, workerCount int) error {
	pauses, sends := semaphore.NewWeighted(int64(workerCount)), semaphore.NewWeighted(int64(workerCount))
	return runConcurrently(ctx, max(concurrency, workerCount), len(sessions), func(ctx context.Context, index int) error {
		s := sessions[index]
		if s.ctx.Err() != nil {
			return nil //nolint:nilerr // The session has ended, and needs no copy.
		}
		if !r.gate.capturePacer.hasCredit() {
			if err := runWithSemaphore(ctx, pauses, func() error { return r.gate.yieldToClients(ctx) }); err != nil {
				return err
			}
		}
		return r.updateCopy(ctx, s, sends)
	})
}

func runWithSemaphore(ctx context.Context, slots *semaphore.Weighted, run func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return run()
}

// estimateUnreachedSize gives each session that has no copy, and that a cancelled round has not captured, the median size of the others.
func (r *SessionReplicator) estimateUnreachedSize(sessions []*session) (size int64) {
	var knownSizes []int
	for _, copied := range r.copies {
		if copied.stateSize > 0 {
			knownSizes = append(knownSizes, copied.stateSize)
		}
	}
	if len(knownSizes) == 0 {
		return 0
	}
	slices.Sort(knownSizes)
	for _, s := range sessions {
		if copied := r.copies[s.ctx]; s.ctx.Err() == nil && copied.sentAt.IsZero() && (copied.capturedAt.IsZero() || !copied.isCaptured) {
			size += int64(knownSizes[(len(knownSizes)-1)/2])
		}
	}
	return size
}

// AwaitUnblocked runs rounds until no session's state blocks the handoff. It returns ErrBlocked if ctx ends first.
func (r *SessionReplicator) AwaitUnblocked(ctx context.Context) error {
	for r.isBlocked() {
		if clock.Sleep(ctx, replicationInterval) != nil {
			return ErrBlocked
		}
		_ = r.Update(ctx)
	}
	return nil
}

func (r *SessionReplicator) isBlocked() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.gate.listSessions(), func(s *session) bool { return r.copies[s.ctx] != nil && r.copies[s.ctx].isBlocking })
}

// Run runs rounds until ctx ends, except during a hold.
func (r *SessionReplicator) Run(ctx context.Context) {
	for clock.Sleep(ctx, replicationInterval) == nil {
		if r.gate.status.Load().mode == modeOpen {
			_ = r.Update(ctx)
		}
	}
}

// isCurrent reports whether the next primary has the state of s, which has had no request since.
func (c *sessionCopy) isCurrent(s *session) bool {
	return c.isCaptured && c.isMovable && !c.sentAt.IsZero() && c.consumedCount == s.consumedCount.Load()
}

func (c *sessionCopy) isDue(s *session) bool {
	elapsed := time.Since(c.capturedAt)
	mayHaveChanged := c.sentAt.IsZero() || c.consumedCount != s.consumedCount.Load()
	isStable := c.isCaptured && !c.hasChanged && !c.sentAt.IsZero()
	return elapsed >= renewalInterval || mayHaveChanged && (c.isBlocking || elapsed >= time.Since(s.connectedAt)/2 || !isStable && elapsed >= maxCaptureInterval)
}

// sendRequest uses one PreparationID for each epoch, so that a retry reuses the connections.
func (r *SessionReplicator) sendRequest(ctx context.Context, request api.SessionRequest) (*api.SessionResult, error) {
	request.Resource, request.PreparationID = r.gate.config.Resource, r.gate.preparationID+uint64(r.gate.status.Load().epoch)
	return r.send(ctx, &request)
}

// resetLostCopies makes the sessions due whose connections have expired or ended, or are at a former target.
func (r *SessionReplicator) resetLostCopies(ctx context.Context) error {
	if len(r.copies) == 0 {
		return nil
	}
	result, err := r.sendRequest(ctx, api.SessionRequest{ListsPrepared: true})
	isPrepared := map[string]bool{}
	if err == nil {
		for _, id := range result.PreparedIDs {
			isPrepared[string(id)] = true
		}
	}
	for _, copied := range r.copies {
		if !isPrepared[copied.id] && !copied.sentAt.IsZero() {
			copied.capturedAt, copied.sentAt = time.Time{}, time.Time{}
		}
	}
	return err
}

func (r *SessionReplicator) listDueSessions(ctx context.Context, isDue func(*sessionCopy, *session) bool) ([]*session, error) {
	// The target must not need more connections than this server has had at one time.
	sessions := r.gate.listSessions()
	r.gate.prepareFirstCapture(ctx, sessions)
	if err := r.removeEnded(ctx); err != nil {
		return nil, err
	}
	for _, s := range sessions {
		if r.copies[s.ctx] == nil {
			r.copies[s.ctx] = &sessionCopy{}
		}
	}
	return slices.DeleteFunc(sessions, func(s *session) bool { return !isDue(r.copies[s.ctx], s) }), nil
}

func (r *SessionReplicator) removeEnded(ctx context.Context) (err error) {
	var request api.SessionRequest
	for lifetime, copied := range r.copies {
		if lifetime.Err() == nil {
			continue
		}
		delete(r.copies, lifetime)
		if copied.id != "" && !errors.Is(context.Cause(lifetime), errRedirected) {
			request.EndedIDs = append(request.EndedIDs, []byte(copied.id))
		}
	}
	if len(request.EndedIDs) > 0 {
		_, err = r.sendRequest(ctx, request)
	}
	return err
}

func (r *SessionReplicator) updateCopy(ctx context.Context, s *session, sends *semaphore.Weighted) error {
	s.mutex.Lock()
	isIdle := !s.isInFlightLocked()
	s.mutex.Unlock()
	// The capture of a session in flight follows its request, and so makes no further process runnable.
	endBurst := func() {}
	if isIdle {
		endBurst = r.Budget.BeginBurst(ctx)
	}
	copied, report, consumedCount := r.copies[s.ctx], r.gate.report.Load(), s.consumedCount.Load()
	result, isCaptured := s.inspectState(ctx, report, true)
	endBurst()
	copied.capturedAt, copied.isCaptured = time.Now(), isCaptured
	if !isCaptured {
		return nil
	}
	copied.consumedCount, copied.isBlocking, copied.isMovable = consumedCount, report.isBlockedBy(result.err), result.err == nil
	copied.hasChanged = copied.id != "" && result.definitionKey != copied.definitionKey
	if result.state == nil || result.definitionKey == copied.definitionKey && time.Since(copied.sentAt) < renewalInterval {
		return nil
	}
	copied.id, copied.sentAt, copied.stateSize = result.id, time.Time{}, len(result.state)
	var answer *api.SessionResult
	err := runWithSemaphore(ctx, sends, func() (err error) {
		r.unansweredSize.Add(int64(len(result.state)))
		answer, err = r.sendRequest(ctx, api.SessionRequest{State: result.state})
		r.unansweredSize.Add(-int64(len(result.state)))
		if err == nil && !answer.HasFailed {
			s.shareBaseState(result.state)
			s.awaitBaseStateSent(ctx)
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		r.abandonedSize.Add(int64(len(result.state)))
	}
	if err != nil || answer.HasFailed {
		return err // A later round sends a failed session again.
	}
	copied.definitionKey, copied.sentAt = result.definitionKey, copied.capturedAt
	r.sentSize.Add(int64(len(result.state)))
	return nil
}

// KeepCapturesPrepared does the slow part of CaptureIdleSessions ahead, and repeats it in the background until stop is called.
// A handoff then takes less time once its batch lets it hold writes.
func (g *Gate) KeepCapturesPrepared(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	if preparer := g.capturePreparer; preparer != nil {
		preparer.PrepareCaptures()
		go func() {
			for clock.Sleep(ctx, capturePreparationInterval) == nil {
				preparer.PrepareCaptures()
			}
		}()
	}
	return cancel
}

// CaptureIdleSessions should shortly precede a hold, which then reads only the sessions that have been used since.
func (g *Gate) CaptureIdleSessions(ctx context.Context) {
	if preparer := g.capturePreparer; preparer != nil {
		preparer.PrepareCaptures()
	}
	ctx, cancel := context.WithTimeout(ctx, boundaryTimeout)
	defer cancel()
	sessions, report := g.listSessions(), g.report.Load()
	_ = runPaced(ctx, len(sessions), func(ctx context.Context, index int) error {
		s := sessions[index]
		s.mutex.Lock()
		isInFlight := s.isInFlightLocked()
		s.mutex.Unlock()
		if !isInFlight && !g.isBusy() {
			s.inspectState(ctx, report, true)
		}
		return nil
	})
}
