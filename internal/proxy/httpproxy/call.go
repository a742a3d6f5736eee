package httpproxy

import (
	"net/http"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// callOrigin is the listener that received a call.
type callOrigin int

const (
	originIngress callOrigin = iota
	originEgress
	originPeer
)

// call is the state of one request in the proxy.
type call struct {
	origin  callOrigin
	baggage baggage
	// callerHasFallback is set if the peer that forwarded the call has somewhere else to send it.
	callerHasFallback bool

	service  *service
	body     requestBody
	steered  routing.Call
	decision routing.Decision
	// holds counts the call until it is answered, if it is pinned.
	holds  *holdTable
	writer http.ResponseWriter
	// request is rewritten in place to what instances receive.
	request *http.Request
	// isRetry is set while the call uses the retry budget, which each attempt after the first needs.
	hasFailedAttempt, isRetry bool
	// isStream is set if the call is in the proxy's streamTable.
	isStream bool

	// servingSite is the site that received the call, or decision.Site if none did.
	servingSite domain.Site
	response    *http.Response
	// isHeadHealthy is set by a response whose head shows no server error.
	isHeadHealthy bool
	// responseTime is when the response headers arrived or the call failed.
	responseTime time.Time
}

// Nothing may use a call from callPool once its serveCall has returned.
var callPool = sync.Pool{New: func() any { return new(call) }}

// serveCall steers, forwards and counts one call.
func (p *Proxy) serveCall(writer http.ResponseWriter, request *http.Request, serviceName string, initial call) {
	c := callPool.Get().(*call)
	*c = initial
	defer callPool.Put(c)
	if request.Method == http.MethodConnect {
		writeError(writer, http.StatusMethodNotAllowed, "method CONNECT is not supported; connect to the proxy's address directly")
		return
	}
	if c.service = p.findService(serviceName); c.service == nil {
		writeError(writer, http.StatusBadGateway, "service %q is not in the inventory", serviceName)
		return
	}
	var err error
	if c.body, err = readRequestBody(writer, request); err != nil {
		writeError(writer, http.StatusBadRequest, "read request body: %v", err)
		return
	}
	if c.body.stream != nil {
		// Without this, an early response makes the HTTP/1 server discard the rest of the upload.
		_ = http.NewResponseController(writer).EnableFullDuplex()
	}

	if c.origin == originEgress {
		p.countEgressCall(request.RemoteAddr, c)
	}
	if !p.admitCall(writer, c) {
		return
	}
	c.baggage.service = c.service.Name

	isComplete := false
	c.decision = routing.Decision{Site: p.node.Site}
	if c.origin != originPeer {
		state := p.steerCall(request, c)
		startTime := time.Now()
		// The deferred call also counts a response that forwardCall aborts with a panic.
		defer func() {
			isTruncated := !isComplete && request.Context().Err() == nil
			p.finishCall(c, state, isTruncated || !c.isHeadHealthy || hasGRPCServerError(c.response.Trailer), c.responseTime.Sub(startTime))
		}()
	}

	c.writer, c.request, c.servingSite = writer, request, c.decision.Site
	p.forwardCall(c)
	isComplete = true
}

// countEgressCall counts the edge of c, and identifies the caller of a call without baggage.
func (p *Proxy) countEgressCall(remoteAddress string, c *call) {
	p.table.Edges.GetCounter(remoteAddress, c.baggage.service, c.service.Name).Add(1)
	if c.baggage.service == "" && c.baggage.batch == "" {
		c.steered.Caller = p.table.Edges.FindCaller(remoteAddress)
		p.droppedBaggage.recordCall(c.steered.Caller, c.service.Name)
	}
}

// steerCall sets the decision and the outbound baggage of c, and returns the state that it used. It
// waits out a hold of the resource that c is pinned to.
func (p *Proxy) steerCall(request *http.Request, c *call) *routingState {
	c.steered = routing.Call{
		Service: c.service.Name, Method: request.Method, Path: request.URL.EscapedPath(),
		Bucket: c.baggage.bucket, TrialRank: c.baggage.trialRank, CallerBatch: c.baggage.batch, Caller: c.steered.Caller,
	}
	for arrivedAt := (time.Time{}); ; {
		state := p.state.Load()
		c.decision = state.steering.SteerCall(c.steered)
		if c.decision.Resource != "" && !p.inv.Routing.DisableHandoffHold {
			if arrivedAt.IsZero() {
				arrivedAt = time.Now()
			}
			if !p.admitPinnedCall(c, state.steering, arrivedAt) {
				continue
			}
		}
		if c.baggage.batch = c.decision.Batch; c.body.stream != nil {
			c.body.stream.isCopied = c.decision.IsMirrored && request.ContentLength < 0
		}
		return state
	}
}

// finishCall counts a call that this proxy has steered under state. The cohorts omit mirrors and trial
// sessions, whose store calls cross the link on purpose.
func (p *Proxy) finishCall(c *call, state *routingState, isError bool, latency time.Duration) {
	if c.isStream {
		p.streams.removeStream(c)
	}
	if c.baggage.isMirror {
		return
	}
	if counters := state.operations[c.decision.Rule]; counters != nil {
		p.finishPinnedCall(c, counters, isError)
	}
	if counters := state.traffic[c.decision.Batch]; counters != nil && !c.decision.IsTrialSession {
		counters.recordCall(c, c.steered.Method, c.servingSite == p.inv.TargetSite, isError, latency)
	}
}

// markAnswered records that the response headers have arrived or that the call has failed.
func (c *call) markAnswered() {
	if !c.responseTime.IsZero() {
		return
	}
	c.responseTime = time.Now()
	if c.holds != nil {
		c.holds.finishCall(c.decision.Resource)
	}
}
