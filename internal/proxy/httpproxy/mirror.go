package httpproxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"siteshift.example/siteshift/internal/proxy/routing"
)

const (
	// maxMirrorCount limits the open mirrors of one service. Further calls are not mirrored.
	maxMirrorCount = 16
	mirrorTimeout  = 10 * time.Second
	// maxMirrorResponseSize is the part of a mirror's response that is read, to reach its trailers.
	maxMirrorResponseSize = 1 << 20
	traceparentHeader     = "Traceparent"
)

// startMirror sends a copy of c, which has succeeded at the source site, to the target site in the
// background, and counts its outcome. The client never waits for it and never sees its response.
func (p *Proxy) startMirror(c *call, counters *operationCounters) {
	body, isComplete := c.body.copyBody()
	if !isComplete || c.response.StatusCode == http.StatusSwitchingProtocols {
		return
	}
	if c.service.mirrorCount.Add(1) > maxMirrorCount {
		c.service.mirrorCount.Add(-1)
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, mirrorTimeout)
	mirror := &call{service: c.service, baggage: c.baggage, body: body, decision: routing.Decision{Site: p.inv.TargetSite}}
	request := c.request.Clone(ctx)
	mirror.request = request
	mirror.baggage.isMirror, mirror.baggage.resource = true, ""
	mirror.baggage.writeHeader(request.Header)
	// A sampled mirror would double the operation's calls in the trace.
	if parent := request.Header.Get(traceparentHeader); len(parent) > len("00") {
		request.Header.Set(traceparentHeader, parent[:len(parent)-len("00")]+"00")
	}
	go func() {
		defer mirror.service.mirrorCount.Add(-1)
		defer cancel()
		response, err := p.dispatchRequest(mirror)
		isError := err != nil || hasServerErrorHead(response)
		if err == nil {
			_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxMirrorResponseSize))
			_ = response.Body.Close()
		}
		if !errors.Is(err, errNotSent) {
			counters.recordOutcome(&counters.traffic.Mirror, isError || err != nil || hasGRPCServerError(response.Trailer))
		}
	}()
}
