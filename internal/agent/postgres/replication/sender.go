package replication

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	startReplicationFormat = "START_REPLICATION %s TIMELINE %d"
	// walHeaderSize is the part of an XLogData message that precedes the WAL.
	walHeaderSize = 25
	// feedbackSize is the part of a standby status update that ends with the replay position.
	feedbackSize = 25
	// tooManyConnections is an SQLSTATE.
	tooManyConnections = "53300"
)

// ErrNoFreeSender ends a stream that the server has refused at max_wal_senders.
var ErrNoFreeSender = errors.New("every WAL sender is in use")

// outboundStream is one connection from a downstream replica to this server.
type outboundStream struct {
	downstream *engine.Downstream
	registry   *engine.Downstreams
	// checkTimeline is Streams.CheckTimeline.
	checkTimeline func() error
	// observeReadReplica is Streams.ObserveReadReplica.
	observeReadReplica func(agent string, position domain.Position)
	// switchMutex is Streams.switchMutex.
	switchMutex *sync.RWMutex
	// announcedTail is a segmentTail that the stream has not looked at yet. tailAnnounced follows each.
	announcedTail atomic.Pointer[segmentTail]
	tailAnnounced chan struct{}
	isStreaming   atomic.Bool
	// timeline and sentLSN are the position that the downstream has been given.
	timeline, sentLSN atomic.Uint64
	// skip belongs to forwardReplies.
	skip     paddingSkip
	toServer messageInjector

	mutex  sync.Mutex
	writer *bufio.Writer
	// header is that of the server's last XLogData message.
	header [walHeaderSize]byte
	tail   segmentTail
}

// parseStartPosition returns the position of a START_REPLICATION command. Its timeline is 0 if it names none.
func parseStartPosition(query string) (start domain.Position) {
	var lsn string
	_, _ = fmt.Sscanf(query, startReplicationFormat, &lsn, &start.Timeline)
	start.LSN, _ = domain.ParseLSN(lsn)
	return start
}

func isWALData(body []byte) bool { return len(body) >= walHeaderSize && body[0] == 'w' }

func getWALStart(body []byte) domain.LSN { return domain.LSN(binary.BigEndian.Uint64(body[1:])) }

func getFlushLSN(feedback []byte) domain.LSN {
	return domain.LSN(binary.BigEndian.Uint64(feedback[9:]))
}

func getReplayLSN(feedback []byte) domain.LSN {
	return domain.LSN(binary.BigEndian.Uint64(feedback[17:]))
}

func isFeedback(messageType byte, body []byte) bool {
	return messageType == 'd' && len(body) >= feedbackSize && body[0] == 'r'
}

// isWriteReport recognizes the status update that a standby sends between a write and its flush. It
// acknowledges nothing new, and another follows the flush.
func isWriteReport(messageType byte, body []byte) bool {
	return isFeedback(messageType, body) && binary.BigEndian.Uint64(body[1:]) > binary.BigEndian.Uint64(body[9:])
}

// Send relays the connection of downstream to server. It records what the downstream has flushed, and passes
// WAL to the other site and to read replicas only once it is on a majority here, so that no election can strand it.
func (s *Streams) Send(ctx context.Context, loop *eventloop.Loop, connection net.Conn, server *net.UnixConn, downstream *engine.Downstream) error {
	stream := &outboundStream{
		downstream: downstream, registry: s.Downstreams, checkTimeline: s.CheckTimeline, switchMutex: &s.switchMutex, tailAnnounced: make(chan struct{}, 1),
	}
	if !downstream.IsVoter() && !downstream.IsRemote {
		stream.observeReadReplica = s.ObserveReadReplica
	}
	toServer := stream.toServer.newDirection(forwardMessages(true, stream.inspectFeedback), inspectCopyData(ctx, stream.inspectFeedback))
	toClient := direction{stream.forwardReplies, stream.admitSteadyReplyLocked, &stream.mutex}
	// The tools that copy a replica require a contiguous stream.
	if downstream.IsCopy {
		return engine.Relay(ctx, connection, server, toServer.forward, toClient.forward)
	}
	s.outbound.Store(stream, nil)
	defer s.outbound.Delete(stream)
	if downstream.IsUrgent == nil {
		return relayStream(ctx, loop, connection, server, toServer, toClient)
	}
	batches := engine.ReadInBatches(server, func() bool { return !stream.isStreaming.Load() || downstream.IsUrgent() })
	return engine.Relay(ctx, connection, batches, toServer.forward, toClient.forward)
}

// admitSteadyReplyLocked passes a keepalive, and WAL that continues the stream and need not wait.
func (s *outboundStream) admitSteadyReplyLocked(messageType byte, body []byte) error {
	if s.isSwitchExpected() {
		return errNotSteady
	}
	s.takeTailLocked()
	if messageType != 'd' || !s.isStreaming.Load() || !s.downstream.IsVoter() || s.hasUnsentTailLocked() || s.writer.Buffered() > 0 {
		return errNotSteady
	}
	if !isWALData(body) {
		return nil
	}
	start := getWALStart(body)
	end := start + domain.LSN(len(body)-walHeaderSize)
	if uint64(start) != s.sentLSN.Load() || !s.downstream.TryForward(end) {
		return errNotSteady
	}
	copy(s.header[:], body)
	s.sentLSN.Store(uint64(end))
	return nil
}

func (s *outboundStream) inspectFeedback(_ context.Context, messageType byte, prefix []byte, _ int) error {
	if messageType == 'Q' {
		if s.checkTimeline != nil {
			if err := s.checkTimeline(); err != nil {
				return err
			}
		}
		// The server streams only from a position that is in its history.
		start := parseStartPosition(string(prefix))
		s.timeline.Store(uint64(start.Timeline))
		s.sentLSN.Store(uint64(start.LSN))
		s.downstream.SetTimeline(start.Timeline)
	}
	if s.isStreaming.Load() && isFeedback(messageType, prefix) {
		// A standby first reports its own replay position, which may lie on an abandoned branch.
		s.downstream.Acknowledge(min(getFlushLSN(prefix), domain.LSN(s.sentLSN.Load())))
		s.downstream.ReportReplay(getReplayLSN(prefix))
		if s.observeReadReplica != nil {
			s.observeReadReplica(s.downstream.Agent, domain.Position{Timeline: domain.Timeline(s.timeline.Load()), LSN: getFlushLSN(prefix)})
		}
	}
	return nil
}

func (s *outboundStream) forwardReplies(ctx context.Context, destination io.Writer, source io.Reader) error {
	s.writer = bufio.NewWriterSize(destination, tunnelBufferSize)
	go s.sendTails(ctx)
	reader := bufio.NewReaderSize(source, tunnelBufferSize)
	server := pgproto3.NewFrontend(reader, nil)
	for {
		message, err := server.Receive()
		if s.skip.consumeReply(message) {
			continue
		}
		if _, isCopyDone := message.(*pgproto3.CopyDone); isCopyDone {
			err = s.confirmCopyDone()
		}
		if err == nil {
			err = s.forwardReply(ctx, message, server.ReadBufferLen()+reader.Buffered() == 0)
		}
		if err == nil {
			err = s.skipPadding(message)
		}
		if refusal, isRefusal := message.(*pgproto3.ErrorResponse); isRefusal && refusal.Code == tooManyConnections {
			return ErrNoFreeSender
		}
		if err != nil {
			return err
		}
	}
}

func (s *outboundStream) forwardReply(ctx context.Context, message pgproto3.BackendMessage, isLastBuffered bool) (err error) {
	s.awaitSwitch()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.takeTailLocked()
	switch message.(type) {
	case *pgproto3.CopyBothResponse:
		s.isStreaming.Store(true)
	case *pgproto3.CopyDone, *pgproto3.ErrorResponse, *pgproto3.CommandComplete:
		// No WAL may follow, although acknowledgements may.
		s.timeline.Store(0)
	case *pgproto3.ReadyForQuery:
		s.isStreaming.Store(false)
	}
	if data, isData := message.(*pgproto3.CopyData); isData && s.isStreaming.Load() && isWALData(data.Data) {
		copy(s.header[:], data.Data)
		err = s.forwardWALLocked(ctx, getWALStart(data.Data), data.Data[walHeaderSize:])
	} else {
		err = s.writeMessageLocked(message)
	}
	if err == nil && isLastBuffered {
		err = s.writer.Flush()
	}
	return err
}

func (s *outboundStream) writeMessageLocked(message pgproto3.BackendMessage) error {
	encoded, err := message.Encode(s.writer.AvailableBuffer())
	if err == nil {
		_, err = s.writer.Write(encoded)
	}
	return err
}

// writeWALLocked writes the part of data, which begins at start, that the downstream has not been given.
func (s *outboundStream) writeWALLocked(ctx context.Context, start domain.LSN, data []byte) error {
	end, sent := start+domain.LSN(len(data)), domain.LSN(s.sentLSN.Load())
	if end <= sent {
		return nil
	} else if start < sent {
		start, data = sent, data[sent-start:]
	}
	s.sentLSN.Store(uint64(end))
	if !s.downstream.IsVoter() {
		if err := s.registry.WaitForMajority(ctx, end); err != nil {
			return err
		}
	}
	if err := s.downstream.WaitToForward(ctx, end); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(append(s.writer.AvailableBuffer(), 'd'), uint32(4+walHeaderSize+len(data)))
	header = binary.BigEndian.AppendUint64(append(header, 'w'), uint64(start))
	// The writer keeps its first error.
	_, _ = s.writer.Write(append(header, s.header[9:]...))
	_, err := s.writer.Write(data)
	return err
}
