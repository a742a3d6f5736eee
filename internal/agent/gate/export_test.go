package gate

import (
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const LoginTimeout = loginTimeout

// ExtendDeferral adds duration to maxDeferral for the handoff that is being prepared.
func (g *Gate) ExtendDeferral(duration time.Duration) {
	tracker := g.durations.Load()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.gap.deferralLimit += duration
}

// ExtendConfirmationAge adds duration to maxConfirmationAge for the connection of the only session.
func (g *Gate) ExtendConfirmationAge(duration time.Duration) {
	g.listSessions()[0].connection.ageAllowance.Store(int64(duration))
}

// SetPace gives the only session a long history of one request each interval, after a usual pause.
func (g *Gate) SetPace(interval, pause time.Duration) {
	s := g.listSessions()[0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g.meter.RemoveSession(s.pace.session, time.Time{}, false, time.Now())
	s.pace.session = g.meter.AddSession("", demand.Pace{SampleCount: 2048, Interval: interval, Pause: pause}, false, time.Now())
}

// HasClosedClient reports whether the close of a session's client has arrived.
func (g *Gate) HasClosedClient() bool {
	return slices.ContainsFunc(g.listSessions(), func(s *session) bool { return eventloop.Unwrap(s.proxy).HasInputEnded() })
}

// HasActiveSession reports whether a session has a server connection whose replies are being forwarded.
func (g *Gate) HasActiveSession() bool {
	return slices.ContainsFunc(g.listSessions(), func(s *session) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.state == stateActive
	})
}

// ExtendClaimPeriod keeps the prepared connections from new logins for duration.
func (g *Gate) ExtendClaimPeriod(duration time.Duration) {
	g.prepared.beginClaimPeriod(duration)
}

// GetDriver returns Config.Driver.
func (g *Gate) GetDriver() driver.Driver { return g.config.Driver }

// TrackSessions returns a function that counts how many of the current sessions have not left the gate.
func (g *Gate) TrackSessions() func() int {
	sessions := g.listSessions()
	return func() int {
		return len(slices.DeleteFunc(slices.Clone(sessions), func(s *session) bool { return s.ctx.Err() != nil }))
	}
}

// HasFreshConfirmationAfter reports whether a heartbeat that was sent after start has come back in time, on the connection of the only session.
func (g *Gate) HasFreshConfirmationAfter(start time.Time) bool {
	connection := g.listSessions()[0].connection
	return connection.confirmedAt.Load() != nil && connection.isConfirmedAfter(start) && !connection.isStale()
}

func (g *Gate) getOnlySession() *session {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.sessions))[0]
}

// GetOnlyStream returns the connection of the gate's one session to its proxy.
func (g *Gate) GetOnlyStream() *eventloop.Conn { return eventloop.Unwrap(g.getOnlySession().proxy) }

// HasAnswered reports whether the gate's one session is idle after requestSize bytes.
func (g *Gate) HasAnswered(requestSize int) bool {
	s := g.getOnlySession()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.consumedCount.Load() == uint64(requestSize) && !s.isInFlightLocked()
}

// GetSentSize returns the progress that LimitPreparation sees.
func (m *SessionReplicator) GetSentSize() int64 { return m.sentSize.Load() }
