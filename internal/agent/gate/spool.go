package gate

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// maxSpooledSize limits the files of all sessions of the process, in bytes.
	maxSpooledSize    = 1 << 30
	spoolPartSize     = 64 << 10
	spoolPollInterval = 20 * time.Millisecond
	// spoolTimeout is how long a client may read nothing while no more of its replies can be spooled.
	spoolTimeout = 10 * time.Second
)

var (
	spoolCapacity    = semaphore.NewWeighted(maxSpooledSize)
	errSpoolFinished = errors.New("the spool has been sent")
)

// replySpool holds saved replies that a client has not read, in an unlinked file. Redis lets a client write
// any pipeline before it reads, so a request that waits for a reply must not wait for the client too.
type replySpool struct {
	// err is set before done is closed.
	done chan struct{}
	err  error

	mutex                   sync.Mutex
	file                    *os.File
	readOffset, writeOffset int64
	progressedAt            time.Time
	isFinished              bool
}

// awaitProxy returns once the proxy can take the withheld reply, or that has been spooled.
func (f *replyForwarder) awaitProxy() error {
	s := f.session
	if s.protocol.Unblocker == nil {
		return eventloop.Unwrap(s.proxy).Flush()
	}
	if f.spool == nil {
		f.spool = &replySpool{done: make(chan struct{}), progressedAt: time.Now()}
		s.mutex.Lock()
		f.isWithholding, f.isSpooling = true, true
		s.mutex.Unlock()
		go f.sendSpool(f.spool)
	}
	for spool := f.spool; ; {
		s.mutex.Lock()
		isNeeded := s.awaitsReply || spool.writeOffset > 0
		s.mutex.Unlock()
		if isNeeded {
			idleDuration, err := spool.appendReply(f.withheld)
			if err == nil {
				f.finishReply()
				return nil
			}
			if idleDuration > spoolTimeout {
				slog.Warn("closing a session that reads no replies", "resource", s.gate.config.Resource, "address", s.client.Address, "error", err)
				s.stop(err)
				return err
			}
		}
		select {
		case <-spool.done:
			f.spool = nil
			return spool.err
		case <-time.After(spoolPollInterval):
		}
	}
}

// sendSpool runs until the proxy has taken every reply. The session stays in flight meanwhile.
func (f *replyForwarder) sendSpool(spool *replySpool) {
	s, buffer := f.session, make([]byte, spoolPartSize)
	defer close(spool.done)
	for {
		var part []byte
		if part, spool.err = spool.takePart(buffer, eventloop.Unwrap(s.proxy).Flush()); len(part) == 0 {
			break
		}
		_ = s.writeReply(part) // Flush reports a failure
	}
	if spool.err != nil {
		s.stop(spool.err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.isSpooling = false
	f.updateSessionLocked()
}

// appendReply also returns for how long the client has read nothing.
func (p *replySpool) appendReply(reply []byte) (idleDuration time.Duration, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFinished {
		return 0, errSpoolFinished
	}
	idleDuration, size := time.Since(p.progressedAt), int64(len(reply))
	if p.file == nil {
		if p.file, err = os.CreateTemp("", "siteshift-replies-"); err != nil {
			return idleDuration, err
		}
		_ = os.Remove(p.file.Name())
	}
	if !spoolCapacity.TryAcquire(size) {
		return idleDuration, fmt.Errorf("the unread replies of all sessions exceed the limit of %d bytes", maxSpooledSize)
	}
	if _, err := p.file.WriteAt(reply, p.writeOffset); err != nil {
		spoolCapacity.Release(size)
		return idleDuration, err
	}
	p.writeOffset += size
	return idleDuration, nil
}

// takePart reads the next bytes into buffer. If there are none, or flushErr is set, it finishes the spool.
func (p *replySpool) takePart(buffer []byte, flushErr error) (part []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = flushErr; err == nil && p.readOffset < p.writeOffset {
		part = buffer[:min(int64(len(buffer)), p.writeOffset-p.readOffset)]
		if _, err = p.file.ReadAt(part, p.readOffset); err == nil {
			p.readOffset, p.progressedAt = p.readOffset+int64(len(part)), time.Now()
			return part, nil
		}
	}
	p.isFinished = true
	_ = p.file.Close() // which allows nil
	spoolCapacity.Release(p.writeOffset)
	return nil, err
}
