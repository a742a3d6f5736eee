package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// A standby follows a promotion in four exchanges with its upstream, and the new primary saves no write before their end:
// CopyDone, TIMELINE_HISTORY, IDENTIFY_SYSTEM and START_REPLICATION. The upstream's agent makes the first by itself.
// The standby's agent answers the third, and begins the fourth while the standby still stores the history.

const (
	identifyQuery       = "IDENTIFY_SYSTEM\x00"
	identifyColumnCount = 4
	historyQueryFormat  = "TIMELINE_HISTORY %d\x00"
)

// messageInjector adds messages to a direction from any goroutine. The direction's own writes consist of whole messages.
type messageInjector struct {
	// mutex is the direction's writeMutex. A destination is not safe for concurrent use.
	mutex       sync.Mutex
	destination io.Writer
}

// newDirection returns a direction whose forward must have started before the first call of writeMessages.
func (i *messageInjector) newDirection(forward engine.CopyFunc, inspectSteadily func(byte, []byte) error) direction {
	return direction{func(ctx context.Context, destination io.Writer, source io.Reader) error {
		i.mutex.Lock()
		i.destination = destination
		i.mutex.Unlock()
		return forward(ctx, i, source)
	}, inspectSteadily, &i.mutex}
}

func (i *messageInjector) Write(data []byte) (int, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.destination.Write(data)
}

func (i *messageInjector) writeMessages(messages ...pgproto3.Message) error {
	_, err := i.Write(pgwire.EncodeMessages(messages...))
	return err
}

// confirmCopyDone answers the server's CopyDone for the downstream, whose own answer the server then ignores.
// A WAL sender polls its socket without a pause until it has one, and so takes a whole processor from the held transactions.
func (s *outboundStream) confirmCopyDone() error {
	if !s.isStreaming.Load() || s.downstream.IsCopy {
		return nil
	}
	return s.toServer.writeMessages(&pgproto3.CopyDone{})
}

// earlyStart is a START_REPLICATION that has been sent ahead of the WAL receiver's.
type earlyStart struct {
	position domain.Position
	systemID []byte
	// requested is closed once the receiver has asked for position too.
	requested chan struct{}
}

// advanceEarlyStart sees each reply of the upstream. It sends the early start at the end of the next timeline's history,
// and keeps its replies from the receiver until that has asked for them.
func (s *inboundStream) advanceEarlyStart(ctx context.Context, messageType byte, prefix []byte) error {
	if start := s.earlyStart.Load(); start != nil {
		select {
		case <-start.requested:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	switch messageType {
	case 'D':
		if row := new(pgproto3.DataRow); s.systemID == nil && row.Decode(prefix) == nil && len(row.Values) == identifyColumnCount {
			s.systemID = bytes.Clone(row.Values[0])
		}
	case 'Z':
		// At a fork within a segment, resumeReplication chooses the start.
		if next := s.nextStart.Load(); s.isFetchingNextHistory.Swap(false) && s.systemID != nil && next.LSN%s.log.SegmentSize == 0 {
			s.earlyStart.Store(&earlyStart{position: *next, systemID: s.systemID, requested: make(chan struct{})})
			return s.sendStart(*next)
		}
	}
	return nil
}

// answerQuery sees each query of the receiver but START_REPLICATION. If the upstream has a later timeline than the
// one that it names, the receiver learns that at the end of this one.
func (s *inboundStream) answerQuery(query string) error {
	start, next := s.earlyStart.Load(), s.nextStart.Load()
	if start == nil {
		s.isFetchingNextHistory.Store(next != nil && query == fmt.Sprintf(historyQueryFormat, next.Timeline))
		return nil
	}
	if query != identifyQuery {
		return fmt.Errorf("the WAL receiver has sent %q, expected a start at %s", query, start.position)
	}
	var columns pgproto3.RowDescription
	for _, name := range [identifyColumnCount]string{"systemid", "timeline", "xlogpos", "dbname"} {
		columns.Fields = append(columns.Fields, pgproto3.FieldDescription{Name: []byte(name)})
	}
	row := pgproto3.DataRow{Values: [][]byte{start.systemID, strconv.AppendUint(nil, uint64(start.position.Timeline), 10), []byte(start.position.LSN.String()), nil}}
	err := s.toReceiver.writeMessages(&columns, &row, &pgproto3.CommandComplete{CommandTag: []byte("IDENTIFY_SYSTEM")}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
	if err != nil {
		return err
	}
	return errOmitMessage
}

// matchEarlyStart omits the receiver's START_REPLICATION at position, if the upstream has it already.
func (s *inboundStream) matchEarlyStart(position domain.Position) error {
	start := s.earlyStart.Load()
	switch {
	case start == nil:
		return nil
	case start.position != position:
		return errors.New("the WAL receiver does not continue at the start of the next timeline")
	}
	close(start.requested)
	s.earlyStart.Store(nil)
	return errOmitMessage
}
