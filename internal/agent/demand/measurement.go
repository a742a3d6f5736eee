package demand

import "time"

const (
	// recentWindow is the age of the replies that Waits.Recent and a Status describe.
	recentWindow = time.Second
	// settlingDuration is the time without a slow request after which a backlog counts as gone.
	settlingDuration = 100 * time.Millisecond
	// growthTimeout is the time after which it counts as past its peak, if replies flow and none has waited longer.
	growthTimeout = time.Second
)

// Waits describes how long the requests of one measurement have waited for the start of their reply: inside their clients, at this
// gate and those that redirected them, and at the server. A request of a kind that is slow by itself counts only until it reaches the server.
type Waits struct {
	// Recent omits the wait inside the client, so that the estimate for one session decides nothing.
	Longest, Recent time.Duration
	// IsSettled is set if no request is slow. IsPastPeak is set if replies flow, and none has lately waited longer than the earlier ones.
	IsSettled, IsPastPeak bool
	// ShortReplyCount is the number of answered requests of short kinds.
	ShortReplyCount int
}

// measurement holds the extremes between StartMeasurement and its end.
type measurement struct {
	id        uint64
	startedAt time.Time
	// longestWait omits the waits that the kinds hold, which count only if the kind proves short.
	longestWait time.Duration
	// recent is the longest wait of a short kind since shortly before recentAt.
	recent               time.Duration
	recentAt, lastSlowAt time.Time
	// longestAnswered was set at grownAt.
	longestAnswered    time.Duration
	grownAt, repliedAt time.Time
	shortReplyCount    int
	drain              drainMonitor
}

// StartMeasurement begins a new measurement for GetWaits, which lasts until StopMeasurement gets its id.
func (m *Meter) StartMeasurement(now time.Time) (id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, kind := range m.kinds {
		kind.longestWait, kind.isPinned = 0, kind.isShort()
	}
	m.measurement = measurement{id: m.measurement.id + 1, startedAt: now, lastSlowAt: now, drain: drainMonitor{steppedAt: now}}
	m.isMeasuring.Store(true)
	return m.measurement.id
}

// StopMeasurement does nothing if a later measurement has started.
func (m *Meter) StopMeasurement(id uint64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if id != m.measurement.id {
		return
	}
	m.measurement = measurement{id: id, longestWait: m.summarizeWaitsLocked(now).Longest, drain: m.measurement.drain}
	m.isMeasuring.Store(false)
	for _, kind := range m.kinds {
		kind.longestWait, kind.isPinned = 0, kind.isPinned && m.keepsPins
	}
}

// IsMeasuring reports whether the latest measurement has not been stopped.
func (m *Meter) IsMeasuring() bool { return m.isMeasuring.Load() }

// GetWaits returns the result of the latest measurement so far.
func (m *Meter) GetWaits(now time.Time) Waits {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.summarizeWaitsLocked(now)
}

func (m *Meter) isMeasuredLocked(s *Session) bool {
	return m.isMeasuring.Load() && s.hasOwnKey && !s.sentAt.IsZero() && !s.sentAt.Before(m.measurement.startedAt)
}

func (m *Meter) summarizeWaitsLocked(now time.Time) Waits {
	current := &m.measurement
	waits := Waits{
		Longest: current.longestWait, ShortReplyCount: current.shortReplyCount,
		IsSettled: now.Sub(current.lastSlowAt) >= settlingDuration, IsPastPeak: current.repliedAt.Sub(current.grownAt) >= growthTimeout,
	}
	if !m.isMeasuring.Load() {
		return waits
	}
	if now.Sub(current.recentAt) < recentWindow {
		waits.Recent = current.recent
	}
	for s := range m.sessions {
		if !m.isMeasuredLocked(s) {
			continue
		}
		if wait, isShort := m.getOpenWaitLocked(s, now); isShort {
			waits.Longest, waits.Recent = max(waits.Longest, wait), max(waits.Recent, now.Sub(s.arrivedAt))
			// A request that follows a slow one may prove slow only after settlingDuration.
			waits.IsSettled = waits.IsSettled && (wait < ShortDuration || max(wait, s.answeredWait) < current.getSlowWait())
		} else if kind := m.kinds[s.key+s.roundTripIndex]; wait > 0 && (kind == nil || kind.runCount == 0) {
			waits.IsSettled = false
		}
	}
	waits.Longest = max(waits.Longest, waits.Recent)
	for _, kind := range m.kinds {
		if kind.isShort() {
			waits.Longest = max(waits.Longest, kind.longestWait)
		}
	}
	return waits
}

// getSlowWait returns the wait from which a request shows that the backlog lasts. On a slow host, many ordinary ones take ShortDuration.
func (m *measurement) getSlowWait() time.Duration {
	return min(max(ShortDuration, m.longestAnswered/2), minBacklogDelay)
}

func (m *measurement) observeReply(wait, serviceWait time.Duration, isShortKind bool, now time.Time) {
	m.repliedAt = now
	if wait > m.longestAnswered || m.grownAt.IsZero() {
		m.longestAnswered, m.grownAt = wait, now
	}
	if wait >= m.getSlowWait() {
		m.lastSlowAt = now
	}
	if !isShortKind {
		return
	}
	m.shortReplyCount++
	if serviceWait >= m.recent || now.Sub(m.recentAt) >= recentWindow {
		m.recent, m.recentAt = serviceWait, now
	}
}
