package relay

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	// maxSpooledSize limits the files of all sessions of the process, in bytes.
	maxSpooledSize = 4 << 30
	// maxWaitingSpoolSize limits what one session reads ahead while it only waits.
	maxWaitingSpoolSize = 64 << 20
	// maxClientBufferSize is the largest send buffer that a client's socket can have. The default is 4 MiB.
	maxClientBufferSize = 2 << 30
	// minBacklogSize is the unread input from which a client's close may be unable to arrive. It exceeds a TLS record.
	minBacklogSize = 32 << 10
	// quietTimeout is the time without input after which the client's socket counts as empty, unless a retransmission is due.
	quietTimeout = 250 * time.Millisecond
	// maxDirectRate is the number of bytes a second that no server exceeds on one connection.
	maxDirectRate       = 1 << 30
	backlogPollInterval = time.Millisecond
	// maxBacklogStep is the most that one poll counts for, so that a pause of this process does not end a check.
	maxBacklogStep = 10 * time.Millisecond
)

var spoolCapacity = semaphore.NewWeighted(maxSpooledSize)

// inputSpool is a client's connection with an unlinked file in front, for input that is read ahead so that a close behind it can arrive.
// One goroutine at a time may read or fill it.
type inputSpool struct {
	net.Conn
	// file is nil while the spool is empty.
	file                    *os.File
	readOffset, writeOffset int64
	// readErr has ended the input behind the file's content.
	readErr error
	// coveredDuration is the part of the current delay during which the socket has been read.
	coveredDuration time.Duration
	losses          rawsocket.LossMonitor
}

// NetConn serves eventloop.Unwrap.
func (p *inputSpool) NetConn() net.Conn { return p.Conn }

func (p *inputSpool) Read(buffer []byte) (int, error) {
	switch {
	case p.file == nil && p.readErr != nil:
		return 0, p.readErr
	case p.file == nil:
		return p.Conn.Read(buffer)
	}
	size, err := p.file.ReadAt(buffer[:min(int64(len(buffer)), p.getSize())], p.readOffset)
	p.readOffset += int64(size)
	if p.getSize() == 0 {
		p.discardContent()
	}
	return size, err
}

func (p *inputSpool) getSize() int64 { return p.writeOffset - p.readOffset }

func (p *inputSpool) discardContent() {
	if p.file != nil {
		_ = p.file.Close()
		spoolCapacity.Release(p.writeOffset)
		p.file, p.readOffset, p.writeOffset = nil, 0, 0
	}
}

// hasInputEnded reports whether the client's close has arrived.
func (p *inputSpool) hasInputEnded() bool {
	return p.readErr != nil || eventloop.Unwrap(p.Conn).HasInputEnded()
}

// hasBacklog reports whether a close may be waiting in the client's kernel, behind input that the socket has had no room for.
func (p *inputSpool) hasBacklog() bool {
	var unreadSize int
	_ = rawsocket.Control(eventloop.Unwrap(p.Conn), func(descriptor int) { unreadSize, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
	return p.file != nil || unreadSize >= minBacklogSize
}

// createSpoolFile uses memory if there is no writable temporary directory.
func createSpoolFile() (*os.File, error) {
	const name = "siteshift-requests-"
	if file, err := os.CreateTemp("", name); err == nil {
		return file, os.Remove(file.Name())
	}
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(descriptor), name), err
}

var errSpoolFull = fmt.Errorf("the delayed requests of all sessions exceed the limit of %d bytes", maxSpooledSize)

// spoolChunk moves available input to the file through buffer. Any error but errSpoolFull has lost input, and ends the session.
func (p *inputSpool) spoolChunk(buffer []byte) (size int, err error) {
	if !spoolCapacity.TryAcquire(int64(len(buffer))) {
		return 0, errSpoolFull
	}
	previousOffset := p.writeOffset
	defer func() { spoolCapacity.Release(int64(len(buffer)) - (p.writeOffset - previousOffset)) }()
	size, err = eventloop.ReadAvailable(p.Conn, buffer)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, errUploadInterrupted
	case err != nil && !errors.Is(err, rawsocket.ErrWouldBlock):
		p.readErr = err
	}
	if size == 0 {
		return 0, nil
	}
	if p.file == nil {
		if p.file, err = createSpoolFile(); err != nil {
			return 0, fmt.Errorf("create a file for delayed requests: %w", err)
		}
	}
	if _, err := p.file.WriteAt(buffer[:size], p.writeOffset); err != nil {
		return 0, fmt.Errorf("spool delayed requests: %w", err)
	}
	p.writeOffset += int64(size)
	return size, nil
}

// readAhead spools input for duration, so that it gets all that a server on a direct connection would have received in that time.
// It returns sooner at the end of the input, after quietTimeout without any, after sizeLimit bytes, or once isCanceled.
func (p *inputSpool) readAhead(duration time.Duration, sizeLimit int64, isCanceled func() bool, sleep func(time.Duration)) error {
	buffer := chunkBuffers.Get().(*[maxChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	for quietDuration := time.Duration(0); duration > 0 && sizeLimit > 0 && quietDuration < quietTimeout && !p.hasInputEnded(); {
		if isCanceled() {
			return errUploadInterrupted
		}
		if p.losses.AwaitsRetransmission(eventloop.Unwrap(p.Conn)) {
			quietDuration = 0
		}
		size, err := p.spoolChunk(buffer[:])
		if err != nil {
			return err
		}
		if size > 0 {
			// The time that this process takes does not count, since a server could have been faster.
			duration, sizeLimit, quietDuration = duration-time.Duration(size)*time.Second/maxDirectRate, sizeLimit-int64(size), 0
			continue
		}
		startedAt := time.Now()
		sleep(backlogPollInterval)
		step := min(max(time.Since(startedAt), backlogPollInterval), maxBacklogStep)
		duration, quietDuration = duration-step, quietDuration+step
	}
	return nil
}

// readDuringDelay reads ahead for about duration while the session waits anyway, which shortens the check at the end of that wait.
// It returns at once, with hasRead unset, if there is nothing to read or no room for it.
func (p *inputSpool) readDuringDelay(duration time.Duration) (hasRead bool, err error) {
	room, startedAt := maxWaitingSpoolSize-p.writeOffset, time.Now()
	if room <= 0 || !p.hasBacklog() || p.hasInputEnded() {
		return false, nil
	}
	err = p.readAhead(duration, room, func() bool { return time.Since(startedAt) > duration }, time.Sleep)
	if errors.Is(err, errSpoolFull) || errors.Is(err, errUploadInterrupted) && time.Since(startedAt) <= duration {
		return false, nil
	}
	p.coveredDuration += min(time.Since(startedAt), duration)
	if errors.Is(err, errUploadInterrupted) {
		err = nil
	}
	return true, err
}
