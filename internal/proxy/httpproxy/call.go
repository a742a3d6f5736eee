package httpproxy

import (
	"net/http"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/proxy/fallback"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/proxy/overload"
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
	// isTunnel is set if the call is a connection to a TCP service. tunnelInstance has it, unless a peer does.
	isTunnel       bool
	tunnelInstance *upstream
	// callerHasFallback is set if the peer that forwarded the call has somewhere else to send it.
	callerHasFallback bool
	// expectsQueueNotice is set if that peer has sent shedHeader.
	expectsQueueNotice bool
	// caller is the value of callerHeader, or "".
	caller string

	service  *service
	body     requestBody
	steered  routing.Call
	decision routing.Decision
	// breakerRole is set if the call is pinned to the target site and could fall back.
	breakerRole breakerRole
	// openCalls holds the call until it ends, if it counts for a batch.
	openCalls *openCallTable
	// holds counts the call until it is answered, if it is pinned.
	holds  *holdTable
	writer http.ResponseWriter
	// request is rewritten in place to what instances receive.
	request *http.Request
	// isRetry is set while the call uses the retry budget, which each attempt after the first needs.
	hasFailedAttempt, isRetry bool
	// ticket is the call's entry in the admissionQueue of its service.
	ticket overload.Ticket
	isShed bool
	// admittedBy, unless nil, has yet to get the end of ticket.
	admittedBy *admissionQueue
	// wasDelayed is set once the call has waited for a hold or for its admission.
	wasDelayed bool
	// isStream is set if the call is in the proxy's streamTable.
	isStream bool

	// credentials is the result of getConnectionCredentials.
	credentials string
	privatePool *privatePool
	// privateConnection, unless nil, carries the next attempt.
	privateConnection *privateConnection
	// dependsOnLogin is set if the call may rely on earlier requests on its upstream connection.
	dependsOnLogin bool

	// servingSite is the site that received the call, or decision.Site if none did.
	servingSite domain.Site
	response    *http.Response
	// headOutcome is what the head of response shows.
	headOutcome api.Outcome
	// responseTime is when the response headers arrived or the call failed. The end of the call adds the body's latency.
	responseTime time.Time
	// bodyWaitTime is the time for which the proxy has waited for the upstream to send the response body.
	bodyWaitTime time.Duration
}

// Nothing may use a call from callPool once its serveCall has returned.
var callPool = sync.Pool{New: func() any { return new(call) }}

// serveCall steers, forwards and counts one call.
func (p *Proxy) serveCall(writer http.ResponseWriter, request *http.Request, serviceName string, initial call) {
	c := callPool.Get().(*call)
	*c = initial
	defer callPool.Put(c)
	if c.isTunnel = request.Method == http.MethodConnect; c.isTunnel && request.ProtoMajor == 1 {
		// After a refusal, what the client has sent in advance must not be parsed as a request.
		writer.Header().Set("Connection", "close")
	}
	c.service = p.findService(serviceName)
	if c.service == nil {
		writeError(writer, http.StatusBadGateway, "service %q is not in the inventory", serviceName)
		return
	}
	if !admitProtocol(writer, c) {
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

	c.decision = routing.Decision{Site: p.node.Site}
	if c.isTunnel {
		p.serveTunnel(writer, request, c)
		return
	}
	isComplete := false
	if c.origin != originPeer {
		state := p.steerCall(request, c)
		startTime := time.Now()
		if counters := state.traffic[c.decision.Batch]; counters != nil && !c.baggage.isMirror {
			c.openCalls = &counters.openCalls
			c.openCalls.addCall(c, c.decision.Site == p.inv.TargetSite, startTime)
			defer c.openCalls.removeCall(c)
		}
		// The deferred call also counts a response that forwardCall aborts with a panic.
		defer func() {
			outcome := api.OutcomeReset
			if isTruncated := !isComplete && request.Context().Err() == nil; c.response != nil && !isTruncated {
				outcome = classifyResponse(c.headOutcome, c.response.Trailer)
			}
			if !isComplete && !c.isStream && outcome == api.OutcomeSuccess {
				outcome = api.OutcomeAbandoned
			}
			if c.isStream {
				p.streams.removeStream(c)
			}
			c.responseTime = c.responseTime.Add(p.getBodyLatency(c, outcome))
			p.finishCall(c, state, outcome, c.responseTime.Sub(startTime))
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
		if !c.isTunnel {
			p.droppedBaggage.recordCall(c.steered.Caller, c.service.Name)
		}
	}
}

// steerCall sets the decision and the outbound baggage of c, and returns the state that it used. It
// waits out a hold of the resource that c is pinned to.
func (p *Proxy) steerCall(request *http.Request, c *call) *routingState {
	c.steered = routing.Call{
		Service: c.service.Name, Method: request.Method, Path: httpmessage.GetEncodedPath(request),
		Bucket: c.baggage.bucket, CallerBatch: c.baggage.batch, Caller: c.steered.Caller,
	}
	if c.steered.Bucket == routing.NoBucket {
		p.drawBucket(request, c)
	}
	if c.baggage.service == "" {
		c.baggage.trialRank = p.state.Load().steering.DrawTrialRank(c.steered)
	}
	c.baggage.isCritical = c.baggage.isCritical || p.state.Load().steering.IsCritical(c.steered)
	c.baggage.service, c.steered.TrialRank = c.service.Name, c.baggage.trialRank
	for arrivedAt := (time.Time{}); ; {
		state := p.state.Load()
		p.selectSite(c, state)
		if c.decision.Resource != "" && !p.configuration.Load().Routing.DisableHandoffHold {
			if arrivedAt.IsZero() {
				arrivedAt = time.Now()
			}
			if !p.admitPinnedCall(c, state.steering, arrivedAt) {
				continue
			}
		}
		c.baggage.batch = c.decision.Batch
		if c.body.stream != nil {
			c.body.stream.isCopied = c.decision.IsMirrored && request.ContentLength < 0
		}
		return state
	}
}

// drawBucket gives a call without a session a random bucket. If that decides its site, the calls that it causes inherit it.
func (p *Proxy) drawBucket(request *http.Request, c *call) {
	steering := p.state.Load().steering
	if !steering.AllowsRandomBucket(c.steered) && (!c.isTunnel || p.mayBeInstance(request.RemoteAddr)) {
		return
	}
	c.steered.Bucket = routing.DrawBucket()
	// The steps of a login must reach one site.
	if client := getClientConnection(request.Context()); client.privatePool.isUsed.Load() || getConnectionCredentials(request.Header) != "" {
		c.steered.Bucket = routing.HashSessionKey(request.RemoteAddr)
	}
	if steering.IsServiceShifting(c.service.Name) {
		c.baggage.bucket = c.steered.Bucket
	}
}

// finishCall counts a call that this proxy has steered under state. The cohorts omit mirrors and trial
// calls, whose store calls cross the link on purpose.
func (p *Proxy) finishCall(c *call, state *routingState, outcome api.Outcome, latency time.Duration) {
	if c.baggage.isMirror {
		return
	}
	if c.isShed {
		// It says nothing about the instances, so it opens no breaker and counts in no trial.
		if counters := state.traffic[c.decision.Batch]; counters != nil && !c.decision.IsTrial {
			counters.strata.recordCall(c, c.steered.Method, c.servingSite == p.inv.TargetSite, api.OutcomeShed, latency)
		}
		return
	}
	if c.decision.Resource != "" {
		breaker := p.getBreaker(c.decision.Rule)
		breaker.recordCall(c.breakerRole, c.servingSite == p.inv.TargetSite, outcome, c.responseTime)
		if c.breakerRole != roleNone || state.operations[c.decision.Rule] != nil {
			p.countSharedCall(c, breaker, fallback.FindFailureKind(outcome))
		}
	}
	if counters := state.operations[c.decision.Rule]; counters != nil {
		p.finishPinnedCall(c, counters, outcome, latency)
	}
	if counters := state.traffic[c.decision.Batch]; counters != nil && !c.decision.IsTrial {
		counters.recordCall(c, c.steered.Method, c.servingSite == p.inv.TargetSite, outcome, latency)
	}
}

// markAnswered records that the response headers have arrived or that the call has failed.
func (c *call) markAnswered() {
	if !c.responseTime.IsZero() {
		return
	}
	c.responseTime = time.Now()
	if c.openCalls != nil {
		c.openCalls.markAnswered(c)
	}
	if c.holds != nil {
		c.holds.finishCall(c.decision.Resource)
	}
}
