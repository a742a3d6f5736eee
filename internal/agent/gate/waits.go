package gate

import (
	"context"
	"errors"
	"time"

	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// roundTripMeter connects a session to its gate's demand.Meter, which times the session's oldest unanswered request.
type roundTripMeter struct {
	session   *demand.Session
	pathDelay time.Duration
	isTimed   bool
	// repliedAt is zero from a request until its reply.
	repliedAt time.Time
}

// GetLoad describes how the clients fare now. It visits every session.
func (g *Gate) GetLoad() demand.Status { return g.meter.GetStatus(time.Now()) }

// MeasureWaits begins a new measurement for GetWaits, which lasts until stop is called.
func (g *Gate) MeasureWaits() (stop func()) {
	id := g.meter.StartMeasurement(time.Now())
	return func() { g.meter.StopMeasurement(id, time.Now()) }
}

// GetWaits returns the result of the latest MeasureWaits so far.
func (g *Gate) GetWaits() demand.Waits { return g.meter.GetWaits(time.Now()) }

// GetRunningWaits is GetWaits for a measurement that has not been stopped.
func (g *Gate) GetRunningWaits() (waits demand.Waits) {
	if g.meter.IsMeasuring() {
		waits = g.GetWaits()
	}
	return waits
}

// CountSessions returns the number of connected sessions.
func (g *Gate) CountSessions() int { return len(g.listSessions()) }

// ListShortKinds returns the argument of the next primary's AddShortKinds.
func (g *Gate) ListShortKinds() demand.ShortKinds { return g.meter.ListShortKinds() }

// AddShortKinds makes the requests of kinds count in full, even if this server is slow in all of their runs.
func (g *Gate) AddShortKinds(kinds demand.ShortKinds) { g.meter.AddShortKinds(kinds) }

// KeepShortKinds makes the kinds of AddShortKinds outlast the measurement, until ReleaseShortKinds.
func (g *Gate) KeepShortKinds() { g.meter.KeepShortKinds(true) }

// ReleaseShortKinds ends KeepShortKinds.
func (g *Gate) ReleaseShortKinds() { g.meter.KeepShortKinds(false) }

// startMetering precedes the session's first request, and observeEnd follows its last.
func (s *session) startMetering(hello gatewire.Hello) {
	s.pace.session = s.gate.meter.AddSession(s.client.Address.String(), demand.Pace(hello.Pace), len(hello.State) == 0, time.Now())
	if getPathDelay := s.gate.config.GetPathDelay; getPathDelay != nil && s.connection != nil {
		s.pace.pathDelay = getPathDelay(s.connection.site)
	}
}

// observeRequestLocked precedes the scan of each admitted part of input.
func (s *session) observeRequestLocked(input []byte) {
	s.pace.repliedAt = time.Time{}
	if s.pace.isTimed {
		return
	}
	now := time.Now()
	request := demand.Request{ArrivedAt: now, SentAt: now, PathDelay: s.pace.pathDelay, StartsTransaction: s.protocol.IsIdle()}
	if request.StartsTransaction && !s.heldSince.IsZero() {
		request.ArrivedAt = s.heldSince
	}
	request.HasKey = request.StartsTransaction && s.gate.meter.NeedsKey(s.pace.session)
	if preparer := s.protocol.Preparer; preparer != nil && request.HasKey {
		request.Key = preparer.ComputeTransactionKey(input)
	}
	s.gate.meter.ObserveRequest(s.pace.session, request)
	s.pace.isTimed = true
}

// ignoreBlockingCommandLocked follows the scan of a request. A command that blocks waits for as long as its client has asked.
func (s *session) ignoreBlockingCommandLocked() {
	if unblocker := s.protocol.Unblocker; s.protocol.IsIdle() || unblocker != nil && unblocker.PrepareInterruption("") != nil {
		s.gate.meter.IgnoreRequest(s.pace.session)
		s.pace.isTimed = false
	}
}

// timeReplyLocked follows each reply that has been released.
func (s *session) timeReplyLocked() {
	s.pace.repliedAt = time.Now()
	if s.pace.isTimed {
		s.gate.meter.ObserveReply(s.pace.session, s.pace.repliedAt)
		s.pace.isTimed = false
	}
}

// getUnsentSince returns the arrival of the request that has not reached the server, or zero. Only the session's loop may call it.
func (s *session) getUnsentSince() (arrivedAt time.Time) {
	if s.input.Buffered() > 0 {
		arrivedAt = s.heldSince
	}
	return arrivedAt
}

func (s *session) exportPace() gatewire.Pace {
	pace := s.gate.meter.ExportPace(s.pace.session, s.getUnsentSince(), s.pace.pathDelay)
	pace.QueueWait = s.queueWait
	return gatewire.Pace(pace)
}

// observeEnd counts the request that s leaves unanswered.
func (s *session) observeEnd() {
	s.gate.meter.RemoveSession(s.pace.session, s.getUnsentSince(), !errors.Is(context.Cause(s.ctx), errRedirected), time.Now())
}

// ObserveTrend takes the result of GetLoad several times a second, and returns the trend of the measurement's backlog.
func (g *Gate) ObserveTrend(load demand.Status, warmUp time.Duration) demand.Trend {
	return g.meter.ObserveTrend(load, ownership.StallLimit, warmUp, time.Now())
}

// CountFirstUses returns how many statements the sessions of load would have to plan again within window after a promotion.
func (g *Gate) CountFirstUses(load demand.Status, window time.Duration) float64 {
	return g.meter.CountFirstUses(load, window)
}
