package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// greetingTimeout is how long a client waits for the current greeting while an earlier one is known.
	greetingTimeout = 100 * time.Millisecond
	maxGreetingSize = 4 << 10
)

// Greetings asks the primary's gate for its server's first message. Its zero value is ready for use.
type Greetings struct{ last atomic.Pointer[[]byte] }

// FetchGreeting returns the current one, or the last one while no gate answers. It is empty if the gate is of release 8fd8432b.
func (g *Greetings) FetchGreeting(r *Relay) ([]byte, error) {
	if r.Table.Refusal.IsActive() {
		return nil, nil // RunSession counts and refuses the client.
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.getHoldTimeout())
	defer cancel()
	for {
		last, timeout := g.last.Load(), queryTimeout
		if last != nil {
			timeout = greetingTimeout
		}
		greeting, err := r.queryGreeting(ctx, timeout+r.LatencyAllowance)
		switch {
		case err == nil:
			g.last.Store(&greeting)
			return greeting, nil
		case last != nil:
			return *last, nil
		case strings.Contains(err.Error(), gatewire.UnknownPurposeText):
			return nil, nil
		}
		if r.discoverRoute(); clock.Sleep(ctx, retryInterval) != nil || r.shutdown.Err() != nil {
			return nil, fmt.Errorf("resource %q accepted no request for %s: %w", r.Resource, r.getHoldTimeout(), err)
		}
	}
}

func (r *Relay) queryGreeting(ctx context.Context, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	route, _ := r.Table.GetRoute(r.Resource)
	if !slices.Contains(r.Table.ListAgents(r.Resource), route.Agent) {
		return nil, errors.New("no primary is known")
	}
	target := &r.getGateClients(route.Agent)[0]
	gate, err := target.openStream(ctx, target.prepareConnection())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = gate.Close() })
	if err := gatewire.WriteHello(gate, gatewire.Hello{Purpose: gatewire.PurposeGreeting, Resource: r.Resource, Route: route}, nil); err != nil {
		return nil, err
	}
	frame, err := gatewire.ReadFrame(gate)
	if err != nil {
		return nil, err
	}
	payload := make([]byte, min(frame.PayloadSize, maxGreetingSize))
	if _, err = io.ReadFull(gate, payload); err == nil && frame.Kind != gatewire.FrameReply {
		err = fmt.Errorf("the gate of %s has no greeting: %s", route.Agent, payload)
	}
	return payload, err
}
