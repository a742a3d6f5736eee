package httpproxy

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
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
	// cancel ends the outbound request.
	cancel context.CancelFunc
	// outbound is the request as instances receive it.
	outbound *http.Request
	// isRetry is set while the call uses the retry budget, which each attempt after the first needs.
	hasFailedAttempt, isRetry bool
	// isStream is set if the call is in the proxy's streamTable.
	isStream bool

	// servingSite is the site that received the call, or decision.Site if none did.
	servingSite domain.Site
	response    *http.Response
	// responseTime is when the response headers arrived or the call failed.
	responseTime time.Time
}

type callContextKey struct{}

func getCall(request *http.Request) *call { return request.Context().Value(callContextKey{}).(*call) }

// serveCall steers, forwards and counts one call.
func (p *Proxy) serveCall(writer http.ResponseWriter, request *http.Request, serviceName string, c *call) {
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
		// The deferred call also counts a response that ReverseProxy aborts with a panic.
		defer func() {
			isTruncated := !isComplete && request.Context().Err() == nil
			p.finishCall(c, state, isTruncated || isServerError(c.response), c.responseTime.Sub(startTime))
		}()
	}

	ctx, cancel := context.WithCancel(context.WithValue(request.Context(), callContextKey{}, c))
	defer cancel()
	c.writer, c.cancel, c.servingSite = writer, cancel, c.decision.Site
	p.reverseProxy.ServeHTTP(writer, request.WithContext(ctx))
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
	for holdDeadline := time.Now().Add(maxHoldTime); ; {
		state := p.state.Load()
		c.decision = state.steering.SteerCall(c.steered)
		if c.decision.Resource != "" && !p.inv.Routing.DisableHandoffHold && !p.admitPinnedCall(c, state.steering, holdDeadline) {
			continue
		}
		if c.baggage.batch = c.decision.Batch; c.body.stream != nil {
			c.body.stream.isCopied = c.decision.IsMirrored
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

func newReverseProxy(proxy *Proxy) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		Rewrite:        rewriteRequest,
		Transport:      roundTripFunc(proxy.dispatchRequest),
		ModifyResponse: proxy.prepareResponse,
		ErrorHandler:   writeDispatchError,
		BufferPool:     &bufferPool{},
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

func rewriteRequest(request *httputil.ProxyRequest) {
	c, header := getCall(request.In), request.Out.Header
	// ReverseProxy drops unparsable query parameters and the forwarding headers. Services must see
	// what they saw without the proxy.
	request.Out.URL.RawQuery = request.In.URL.RawQuery
	for _, name := range [...]string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, found := request.In.Header[name]; found {
			header[name] = values
		}
	}
	if c.origin == originIngress {
		header.Set("X-Forwarded-For", strings.Join(append(header.Values("X-Forwarded-For"), stripPort(request.In.RemoteAddr)), ", "))
	}
	if c.origin != originPeer {
		c.baggage.writeHeader(header)
	}
	// The server fills the inbound trailers when the body ends, which the cloned map would miss.
	request.Out.Trailer = request.In.Trailer
	// An h2c upgrade would tunnel the connection's later requests past the routing.
	if strings.EqualFold(header.Get("Upgrade"), "h2c") {
		header.Del("Upgrade")
		header.Del("Connection")
	}
	// The proxy's server answers "Expect: 100-continue" when the body is first read.
	header.Del("Expect")
	deletePeerHeaders(header)
}

func (p *Proxy) prepareResponse(response *http.Response) error {
	c := getCall(response.Request)
	c.response = response
	c.markAnswered()
	response.Header.Del(notSentHeader)
	if _, found := response.Header["Content-Type"]; !found {
		// A nil entry stops the server from guessing a type.
		c.writer.Header()["Content-Type"] = nil
	}
	if c.body.stream != nil && response.StatusCode != http.StatusSwitchingProtocols {
		c.closeIfUploading(response.Request)
		// Closing an HTTP/2 response waits for the upload, which the client may never end.
		body := response.Body
		response.Body = responseBody{Reader: body, closeBody: func() error {
			c.cancel()
			return body.Close()
		}}
	}
	if body := newStreamBody(response, c.cancel); body != nil && c.origin != originPeer {
		response.Body, c.isStream = body, true
		p.addStream(c, body)
	}
	return nil
}

// closeIfUploading stops the reuse of an HTTP/1 client connection whose request body is unfinished.
func (c *call) closeIfUploading(request *http.Request) {
	if request.ProtoMajor == 1 && c.body.stream != nil && !c.body.stream.isFinished.Load() {
		c.writer.Header().Set("Connection", "close")
	}
}

func writeDispatchError(writer http.ResponseWriter, request *http.Request, err error) {
	c := getCall(request)
	c.markAnswered()
	c.closeIfUploading(request)
	// The error holds internal addresses, so it goes to the log and not to the client.
	slog.Debug("call failed", "service", c.service.Name, "error", err)
	if !errors.Is(err, errNotSent) {
		writeError(writer, http.StatusBadGateway, "service %q sent no response; it may have processed the request", c.service.Name)
		return
	}
	if c.origin == originPeer {
		writer.Header().Set(notSentHeader, "true")
	}
	writeError(writer, http.StatusServiceUnavailable, "no instance of service %q is available; the request was not sent", c.service.Name)
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
