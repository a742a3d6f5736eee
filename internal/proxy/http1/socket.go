package http1

import (
	"bufio"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

// socketBufferSize is that of each direction, and so limits the head of a plain message.
const socketBufferSize = 4 << 10

// bufferedSocket is a connection whose reads pass through reader.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	// unread precedes the input of Conn.
	unread []byte
	// readLimit is the number of further bytes that may be read from Conn.
	readLimit int64
	// observeRead, unless nil, receives the result of each read from Conn.
	observeRead func(data []byte, err error)
}

const noReadLimit = math.MaxInt64

var errReadLimit = errors.New("the message head exceeds its size limit")

func newBufferedSocket(connection net.Conn) *bufferedSocket {
	s := &bufferedSocket{Conn: link.NewRawSocket(connection), readLimit: noReadLimit}
	s.reader = bufio.NewReaderSize(httpmessage.ReaderFunc(s.readInput), socketBufferSize)
	return s
}

func (s *bufferedSocket) readInput(buffer []byte) (int, error) {
	if size := copy(buffer, s.unread); size > 0 {
		s.unread = s.unread[size:]
		return size, nil
	}
	if s.readLimit <= 0 {
		return 0, errReadLimit
	}
	size, err := s.Conn.Read(buffer)
	s.readLimit -= int64(size)
	if s.observeRead != nil {
		s.observeRead(buffer[:size], err)
	}
	return size, err
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

// restoreInput takes back the bytes that outer, which reads from s, has buffered.
func (s *bufferedSocket) restoreInput(outer *bufio.Reader) {
	first, _ := outer.Peek(outer.Buffered())
	second, _ := s.reader.Peek(s.reader.Buffered())
	s.unread = slices.Concat(first, second, s.unread)
	_, _ = s.reader.Discard(len(second))
}

func (s *bufferedSocket) hasBufferedInput() bool { return s.reader.Buffered()+len(s.unread) > 0 }

func (s *bufferedSocket) CloseWrite() error { return CloseWrite(s.Conn) }

// CloseWrite half-closes connection, if it supports that.
func CloseWrite(connection any) error {
	if closer, found := connection.(interface{ CloseWrite() error }); found {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}

// SetResetOnClose selects whether the peer gets a reset when connection is closed, also by the end of this process.
func SetResetOnClose(connection any, resets bool) {
	switch socket := connection.(type) {
	case *serverConnection:
		SetResetOnClose(socket.Conn, resets)
	case *link.RawSocket:
		if socket.TCPConn != nil {
			SetResetOnClose(socket.TCPConn, resets)
		}
	case interface{ SetLinger(seconds int) error }:
		lingerSeconds := -1
		if resets {
			lingerSeconds = 0
		}
		_ = socket.SetLinger(lingerSeconds) // It fails only for a closed socket.
	}
}

// messageWriter writes messages to a socket. A head is appended to buffer, and a body passes through Write.
type messageWriter struct {
	socket net.Conn
	// probe is nil for a client.
	probe     *closeProbe
	buffer    []byte
	isChunked bool
	// hasSent is set once the socket has accepted a byte.
	hasSent bool
	// err is the first error of the socket.
	err error
}

func (w *messageWriter) Write(data []byte) (int, error) {
	if len(data) == 0 || w.err != nil {
		return 0, w.err
	}
	if w.isChunked {
		w.buffer = append(strconv.AppendInt(w.buffer, int64(len(data)), 16), lineEnd...)
	}
	if len(w.buffer)+len(data) <= socketBufferSize {
		w.buffer = append(w.buffer, data...)
	} else {
		size, err := (&net.Buffers{w.probe.trimOutput(w.buffer), data}).WriteTo(w.socket)
		w.finishSend(size > 0, err)
	}
	if w.isChunked {
		w.buffer = append(w.buffer, lineEnd...)
	}
	return len(data), w.err
}

// FlushError has the name that http.ResponseController looks for.
func (w *messageWriter) FlushError() error {
	if len(w.buffer) > 0 && w.err == nil {
		size, err := w.socket.Write(w.probe.trimOutput(w.buffer))
		w.finishSend(size > 0, err)
	}
	return w.err
}

func (w *messageWriter) finishSend(hasSent bool, err error) {
	w.buffer, w.hasSent, w.err = w.buffer[:0], w.hasSent || hasSent, err
	if cap(w.buffer) > 2*socketBufferSize {
		w.buffer = nil
	}
}

// appendFraming announces a body of length bytes, or a chunked one if length is negative.
func (w *messageWriter) appendFraming(length int64) {
	w.isChunked = length < 0
	if w.isChunked {
		w.buffer = append(w.buffer, "Transfer-Encoding: chunked"+lineEnd...)
	} else {
		w.buffer = append(strconv.AppendInt(append(w.buffer, "Content-Length: "...), length, 10), lineEnd...)
	}
}

func (w *messageWriter) finishMessage(trailer http.Header) error {
	if w.isChunked {
		w.buffer, w.isChunked = appendFields(appendStrings(w.buffer, "0", lineEnd), trailer), false
	}
	return w.FlushError()
}

// spliceFrom sends up to size bytes of source without copying them. Its error can be that of either socket.
func (w *messageWriter) spliceFrom(source *net.TCPConn, size int64) (int64, error) {
	destination, isTCP := w.socket.(*link.RawSocket)
	if !isTCP || w.isChunked || w.FlushError() != nil {
		return 0, w.err
	}
	return destination.TCPConn.ReadFrom(io.LimitReader(source, size))
}
