package demand

import (
	"math"
	"time"
)

const (
	// ShortDuration is the longest time in which the server answers a short run of a request.
	ShortDuration = 50 * time.Millisecond
	// A kind of request is short if at least one in shortRunRatio of about its last maxRunCount runs is.
	shortRunRatio = 4
	maxRunCount   = 1024
	maxKindCount  = 4096
)

// requestKind describes the requests with one key.
type requestKind struct {
	runCount, shortRunCount int
	// usualDuration is the moving average of about durationCount runs.
	usualDuration time.Duration
	durationCount int
	// useCount is the kind's part of Meter.useCount.
	useCount float64
	// longestWait and isPinned belong to the current measurement. A kind is pinned if it was short at its start, or at the previous primary.
	longestWait time.Duration
	isPinned    bool
}

func (k requestKind) isShort() bool {
	return k.isPinned || k.shortRunCount > 0 && k.shortRunCount*shortRunRatio >= k.runCount
}

func (k *requestKind) addRun(duration time.Duration) {
	if k.runCount >= maxRunCount {
		k.runCount, k.shortRunCount = k.runCount/2, k.shortRunCount/2
	}
	k.runCount++
	if duration < ShortDuration {
		k.shortRunCount++
	}
}

// learnDuration takes the first runs even in a backlog, since a batch job has no others.
func (k *requestKind) learnDuration(duration time.Duration, isBacklogged bool) {
	const sampleCount = 16
	if !k.isPinned && (!isBacklogged || k.durationCount < sampleCount) {
		k.durationCount = min(k.durationCount+1, sampleCount)
		k.usualDuration += (duration - k.usualDuration) / time.Duration(k.durationCount)
	}
}

// findKindLocked adds a missing kind, and evicts any other if there are too many.
func (m *Meter) findKindLocked(key uint64) *requestKind {
	if kind := m.kinds[key]; kind != nil {
		return kind
	}
	if m.kinds == nil {
		m.kinds = map[uint64]*requestKind{}
	}
	for evictedKey, evicted := range m.kinds {
		if len(m.kinds) < maxKindCount {
			break
		}
		if evicted.isShort() {
			m.measurement.longestWait = max(m.measurement.longestWait, evicted.longestWait)
		}
		delete(m.kinds, evictedKey)
	}
	m.kinds[key] = &requestKind{}
	return m.kinds[key]
}

// countUseLocked follows the mix of about the last maxUseCount requests with a key.
func (m *Meter) countUseLocked(used *requestKind) {
	const maxUseCount = 4 * maxKindCount
	used.useCount++
	if m.useCount++; m.useCount >= maxUseCount {
		m.useCount /= 2
		for _, kind := range m.kinds {
			kind.useCount /= 2
		}
	}
}

// CountFirstUses returns how many pairs of a session and a kind of request the paced sessions of status will use within window.
func (m *Meter) CountFirstUses(status Status, window time.Duration) (count float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if status.SessionCount == 0 || m.useCount == 0 {
		return 0
	}
	requestsPerSession := status.RequestsPerSecond * window.Seconds() / float64(status.SessionCount)
	for _, kind := range m.kinds {
		count -= math.Expm1(-requestsPerSession * kind.useCount / m.useCount)
	}
	return count * float64(status.SessionCount)
}

// ShortKinds lists the kinds of request that a primary answers quickly. UsualDurations has the order of Keys, and is empty
// if that primary is of release cc449ca.
type ShortKinds struct {
	Keys           []uint64
	UsualDurations []time.Duration
}

// ListShortKinds returns the argument of the next primary's AddShortKinds.
func (m *Meter) ListShortKinds() (kinds ShortKinds) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, kind := range m.kinds {
		if kind.isShort() {
			kinds.Keys, kinds.UsualDurations = append(kinds.Keys, key), append(kinds.UsualDurations, kind.usualDuration)
		}
	}
	return kinds
}

// AddShortKinds makes the requests of kinds count in full during this measurement, even if the server is slow in all of their runs.
func (m *Meter) AddShortKinds(kinds ShortKinds) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, key := range kinds.Keys {
		kind := m.findKindLocked(key)
		kind.isPinned, kind.usualDuration = true, 0
		if index < len(kinds.UsualDurations) {
			kind.usualDuration = kinds.UsualDurations[index]
		}
	}
}

// KeepShortKinds sets whether the short kinds of a measurement stay so after its end.
func (m *Meter) KeepShortKinds(keeps bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.keepsPins = keeps
	for _, kind := range m.kinds {
		kind.isPinned = kind.isPinned && (keeps || m.isMeasuring.Load())
	}
}
