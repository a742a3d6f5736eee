package http1

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/link"
)

const (
	copyBufferSize = 32 << 10
	minSpliceSize  = 64 << 10
)

// processStart lets time.Since read only the monotonic clock.
var processStart = time.Now()

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// sizedBody is a body with a Content-Length. Its Read returns io.EOF together with the last bytes.
type sizedBody struct {
	socket *bufferedSocket
	// Once remainingSize is 0, the body no longer uses the socket.
	remainingSize atomic.Int64
}

func (b *sizedBody) Read(buffer []byte) (int, error) {
	remainingSize := b.remainingSize.Load()
	if remainingSize == 0 {
		return 0, io.EOF
	}
	size, err := b.socket.Read(buffer[:min(int64(len(buffer)), remainingSize)])
	if b.remainingSize.Add(-int64(size)) == 0 {
		return size, io.EOF
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}

func (b *sizedBody) Close() error { return nil }

// CopyBody copies source to destination, and calls flush before it waits for more. A large body with a
// Content-Length passes between two sockets of this package without a copy. A source that wraps such a
// body allows this with a method `Unwrap() io.Reader`, and still reads its first and its last byte.
// waitTime is the time spent waiting for source, which excludes any delay by destination.
func CopyBody(destination io.Writer, source io.Reader, flush func() error) (waitTime time.Duration, _ error) {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	for {
		startTime := time.Since(processStart)
		size, readError := source.Read(buffer[:])
		waitTime += time.Since(processStart) - startTime
		if size > 0 {
			if _, err := destination.Write(buffer[:size]); err != nil {
				return waitTime, err
			}
		}
		if readError == io.EOF {
			return waitTime, nil
		}
		if err := errors.Join(readError, flush()); err != nil {
			return waitTime, err
		}
		if err := spliceBody(destination, source); err != nil {
			return waitTime, err
		}
	}
}

// spliceBody moves the bytes of source that have arrived, except the last one, or nothing if it cannot do so without a copy.
func spliceBody(destination io.Writer, source io.Reader) error {
	switch body := source.(type) {
	case interface{ Unwrap() io.Reader }:
		return spliceBody(destination, body.Unwrap())
	case *sizedBody:
		splicer, canSplice := destination.(interface {
			spliceFrom(source *net.TCPConn, size int64) (int64, error)
		})
		socket, isTCP := body.socket.Conn.(*link.RawSocket)
		for canSplice && isTCP && body.remainingSize.Load() >= minSpliceSize && !body.socket.hasBufferedInput() {
			size := min(body.remainingSize.Load()-1, countUnreadBytes(socket.TCPConn))
			if size == 0 {
				break
			}
			movedSize, err := splicer.spliceFrom(socket.TCPConn, size)
			body.remainingSize.Add(-movedSize)
			if movedSize == 0 || err != nil {
				return err
			}
		}
	}
	return nil
}

// countUnreadBytes returns 0 after an error, which the next read reports.
func countUnreadBytes(socket *net.TCPConn) int64 {
	var size int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	}
	return int64(size)
}
