package httpproxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"siteshift.example/siteshift/internal/proxy/http1"
)

// messageTimeout is the time that a draining stream has to finish its current message.
const messageTimeout = time.Second

// closeFrameTimeout is how long a drained connection discards its upload.
const closeFrameTimeout = 5 * time.Second

// webSocketCloseFrame carries status 1012, "service restart", which asks the client to reconnect.
var webSocketCloseFrame = []byte{0x88, 2, 0x03, 0xf4}

var (
	errServiceMoved   = errors.New("the service has moved to the other site")
	errConnectionLost = errors.New("the connection to the service was lost")
)

const eventStreamType = "text/event-stream"

// headerParser returns the payload size that header announces, once header is complete.
type headerParser func(header []byte) (payloadSize uint64, isComplete bool)

// streamBody is the body of a long-lived response, which the proxy can end between two messages in
// the way that the protocol's clients answer by reconnecting.
type streamBody struct {
	io.ReadCloser
	// parseHeader is nil if the stream may end at any byte.
	parseHeader headerParser
	// startEnding returns the last bytes of a drained stream.
	startEnding func() []byte
	ending      io.Reader

	mutex          sync.Mutex
	isDraining     bool
	drainStartedAt time.Time
	// header holds the start of the current message's header, and remainingSize counts its unread payload.
	header        []byte
	remainingSize uint64
}

// newStreamBody returns nil unless response is an upgraded connection, a gRPC call or an event stream.
func newStreamBody(response *http.Response) *streamBody {
	isUpgraded := response.StatusCode == http.StatusSwitchingProtocols
	if !isUpgraded && !isGRPC(response.Header) && !hasContentType(response.Header, eventStreamType) {
		return nil
	}
	body := &streamBody{ReadCloser: response.Body, startEnding: func() []byte { return nil }}
	switch {
	case isUpgraded && strings.EqualFold(response.Header.Get("Upgrade"), "websocket"):
		body.parseHeader, body.startEnding = parseWebSocketHeader, func() []byte { return webSocketCloseFrame }
	case isGRPC(response.Header):
		body.parseHeader, body.startEnding = parseGRPCHeader, func() []byte {
			response.Trailer = newGRPCStatus(codes.Unavailable, errServiceMoved)
			return nil
		}
	}
	return body
}

// newGRPCStatus returns the fields that end a gRPC call because of cause.
func newGRPCStatus(code codes.Code, cause error) http.Header {
	return http.Header{"Grpc-Status": {strconv.Itoa(int(code))}, "Grpc-Message": {"siteshift proxy: " + cause.Error()}}
}

func hasContentType(header http.Header, prefix string) bool {
	values := header["Content-Type"]
	return len(values) > 0 && strings.HasPrefix(values[0], prefix)
}

func acceptsOnlyEvents(header http.Header) bool {
	values := header["Accept"]
	return len(values) == 1 && values[0] == eventStreamType
}

func isGRPC(header http.Header) bool {
	return hasContentType(header, "application/grpc") && !hasContentType(header, "application/grpc-web")
}

func parseGRPCHeader(header []byte) (payloadSize uint64, isComplete bool) {
	if len(header) < 5 {
		return 0, false
	}
	return uint64(binary.BigEndian.Uint32(header[1:])), true
}

// parseWebSocketHeader parses a server's frame, which has no masking key.
func parseWebSocketHeader(header []byte) (payloadSize uint64, isComplete bool) {
	switch {
	case len(header) == 2 && header[1]&0x7f < 126:
		return uint64(header[1] & 0x7f), true
	case len(header) == 4 && header[1]&0x7f == 126:
		return uint64(binary.BigEndian.Uint16(header[2:])), true
	case len(header) == 10:
		return binary.BigEndian.Uint64(header[2:]), true
	default:
		return 0, false
	}
}

// startDrain ends the stream after its current message.
func (b *streamBody) startDrain() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isDraining {
		b.isDraining, b.drainStartedAt = true, time.Now()
	}
	if b.isDrainedLocked() {
		go b.interruptRead()
	} else {
		time.AfterFunc(messageTimeout, b.interruptRead)
	}
}

func (b *streamBody) interruptRead() { _ = b.Close() }

func (b *streamBody) isBetweenMessages() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.header) == 0 && b.remainingSize == 0
}

func (b *streamBody) isDrainedLocked() bool {
	return b.isDraining && len(b.header) == 0 && b.remainingSize == 0
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	if b.ending != nil {
		return b.ending.Read(buffer)
	}
	size, err := b.ReadCloser.Read(buffer)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.parseHeader != nil {
		size = b.scanMessagesLocked(buffer[:size])
	}
	if !b.isDrainedLocked() {
		return size, err
	}
	b.interruptRead()
	b.ending = bytes.NewReader(b.startEnding())
	return size, nil
}

// scanMessagesLocked returns the size of the part of data that precedes the end of a drained stream.
func (b *streamBody) scanMessagesLocked(data []byte) (size int) {
	for size < len(data) && !b.isDrainedLocked() {
		if b.remainingSize > 0 {
			skipped := min(b.remainingSize, uint64(len(data)-size))
			size, b.remainingSize = size+int(skipped), b.remainingSize-skipped
			continue
		}
		b.header, size = append(b.header, data[size]), size+1
		if payloadSize, isComplete := b.parseHeader(b.header); isComplete {
			b.header, b.remainingSize = b.header[:0], payloadSize
		}
	}
	return size
}

// Write sends the client's bytes on an upgraded connection. At the start of a drain it ignores a failure, which would
// close the client's connection before the close frame is sent.
func (b *streamBody) Write(data []byte) (int, error) {
	size, err := b.ReadCloser.(io.Writer).Write(data)
	if err == nil {
		return size, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isDraining && time.Since(b.drainStartedAt) < closeFrameTimeout {
		return len(data), nil
	}
	return size, err
}

// CloseWrite passes on the client's half-close of an upgraded connection.
func (b *streamBody) CloseWrite() error { return http1.CloseWrite(b.ReadCloser) }
