package http1

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

// uploadEndTimeout is how long a complete response waits for the last write of its request to return, so that the connection is reused.
const uploadEndTimeout = 10 * time.Millisecond

// ErrStale means that the server had closed the idle connection, or sent to it. The caller must close it.
var ErrStale = fmt.Errorf("%w: the idle connection has ended", httpmessage.ErrNotSent)

// ClientConnection sends one request at a time. It does not read while it is idle.
type ClientConnection struct {
	*bufferedSocket
	// OnClose, unless nil, is called when an exchange closes the connection.
	OnClose     func()
	output      messageWriter
	release     func()
	closeSocket func()
	// exchanger is nil unless the socket is a plain one.
	exchanger *link.Exchanger
}

// NewClientConnection returns a client that calls release each time that it can take another request.
func NewClientConnection(socket net.Conn, release func()) *ClientConnection {
	c := &ClientConnection{bufferedSocket: newBufferedSocket(socket), release: release}
	c.output.socket, c.closeSocket = c.Conn, func() {
		_ = c.Close()
		if c.OnClose != nil {
			c.OnClose()
		}
	}
	if raw, isRaw := c.Conn.(*link.RawSocket); isRaw {
		c.exchanger = link.NewExchanger(raw, func() bool { return c.output.FlushError() == nil })
	}
	return c
}

// IsIdle reports whether the server has neither sent to the connection nor closed it.
func (c *ClientConnection) IsIdle() bool {
	if secured, found := c.Conn.(interface{ IsIdle() bool }); found {
		return secured.IsIdle()
	}
	return link.IsIdle(c.Conn)
}

// exchange is one request and its response. It implements httpmessage.ResponseBody.
type exchange struct {
	connection *ClientConnection
	response   *http.Response
	body       io.Reader
	// A plain response is stored in the exchange, which saves two allocations.
	plain http.Response
	sized sizedBody
	// uploadEnded is nil without a streamed body. isUploaded is valid once it is closed.
	uploadEnded  chan struct{}
	isUploaded   bool
	cancellation httpmessage.Registration
	isFinished   atomic.Bool
	readError    error
}

// SendRequest returns the final response to request.
// The connection is closed by any other error than ErrStale, by the end of the request's context, and by
// closing a body before its end. The body of a 101 response is the connection.
func (c *ClientConnection) SendRequest(request httpmessage.Outbound) (*http.Response, error) {
	e := &exchange{connection: c, cancellation: httpmessage.CallOnCancel(request.Context(), c.closeSocket)}
	err := e.writeRequest(request)
	if errors.Is(err, ErrStale) && e.cancellation.Stop() {
		return nil, err
	}
	if err == nil {
		err = e.readResponse(request)
	}
	if err != nil {
		return nil, errors.Join(cmp.Or(request.Context().Err(), err), e.Close())
	}
	return e.response, nil
}

func (e *exchange) writeRequest(request httpmessage.Outbound) error {
	if err := request.Context().Err(); err != nil {
		return err
	}
	output, length := &e.connection.output, int64(len(request.BufferedBody))
	if request.StreamedBody != nil {
		length = request.ContentLength
	}
	output.buffer = appendStrings(output.buffer, request.Method, " ", httpmessage.GetTarget(request.Request), " "+protocol+lineEnd+"Host: ", request.Host, lineEnd)
	if length != 0 || request.Method == http.MethodPost || request.Method == http.MethodPut || request.Method == http.MethodPatch {
		output.appendFraming(length)
	}
	output.buffer, output.hasSent = appendFields(output.buffer, request.Header), false
	switch c := e.connection; {
	case c.exchanger != nil && request.StreamedBody == nil && len(request.BufferedBody) <= socketBufferSize:
		output.buffer = append(output.buffer, request.BufferedBody...)
		if !c.exchanger.SendAndWait() {
			return ErrStale
		}
	case c.IsIdle():
		_, _ = output.Write(request.BufferedBody) // FlushError repeats the error.
	default:
		return ErrStale
	}
	// After a partial write, the server's response says more than the error.
	if err := output.FlushError(); !output.hasSent {
		return fmt.Errorf("%w: %w", httpmessage.ErrNotSent, err)
	}
	if request.StreamedBody != nil {
		e.uploadEnded = make(chan struct{})
		go e.uploadBody(request.StreamedBody, request.Trailer)
	}
	return nil
}

func (e *exchange) uploadBody(body io.Reader, trailer http.Header) {
	defer close(e.uploadEnded)
	defer panics.Recover(func(error) { e.connection.closeSocket() })
	output := &e.connection.output
	_, err := CopyBody(output, body, output.FlushError)
	if err == nil {
		err = output.finishMessage(trailer)
	}
	if err != nil {
		// The server must not wait for the rest. If it has caused the error, its response is readable.
		_ = e.connection.CloseWrite()
		_ = e.connection.SetReadDeadline(time.Now().Add(resetDelay))
	}
	e.isUploaded = err == nil
}

func (e *exchange) AwaitUpload() {
	if e.uploadEnded == nil || e.isFinished.Load() {
		return
	}
	// The connection is not reused, so Close ends this read.
	inputEnded := make(chan struct{})
	go func() {
		defer close(inputEnded)
		_, _ = io.Copy(io.Discard, e.connection.reader)
	}()
	select {
	case <-e.uploadEnded:
	case <-inputEnded:
	}
}

func (e *exchange) readResponse(request httpmessage.Outbound) error {
	c := e.connection
	head, err := peekHead(c.reader)
	if err != nil {
		return err
	}
	e.plain.Header = http.Header{}
	if parseResponse(head, request.Method, &e.plain) {
		_, _ = c.reader.Discard(len(head))
		e.sized.remainingSize.Store(e.plain.ContentLength)
		e.sized.socket, e.body, e.plain.Body, e.response = c.bufferedSocket, &e.sized, e, &e.plain
		return nil
	}
	c.readLimit = httpmessage.MaxResponseHeaderSize
	defer func() { c.readLimit = noReadLimit }()
	for {
		response, err := c.readStandardResponse(request.Request) //nolint:bodyclose // Its Close would read the body to the end.
		if err != nil {
			return err
		}
		e.response, e.body = response, response.Body
		switch {
		case response.StatusCode < http.StatusContinue:
			return fmt.Errorf("response status is %d, expected at least 100", response.StatusCode)
		case response.StatusCode == http.StatusSwitchingProtocols:
			e.response.Body, e.response.Close, e.body = upgradedBody{e}, true, c
			return nil
		case response.StatusCode >= http.StatusOK:
			e.response.Body = e
			return nil
		case request.Interim != nil:
			request.Interim.WriteInterim(response.StatusCode, response.Header)
		}
	}
}

// readStandardResponse lets net/http parse one response head.
func (c *ClientConnection) readStandardResponse(request *http.Request) (*http.Response, error) {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	input, hasReadFailed := slices.Clone(buffered), false
	c.observeRead = func(data []byte, err error) { input, hasReadFailed = append(input, data...), err != nil }
	defer func() { c.observeRead = nil }()
	response, err := http.ReadResponse(c.reader, request)
	if err == nil {
		recordSpellings(response.Header, string(input))
	} else if !hasReadFailed {
		err = httpmessage.InvalidResponseError{Cause: err}
	}
	return response, err
}

// Read releases the connection at the end of the body.
func (e *exchange) Read(buffer []byte) (size int, err error) {
	if e.readError != nil {
		return 0, e.readError
	}
	size, e.readError = e.body.Read(buffer)
	if errors.Is(e.readError, io.EOF) && e.isReusable() && !e.isFinished.Swap(true) && e.cancellation.Stop() {
		e.connection.release()
	}
	return size, e.readError
}

func (e *exchange) isReusable() bool {
	if e.response.Close || e.connection.hasBufferedInput() {
		return false
	}
	if e.uploadEnded == nil {
		return e.connection.output.err == nil
	}
	select {
	case <-e.uploadEnded:
		return e.isUploaded
	case <-time.After(uploadEndTimeout):
		return false
	}
}

func (e *exchange) Close() error {
	if !e.isFinished.Swap(true) {
		e.cancellation.Stop()
		e.connection.closeSocket()
	}
	return nil
}

// Unwrap lets CopyBody splice.
func (e *exchange) Unwrap() io.Reader { return e.body }

func (e *exchange) IsReadable() bool { return e.body == http.NoBody || e.connection.hasBufferedInput() }

// upgradedBody carries both directions of an upgraded connection.
type upgradedBody struct{ *exchange }

func (b upgradedBody) Write(data []byte) (int, error) { return b.connection.Write(data) }

func (b upgradedBody) CloseWrite() error { return b.connection.CloseWrite() }
