package httpproxy

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// maxHoldTime ends a hold whose gate has gone silent. The gate's own hold then takes over.
	maxHoldTime     = time.Second
	watchRetryDelay = 250 * time.Millisecond
)

// pinnedCalls holds the new calls that are pinned to one resource while that resource is handed
// over, so that they start at the new owner. It only saves latency: safety is the gate's job.
type pinnedCalls struct {
	startWatch sync.Once

	mutex sync.Mutex
	// openCount is the number of calls that await their response headers.
	openCount int
	// hold ends when the held calls may start. It is nil before the first hold.
	hold context.Context
	// drained, unless nil, is closed once openCount is 0.
	drained chan struct{}
}

// startCall counts a call as open and returns nil, or returns a channel to wait on before the next
// attempt. A nested call is never held, because the call that made it is being waited for.
func (c *pinnedCalls) startCall(isNested bool) (released <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isNested && c.hold != nil && c.hold.Err() == nil {
		return c.hold.Done()
	}
	c.openCount++
	return nil
}

func (c *pinnedCalls) finishCall() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openCount--
	c.signalDrainLocked()
}

func (c *pinnedCalls) signalDrainLocked() {
	if c.openCount == 0 && c.drained != nil {
		close(c.drained)
		c.drained = nil
	}
}

// startHold holds new calls until hold ends. The returned channel is closed once no call is open.
func (c *pinnedCalls) startHold(hold context.Context) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	drained := make(chan struct{})
	c.hold, c.drained = hold, drained
	c.signalDrainLocked()
	return drained
}

// watchResource follows the notices of resource's gate, from owner to owner, until ctx ends.
func (p *Proxy) watchResource(ctx context.Context, resource string) {
	for ctx.Err() == nil {
		route, changed := p.table.GetRoute(resource)
		routeCtx, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			select {
			case <-changed:
			case <-routeCtx.Done():
			}
		}()
		if route.Agent != "" {
			err := p.watchGate(routeCtx, resource, route)
			slog.Debug("gate watch ended", "resource", resource, "agent", route.Agent, "error", err)
		}
		select {
		case <-routeCtx.Done():
		case <-time.After(watchRetryDelay):
		}
		cancel()
	}
}

// watchGate holds pinned calls as the gate of route asks, until ctx ends or the connection fails.
func (p *Proxy) watchGate(ctx context.Context, resource string, route domain.Route) error {
	gate, err := link.DialNode(ctx, p.credential, identity.RoleAgent, p.table.GetGateAddresses(route.Agent))
	if err != nil {
		return err
	}
	defer gate.Close()
	defer context.AfterFunc(ctx, func() { _ = gate.Close() })()
	if err := gatewire.WriteHello(gate, gatewire.Hello{Purpose: gatewire.PurposeWatch, Resource: resource, Route: route}, nil); err != nil {
		return err
	}
	var holdID uint64
	endHold := func() {}
	defer func() { endHold() }()
	for {
		var notice gatewire.Notice
		if err := link.ReadFrame(gate, &notice); err != nil {
			return err
		}
		// The route comes first, so that the released calls are steered by it.
		p.table.ObserveRoute(resource, notice.Route)
		if notice.HoldID == holdID {
			continue
		}
		endHold()
		if holdID = notice.HoldID; holdID != 0 {
			endHold = p.pinned[resource].serveHold(ctx, gate, holdID)
		}
	}
}

// serveHold starts a hold, and acknowledges it to gate once the open calls have finished.
func (c *pinnedCalls) serveHold(ctx context.Context, gate net.Conn, holdID uint64) (endHold func()) {
	hold, endHold := context.WithTimeout(ctx, maxHoldTime)
	drained := c.startHold(hold)
	go func() {
		select {
		case <-drained:
			_ = link.WriteFrame(gate, gatewire.Acknowledgement{HoldID: holdID})
		case <-hold.Done():
		}
	}()
	return endHold
}
