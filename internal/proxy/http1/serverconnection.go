package http1

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

// resetDelay lets a client read its response before closing a socket with unread input resets it.
const resetDelay = 500 * time.Millisecond

// Many clients read a response only after their whole upload. The rest of a rejected one is discarded for at most discardTimeout, and
// until the client has sent nothing for discardIdleTimeout.
const (
	discardTimeout     = 30 * time.Second
	discardIdleTimeout = 5 * time.Second
)

type connectionState int

const (
	// stateIdle awaits a request. That includes the first: clients pool connections that they have not used yet, and
	// a request that meets the close of one fails.
	stateIdle connectionState = iota
	// stateFirstHead awaits the rest of the first request's head.
	stateFirstHead
	stateServing
	// stateUnmonitored is that of a connection that is closing, or that another server has.
	stateUnmonitored
)

// serverConnection is the connection of one client.
type serverConnection struct {
	*bufferedSocket
	server *Server
	// ctx ends when the client has disconnected.
	ctx httpmessage.Context
	// cancelParent, unless nil, ends the context that the values of ctx were made with.
	cancelParent context.CancelFunc
	writer       responseWriter
	probe        closeProbe
	head         headScanner
	// hasUnreadBody is set once a handler of the standard server has returned before the end of its request.
	hasUnreadBody bool
	// isUploadRejected describes the status of the current response.
	isUploadRejected bool
	// discardsOnClose makes the next Close, which is that of the standard server, call delayReset first.
	discardsOnClose atomic.Bool

	// mutex guards the following fields against the sweep.
	mutex sync.Mutex
	state connectionState
	// idleSince is the time of the first sweep since the last request.
	idleSince time.Time
	body      *sizedBody
	// watchEnded is non-nil once a goroutine has started to wait for the client's disconnection.
	watchEnded chan struct{}
}

func newServerConnection(ctx context.Context, server *Server, socket net.Conn) *serverConnection {
	c := &serverConnection{bufferedSocket: newBufferedSocket(socket), server: server}
	c.ctx.Start(ctx)
	c.writer = responseWriter{connection: c, ownHeader: http.Header{}, output: messageWriter{socket: c.Conn, probe: &c.probe}}
	return c
}

func (c *serverConnection) cancel() {
	c.ctx.Cancel(nil)
	if c.cancelParent != nil {
		c.cancelParent()
	}
}

// Context gives the HTTP/2 server the values of the connection.
func (c *serverConnection) Context() context.Context { return &c.ctx }

// Write carries the output of the other servers.
func (c *serverConnection) Write(data []byte) (int, error) {
	size, err := c.probe.writeOutput(c.Conn, data)
	return size, c.writer.checkError(err)
}

func (c *serverConnection) Close() error {
	c.cancel()
	if c.discardsOnClose.Swap(false) {
		go func() {
			c.delayReset()
			c.abort()
		}()
		return nil
	}
	c.server.mutex.Lock()
	delete(c.server.connections, c)
	c.server.mutex.Unlock()
	return c.Conn.Close()
}

func (c *serverConnection) abort() { _ = c.Close() }

// delayReset precedes the close of a connection that has unread input. Unless the response has rejected the upload,
// only the reset tells the client that it was truncated.
func (c *serverConnection) delayReset() {
	if c.CloseWrite() != nil {
		return
	}
	if !c.isUploadRejected {
		time.Sleep(resetDelay)
		return
	}
	socket := c.Conn
	if raw, isRaw := socket.(*link.RawSocket); isRaw && raw.TCPConn != nil {
		socket = raw.TCPConn // The abandoned upload may still be in a Read of raw.
	}
	buffer := make([]byte, copyBufferSize)
	for deadline := time.Now().Add(discardTimeout); ; {
		_ = socket.SetReadDeadline(time.Now().Add(min(discardIdleTimeout, time.Until(deadline))))
		if _, err := socket.Read(buffer); err != nil {
			return
		}
	}
}

func (c *serverConnection) serveProtocol() {
	httpmessage.GrowStack[httpmessage.SmallFrame]()
	defer panics.Recover(func(error) { c.abort() })
	_, _ = c.reader.Peek(1) // The next read fails as well.
	c.startFirstHead()
	if startsWithPreface(c.reader) && c.leaveIdleState() {
		c.server.serveHTTP2(c)
	} else {
		c.serveRequests(nil)
	}
}

func (c *serverConnection) startFirstHead() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == stateIdle {
		c.state, c.idleSince = stateFirstHead, time.Time{}
		c.server.requestSweep()
	}
}

// serveRequests serves first, unless that is nil, and the plain requests that follow.
func (c *serverConnection) serveRequests(first *http.Request) {
	defer panics.Recover(func(error) { c.abort() })
	emptyRequest := (&http.Request{Header: http.Header{}, RemoteAddr: c.RemoteAddr().String()}).WithContext(&c.ctx)
	var request http.Request
	var requestURL url.URL
	for isReusable := first == nil || c.serveRequest(first); isReusable; isReusable = c.serveRequest(&request) {
		skipEmptyLines(c.reader)
		head, err := peekHead(c.reader)
		if err != nil || !c.leaveIdleState() {
			break
		}
		clear(emptyRequest.Header)
		request = *emptyRequest
		if !parseRequest(head, &request, &requestURL) {
			c.server.passToStandardServer(c)
			return
		}
		_, _ = c.reader.Discard(len(head))
	}
	_ = c.Close()
}

// leaveIdleState returns false if the sweep has closed the connection.
func (c *serverConnection) leaveIdleState() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasIdle := c.state != stateUnmonitored
	c.state = stateUnmonitored
	return wasIdle
}

func (c *serverConnection) serveRequest(request *http.Request) (isReusable bool) {
	body := &sizedBody{socket: c.bufferedSocket}
	body.remainingSize.Store(request.ContentLength)
	request.Body = body
	c.probe.startResponse()
	c.writer.startResponse(request, request.ContentLength <= int64(c.reader.Buffered()))
	c.mutex.Lock()
	c.state, c.body = stateServing, body
	c.mutex.Unlock()
	c.server.requestSweep()

	isReusable = httpmessage.RunHandler(c.server.handler, &c.writer, request) && c.writer.finishResponse()
	c.stopWatch()
	if c.writer.isBodyBuffered {
		_, _ = c.reader.Discard(int(body.remainingSize.Swap(0)))
	} else if body.remainingSize.Load() > 0 {
		c.delayReset()
		return false
	}
	return isReusable && c.ctx.Err() == nil
}

// checkExpiry runs once in each sweep, and reports whether the connection must be closed, and whether it needs
// the next sweep after sweepInterval.
func (c *serverConnection) checkExpiry(now time.Time) (isExpired, isActive bool) {
	if c.hasClientDisconnected() {
		c.cancel()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timeout := c.server.standard.IdleTimeout
	switch c.state {
	case stateFirstHead:
		timeout = c.server.standard.ReadHeaderTimeout
		fallthrough
	case stateIdle:
		// A shutdown spares a connection for one sweep, in which it reads a request that has already arrived.
		if c.idleSince.IsZero() {
			c.idleSince = now
		} else if now.Sub(c.idleSince) >= timeout || c.server.isShuttingDown.Load() {
			isExpired, c.state = true, stateUnmonitored
		}
	case stateServing:
		c.startWatchLocked()
	case stateUnmonitored:
	}
	return isExpired, c.state == stateFirstHead || c.state == stateServing || c.probe.hasInputEnded.Load()
}

// startWatchLocked does nothing unless a plain request is being served whose body has been read.
func (c *serverConnection) startWatchLocked() {
	if c.state == stateServing && c.watchEnded == nil && c.body.remainingSize.Load() == 0 {
		c.watchEnded = make(chan struct{})
		go c.watchDisconnection(c.watchEnded)
	}
}

func (c *serverConnection) watchDisconnection(ended chan<- struct{}) {
	defer close(ended)
	if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.probeClient()
	}
}

// stopWatch makes the connection idle, and its reader free.
func (c *serverConnection) stopWatch() {
	c.mutex.Lock()
	watchEnded := c.watchEnded
	c.state, c.idleSince, c.watchEnded = stateIdle, time.Time{}, nil
	c.mutex.Unlock()
	if watchEnded != nil {
		_ = c.SetReadDeadline(time.Unix(1, 0))
		<-watchEnded
		_ = c.SetReadDeadline(time.Time{})
	}
}
