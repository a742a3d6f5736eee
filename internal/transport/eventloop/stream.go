package eventloop

import (
	"fmt"
	"io"
	"net"
	"syscall"

	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	// windowSize limits the bytes of a stream that its reader has not read, so that a slow reader delays
	// no other stream. It fills a link of 1 Gbit/s and 12 ms.
	windowSize     = 2 << 20
	creditInterval = windowSize / 4
)

// stream is the transport of a Conn within a Multiplexer.
type stream struct {
	conn        *Conn
	multiplexer *Multiplexer
	id          uint32

	input Queue
	chain chainDetector
	// credit is the number of bytes that may be sent, and readCount that of the bytes read since the last frameCredit.
	credit, readCount                           int
	isInputEnded, isEndAnnounced, hasPeerClosed bool
	// isBlocked belongs to the multiplexer's mutex.
	isBlocked bool
	// These count the frames that pass through the multiplexers. localPeer is the other end, if that is in this process.
	sentFrameCount, receivedFrameCount uint64
	localPeer                          *stream
	// isPosted is set while the stream's loop has yet to call notifyPostedFunc.
	isPosted         bool
	notifyPostedFunc func()
}

// receiveFrame ignores the frames of a stream that is nil, since it has been closed on this side.
func (s *stream) receiveFrame(kind frameKind, size int, payload []byte) error {
	if s == nil {
		return nil
	}
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.receivedFrameCount++
	switch kind {
	case frameData:
		if s.readCount+s.input.Len()+size > windowSize {
			return fmt.Errorf("stream %d has exceeded its window of %d bytes", s.id, windowSize)
		}
		s.input.Append(payload)
		s.observeData(true)
	case frameCredit:
		s.credit += size
		s.conn.sendUnsentLocked()
		return nil
	case frameSignal:
		s.conn.signal.Store(uint32(size))
		if s.conn.notifySignal != nil {
			s.conn.notifySignal()
		}
		return nil
	case frameEndAhead:
		s.isEndAnnounced = true
		return nil
	default:
		s.isInputEnded, s.hasPeerClosed = true, kind == frameClose
		s.conn.sendUnsentLocked()
	}
	s.dispatchInputLocked()
	return nil
}

// dispatchInputLocked runs the stream's handler on the stream's loop, which may be a worker of the multiplexer's.
func (s *stream) dispatchInputLocked() {
	if s.isPosted {
		return
	}
	loop := s.conn.loop.Load()
	s.isPosted = s.conn.step != nil && loop != s.multiplexer.socket.loop.Load() && loop.deferAction(s.notifyPostedFunc)
	if !s.isPosted {
		s.conn.notifyInputLocked()
	}
}

func (s *stream) notifyPosted() {
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	s.isPosted = false
	s.conn.notifyInputLocked()
}

func (s *stream) sendFrame(kind frameKind, size int, payload []byte) {
	s.sentFrameCount++
	s.multiplexer.sendFrame(kind, s.id, size, payload)
}

func (s *stream) read(buffer []byte) (int, error) {
	size := copy(buffer, s.input.Bytes())
	switch {
	case size == 0 && s.isInputEnded:
		return 0, io.EOF
	case size == 0:
		return 0, rawsocket.ErrWouldBlock
	}
	s.input.Discard(size)
	s.readCount += size
	if s.readCount >= creditInterval {
		s.sendFrame(frameCredit, s.readCount, nil)
		s.readCount = 0
	}
	return size, nil
}

func (s *stream) write(data []byte) (sentCount int, err error) {
	if s.hasPeerClosed {
		return 0, &net.OpError{Op: "write", Net: "tcp", Addr: s.conn.remoteAddress, Err: syscall.EPIPE}
	}
	for sentCount < len(data) && s.credit > 0 && s.multiplexer.admitWrite(s, len(data)) {
		size := min(len(data)-sentCount, s.credit, maxPayloadSize)
		s.observeData(false)
		if payload := data[sentCount : sentCount+size]; !s.deliverLocally(payload) {
			s.sendFrame(frameData, size, payload)
		}
		sentCount, s.credit = sentCount+size, s.credit-size
	}
	return sentCount, nil
}

func (s *stream) closeWrite() {
	if !s.hasPeerClosed {
		s.sendFrame(frameEnd, 0, nil)
	}
}

func (s *stream) close() {
	if !s.hasPeerClosed {
		s.sendFrame(frameClose, 0, nil)
	}
	s.input.Discard(s.input.Len())
	s.multiplexer.removeStream(s.id)
}
