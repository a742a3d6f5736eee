package gate

import (
	"context"
	"errors"
	"io"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// limitedCaptureCount leaves the agent a share of a starved core with which it keeps its leases.
const limitedCaptureCount = 12

type captureLimit struct {
	ctx   context.Context
	slots chan struct{}
}

// LimitCaptures makes the sessions of a hold take turns to capture their state, until ctx is canceled. Once the deadline
// of ctx has passed, a session that has not had its turn counts as immovable, so that the gate still drains.
// stop ends that too.
func (g *Gate) LimitCaptures(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	limit := &captureLimit{ctx: ctx, slots: make(chan struct{}, limitedCaptureCount)}
	g.captureLimit.Store(limit)
	return func() {
		g.captureLimit.CompareAndSwap(limit, nil)
		cancel()
	}
}

// captureInTurn may return nil without a capture, after which the session's loop decides again.
func (s *session) captureInTurn(current *status) error {
	limit := s.gate.captureLimit.Load()
	if limit == nil || current.mode != modeHolding || s.server == nil || s.gate.traits.CapturesWithoutServer || errors.Is(limit.ctx.Err(), context.Canceled) {
		return s.captureState(s.protocol.Capture)
	}
	if limit.ctx.Err() != nil {
		// The session is closed only after the seal. The exit of its server process would otherwise compete with that.
		return s.captureState(func(io.ReadWriter) ([]byte, error) {
			return nil, &gatewire.ImmovableError{Reason: "state that its slow host could not read in time"}
		})
	}
	select {
	case limit.slots <- struct{}{}:
		defer func() { <-limit.slots }()
		return s.captureState(s.protocol.Capture)
	case <-limit.ctx.Done():
	case <-s.wakeup:
	}
	return nil
}
