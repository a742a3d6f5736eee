package httpproxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/panics"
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
	if !isComplete || c.dependsOnLogin || c.response.StatusCode == http.StatusSwitchingProtocols {
		return
	}
	if c.service.mirrorCount.Add(1) > maxMirrorCount {
		c.service.mirrorCount.Add(-1)
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, mirrorTimeout)
	mirror := &call{service: c.service, baggage: c.baggage, caller: c.caller, body: body, steered: c.steered, decision: routing.Decision{Site: p.inv.TargetSite}}
	request := c.request.Clone(ctx)
	mirror.request = request
	mirror.baggage.isMirror, mirror.baggage.resource, mirror.baggage.trialRank = true, "", 0
	mirror.baggage.isCritical = false
	mirror.baggage.writeHeader(request.Header)
	// A sampled mirror would double the operation's calls in the trace.
	if parent := request.Header.Get(traceparentHeader); len(parent) > len("00") {
		request.Header.Set(traceparentHeader, parent[:len(parent)-len("00")]+"00")
	}
	go func() {
		defer mirror.service.mirrorCount.Add(-1)
		defer cancel()
		defer panics.Recover(func(error) { cancel() })
		startTime, outcome := time.Now(), api.OutcomeReset
		response, err := p.dispatchRequest(mirror)
		mirror.finishAdmission(err)
		latency := time.Since(startTime)
		if errors.Is(err, errNotSent) || errors.Is(err, errShed) {
			return
		} else if err == nil {
			outcome = readMirrorOutcome(response)
			mirror.response, mirror.bodyWaitTime = response, time.Since(startTime)-latency
			latency += p.getBodyLatency(mirror, outcome)
		}
		counters.recordTargetCall(&counters.traffic.Mirror, outcome, mirror.service.getJudgedLatency(latency))
	}()
}

func readMirrorOutcome(response *http.Response) api.Outcome {
	defer response.Body.Close()
	headOutcome := classifyHead(response)
	if _, err := io.Copy(io.Discard, io.LimitReader(response.Body, maxMirrorResponseSize)); err != nil {
		return api.OutcomeReset
	}
	return classifyResponse(headOutcome, response.Trailer)
}
