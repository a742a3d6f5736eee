package h2c

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

var errOutputEnded = errors.New("the stream's output has ended")

// stream is one request and its response. The connection's mutex guards its fields.
type stream struct {
	connection *connection
	id         uint32
	// changed wakes the stream's reader and its writer.
	changed sync.Cond
	// ctx, unless nil, is cancelled if the stream ends abnormally.
	ctx *httpmessage.Context

	// hasHead is set once the request or the final response has arrived.
	hasHead bool
	// A client keeps the method of its request, and the responses that it has not yet handled.
	method    string
	responses []*http.Response
	input     bytes.Buffer
	// missingSize is the part of the Content-Length that has not arrived, or -1 without one.
	missingSize int64
	// Of the received bytes, unrenewedSize still occupy the window, and consumedSize of these have been read.
	unrenewedSize, consumedSize int64
	windowSize                  int64
	trailer                     http.Header
	// inputError follows input. It is io.EOF after a complete message.
	inputError error

	// windowBalance is the sum of the peer's window updates, less the sent bytes.
	windowBalance int64
	outputError   error
}

func (s *stream) openLocked(c *connection, id uint32) {
	s.connection, s.id, s.changed.L = c, id, &c.mutex
	s.windowSize = c.windowSizes.initial
	c.streams[id], c.lastStreamID = s, id
}

func (s *stream) newError(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.id, Code: code}
}

func (s *stream) isClosedLocked() bool { return s.inputError != nil && s.outputError != nil }

// endLocked ends each direction whose error is not nil, unless it has ended.
func (s *stream) endLocked(inputError, outputError error) {
	s.inputError, s.outputError = cmp.Or(s.inputError, inputError), cmp.Or(s.outputError, outputError)
	s.changed.Broadcast()
	if c := s.connection; s.isClosedLocked() {
		delete(c.streams, s.id)
		if c.isClosing {
			c.hasWork.Signal()
		} else if len(c.streams) == 0 {
			c.idleSince = time.Now()
		}
	}
}

// failLocked leaves a complete message readable.
func (s *stream) failLocked(cause error) {
	s.endLocked(cause, cause)
	s.connection.hasCapacity.Broadcast()
	if s.ctx != nil {
		s.ctx.Cancel(nil)
	}
}

// reset ends the stream, unless it is closed. The stream's user must call it when it reads no more.
func (s *stream) reset(code http2.ErrCode) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.resetLocked(code)
}

func (s *stream) resetLocked(code http2.ErrCode) {
	if !s.isClosedLocked() {
		s.connection.resetStreamLocked(s.id, code)
	}
	s.releaseWindowLocked()
}

// startInputLocked expects a body of size bytes, or of any size if that is -1.
func (s *stream) startInputLocked(size int64, isLast bool) error {
	s.hasHead, s.missingSize = true, size
	return s.appendInputLocked(nil, isLast)
}

func (s *stream) appendInputLocked(data []byte, isLast bool) error {
	if s.inputError != nil {
		return s.newError(http2.ErrCodeStreamClosed)
	}
	if !s.hasHead {
		return s.newError(http2.ErrCodeProtocol)
	}
	if s.missingSize >= 0 {
		s.missingSize -= int64(len(data))
		if s.missingSize < 0 || isLast && s.missingSize > 0 {
			return s.newError(http2.ErrCodeProtocol)
		}
	}
	s.input.Write(data)
	if isLast {
		s.endLocked(io.EOF, nil)
	}
	s.changed.Broadcast()
	return nil
}

func (s *stream) receiveDataLocked(frame *http2.DataFrame) error {
	s.unrenewedSize += int64(frame.Length)
	if s.unrenewedSize > s.windowSize {
		return s.newError(http2.ErrCodeFlowControl)
	}
	paddingSize := int(frame.Length) - len(frame.Data())
	s.renewWindowLocked(paddingSize)
	return s.appendInputLocked(frame.Data(), frame.StreamEnded())
}

func (s *stream) receiveTrailerLocked(frame *http2.MetaHeadersFrame) error {
	if s.inputError != nil {
		return s.newError(http2.ErrCodeStreamClosed)
	}
	if !frame.StreamEnded() || frame.Truncated || len(frame.PseudoFields()) > 0 {
		return s.newError(http2.ErrCodeProtocol)
	}
	s.trailer = s.connection.fields.buildHeader(frame)
	return s.appendInputLocked(nil, true)
}

// readInput returns io.EOF together with the last bytes. From then on, trailer does not change.
func (s *stream) readInput(buffer []byte) (int, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.input.Len() == 0 && s.inputError == nil {
		s.changed.Wait()
	}
	size, _ := s.input.Read(buffer)
	s.renewWindowLocked(size)
	if s.input.Len() > 0 {
		return size, nil
	}
	return size, s.inputError
}

func (s *stream) getSendWindowLocked() int64 {
	return s.connection.peerStreamWindowSize + s.windowBalance
}

// waitForBufferLocked releases the mutex while the connection's buffer is full.
func (s *stream) waitForBufferLocked() {
	for s.outputError == nil && len(s.connection.output) >= maxOutputSize {
		s.connection.hasCapacity.Wait()
	}
}

func (s *stream) sendFieldsLocked(header http.Header, isLast bool, pseudoFields ...string) {
	if s.outputError != nil {
		return
	}
	framer, block := s.connection.framer, s.connection.fields.encodeBlock(header, pseudoFields)
	size := min(len(block), maxFrameSize)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: block[:size], EndStream: isLast, EndHeaders: size == len(block)})
	for block = block[size:]; len(block) > 0; block = block[size:] {
		size = min(len(block), maxFrameSize)
		_ = framer.WriteContinuation(s.id, size == len(block), block[:size])
	}
	if isLast {
		s.endLocked(nil, errOutputEnded)
	}
}

// sendDataLocked releases the mutex while it waits for the windows or the buffer.
func (s *stream) sendDataLocked(data []byte, isLast bool) error {
	for c := s.connection; s.outputError == nil; {
		size := max(0, min(int64(len(data)), maxFrameSize, s.getSendWindowLocked(), c.sendWindow))
		switch {
		case len(data) == 0 && !isLast:
			return nil
		case len(data) > 0 && s.getSendWindowLocked() <= 0:
			s.changed.Wait()
		case len(data) > 0 && (size == 0 || len(c.output) >= maxOutputSize):
			c.hasCapacity.Wait()
		default:
			endsStream := isLast && size == int64(len(data))
			_ = c.framer.WriteData(s.id, endsStream, data[:size])
			data, s.windowBalance, c.sendWindow = data[size:], s.windowBalance-size, c.sendWindow-size
			if endsStream {
				s.endLocked(nil, errOutputEnded)
				return nil
			}
		}
	}
	return s.outputError
}

// Write sends a part of the outgoing body.
func (s *stream) Write(data []byte) (int, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if err := s.sendDataLocked(data, false); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *stream) finishOutputLocked(trailer http.Header) {
	if len(trailer) > 0 {
		s.sendFieldsLocked(trailer, true)
	} else {
		_ = s.sendDataLocked(nil, true) // A failed stream needs no end.
	}
}
