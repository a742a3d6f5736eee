package http1

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/rawsocket"
)

// A client that has not reset its connection within probeTimeout still awaits its response.
const (
	probeTimeout      = 200 * time.Millisecond
	probePollInterval = 2 * time.Millisecond
)

// closeProbe distinguishes a client that has closed its connection from one that has only shut down its
// sending side and awaits the response. Both end the input, but only the former answers data with a reset.
// Every response starts with the same byte, so the probe sends that one in advance.
type closeProbe struct {
	hasInputEnded atomic.Bool
	// isRequestDelayed makes a probe await the reset itself, since the request could start before the next sweep.
	isRequestDelayed atomic.Bool

	mutex sync.Mutex
	state firstByteState
}

type firstByteState int

const (
	// firstByteSent is also the state between two requests.
	firstByteSent firstByteState = iota
	firstByteUnsent
	firstByteSentInAdvance
)

func (p *closeProbe) startResponse() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = firstByteUnsent
	p.isRequestDelayed.Store(false)
}

// writeOutput sends data on socket. After an interim response, the first byte of the next response is available for a probe.
func (p *closeProbe) writeOutput(socket io.Writer, data []byte) (int, error) {
	p.mutex.Lock()
	isInterim := p.state != firstByteSent && isInterimHead(data)
	p.mutex.Unlock()
	unsent := p.trimOutput(data)
	size, err := socket.Write(unsent)
	if isInterim {
		p.mutex.Lock()
		p.state = firstByteUnsent
		p.mutex.Unlock()
	}
	return size + len(data) - len(unsent), err
}

// isInterimHead reports whether data is exactly one 1xx response that another response follows.
func isInterimHead(data []byte) bool {
	_, rest, isComplete := bytes.Cut(data, []byte(lineEnd+lineEnd))
	return bytes.HasPrefix(data, []byte(protocol+" 1")) && !bytes.HasPrefix(data, []byte(protocol+" 101")) && isComplete && len(rest) == 0
}

// trimOutput returns the part of data, which is about to be written, that the probe has not sent. p may be nil.
func (p *closeProbe) trimOutput(data []byte) []byte {
	if p == nil || len(data) == 0 {
		return data
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == firstByteSentInAdvance {
		data = data[1:]
	}
	p.state = firstByteSent
	return data
}

// probeClient handles the end of the input during a request. The sweep then looks for the reset.
func (c *serverConnection) probeClient() {
	c.probe.hasInputEnded.Store(true)
	c.server.requestSweep()
	c.probe.mutex.Lock()
	defer c.probe.mutex.Unlock()
	if c.probe.state == firstByteUnsent {
		_, _ = c.Conn.Write([]byte(protocol[:1])) // The next write repeats the error.
		c.probe.state = firstByteSentInAdvance
		if c.probe.isRequestDelayed.Load() {
			go c.awaitReset()
		}
	}
}

// hasClientDisconnected reports whether the input has ended and, if the socket can tell, has been reset.
func (c *serverConnection) hasClientDisconnected() bool {
	if !c.probe.hasInputEnded.Load() {
		return false
	}
	socket, canPoll := c.Conn.(syscall.Conn)
	if !canPoll {
		return true
	}
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	var eventCount int
	err := raw.Control(func(descriptor uintptr) {
		// Without requested events, poll reports only an error or a hang-up.
		eventCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor)}}, 0)
	})
	return err != nil || eventCount > 0
}

// GetClientCheck returns a function that ends the context of the request that writer answers, if its client has closed the
// connection. Unlike the sweep, it finds a close behind an unread body. Once the body has been read, it also makes a later
// close end the context without the sweep's delay. It does nothing for the writer of another server.
func GetClientCheck(writer http.ResponseWriter) (checkClient func()) {
	switch w := writer.(type) {
	case *responseWriter:
		return w.connection.checkClient
	case drainingWriter:
		return w.connection.checkClient
	}
	return func() {}
}

func (c *serverConnection) checkClient() {
	c.probe.isRequestDelayed.Store(true)
	c.mutex.Lock()
	c.startWatchLocked()
	c.mutex.Unlock()
	hasInputEnded := false
	_ = rawsocket.Control(c.Conn, func(descriptor int) { hasInputEnded = rawsocket.HasEvent(descriptor, unix.POLLRDHUP) }) // The sweep finds a closed socket.
	if hasInputEnded {
		c.probeClient()
		c.awaitReset()
	}
}

// awaitReset ends the context of the connection if its client answers the probe with a reset within probeTimeout.
func (c *serverConnection) awaitReset() {
	for range probeTimeout / probePollInterval {
		if c.hasClientDisconnected() {
			c.cancel()
			return
		}
		time.Sleep(probePollInterval)
	}
}
