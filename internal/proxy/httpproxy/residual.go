package httpproxy

import (
	"context"
	"net/http"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/routing"
)

const (
	// An open stream counts as one residual call in each streamCountInterval.
	streamCountInterval = time.Second
	// Most gRPC calls and many connections end within watchDelay, and so need no watch.
	watchDelay = 100 * time.Millisecond
)

// watchSourceStream counts a stream at the source site as residual traffic, and calls endStream delay after the start of a rehearsal, unless stop is called first.
func (p *Proxy) watchSourceStream(c *call, delay time.Duration, endStream func()) (stop func()) {
	if p.node.Site != p.inv.SourceSite || endStream == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	serviceName := c.service.Name
	timer := time.AfterFunc(watchDelay, func() {
		defer p.table.Refusal.CallWhenActive(func() {
			if clock.Sleep(ctx, delay) == nil {
				endStream()
			}
		})()
		counter := p.table.Inbound.GetEdgeCounter(api.CallerOpenStream, serviceName)
		for interval := streamCountInterval - watchDelay; clock.Sleep(ctx, interval) == nil; interval = streamCountInterval {
			counter.Add(1)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// admitCall counts a call for the residual-traffic report, and refuses it during a rehearsal.
func (p *Proxy) admitCall(writer http.ResponseWriter, c *call) bool {
	switch c.origin {
	case originIngress:
		p.table.Inbound.GetEdgeCounter(api.CallerOutside, c.service.Name).Add(1)
	case originPeer:
		p.table.Inbound.GetEdgeCounter(api.CallerOtherSite, c.service.Name).Add(1)
	case originEgress:
	}
	if p.node.Site != p.inv.SourceSite || !p.table.Refusal.IsActive() {
		return true
	}
	if c.origin == originPeer {
		writer.Header().Set(notSentHeader, "true")
	}
	writeError(writer, http.StatusServiceUnavailable, "%s; the request was not sent", routing.RefusalReason)
	return false
}
