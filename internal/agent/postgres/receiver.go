package postgres

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

const postmasterWakeInterval = 250 * time.Millisecond

// inboundStream is one connection from the server's WAL receiver to the upstream.
type inboundStream struct {
	engine   *Engine
	upstream net.Conn
	// timeline is the one that the receiver has asked for last, and nextStart the start of its successor.
	timeline  atomic.Uint64
	nextStart atomic.Pointer[domain.Position]
	// lastQuery belongs to inspectQuery, and gaps to inspectReply.
	lastQuery string
	gaps      gapDetector
}

// acceptReceiver waits for the WAL receiver to connect. The postmaster of PostgreSQL 15 can miss the
// request to start one, and then does so only 15 s later, unless a new connection wakes it.
func (e *Engine) acceptReceiver(ctx context.Context) (net.Conn, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, postmasterWakeInterval)
		receiver, err := engine.AcceptConnection(attemptContext, e.streamListener)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, os.ErrDeadlineExceeded) {
			return receiver, err
		}
		if connection, err := (&net.Dialer{}).DialContext(ctx, "unix", e.getSocketPath(e.port)); err == nil {
			_ = connection.Close()
		}
	}
}

// streamWAL relays the WAL receiver's next connection to the upstream.
func (e *Engine) streamWAL(ctx context.Context, upstream net.Conn) error {
	receiver, err := e.acceptReceiver(ctx)
	if err != nil {
		return err
	}
	stream := &inboundStream{engine: e, upstream: upstream}
	return engine.Relay(ctx, receiver, upstream, forwardMessages(true, stream.inspectQuery), forwardMessages(false, stream.inspectReply))
}

func (s *inboundStream) inspectQuery(ctx context.Context, messageType byte, prefix []byte, _ int) error {
	if isWriteReport(messageType, prefix) {
		return errOmitMessage
	}
	if messageType != 'Q' || !bytes.HasPrefix(prefix, []byte("START_REPLICATION")) {
		return nil
	}
	// A new connection checks again whether the replica has diverged.
	if string(prefix) == s.lastQuery {
		return errors.New("the WAL receiver cannot follow the upstream's next timeline")
	}
	s.lastQuery = string(prefix)
	start := parseStartPosition(s.lastQuery)
	s.timeline.Store(uint64(start.Timeline))
	if next := s.nextStart.Load(); next != nil && *next == start {
		return nil
	}
	// The receiver awaits each reply, so no earlier message is still buffered.
	isSent, err := s.engine.resumeReplication(ctx, segmentFile{start.Timeline, start.LSN}, s.upstream)
	if isSent && err == nil {
		return errOmitMessage
	}
	return err
}

func (s *inboundStream) inspectReply(_ context.Context, messageType byte, prefix []byte, bodySize int) error {
	timeline := domain.Timeline(s.timeline.Load())
	if tail, found := s.gaps.findTail(messageType, prefix, bodySize); found {
		tail.timeline = timeline
		s.engine.announceTail(tail)
	}
	switch messageType {
	case 'D':
		if next, found := parseNextTimeline(prefix); found {
			s.nextStart.Store(&next)
			return prepareFork(s.engine.walDirectory, domain.Position{Timeline: timeline, LSN: next.LSN}, next.Timeline)
		}
	case 'E':
		if bytes.Contains(prefix, undefinedFileField) {
			return errMissingWAL
		}
	}
	return nil
}
