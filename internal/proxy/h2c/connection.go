// Package h2c is an HTTP/2 server and client, without TLS negotiation, on the types of net/http. Frames
// and header compression come from golang.org/x/net/http2. The streams of a connection append their
// frames to one buffer, so that a system call carries many calls.
package h2c

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// These are the protocol's initial values, and its largest window and stream id.
	initialWindowSize = 65535
	headerTableSize   = 4096
	maxFrameSize      = 16 << 10
	maxWindowSize     = math.MaxInt32
	maxStreamID       = math.MaxInt32

	// connectionWindowSize is renewed on receipt, so only the streams' windows limit the buffered
	// input, and a stalled stream blocks no other.
	connectionWindowSize = 1 << 30
	// A stream waits while the connection has maxOutputSize unsent bytes.
	maxOutputSize = 64 << 10
	// maxControlFrameCount limits the unsent frames that do not wait. It stops a peer that does not read.
	maxControlFrameCount = 10000
)

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// role is what differs between the two ends. Its methods run with the connection's mutex held.
type role interface {
	// receiveHeadLocked handles the fields that start a message. existing is nil unless the stream is open.
	receiveHeadLocked(frame *http2.MetaHeadersFrame, existing *stream) error
	receiveGoAwayLocked(lastStreamID uint32)
	// startClosingLocked lets the open streams finish, and then closes the connection.
	startClosingLocked()
}

// connection is the part of a connection that both ends share.
type connection struct {
	role   role
	socket net.Conn
	// framer reads in receiveFrames' goroutine, and writes to output with mutex held.
	framer      *http2.Framer
	input       headerLimiter
	windowSizes windowSizes
	idleTimeout time.Duration
	// closeDelay lets the peer close first, since closing a socket with unread input resets it.
	closeDelay time.Duration
	// lingerTimeout, unless zero, is how long the peer of an intact connection has to read the last frames.
	lingerTimeout time.Duration

	// mutex guards the following fields, and those of the streams.
	mutex sync.Mutex
	// hasWork wakes sendOutput, and hasCapacity the streams that wait for the buffer or for sendWindow.
	hasWork, hasCapacity sync.Cond
	output               []byte
	controlFrameCount    int
	fields               fieldCodec
	streams              map[uint32]*stream
	lastStreamID         uint32
	sendWindow           int64
	unrenewedSize        uint32
	// grownWindowSize is the used part of sharedWindowSize.
	grownWindowSize int64
	// These are the peer's settings.
	peerStreamWindowSize, peerMaxStreamCount int64
	peerMaxHeaderSize                        int64
	idleSince                                time.Time
	idleTimer                                *time.Timer
	// isClosing is set once the connection takes no new stream.
	isClosing bool
	err       error
}

// exchangeSettings sends preface and settings, and receives the peer's settings. The caller must
// limit its duration, and call receiveFrames after it has succeeded.
func (c *connection) exchangeSettings(preface string, setting http2.Setting) error {
	c.hasWork.L, c.hasCapacity.L, c.streams, c.output = &c.mutex, &c.mutex, map[uint32]*stream{}, []byte(preface)
	c.sendWindow, c.peerStreamWindowSize, c.peerMaxStreamCount = initialWindowSize, initialWindowSize, maxStreamID
	c.peerMaxHeaderSize = math.MaxInt64
	c.fields.initialize()
	c.framer = http2.NewFramer(outputWriter{c}, bufio.NewReaderSize(&c.input, maxFrameSize))
	c.input.decoder.initialize(int(c.input.maxHeaderSize))
	c.framer.SetMaxReadFrameSize(maxFrameSize)
	c.framer.SetReuseFrames()

	// No write of the framer can fail, since it goes to output.
	c.mutex.Lock()
	_ = c.framer.WriteSettings(setting, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(c.windowSizes.initial)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.input.maxHeaderSize})
	_ = c.framer.WriteWindowUpdate(0, connectionWindowSize-initialWindowSize)
	c.idleSince, c.idleTimer = time.Now(), time.AfterFunc(c.idleTimeout, c.checkIdleTime)
	c.mutex.Unlock()
	go c.sendOutput()
	return c.receiveFrame(true)
}

// outputWriter is the framer's writer.
type outputWriter struct{ connection *connection }

func (w outputWriter) Write(frame []byte) (int, error) {
	if w.connection.err == nil {
		w.connection.output = append(w.connection.output, frame...)
		w.connection.hasWork.Signal()
	}
	return len(frame), nil
}

// sendOutput writes the buffered frames until the connection has ended, and then closes the socket.
func (c *connection) sendOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for sending := []byte(nil); len(c.output) > 0 || !c.isClosing || len(c.streams) > 0; {
		if len(c.output) == 0 {
			c.hasWork.Wait()
			continue
		}
		if len(c.streams) > 1 && len(c.output) < maxFrameSize {
			// The streams that are ready to run add their frames first.
			c.mutex.Unlock()
			runtime.Gosched()
			c.mutex.Lock()
		}
		sending, c.output, c.controlFrameCount = c.output, sending[:0], 0
		c.hasCapacity.Broadcast()
		c.mutex.Unlock()
		_, err := c.socket.Write(sending)
		c.mutex.Lock()
		if err != nil {
			// The input may still say which streams the peer has refused.
			c.isClosing = true
			break
		}
	}
	if halfCloser, canHalfClose := c.socket.(interface{ CloseWrite() error }); canHalfClose && c.lingerTimeout > 0 && c.err == nil {
		// The kernel may still hold a part of the last response, which the peer's next frame to a closed socket would discard.
		time.AfterFunc(c.closeDelay, func() {
			if halfCloser.CloseWrite() != nil {
				_ = c.socket.Close()
			}
		})
		c.closeSocketAfter(c.lingerTimeout)
		return
	}
	c.closeSocketAfter(c.closeDelay)
}

func (c *connection) closeSocketAfter(delay time.Duration) {
	time.AfterFunc(delay, func() { _ = c.socket.Close() })
}

func (c *connection) checkIdleTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch remaining := c.idleTimeout - time.Since(c.idleSince); {
	case c.err != nil:
	case len(c.streams) > 0:
		c.idleTimer.Reset(c.idleTimeout)
	case remaining > 0:
		c.idleTimer.Reset(remaining)
	case c.isClosing:
		// The peer does not read the last frames.
		c.closeSocketAfter(0)
	default:
		c.role.startClosingLocked()
		c.idleTimer.Reset(c.idleTimeout)
	}
}

func (c *connection) startClosing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.role.startClosingLocked()
}

func (c *connection) refuseStreamsLocked() {
	c.isClosing = true
	c.hasWork.Signal()
}

// failLocked ends the connection and its streams, and tells the peer if cause is its protocol error.
func (c *connection) failLocked(cause error) {
	var closeDelay time.Duration
	if code, isProtocolError := errors.AsType[http2.ConnectionError](cause); isProtocolError {
		// The largest id declares no stream safe to repeat.
		_ = c.framer.WriteGoAway(maxStreamID, http2.ErrCode(code), nil)
		closeDelay = c.closeDelay
	}
	if errors.Is(cause, io.EOF) {
		// A stream's reader takes io.EOF for the end of a complete message.
		cause = io.ErrUnexpectedEOF
	}
	c.err = fmt.Errorf("HTTP/2 connection failed: %w", cause)
	for _, open := range c.streams {
		open.failLocked(c.err)
	}
	c.refuseStreamsLocked()
	c.idleTimer.Stop()
	c.closeSocketAfter(closeDelay)
}

// resetStreamLocked ends a stream, which need not be open.
func (c *connection) resetStreamLocked(streamID uint32, code http2.ErrCode) {
	c.controlFrameCount++
	_ = c.framer.WriteRSTStream(streamID, code)
	if open := c.streams[streamID]; open != nil {
		open.failLocked(http2.StreamError{StreamID: streamID, Code: code})
	}
}
