package gate

import (
	"context"
	"log/slog"
)

// ReturnReadersForDump returns each session that yields to a dump to its proxy, unless it cannot move. It waits for
// that until ctx ends.
func (g *Gate) ReturnReadersForDump(ctx context.Context) {
	var pending []chan struct{}
	for _, s := range g.listSessions() {
		s.mutex.Lock()
		reader := s.protocol.StandbyReader
		s.mutex.Unlock()
		if reader == nil || !reader.YieldsToDump() {
			continue
		}
		done := make(chan struct{})
		pending = append(pending, done)
		go func() {
			defer close(done)
			s.runParked(s.ctx, s.returnReaderIfMovable)
		}()
	}
	for _, done := range pending {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

func (s *session) returnReaderIfMovable(current *status) error {
	if s.server == nil {
		return nil
	}
	s.gate.prepareFirstCapture(s.ctx, []*session{s})
	if err := s.captureState(s.protocol.Capture); err != nil {
		return err
	}
	if !s.hasMovableServer() || s.needsReservation.Load() || !s.protocol.StandbyReader.CanLogInAgain() {
		slog.Info("a reader cannot leave a read replica on which a dump starts", "resource", s.gate.config.Resource, "is_captured", s.stateErr == nil)
		return nil
	}
	return s.returnToProxy(current)
}

// AbortBlockedReaders closes each session of a read-only address that waits for a lock.
func (g *Gate) AbortBlockedReaders() {
	g.abortSessions(func(s *session) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		reader := s.protocol.StandbyReader
		return reader != nil && s.isInFlightLocked() && reader.IsWaitingForLock()
	})
}
