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
	// useCount is the kind's part of Meter.useCount.
	useCount float64
	// longestWait and isPinned belong to the current measurement. A kind is pinned if it was short at its start, or at the previous primary.
	longestWait time.Duration
	isPinned    bool
}

func (k requestKind) isShort() bool {
	return k.isPinned || k.shortRunCount > 0 && k.shortRunCount*shortRunRatio >= k.runCount
}

func (k *requestKind) addRun(isShort bool) {
	if k.runCount >= maxRunCount {
		k.runCount, k.shortRunCount = k.runCount/2, k.shortRunCount/2
	}
	k.runCount++
	if isShort {
		k.shortRunCount++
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

// ListShortKinds returns the argument of the next primary's AddShortKinds.
func (m *Meter) ListShortKinds() (keys []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, kind := range m.kinds {
		if kind.isShort() {
			keys = append(keys, key)
		}
	}
	return keys
}

// AddShortKinds makes the requests with keys count in full during this measurement, even if the server is slow in all of their runs.
func (m *Meter) AddShortKinds(keys []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range keys {
		m.findKindLocked(key).isPinned = true
	}
}
