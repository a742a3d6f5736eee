package demand

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// keyInterval is the number of a session's transactions that share one computed key outside a measurement.
	keyInterval = 32
	// The shares of short pauses and of slow runs are moving averages over about shareSampleCount requests.
	shareSampleCount = 64
	// Exponential think times are short in 53% of the cases.
	minBackloggedShare = 0.8
	// A slow run says nothing about its kind while most runs are slow and minCongestedCount requests are unanswered.
	minCongestedCount = 32
	// The server has a deficit if maxDelayedShare of the requests take twice their usual time and delayMargin, and minDeficitCount are unanswered.
	maxDelayedShare = 0.25
	delayMargin     = 10 * time.Millisecond
	minDeficitCount = 8
	// A new session continues one of the same client that has ended at most reconnectTimeout earlier.
	reconnectTimeout = 50 * time.Millisecond
	maxEndedCount    = 256
	// A follow-up arrives within maxFollowUpPause of the first request of its cohort, whose pause counts up to maxFollowUpDelay.
	maxFollowUpPause = 30 * time.Millisecond
	maxFollowUpDelay = 100 * time.Millisecond
)

// Meter follows the sessions of one gate. The zero value is ready to use, and it is safe for concurrent use.
type Meter struct {
	mutex    sync.Mutex
	sessions map[*Session]bool
	kinds    map[uint64]*requestKind
	useCount float64
	// ended is sorted by endedAt.
	ended                      []endedSession
	unansweredCount            int
	shortPauseShare, slowShare float64
	// delayedShare is that of the paced sessions' requests that have waited far longer than usual.
	delayedShare float64
	cohorts      cohortTable
	rate         rateMeter
	pauses       pauseMeter

	measurement measurement
	isMeasuring atomic.Bool
	keepsPins   bool
}

// Session is one client connection. Its caller must not call two methods of the Meter for it at a time.
type Session struct {
	client string
	queueEstimator
	transactionCount uint
	// key is that of the last transaction with one, plus roundTripIndex.
	key, roundTripIndex uint64
	// hasOwnKey is set if the key is that of the latest request's transaction.
	hasOwnKey bool
	// sentAt is zero unless a request is unanswered.
	sentAt time.Time
	// answeredWait is the whole wait of the last answered request.
	answeredWait time.Duration
}

type endedSession struct {
	*Session
	endedAt time.Time
}

// Request describes the start of a round trip.
type Request struct {
	// ArrivedAt precedes SentAt if a gate or a proxy has held the request.
	ArrivedAt, SentAt time.Time
	// PathDelay is the round-trip time to the client's site.
	PathDelay         time.Duration
	StartsTransaction bool
	// Key identifies the kind of the transaction. It is needed if NeedsKey says so.
	Key    uint64
	HasKey bool
}

// AddSession takes the pace from a session's previous gate, if any. client identifies the host that has connected.
func (m *Meter) AddSession(client string, pace Pace, isNew bool, now time.Time) *Session {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pace.PeriodCount == 0 {
		pace.PeriodCount = uint8(min(pace.SampleCount, minPeriodCount)) // Release cc449ca reports none.
	}
	s := &Session{client: client, queueEstimator: queueEstimator{pace: pace}}
	m.ended = slices.DeleteFunc(m.ended, func(e endedSession) bool { return now.Sub(e.endedAt) > reconnectTimeout })
	if index := slices.IndexFunc(m.ended, func(e endedSession) bool { return e.client == client }); isNew && index >= 0 {
		s.queueEstimator, s.answeredWait = m.ended[index].queueEstimator, m.ended[index].answeredWait
		m.ended = slices.Delete(m.ended, index, index+1)
	}
	if m.sessions == nil {
		m.sessions = map[*Session]bool{}
	}
	m.sessions[s] = true
	return s
}

// RemoveSession counts the request that s leaves unanswered, or held since heldSince unless that is zero. If mayReconnect
// is set, the client's next connection continues s.
func (m *Meter) RemoveSession(s *Session, heldSince time.Time, mayReconnect bool, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finishRequestLocked(s, now)
	delete(m.sessions, s)
	if !heldSince.IsZero() && m.isMeasuring.Load() {
		m.measurement.longestWait = max(m.measurement.longestWait, now.Sub(heldSince))
	}
	if mayReconnect && !s.repliedAt.IsZero() {
		m.ended = append(m.ended[max(0, len(m.ended)+1-maxEndedCount):], endedSession{s, now})
	}
}

// ExportPace returns the argument of the next gate's AddSession. heldSince is the arrival of the request that follows s there, or zero.
func (m *Meter) ExportPace(s *Session, heldSince time.Time, pathDelay time.Duration) Pace {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	estimator := s.queueEstimator
	if !heldSince.IsZero() {
		estimator.observeArrival(heldSince, pathDelay, m.describePopulationLocked())
		estimator.pace.ClientWait = estimator.getClientWait()
	}
	estimator.pace.Interval = m.rate.scaleInterval(estimator.pace.Interval)
	return estimator.pace
}

// FindFollowUpInterval returns the usual interval of s if its next request has probably become due before the last reply,
// and otherwise zero. It must precede ObserveRequest.
func (m *Meter) FindFollowUpInterval(s *Session, arrivedAt time.Time, pathDelay time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !s.pace.isPaced() || !s.pace.hasInterval() || s.repliedAt.IsZero() {
		return 0
	}
	pause := max(0, arrivedAt.Sub(s.repliedAt)-pathDelay)
	if pause-min(m.cohorts.observePause(s.cohortID, pause), maxFollowUpDelay) >= maxFollowUpPause {
		return 0
	}
	return s.pace.Interval
}

// NeedsKey reports whether the transaction that s starts next needs a Request.Key.
func (m *Meter) NeedsKey(s *Session) bool {
	count := s.transactionCount
	return m.isMeasuring.Load() || s.hasQueue() || count%keyInterval == 0 || count < keyInterval && count&(count-1) == 0
}

// ObserveRequest starts a round trip of s, which has no unanswered request.
func (m *Meter) ObserveRequest(s *Session, request Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.roundTripIndex++
	if request.StartsTransaction {
		s.transactionCount++
		s.roundTripIndex, s.hasOwnKey = 0, request.HasKey
	}
	if request.HasKey {
		s.key = request.Key
	}
	isSample := s.pace.isPaced() && !s.repliedAt.IsZero()
	if isSample && s.pace.PeriodCount >= minPeriodCount {
		m.rate.observeInterval(request.ArrivedAt.Sub(s.arrivedAt), s.pace.Interval, m.shortPauseShare >= minBackloggedShare, request.SentAt)
	}
	if isShort := s.observeArrival(request.ArrivedAt, request.PathDelay, m.describePopulationLocked()); isSample {
		updateShare(&m.shortPauseShare, isShort)
	}
	if isSample && s.pace.hasInterval() && s.isBusy() {
		m.pauses.observePause(max(0, request.ArrivedAt.Sub(s.repliedAt)-request.PathDelay), s.pace.Pause, request.SentAt)
	}
	s.sentAt = request.SentAt
	m.unansweredCount++
	if m.isMeasuring.Load() {
		m.measurement.longestWait = max(m.measurement.longestWait, s.getWaitBeforeServer())
	}
}

// IgnoreRequest withdraws the unanswered request of s, which waits for as long as its client has asked, or has no reply.
func (m *Meter) IgnoreRequest(s *Session) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !s.sentAt.IsZero() {
		s.sentAt, s.repliedAt, s.serviceWait = time.Time{}, s.sentAt, s.sentAt.Sub(s.arrivedAt)
		m.unansweredCount--
	}
}

// ObserveReply takes the start of the reply to s.
func (m *Meter) ObserveReply(s *Session, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.finishRequestLocked(s, now)
}

// HasDeficit reports whether the server is falling behind the paced sessions, so that other work should pause. It reacts
// within some tens of requests, and visits no session.
func (m *Meter) HasDeficit() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.delayedShare >= maxDelayedShare && m.unansweredCount >= minDeficitCount
}

func (m *Meter) finishRequestLocked(s *Session, now time.Time) {
	if s.sentAt.IsZero() {
		return
	}
	kind, serverWait := m.findKindLocked(s.key+s.roundTripIndex), now.Sub(s.sentAt)
	isShortRun, isCongested := serverWait < ShortDuration, m.slowShare > 0.5 && m.unansweredCount >= minCongestedCount
	updateShare(&m.slowShare, !isShortRun)
	if s.hasOwnKey {
		m.countUseLocked(kind)
		kind.learnDuration(serverWait, isCongested || s.hasQueue())
	}
	if s.hasOwnKey && (isShortRun || !isCongested && !s.hasQueue() || kind.runCount == 0) {
		kind.addRun(serverWait)
	}
	wait := s.getWaitBeforeServer() + serverWait
	s.serviceWait, s.answeredWait = now.Sub(s.arrivedAt), wait
	s.usualDuration = kind.usualDuration
	if !kind.isShort() {
		s.serviceWait, s.answeredWait, s.usualDuration = s.serviceWait-serverWait, wait-serverWait, 0
	}
	if s.pace.isPaced() && s.pace.PeriodCount >= minPeriodCount {
		updateShare(&m.delayedShare, s.answeredWait > 2*(s.pace.Interval-s.pace.Pause)+delayMargin)
	}
	s.period.wait.observeReply(&s.queueEstimator, kind.isShort(), m.shortPauseShare, now)
	if m.isMeasuredLocked(s) {
		kind.longestWait = max(kind.longestWait, wait)
		if s.hasQueue() {
			kind.longestWait = max(kind.longestWait, s.period.wait.getLongestWait(s.pace.Interval, now))
		}
		m.measurement.observeReply(s.answeredWait, s.serviceWait, kind.isShort(), now)
	}
	s.sentAt, s.repliedAt, s.cohortID = time.Time{}, now, m.cohorts.observeReply()
	m.unansweredCount--
}

func (m *Meter) describePopulationLocked() population {
	return population{
		sessionCount: len(m.sessions), isBacklogged: m.shortPauseShare >= minBackloggedShare, cohorts: &m.cohorts, rate: &m.rate,
		isSaturated: m.pauses.arePausesShort && len(m.sessions) >= minCongestedCount,
	}
}

func (s *Session) getWaitBeforeServer() time.Duration {
	return s.getClientWait() + s.sentAt.Sub(s.arrivedAt)
}

// getOpenWaitLocked returns the wait so far of the unanswered request of s.
func (m *Meter) getOpenWaitLocked(s *Session, now time.Time) (wait time.Duration, isShort bool) {
	if kind := m.kinds[s.key+s.roundTripIndex]; kind != nil && kind.isShort() {
		return s.getWaitBeforeServer() + now.Sub(s.sentAt), true
	}
	return s.getWaitBeforeServer(), false
}

func updateShare(share *float64, isMember bool) {
	*share -= *share / shareSampleCount
	if isMember {
		*share += 1.0 / shareSampleCount
	}
}
