package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/eventloop"
)

const (
	messageHeaderSize = 5
	preparedCheckName = "siteshift prepared transactions"
)

// sample is what the server had made visible at one moment.
type sample struct {
	snapshot snapshot
	// hasPrepared is set if a transaction is prepared. It stays running in snapshots, so only a marker
	// can cover its record.
	hasPrepared bool
	// canPrepare is set if the server allows prepared transactions, whose rollbacks must be saved too.
	canPrepare bool
}

// sampler takes samples over a connection on the event loop. It calls pg_current_snapshot through the
// function call protocol, which skips the server's executor.
type sampler struct {
	connection *eventloop.Conn
	reader     *eventloop.Reader
	request    []byte
	// A sample is complete after readyCount ReadyForQuery messages, of which receivedCount have arrived.
	readyCount, receivedCount int
	partial                   sample

	// The barrier's mutex guards the rest. counter is nil if every round needs a sample.
	counter *completionCounter
	// requested was read before the running sample, and proven before the last finished one, which is
	// saved once provenLSN is on a majority.
	requested, proven completions
	provenLSN         domain.LSN
	isUsed            bool
}

// newSampler takes over the socket of admin.
func newSampler(ctx context.Context, admin *pgx.Conn, loop *eventloop.Loop) (*sampler, error) {
	var call pgproto3.FunctionCall
	var canPrepare bool
	err := admin.QueryRow(ctx, "SELECT 'pg_current_snapshot'::regproc::oid, current_setting('max_prepared_transactions') <> '0'").Scan(&call.Function, &canPrepare)
	var request bytes.Buffer
	s, encoder := &sampler{readyCount: 1, partial: sample{canPrepare: canPrepare}}, pgproto3.NewFrontend(nil, &request)
	if err == nil && canPrepare {
		// This check comes first, so a transaction that it no longer lists has ended in the snapshot.
		_, err = admin.PgConn().Prepare(ctx, preparedCheckName, "SELECT FROM pg_prepared_xact() LIMIT 1", nil)
		encoder.Send(&pgproto3.Bind{PreparedStatement: preparedCheckName})
		encoder.Send(&pgproto3.Execute{})
		encoder.Send(&pgproto3.Sync{})
		s.readyCount++
	}
	encoder.Send(&call)
	if err := errors.Join(err, encoder.Flush(), admin.PgConn().SyncConn(ctx)); err != nil {
		return nil, err
	}
	if s.connection, err = loop.Attach(admin.PgConn().Conn()); err != nil {
		return nil, err
	}
	s.request, s.reader = request.Bytes(), eventloop.NewReader(s.connection)
	return s, nil
}

// requestSample does not block. A failure ends the input.
func (s *sampler) requestSample() {
	if _, err := s.connection.Write(s.request); err != nil {
		_ = s.connection.Close()
	}
}

// scanSample consumes the buffered messages, up to the end of a sample.
func (s *sampler) scanSample() (taken sample, isComplete bool, err error) {
	for input := s.reader.Bytes(); len(input) >= messageHeaderSize && err == nil; input = s.reader.Bytes() {
		size := max(1+int(binary.BigEndian.Uint32(input[1:])), messageHeaderSize)
		if len(input) < size {
			break
		}
		switch body := input[messageHeaderSize:size]; input[0] {
		case 'V': // The function's result follows its length.
			s.partial.snapshot, err = parseSnapshot(string(body[min(4, len(body)):]))
		case 'D':
			s.partial.hasPrepared = true
		case 'E':
			err = fmt.Errorf("the server has refused a snapshot: %q", body)
		case 'Z':
			s.receivedCount++
		}
		if s.reader.Discard(size); s.receivedCount == s.readyCount {
			taken, s.partial.hasPrepared, s.receivedCount = s.partial, false, 0
			return taken, true, nil
		}
	}
	return taken, false, err
}
