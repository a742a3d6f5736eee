package gate

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	streamChunkSize = 32 << 10
	// maxWithheldChunkCount bounds the memory of one change stream to 8 MiB.
	maxWithheldChunkCount = 256
	// streamBarrierInterval bounds the queries that one change stream causes.
	streamBarrierInterval = 10 * time.Millisecond
)

var errStreamInterrupted = errors.New("the change stream was closed by a hold or by its proxy")

// serveChangeStream relays a logical replication connection after its login. Its position is in the slot, so it has no
// state to transfer: no drain waits for it, any hold closes it, and its client reconnects.
func (s *session) serveChangeStream() error {
	s.mutex.Lock()
	s.changeStateLocked(eventStreamAccepted)
	s.mutex.Unlock()
	g := s.gate
	g.changeStreams.Store(s, nil)
	defer g.changeStreams.Delete(s)
	g.removeSession(s)
	if !g.status.Load().admitsEpoch(s.route.Epoch) {
		return errStreamInterrupted
	}
	_ = s.server.SetDeadline(time.Time{})
	chunks := make(chan []byte, maxWithheldChunkCount)
	chunks <- s.protocol.TakeDeferredReplies()
	var workers errgroup.Group
	workers.Go(func() error { return s.readChanges(chunks) })
	workers.Go(func() error {
		s.stop(s.releaseChanges(chunks))
		return nil
	})
	s.stop(s.protocol.ChangeStreamer.CopyFeedback(feedbackChannel{s}, feedbackChannel{s}))
	slog.Info("change stream ended", "resource", g.config.Resource, "reason", g.config.Driver.RedactError(context.Cause(s.ctx)))
	// A client that does not read must not keep releaseChanges waiting.
	_ = s.proxy.SetWriteDeadline(time.Now().Add(serverTimeout))
	return workers.Wait()
}

// feedbackChannel reads the requests of a change stream's client, and writes to its server.
type feedbackChannel struct{ session *session }

func (c feedbackChannel) Read(buffer []byte) (int, error) {
	s := c.session
	for s.input.Buffered() == 0 {
		if err := s.ctx.Err(); err != nil {
			return 0, err
		}
		if err := s.awaitInput(); err != nil {
			return 0, err
		}
	}
	input, _ := s.input.Peek(s.input.Buffered())
	size := copy(buffer, input)
	s.input.Discard(size)
	s.consumedCount.Add(uint64(size))
	return size, nil
}

func (c feedbackChannel) Write(request []byte) (int, error) {
	// Flush reports a failed write.
	_, _ = c.session.server.Write(request)
	return len(request), eventloop.Unwrap(c.session.server.Conn).Flush()
}

func (s *session) readChanges(chunks chan<- []byte) error {
	defer close(chunks)
	buffer := make([]byte, streamChunkSize)
	for {
		size, err := s.server.Read(buffer)
		if err != nil {
			return err
		}
		select {
		case chunks <- bytes.Clone(buffer[:size]):
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

// releaseChanges passes the chunks that were read before a barrier began to the proxy once it has ended.
func (s *session) releaseChanges(chunks <-chan []byte) error {
	for first := range chunks {
		remainingCount := len(chunks)
		err := s.awaitChangesSaved()
		if err == nil {
			err = s.writeReply(first)
		}
		for ; err == nil && remainingCount > 0; remainingCount-- {
			err = s.writeReply(<-chunks)
		}
		if err == nil {
			err = errors.Join(eventloop.Unwrap(s.proxy).Flush(), clock.Sleep(s.ctx, streamBarrierInterval))
		}
		if err != nil {
			return err
		}
	}
	return io.EOF
}

// awaitChangesSaved needs more than the barrier of a reply: a WAL sender decodes a commit once it is flushed, before it is visible.
func (s *session) awaitChangesSaved() error {
	if err := s.gate.config.AwaitFlushedLog(s.ctx); err != nil {
		return err
	}
	return lease.AwaitBarrier(s.ctx, s.gate.config.StartBarrier)
}

func (g *Gate) closeChangeStreams(isSelected func(*session) bool) {
	for key := range g.changeStreams.Range {
		if s := key.(*session); isSelected(s) {
			s.stop(errStreamInterrupted)
		}
	}
}
