package http1

import (
	"bytes"
	"net/http"
	"sync/atomic"
)

const (
	lengthFieldPrefix   = "content-length:"
	encodingFieldPrefix = "transfer-encoding:"
)

// headScanner finds the framing fields of a request that net/http parses, which deletes those that it ignores, and the spellings of its names.
type headScanner struct {
	// isSplittingLines makes each read end with a line, so that net/http buffers no field of the next request.
	isSplittingLines atomic.Bool
	// unsplitSize is the unread part of a body of known length, which needs no splitting.
	unsplitSize atomic.Int64
	// isScanning is set from the end of one request to the handler of the next. One goroutine reads during that time.
	isScanning             atomic.Bool
	lineStart              []byte
	hasLength, hasEncoding bool
	spellings              []string
}

func (s *headScanner) startHead() {
	s.lineStart, s.hasLength, s.hasEncoding, s.spellings = s.lineStart[:0], false, false, nil
	s.unsplitSize.Store(0)
	s.isSplittingLines.Store(true)
	s.isScanning.Store(true)
}

// finishHead reports whether an intermediary could have framed request differently.
func (s *headScanner) finishHead(request *http.Request) (isAmbiguous bool) {
	s.isScanning.Store(false)
	setSpellings(request.Header, s.spellings)
	s.unsplitSize.Store(request.ContentLength)
	return s.hasEncoding && (s.hasLength || !request.ProtoAtLeast(1, 1))
}

// scanLinePart takes bytes of one line.
func (s *headScanner) scanLinePart(part []byte) {
	s.lineStart = append(s.lineStart, part[:min(len(part), maxSpellingSize+len(":")-len(s.lineStart))]...)
	if bytes.HasSuffix(part, []byte("\n")) {
		line := bytes.ToLower(s.lineStart)
		s.hasLength = s.hasLength || bytes.HasPrefix(line, []byte(lengthFieldPrefix))
		s.hasEncoding = s.hasEncoding || bytes.HasPrefix(line, []byte(encodingFieldPrefix))
		s.spellings, s.lineStart = appendSpelling(s.spellings, string(s.lineStart)), s.lineStart[:0]
	}
}

// Read carries the input of the other servers.
func (c *serverConnection) Read(buffer []byte) (int, error) {
	if !c.head.isSplittingLines.Load() {
		return c.reader.Read(buffer)
	}
	if remainingSize := c.head.unsplitSize.Load(); remainingSize > 0 {
		size, err := c.reader.Read(buffer[:min(int64(len(buffer)), remainingSize)])
		c.head.unsplitSize.Add(-int64(size))
		return size, err
	}
	if _, err := c.reader.Peek(1); err != nil {
		return 0, err
	}
	buffered, _ := c.reader.Peek(min(len(buffer), c.reader.Buffered()))
	if index := bytes.IndexByte(buffered, '\n'); index >= 0 {
		buffer = buffer[:index+1]
	}
	size, err := c.reader.Read(buffer)
	if c.head.isScanning.Load() {
		c.head.scanLinePart(buffer[:size])
	}
	return size, err
}
