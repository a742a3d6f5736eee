package h2c

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	clientStreamWindowSize = 256 << 10
	// clientMaxWindowSize exceeds the bandwidth-delay product of the link.
	clientMaxWindowSize = 4 << 20
	clientHeaderTimeout = time.Minute
	clientIdleTimeout   = time.Minute
	clientCloseDelay    = 50 * time.Millisecond
	// maxInterimCount limits the 1xx responses that wait to be passed on.
	maxInterimCount = 16
)

// Keepalive closes a connection after Interval without input and a further Timeout without the reply
// to a ping. The zero value sends no pings.
type Keepalive struct{ Interval, Timeout time.Duration }

// ClientConnection is a connection on which the server has answered.
type ClientConnection struct {
	connection
	keepalive Keepalive
}

// NewClientConnection waits up to timeout for the server's settings, and closes socket if it fails.
// A relay or a load balancer accepts connections even if the server is dead or cut off, and a request
// that was written to such a connection could not be sent elsewhere.
func NewClientConnection(socket net.Conn, timeout time.Duration, keepalive Keepalive) (*ClientConnection, error) {
	c := &ClientConnection{}
	c.role, c.socket = c, link.NewRawSocket(socket)
	c.windowSizes = windowSizes{initial: clientStreamWindowSize, largest: clientMaxWindowSize}
	c.idleTimeout, c.closeDelay = clientIdleTimeout, clientCloseDelay
	c.input = headerLimiter{
		input: httpmessage.ReaderFunc(c.readSocket), socket: socket, maxHeaderSize: httpmessage.MaxResponseHeaderSize, timeout: clientHeaderTimeout,
	}
	_ = socket.SetReadDeadline(time.Now().Add(timeout))
	if err := c.exchangeSettings(http2.ClientPreface, http2.Setting{ID: http2.SettingEnablePush}); err != nil {
		return nil, fmt.Errorf("%w: HTTP/2 handshake: %w", httpmessage.ErrNotSent, err)
	}
	_ = socket.SetReadDeadline(time.Time{})
	c.keepalive = keepalive
	go c.receiveFrames()
	return c, nil
}

func (c *ClientConnection) readSocket(buffer []byte) (int, error) {
	if c.keepalive.Interval > 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(c.keepalive.Interval))
		if size, err := c.socket.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		}
		c.mutex.Lock()
		_ = c.framer.WritePing(false, [8]byte{})
		c.mutex.Unlock()
		_ = c.socket.SetReadDeadline(time.Now().Add(c.keepalive.Timeout))
	}
	return c.socket.Read(buffer)
}

// Drain closes the connection once its requests have finished.
func (c *ClientConnection) Drain() { c.startClosing() }

func (c *ClientConnection) startClosingLocked() { c.refuseStreamsLocked() }

func (c *ClientConnection) receiveGoAwayLocked(lastStreamID uint32) {
	c.refuseStreamsLocked()
	for id, open := range c.streams {
		if id > lastStreamID {
			open.failLocked(ErrRefused)
		}
	}
}

func (c *ClientConnection) receiveHeadLocked(frame *http2.MetaHeadersFrame, s *stream) error {
	if s == nil {
		return c.checkClosedStreamLocked(frame.StreamID)
	}
	header, status := c.fields.buildHeader(frame), frame.PseudoValue("status")
	code, _ := strconv.Atoi(status)
	length, isValid := httpmessage.ParseContentLength(header)
	isInterim := code < http.StatusOK
	if !isValid || frame.Truncated || len(status) != 3 || code < http.StatusContinue || code == http.StatusSwitchingProtocols ||
		isInterim && (frame.StreamEnded() || len(s.responses) == maxInterimCount) {
		return s.newError(http2.ErrCodeProtocol)
	}
	//nolint:bodyclose // It has no body yet.
	s.responses = append(s.responses,
		&http.Response{Status: status, StatusCode: code, ProtoMajor: 2, Header: header, Trailer: parseTrailerNames(header), ContentLength: length})
	s.changed.Broadcast()
	if isInterim {
		return nil
	}
	if !httpmessage.AllowsBody(s.method, code) {
		length = 0
	}
	return s.startInputLocked(length, frame.StreamEnded())
}

// openStream sends the head of request, or returns nil if the connection cannot take it.
func (c *ClientConnection) openStream(request httpmessage.Outbound) *clientStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastStreamID == maxStreamID {
		c.refuseStreamsLocked()
	}
	if c.controlFrameCount > maxControlFrameCount && c.err == nil {
		// A stopped server sends no frame, so receiveFrame cannot apply this limit.
		c.failLocked(http2.ConnectionError(http2.ErrCodeEnhanceYourCalm))
	}
	if c.isClosing || int64(len(c.streams)) >= c.peerMaxStreamCount {
		return nil
	}
	s := &clientStream{stream: stream{method: request.Method}}
	pseudoFields := []string{":method", request.Method, ":scheme", cmp.Or(request.Scheme, "http"), ":authority", request.Host, ":path", httpmessage.GetTarget(request.Request)}
	if c.peerMaxHeaderSize != math.MaxInt64 && getHeaderListSize(request.Header, pseudoFields) > c.peerMaxHeaderSize {
		// The server may answer this header with a connection error, which would fail the other streams.
		s.connection, s.inputError, s.outputError = &c.connection, io.EOF, errOutputEnded
		s.responses = []*http.Response{{Status: "431", StatusCode: http.StatusRequestHeaderFieldsTooLarge, ProtoMajor: 2, Header: http.Header{}}}
		return s
	}
	s.openLocked(&c.connection, (c.lastStreamID+1)|1)
	s.sendFieldsLocked(request.Header, request.StreamedBody == nil && len(request.BufferedBody) == 0 && request.Method != http.MethodConnect, pseudoFields...)
	return s
}

// getUsage reports whether the connection has ever taken a request, and whether it takes no more.
func (c *ClientConnection) getUsage() (isUsed, isClosing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastStreamID > 0, c.isClosing
}
