package gate

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A kind of request is short if at least one in shortRunRatio of its runs takes less than longTransactionDuration.
	shortRunRatio = 4
	// recentWaitWindow is the age of the requests that Waits.Recent describes.
	recentWaitWindow = time.Second
	// settlingDuration is the time without a slow request after which a backlog counts as gone.
	settlingDuration = 100 * time.Millisecond
	// growthTimeout is the time after which it counts as past its peak, if replies flow and none has waited longer.
	growthTimeout = time.Second
)

// Waits describes how long requests have waited for the start of their reply, at this gate and at those that
// redirected them, and by estimate inside their clients. A request of a kind that is slow by itself counts only until it
// reaches the server.
type Waits struct {
	Longest, Recent time.Duration
	IsSettled       bool
}

// waitMeters has no running meter in the steady state.
type waitMeters struct {
	running, latest atomic.Pointer[waitMeter]
}

// waitMeter times the oldest unanswered request of each session. Its methods accept a nil receiver.
type waitMeter struct {
	mutex    sync.Mutex
	requests map[*session]timedRequest
	kinds    map[uint64]requestKind
	// longestHold is the longest time before a request reached the server.
	longestHold time.Duration
	// recent is the longest wait of a short kind since shortly before recentAt.
	recent               time.Duration
	recentAt, lastSlowAt time.Time
	// longestAnswered was set at grownAt.
	longestAnswered    time.Duration
	grownAt, repliedAt time.Time
}

type timedRequest struct {
	// key combines the kind of the transaction with the number of its earlier round trips.
	key uint64
	// sentAt is zero once the request is answered.
	sentAt       time.Time
	holdDuration time.Duration
	// countedWait is set once the request is answered.
	countedWait time.Duration
}

type requestKind struct {
	runCount, shortRunCount int
	longestWait             time.Duration
	// wasShort is set if the kind was short at the previous primary.
	wasShort bool
}

func (k requestKind) isShort() bool {
	return k.wasShort || k.shortRunCount > 0 && k.shortRunCount*shortRunRatio >= k.runCount
}

// MeasureWaits begins a new measurement for GetWaits, which lasts until stop is called.
func (g *Gate) MeasureWaits() (stop func()) {
	meter := &waitMeter{requests: map[*session]timedRequest{}, kinds: map[uint64]requestKind{}, lastSlowAt: time.Now()}
	g.waits.latest.Store(meter)
	g.waits.running.Store(meter)
	return func() {
		g.waits.running.CompareAndSwap(meter, nil)
		g.waits.latest.CompareAndSwap(meter, &waitMeter{longestHold: meter.summarizeWaits().Longest})
	}
}

// GetWaits returns the result of the latest MeasureWaits so far.
func (g *Gate) GetWaits() Waits { return g.waits.latest.Load().summarizeWaits() }

// CountSessions returns the number of connected sessions.
func (g *Gate) CountSessions() int { return len(g.listSessions()) }

// GetRunningWaits is GetWaits for a measurement that has not been stopped.
func (g *Gate) GetRunningWaits() Waits { return g.waits.running.Load().summarizeWaits() }

// ListShortKinds returns the argument of the next primary's AddShortKinds.
func (g *Gate) ListShortKinds() (keys []uint64) {
	const maxKeyCount = 4096
	if m := g.waits.running.Load(); m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for key, kind := range m.kinds {
			if kind.isShort() && len(keys) < maxKeyCount {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// AddShortKinds makes the requests with keys count in full, even if this server is slow in all of their runs.
func (g *Gate) AddShortKinds(keys []uint64) {
	if m := g.waits.running.Load(); m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for _, key := range keys {
			kind := m.kinds[key]
			kind.wasShort = true
			m.kinds[key] = kind
		}
	}
}

func (m *waitMeter) summarizeWaits() Waits {
	if m == nil {
		return Waits{IsSettled: true}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	waits := Waits{Longest: m.longestHold, IsSettled: now.Sub(m.lastSlowAt) >= settlingDuration}
	if now.Sub(m.recentAt) < recentWaitWindow {
		waits.Recent = m.recent
	}
	for _, request := range m.requests {
		if !request.sentAt.IsZero() && m.kinds[request.key].isShort() {
			wait := request.holdDuration + now.Sub(request.sentAt)
			waits.Recent = max(waits.Recent, wait)
			waits.IsSettled = waits.IsSettled && wait < longTransactionDuration
		} else if !request.sentAt.IsZero() && request.holdDuration > 0 && m.kinds[request.key].runCount == 0 {
			waits.IsSettled = false
		}
	}
	waits.IsSettled = waits.IsSettled || m.repliedAt.Sub(m.grownAt) >= growthTimeout
	waits.Longest = max(waits.Longest, waits.Recent)
	for _, kind := range m.kinds {
		if kind.isShort() {
			waits.Longest = max(waits.Longest, kind.longestWait)
		}
	}
	return waits
}

// observeRequestLocked precedes the scan of each admitted part of input. It needs s.mutex.
func (m *waitMeter) observeRequestLocked(s *session, input []byte) {
	pause, followsReply := s.pace.observeRequest(s.heldSince)
	if m == nil {
		return
	}
	var key uint64
	isIdle := s.protocol.IsIdle()
	if preparer := s.protocol.Preparer; preparer != nil && isIdle {
		key = preparer.ComputeTransactionKey(input)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, isKnown := m.requests[s]
	if !isIdle && (!isKnown || !previous.sentAt.IsZero()) {
		return
	} else if !isIdle {
		key = previous.key + 1
	}
	request := timedRequest{key: key, sentAt: time.Now()}
	if isIdle && !s.heldSince.IsZero() {
		request.holdDuration = request.sentAt.Sub(s.heldSince)
	}
	if followsReply {
		request.holdDuration += s.pace.estimateClientWait(previous.countedWait, pause)
	}
	m.requests[s] = request
	m.longestHold = max(m.longestHold, request.holdDuration)
}

// ignoreBlockingCommandLocked follows the scan of a request. A command that blocks waits for as long as its client has asked.
func (m *waitMeter) ignoreBlockingCommandLocked(s *session) {
	if m == nil {
		return
	}
	if unblocker := s.protocol.Unblocker; s.protocol.IsIdle() || unblocker != nil && unblocker.PrepareInterruption("") != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.requests, s)
	}
}

// observeReplyLocked needs s.mutex.
func (m *waitMeter) observeReplyLocked(s *session) {
	s.pace.repliedAt = time.Now()
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.finishRequestLocked(s)
	}
}

// observeEnd counts the request that s leaves unanswered. It runs on the request goroutine.
func (m *waitMeter) observeEnd(s *session) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finishRequestLocked(s)
	delete(m.requests, s)
	if !s.heldSince.IsZero() && s.input.Buffered() > 0 {
		m.longestHold = max(m.longestHold, time.Since(s.heldSince))
	}
}

func (m *waitMeter) finishRequestLocked(s *session) {
	request, now := m.requests[s], time.Now()
	if request.sentAt.IsZero() {
		return
	}
	m.requests[s] = timedRequest{key: request.key, countedWait: request.holdDuration}
	kind, wait := m.kinds[request.key], request.holdDuration+now.Sub(request.sentAt)
	if kind.runCount == 0 && len(m.kinds) >= maxTransactionKeyCount {
		return
	}
	kind.runCount++
	if now.Sub(request.sentAt) < longTransactionDuration {
		kind.shortRunCount++
	}
	kind.longestWait = max(kind.longestWait, wait)
	m.kinds[request.key] = kind
	if kind.isShort() {
		m.requests[s] = timedRequest{key: request.key, countedWait: wait}
	}
	m.repliedAt = now
	if counted := m.requests[s].countedWait; counted > m.longestAnswered || m.grownAt.IsZero() {
		m.longestAnswered, m.grownAt = counted, now
	}
	if wait >= longTransactionDuration && (kind.isShort() || request.holdDuration > 0) {
		m.lastSlowAt = now
	}
	if kind.isShort() && (wait >= m.recent || now.Sub(m.recentAt) >= recentWaitWindow) {
		m.recent, m.recentAt = wait, now
	}
}
