package eventloop

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/transport/rawsocket"
)

// maxUnsentSize limits the output of a connection whose writer never calls Flush.
const maxUnsentSize = 32 << 20

// transport is a socket or a stream. Its methods do not block, and run under the mutex of its Conn.
type transport interface {
	// read returns rawsocket.ErrWouldBlock if there is no input.
	read(buffer []byte) (int, error)
	// write may take only a part of data. The transport then calls Conn.sendUnsentLocked once it has room.
	write(data []byte) (int, error)
	closeWrite()
	close()
}

// Conn is a socket on a Loop, or a stream of a Multiplexer. One goroutine at a time may read it.
type Conn struct {
	localAddress, remoteAddress net.Addr
	transport                   transport
	loop                        atomic.Pointer[Loop]
	signal                      atomic.Uint32
	// unsentSize is unsent.Len(), for callers that must not wait for a system call under the mutex.
	unsentSize atomic.Int64

	mutex         sync.Mutex
	input, output direction
	isClosed      bool
	// step, if set, runs without the mutex whenever there may be input, until it reports that it is done.
	step                   func() (isDone bool)
	isStepping, isNotified bool
	unsent                 Queue
	// isCorked makes Write collect its bytes in unsent.
	isCorked, isOutputEnded bool
	writeErr                error
	notifySignal            func()
	affinity                affinity
}

// direction holds the goroutines that wait to read or to flush, and their deadline.
type direction struct {
	changed   sync.Cond
	timer     *time.Timer
	isExpired bool
}

func newConn(transport transport, addresses net.Conn) *Conn {
	c := &Conn{localAddress: addresses.LocalAddr(), remoteAddress: addresses.RemoteAddr(), transport: transport}
	c.input.changed.L, c.output.changed.L = &c.mutex, &c.mutex
	return c
}

// Unwrap returns the Conn beneath connection, whose layers must each have a NetConn method, as tls.Conn does.
func Unwrap(connection net.Conn) *Conn {
	for {
		if c, isConn := connection.(*Conn); isConn {
			return c
		}
		connection = connection.(interface{ NetConn() net.Conn }).NetConn()
	}
}

func (c *Conn) getErrorLocked(d *direction) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case d.isExpired:
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.getErrorLocked(&c.input); err != nil || len(buffer) == 0 {
			return 0, err
		}
		if size, err := c.transport.read(buffer); err != rawsocket.ErrWouldBlock || c.isStepping { //nolint:errorlint // No transport wraps it.
			return size, err
		}
		c.input.changed.Wait()
	}
}

// serveInput runs step now and after each notification, until step is done, the read deadline passes
// or c is closed. Within step, Read returns rawsocket.ErrWouldBlock instead of waiting.
func (c *Conn) serveInput(step func() (isDone bool)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.step = step
	for c.notifyInputLocked(); c.step != nil; c.input.changed.Wait() {
		if err := c.getErrorLocked(&c.input); err != nil && !c.isStepping {
			c.step = nil
			return err
		}
	}
	return nil
}

// notifyInputLocked runs the step, or makes a running one repeat, or wakes a blocked Read.
func (c *Conn) notifyInputLocked() {
	c.isNotified = true
	if c.isStepping {
		return
	}
	for c.isNotified && c.step != nil {
		step := c.step
		c.isNotified, c.isStepping = false, true
		c.mutex.Unlock()
		isDone := step()
		c.mutex.Lock()
		c.isStepping = false
		if isDone {
			c.step = nil
		}
	}
	if c.step == nil || c.getErrorLocked(&c.input) != nil {
		c.input.changed.Broadcast()
	}
}

// Write never blocks: it buffers what the transport does not take. A writer of unbounded data must
// call Flush while IsCongested.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sentCount := 0
	switch err := c.getErrorLocked(&c.output); {
	case err != nil:
		return 0, err
	case c.isOutputEnded:
		return 0, syscall.EPIPE
	case c.unsent.Len() > maxUnsentSize:
		c.closeLocked()
		return 0, fmt.Errorf("%s has left more than %d bytes unread", c.remoteAddress, maxUnsentSize)
	case c.writeErr == nil && c.unsent.Len() == 0 && !c.isCorked:
		sentCount, c.writeErr = c.transport.write(data)
	}
	if c.writeErr != nil {
		return sentCount, c.writeErr
	}
	if sentCount < len(data) {
		c.unsent.Append(data[sentCount:])
		c.publishUnsentSizeLocked()
	}
	return len(data), nil
}

// sendUnsentLocked sends nothing while the write deadline has passed.
func (c *Conn) sendUnsentLocked() {
	if c.unsent.Len() == 0 || c.getErrorLocked(&c.output) != nil {
		return
	}
	var sentCount int
	sentCount, c.writeErr = c.transport.write(c.unsent.Bytes())
	if c.writeErr != nil {
		sentCount = c.unsent.Len()
	}
	c.unsent.Discard(sentCount)
	c.publishUnsentSizeLocked()
	if c.unsent.Len() == 0 {
		if c.isOutputEnded {
			c.transport.closeWrite()
		}
		c.output.changed.Broadcast()
	}
}

func (c *Conn) setCorked(isCorked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = isCorked
	if !isCorked {
		c.sendUnsentLocked()
		c.publishUnsentSizeLocked()
	}
}

// publishUnsentSizeLocked leaves out the bytes that only a cork keeps.
func (c *Conn) publishUnsentSizeLocked() {
	if !c.isCorked {
		c.unsentSize.Store(int64(c.unsent.Len()))
	}
}

// GetUnsentSize returns the number of written bytes that wait for the transport.
func (c *Conn) GetUnsentSize() int { return int(c.unsentSize.Load()) }

// IsCongested reports whether written bytes are waiting for the transport.
func (c *Conn) IsCongested() bool { return c.GetUnsentSize() > 0 }

// Flush waits until the transport has taken every written byte.
func (c *Conn) Flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.getErrorLocked(&c.output); err != nil {
			return err
		}
		if c.unsent.Len() == 0 {
			return c.writeErr
		}
		c.output.changed.Wait()
	}
}

// CloseWrite ends the peer's input after the written bytes.
func (c *Conn) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && !c.isOutputEnded && c.unsent.Len() == 0 {
		c.transport.closeWrite()
	}
	c.isOutputEnded = true
	return nil
}

// Close discards the bytes that the transport has not taken.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.closeLocked()
	return nil
}

func (c *Conn) closeLocked() {
	c.isClosed = true
	c.transport.close()
	c.setAffinityLocked(affinity{})
	c.unsent.Discard(c.unsent.Len())
	c.unsentSize.Store(0)
	c.input.changed.Broadcast()
	c.output.changed.Broadcast()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.output.setDeadline(deadline)
	c.resumeOutput()
	return nil
}

func (c *Conn) resumeOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendUnsentLocked()
}

func (d *direction) setDeadline(deadline time.Time) {
	d.changed.L.Lock()
	defer d.changed.L.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	d.timer, d.isExpired = nil, false
	if deadline.IsZero() {
		return
	}
	remaining := time.Until(deadline)
	d.isExpired = remaining <= 0
	if d.isExpired {
		d.changed.Broadcast()
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(remaining, func() {
		d.changed.L.Lock()
		defer d.changed.L.Unlock()
		if d.timer == timer {
			d.isExpired = true
			d.changed.Broadcast()
		}
	})
	d.timer = timer
}
