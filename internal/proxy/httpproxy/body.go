package httpproxy

import (
	"io"
	"maps"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// maxBufferedBodySize is the largest request body that is read before it is forwarded, so that
	// it can be sent elsewhere after a refusal. Larger bodies and those of unknown length stream.
	maxBufferedBodySize = 64 << 10
	bufferedBodyTimeout = time.Minute
)

// requestBody is the body of a call, across its attempts.
type requestBody struct {
	buffered []byte
	stream   *streamedBody
	// abortCall, unless nil, ends a gRPC call or an event stream that has no response headers yet.
	abortCall func()
}

func readRequestBody(writer http.ResponseWriter, request *http.Request) (requestBody, error) {
	length := request.ContentLength
	if length == 0 || request.Method == http.MethodConnect {
		return requestBody{}, nil
	}
	if length < 0 || length > maxBufferedBodySize {
		return requestBody{stream: &streamedBody{source: request.Body, trailer: request.Trailer}}, nil
	}
	controller, buffered := http.NewResponseController(writer), make([]byte, length)
	_ = controller.SetReadDeadline(time.Now().Add(bufferedBodyTimeout))
	if _, err := io.ReadFull(request.Body, buffered); err != nil {
		return requestBody{}, err
	}
	_ = controller.SetReadDeadline(time.Time{})
	return requestBody{buffered: buffered}, nil
}

// isIntact follows a failed attempt, and reports whether another would send the complete body.
func (b requestBody) isIntact() bool {
	if b.stream != nil && b.stream.replayable != nil {
		return b.stream.replayable.endAttempt()
	}
	return b.stream == nil || !b.stream.isStarted.Load()
}

// markStarted keeps a stream from any other attempt, since a transport may still read it.
func (b requestBody) markStarted() {
	if b.stream != nil {
		b.stream.isStarted.Store(true)
	}
}

// copyBody returns a body that can be sent again, if all of it has been kept.
func (b requestBody) copyBody() (body requestBody, isComplete bool) {
	if b.stream == nil {
		return requestBody{buffered: b.buffered}, true
	}
	if !b.stream.isFinished.Load() || !b.stream.isCopied || len(b.stream.copied) > maxBufferedBodySize {
		return body, false
	}
	return requestBody{buffered: b.stream.copied}, true
}

// excludeUpload limits the time for which a response body was awaited to that since the end of the upload, whose pace the client sets.
func (b requestBody) excludeUpload(waitTime time.Duration) time.Duration {
	switch {
	case b.stream == nil:
		return waitTime
	case b.stream.isFinished.Load():
		return min(waitTime, time.Since(b.stream.finishTime))
	default:
		return 0
	}
}

// streamedBody records how far a request body has been read.
type streamedBody struct {
	source                io.Reader
	trailer               http.Header
	isStarted, isFinished atomic.Bool
	// finishTime is valid once isFinished is set.
	finishTime time.Time
	// readEventCount counts the starts and ends of reads, so it is odd during one.
	readEventCount atomic.Int64
	// isCopied keeps the first bytes in copied, until they exceed maxBufferedBodySize. Other
	// goroutines than the reader may use them once isFinished is set.
	isCopied bool
	copied   []byte
	// replayable is set from the first attempt at a peer or a gRPC instance.
	replayable *replayableBody
	// confirmClient, unless nil, precedes the end of a delayed body, whose size may have kept its client's close from arriving.
	confirmClient atomic.Pointer[func() error]
}

// openReader returns the body of the next attempt.
func (b *streamedBody) openReader(mayBeRefused bool) io.Reader {
	if mayBeRefused && b.replayable == nil {
		b.replayable = &replayableBody{source: b}
	}
	if b.replayable != nil {
		return b.replayable.newReader()
	}
	return b
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	b.isStarted.Store(true)
	b.readEventCount.Add(1)
	count, err := b.source.Read(buffer)
	b.readEventCount.Add(1)
	if confirm := b.confirmClient.Load(); confirm != nil && err == io.EOF {
		if err := (*confirm)(); err != nil {
			return 0, err
		}
	}
	if b.isCopied && len(b.copied) <= maxBufferedBodySize && count > 0 {
		b.copied = append(b.copied, buffer[:count]...)
	}
	if err == io.EOF && !b.isFinished.Load() {
		// Some servers merge trailers into the header.
		maps.DeleteFunc(b.trailer, func(name string, _ []string) bool { return isCallerName(name) })
		b.finishTime = time.Now()
		b.isFinished.Store(true)
	}
	return count, err
}
