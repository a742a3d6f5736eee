package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

var (
	// ErrMissingWAL ends a stream whose start the upstream has removed.
	ErrMissingWAL = errors.New("the upstream no longer has the WAL that this replica needs")
	// ErrAbandonedRecord ends a stream, and asks for a restart of the standby.
	ErrAbandonedRecord = errors.New("the replay waits for the rest of a record that the upstream's timeline has abandoned")
	// undefinedFileField is the SQLSTATE field of the error that a WAL sender reports for removed WAL.
	undefinedFileField = []byte("C58P01\x00")
)

// inboundStream is one connection from the server's WAL receiver to the upstream.
type inboundStream struct {
	streams     *Streams
	log         pgdata.Log
	memoryCheck memoryCheck
	// timeline is the one that the receiver has asked for last, and nextStart the start of its successor.
	timeline  atomic.Uint64
	nextStart atomic.Pointer[domain.Position]
	// started is closed once the last call of Streams.OnStart has returned.
	started atomic.Pointer[chan struct{}]
	// isFetchingNextHistory is set from the receiver's query for the history of nextStart to the end of its reply.
	isFetchingNextHistory  atomic.Bool
	earlyStart             atomic.Pointer[earlyStart]
	toReceiver, toUpstream messageInjector
	// lastQuery and the ancestors of timeline belong to inspectQuery, and gaps and the upstream's systemID to inspectReply.
	lastQuery string
	ancestors pgdata.History
	gaps      gapDetector
	systemID  []byte
}

// Receive relays one connection of the server's WAL receiver to upstream.
func (s *Streams) Receive(ctx context.Context, loop *eventloop.Loop, receiver, upstream net.Conn) error {
	log, err := s.OpenLog()
	if err != nil {
		return errors.Join(err, receiver.Close())
	}
	stream := &inboundStream{streams: s, log: log, memoryCheck: memoryCheck{received: log.NewReceivedWAL()}}
	defer stream.awaitOnStart()
	toServer := stream.toUpstream.newDirection(forwardMessages(true, stream.inspectQuery), stream.admitSteadyFeedback)
	toClient := stream.toReceiver.newDirection(forwardMessages(false, stream.inspectReply), stream.admitSteadyReply)
	return relayStream(ctx, loop, receiver, upstream, toServer, toClient)
}

func (s *inboundStream) inspectQuery(ctx context.Context, messageType byte, prefix []byte, _ int) (err error) {
	if isWriteReport(messageType, prefix) {
		return errOmitMessage
	}
	s.streams.MessageCount.Add(1)
	if isFeedback(messageType, prefix) {
		return s.inspectFeedback(prefix)
	}
	if messageType != 'Q' {
		return nil
	}
	if !bytes.HasPrefix(prefix, []byte("START_REPLICATION")) {
		return s.answerQuery(string(prefix))
	}
	// A new connection checks again whether the replica has diverged.
	if string(prefix) == s.lastQuery {
		return errors.New("the WAL receiver cannot follow the upstream's next timeline")
	}
	s.lastQuery = string(prefix)
	start := parseStartPosition(s.lastQuery)
	s.timeline.Store(uint64(start.Timeline))
	if s.ancestors, err = pgdata.ReadHistory(s.log.Directory, start.Timeline); err != nil {
		return err
	}
	s.callOnStart()
	if next := s.nextStart.Load(); next != nil && *next == start || s.earlyStart.Load() != nil {
		return s.matchEarlyStart(start)
	}
	requested := pgdata.Segment{Timeline: start.Timeline, Start: start.LSN}
	if needsRestart, err := s.log.SkipAbandonedRecord(requested); needsRestart || err != nil {
		return cmp.Or(err, ErrAbandonedRecord)
	}
	// The receiver awaits each reply, so no earlier message is still buffered.
	isSent, err := s.resumeReplication(ctx, requested)
	if isSent && err == nil {
		return errOmitMessage
	}
	return err
}

// callOnStart does not wait, so that the request reaches the upstream meanwhile.
func (s *inboundStream) callOnStart() {
	s.awaitOnStart()
	started := make(chan struct{})
	s.started.Store(&started)
	go func() {
		defer close(started)
		s.streams.OnStart()
	}()
}

func (s *inboundStream) awaitOnStart() {
	if started := s.started.Load(); started != nil {
		<-*started
	}
}

func (s *inboundStream) inspectReply(ctx context.Context, messageType byte, prefix []byte, bodySize int) error {
	s.memoryCheck.clearWAL()
	if err := s.advanceEarlyStart(ctx, messageType, prefix); err != nil {
		return err
	}
	// All WAL follows a CopyBothResponse, which the event loop never forwards.
	s.awaitOnStart()
	timeline := domain.Timeline(s.timeline.Load())
	if tail, found := s.gaps.findTail(messageType, prefix, bodySize); found {
		tail.timeline = timeline
		s.streams.announceTail(tail)
		// The receiver syncs the file after this message, and only then lets its own WAL senders read the padding.
		return s.log.ClearRecycledPadding(timeline, tail.paddingStart)
	}
	switch messageType {
	case 'D':
		if next, found := parseNextTimeline(prefix); found {
			s.nextStart.Store(&next)
			return s.log.PrepareFork(domain.Position{Timeline: timeline, LSN: next.LSN}, next.Timeline)
		}
	case 'E':
		if bytes.Contains(prefix, undefinedFileField) {
			return ErrMissingWAL
		}
	}
	return nil
}
