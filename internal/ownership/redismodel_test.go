package ownership_test

import (
	"testing"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// redisState is what a restart of Redis forgets.
type redisState struct {
	// knowsOffset is set once the server has synchronized with an upstream.
	knowsOffset bool
}

func trimToMarker(log []logEntry) []logEntry {
	for len(log) > 0 && log[len(log)-1].isUnmarked {
		log = log[:len(log)-1]
	}
	return log
}

// getMarkerRank returns the rank of the last marker of log, without a tail.
func getMarkerRank(log []logEntry) domain.Position {
	rank := getPosition(trimToMarker(log))
	rank.LSN <<= 32
	return rank
}

// getStreamPosition returns the position that a running server reports. The timeline of Redis is a replication id, which has no order.
func (m *machine) getStreamPosition() domain.Position {
	position := getPosition(m.log)
	switch {
	case !m.isRedis:
	case m.knowsOffset || m.primaryEpoch != 0:
		position.Timeline = position.Timeline * 0x9e3779b97f4a7c15 >> 16
	default:
		position = domain.Position{}
	}
	return position
}

// reportRedisState corrects the state that the model of PostgreSQL has set.
func (m *machine) reportRedisState() {
	marked := trimToMarker(m.log)
	m.state.Position, m.state.SavedRank = m.getStreamPosition(), domain.Position{}
	if m.goal.Mode == ownership.ModeFreeze {
		m.state.Position = getMarkerRank(m.log)
		if m.knowsOffset {
			m.state.Position.LSN += domain.LSN(len(m.log) - len(marked))
		}
	}
	if m.goal.Mode == ownership.ModeFollow && len(marked) > 0 {
		marker := marked[len(marked)-1]
		if saved := getMarkerRank(m.log[:marker.savedLength]); saved.Timeline == marker.timeline {
			m.state.SavedRank = saved
		}
	}
}

// streamFromRedis differs from streamFrom in that unsaved writes cross the link, and a full copy replaces any other history.
func (m *machine) streamFromRedis(upstream *machine) {
	// A replica without a link to its own upstream refuses to synchronize another.
	if !m.isStreaming && upstream.primaryEpoch == 0 && upstream.goal.Mode != ownership.ModeAttach && !upstream.isStreaming {
		return
	}
	if !m.knowsOffset || !isPrefix(m.log, upstream.log) {
		const meanCopyTickCount = 8
		if m.isStreaming = false; m.random.IntN(meanCopyTickCount) > 0 {
			return
		}
		m.replaceLog(upstream.log)
		m.downstreams.Reset()
		m.knowsOffset = true
	}
	if !m.isStreaming {
		m.isStreaming, m.streamTarget = true, getPosition(upstream.log)
	}
	m.replaceLog(upstream.log[:len(upstream.log)-m.random.IntN(len(upstream.log)-len(m.log)+1)/2])
	m.state.CaughtUp = m.state.CaughtUp || getPosition(m.log).Compare(m.streamTarget) >= 0
	if upstream.site == m.site {
		m.acknowledgeLog(upstream)
	}
}

func TestARedisThatHoldsDataSurvivesRandomFaults(t *testing.T) {
	runSchedules(t, *scheduleCount/8, func(seed uint64) *simulation {
		s := newStoppedSimulation(seed)
		s.isRedis, s.endsCallsAtRestore = true, true
		s.openResource().runFaultRounds(6)
		return s
	})
}
