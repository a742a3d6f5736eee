package gate

import (
	"context"
	"maps"
	"net"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/link"
)

// HoldAfterNotice is Hold for a planned handoff. An open gate first notifies the watching proxies
// and stays open until their pinned HTTP calls have finished, for at most timeout.
// Those calls would otherwise make their remaining round trips across the link. Within the same timeout, it
// then waits for the transactions that are predicted to be long. WaitDrained includes that time.
func (g *Gate) HoldAfterNotice(epoch domain.Epoch, timeout time.Duration) {
	g.updateStatus(func(next *status) {
		if next.admitsEpoch(epoch) && next.holdID == 0 {
			g.lastHoldID++
			holdID := g.lastHoldID
			next.holdID, g.unacknowledged = holdID, maps.Clone(g.watchers)
			time.AfterFunc(timeout, func() { g.expireNotice(holdID) })
		}
		if !next.admitsEpoch(epoch) || len(g.unacknowledged) == 0 && !g.defersHold(next.holdID) {
			next.mode, next.epoch, next.openingID = modeHolding, epoch, 0
		}
	})
}

func (g *Gate) expireNotice(holdID uint64) {
	g.updateStatus(func(next *status) {
		if next.holdID == holdID {
			next.mode = modeHolding
		}
	})
}

// acknowledgeNotice starts the announced hold if proxy was the last to acknowledge it.
func (g *Gate) acknowledgeNotice(proxy net.Conn, holdID uint64) {
	g.updateStatus(func(next *status) {
		if holdID == 0 || holdID != next.holdID {
			return
		}
		delete(g.unacknowledged, proxy)
		if len(g.unacknowledged) == 0 && next.mode == modeOpen && !g.defersHold(holdID) {
			next.mode = modeHolding
		}
	})
}

// serveWatch sends notices to proxy until it disconnects or ctx ends.
func (g *Gate) serveWatch(ctx context.Context, proxy net.Conn, dialed domain.Route) {
	_ = proxy.SetDeadline(time.Time{})
	g.mutex.Lock()
	g.watchers[proxy] = struct{}{}
	g.mutex.Unlock()
	defer func() {
		_ = proxy.Close()
		g.mutex.Lock()
		delete(g.watchers, proxy)
		g.mutex.Unlock()
		g.acknowledgeNotice(proxy, g.status.Load().holdID)
	}()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for message := new(gatewire.Acknowledgement); link.ReadFrame(proxy, message) == nil; {
			g.acknowledgeNotice(proxy, message.HoldID)
		}
	}()
	for {
		g.mutex.Lock()
		current, changed := g.status.Load(), g.drainChanged
		g.mutex.Unlock()
		if link.WriteFrame(proxy, gatewire.Notice{HoldID: current.holdID, Route: current.getRoute(dialed)}) != nil {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
