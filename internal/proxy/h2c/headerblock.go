package h2c

import (
	"io"
	"time"

	"golang.org/x/net/http2"
)

// oversizeFactor is the multiple of the header limit up to which a block fails only its own stream. The
// compression state is shared, so a block that is not decoded to its end fails the connection.
const oversizeFactor = 16

// headerLimiter is the input of a connection. It limits the size and the duration of each header block.
type headerLimiter struct {
	input         io.Reader
	socket        io.Closer
	maxHeaderSize uint32
	timeout       time.Duration

	isInBlock bool
	// blockSize includes the headers of the frames, since a CONTINUATION frame may be empty.
	blockSize int
	// timer runs only for a block that needs another read.
	timer   *time.Timer
	decoder blockDecoder
}

func (l *headerLimiter) Read(buffer []byte) (int, error) {
	if !l.isInBlock {
		return l.input.Read(buffer)
	}
	if l.blockSize > oversizeFactor*int(l.maxHeaderSize) {
		return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(l.timeout, func() { _ = l.socket.Close() })
	}
	size, err := l.input.Read(buffer)
	l.blockSize += size
	return size, err
}

// readFrame returns the next frame of framer, which reads from l. A header block becomes a MetaHeadersFrame, which is valid until the next call.
func (l *headerLimiter) readFrame(framer *http2.Framer) (http2.Frame, error) {
	header, err := framer.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	l.isInBlock = header.Type == http2.FrameHeaders
	frame, err := framer.ReadFrameForHeader(header)
	if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders && err == nil {
		frame, err = l.decoder.decodeBlock(headers, framer)
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	l.isInBlock, l.blockSize, l.timer = false, 0, nil
	return frame, err
}
