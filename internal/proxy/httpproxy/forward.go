package httpproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// forwardCall dispatches c and writes the response. It panics with http.ErrAbortHandler if it cannot
// finish a response that it has started.
func (p *Proxy) forwardCall(c *call) {
	stream, isGRPCCall := c.body.stream, isGRPC(c.request.Header)
	expectsContinue := c.request.Header["Expect"] != nil && c.request.ProtoMajor == 1 && c.request.ProtoAtLeast(1, 1)
	c.rewriteRequest()
	if stream != nil && c.request.Header["Upgrade"] != nil {
		// The upload and the upgraded protocol would read the same connection.
		c.markAnswered()
		c.closeIfUploading()
		writeError(c.writer, http.StatusBadRequest, "the body of an upgrade request needs a Content-Length of at most %d", maxBufferedBodySize)
		return
	}
	if stream != nil && expectsContinue {
		// net/http would write it from the goroutine of the upload, concurrently with an interim response.
		c.writer.WriteHeader(http.StatusContinue)
	}
	if isGRPCCall || acceptsOnlyEvents(c.request.Header) {
		// A server sends its headers only with its first message, so until then a stream looks like any other call.
		if ctx, isOwn := c.request.Context().(*httpmessage.Context); isOwn && c.request.ProtoMajor == 2 {
			c.body.abortCall = func() { ctx.Cancel(errServiceMoved) }
		} else {
			// The context of an HTTP/1 request is that of its connection.
			ctx, cancel := context.WithCancelCause(c.request.Context())
			defer cancel(nil)
			c.request, c.body.abortCall = c.request.WithContext(ctx), func() { cancel(errServiceMoved) }
		}
	}
	stopWatch := p.watchSourceStream(c, p.getMinDrainDelay(), c.body.abortCall)
	defer stopWatch()
	defer c.finishAdmission(context.Canceled)
	response, err := p.dispatchRequest(c)
	stopWatch()
	c.markAnswered()
	if stream != nil {
		// A client that has its response may close right after its upload.
		stream.confirmClient.Store(nil)
	}
	if err != nil {
		c.writeDispatchError(err)
		return
	}
	defer response.Body.Close()
	c.response, c.headOutcome = response, classifyHead(response)
	exchange := response.Body.(httpmessage.ResponseBody)
	isBodyDue := response.ContentLength == 0 || exchange.IsReadable()
	if isBodyDue || stream != nil && !stream.isFinished.Load() {
		c.finishAdmission(nil)
	} else if c.admittedBy != nil {
		c.admittedBy.recordHead(&c.ticket)
		response.Body = awaitedBody{response.Body, c}
	}
	body := newStreamBody(response)
	if body != nil {
		response.Body = body
		defer p.watchSourceStream(c, 0, body.startDrain)()
		if c.origin != originPeer {
			p.addStream(c, c.servingSite, body.startDrain)
		}
	}
	if response.StatusCode == http.StatusSwitchingProtocols {
		defer callAtUpgradeClose(c.request.Context(), body.startDrain)()
		c.relayUpgradedConnection()
	} else if err := c.writeResponse(isBodyDue); err != nil {
		slog.Debug("response aborted", "service", c.service.Name, "error", err)
		if !isGRPC(response.Header) || !body.isBetweenMessages() || c.request.Context().Err() != nil {
			panic(http.ErrAbortHandler)
		}
		c.headOutcome = api.OutcomeReset
		for name, values := range newGRPCStatus(describeStreamFailure(err)) {
			c.writer.Header()[http.TrailerPrefix+name] = values
		}
	}
	// A gRPC status ends both directions.
	if !isGRPCCall {
		c.finishUpload(exchange)
	}
}

// deleteConnectionOptions deletes the fields that the Connection field names.
func deleteConnectionOptions(header http.Header) {
	for _, options := range header["Connection"] {
		for option := range strings.SplitSeq(options, ",") {
			header.Del(strings.TrimSpace(option))
		}
	}
}

// deleteHopByHopFields deletes the fields that describe one connection.
func deleteHopByHopFields(header http.Header) {
	deleteConnectionOptions(header)
	for name := range header {
		if isHopByHopName(name) {
			delete(header, name)
		}
	}
}

func isHopByHopName(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade",
		// The proxy answers "Expect: 100-continue" itself.
		"Expect", serviceHeader, fallbackHeader, notSentHeader, shedHeader:
		return true
	}
	return isCallerName(name)
}

func announceTrailer(header, trailer http.Header) {
	for name := range trailer {
		header.Add("Trailer", name)
	}
}

func getUpgradeProtocol(header http.Header) string {
	if !httpguts.HeaderValuesContainsToken(header["Connection"], "upgrade") {
		return ""
	}
	return header.Get("Upgrade")
}

func (c *call) rewriteRequest() {
	header := c.request.Header
	upgrade, acceptsTrailers := getUpgradeProtocol(header), httpguts.HeaderValuesContainsToken(header["Te"], "trailers")
	deleteHopByHopFields(header)
	c.describeClient()
	announceTrailer(header, c.request.Trailer)
	if acceptsTrailers {
		header["Te"] = []string{"trailers"}
	}
	// An h2c upgrade would tunnel the connection's later requests past the routing.
	if upgrade != "" && !httpguts.HeaderValuesContainsToken([]string{upgrade}, "h2c") {
		header["Connection"], header["Upgrade"] = []string{"Upgrade"}, []string{upgrade}
	}
	if isGRPC(header) {
		delete(header, httpmessage.NameCaseHeader)
	}
	if c.origin == originIngress {
		header["X-Forwarded-For"] = []string{strings.Join(append(header["X-Forwarded-For"], stripPort(c.request.RemoteAddr)), ", ")}
	}
	if c.origin != originPeer {
		c.baggage.writeHeader(header)
	}
}

// WriteInterim implements httpmessage.InterimWriter.
func (c *call) WriteInterim(status int, header http.Header) {
	if header[shedHeader] != nil {
		c.wasDelayed = true
		_ = c.confirmClient() // The end of the request's context aborts the attempt.
	} else if c.writer != nil && c.request.ProtoAtLeast(1, 1) {
		deleteHopByHopFields(header)
		maps.Copy(c.writer.Header(), header)
		c.writeHead(status)
		clear(c.writer.Header())
	}
}

func (c *call) writeHead(status int) {
	if c.request.ProtoMajor != 1 && c.origin != originPeer {
		delete(c.writer.Header(), httpmessage.NameCaseHeader)
	}
	c.writer.WriteHeader(status)
}

// writeResponse sends the head together with the start of the body if isBodyDue, and otherwise at once.
func (c *call) writeResponse(isBodyDue bool) error {
	deleteHopByHopFields(c.response.Header)
	adopter, canAdopt := c.writer.(httpmessage.HeaderAdopter)
	if !canAdopt || !adopter.AdoptHeader(c.response.Header) {
		// A nil entry stops net/http from guessing a type, or a length that would exclude trailers.
		c.writer.Header()["Content-Type"], c.writer.Header()["Content-Length"] = nil, nil
		maps.Copy(c.writer.Header(), c.response.Header)
	}
	header, flush := c.writer.Header(), http.NewResponseController(c.writer).Flush
	announceTrailer(header, c.response.Trailer)
	if endsUpload(c.response.StatusCode) || c.response.Close {
		c.closeIfUploading()
	}
	if c.request.ProtoMajor == 1 && areDescriptorsScarce.Load() {
		header.Set("Connection", "close")
	}
	c.writeHead(c.response.StatusCode)
	if !isBodyDue {
		_ = flush() // The next write repeats the error.
	}
	waitTime, err := http1.CopyBody(c.writer, c.response.Body, flush)
	c.bodyWaitTime = c.body.excludeUpload(waitTime)
	if err != nil {
		return err
	}
	if canAdopt && len(c.response.Trailer) > 0 {
		adopter.AdoptTrailer(c.response.Trailer)
		return nil
	}
	for name, values := range c.response.Trailer {
		header[http.TrailerPrefix+name] = values
	}
	return nil
}

// closeIfUploading stops the reuse of an HTTP/1 client connection whose request body is unfinished.
func (c *call) closeIfUploading() {
	if c.request.ProtoMajor == 1 && c.body.stream != nil && !c.body.stream.isFinished.Load() {
		c.writer.Header().Set("Connection", "close")
	}
}

// resetCodes has the resets that a direct gRPC client does not report as INTERNAL.
var resetCodes = map[http2.ErrCode]codes.Code{
	http2.ErrCodeCancel: codes.Canceled, http2.ErrCodeEnhanceYourCalm: codes.ResourceExhausted, http2.ErrCodeInadequateSecurity: codes.PermissionDenied,
	http2.ErrCodeRefusedStream: codes.Unavailable,
}

// describeStreamFailure returns the status that a direct gRPC client reports for err, which is a reset or a lost connection.
func describeStreamFailure(err error) (code codes.Code, cause error) {
	if reset, isReset := errors.AsType[http2.StreamError](err); isReset {
		return cmp.Or(resetCodes[reset.Code], codes.Internal), fmt.Errorf("the service reset the call with %s", reset.Code)
	}
	return codes.Unavailable, errConnectionLost
}

func (c *call) writeGRPCStatus(code codes.Code, cause error) {
	maps.Copy(c.writer.Header(), newGRPCStatus(code, cause))
	c.writer.Header().Set("Content-Type", "application/grpc")
}

func (c *call) writeDispatchError(err error) {
	c.closeIfUploading()
	_, isReset := errors.AsType[http2.StreamError](err)
	switch hasMoved := errors.Is(context.Cause(c.request.Context()), errServiceMoved); {
	case hasMoved && isGRPC(c.request.Header):
		c.writeGRPCStatus(codes.Unavailable, errServiceMoved)
		return
	case isReset && isGRPC(c.request.Header):
		// Clients take status 502 for UNAVAILABLE, and may repeat the call.
		c.writeGRPCStatus(describeStreamFailure(err))
		return
	case errors.Is(err, errShed):
		c.isShed = true
		c.writeShedResponse(err)
		return
	case hasMoved && c.request.Method == http.MethodGet:
		// An EventSource reconnects after an empty stream, but not after an error status.
		c.writer.Header().Set("Content-Type", eventStreamType)
		c.writer.Header().Set("Cache-Control", "no-store")
		return
	}
	// The error holds internal addresses, so it goes to the log and not to the client.
	slog.Debug("call failed", "service", c.service.Name, "error", err)
	if invalid, found := errors.AsType[httpmessage.InvalidResponseError](err); found {
		writeError(c.writer, http.StatusBadGateway, "service %q may have processed the request, and sent an %.200s", c.service.Name, invalid)
		return
	}
	if !errors.Is(err, errNotSent) {
		writeError(c.writer, http.StatusBadGateway, "service %q sent no response; it may have processed the request", c.service.Name)
		return
	}
	if c.origin == originPeer {
		c.writer.Header().Set(notSentHeader, "true")
	}
	writeError(c.writer, http.StatusServiceUnavailable, "no instance of service %q is available; the request was not sent", c.service.Name)
}
