package mysql

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
)

// remoteBatchInterval lets the stream to the other site compress, while nothing waits for it.
const remoteBatchInterval = 20 * time.Millisecond

// ServeDownstream implements engine.Engine.
func (e *Engine) ServeDownstream(ctx context.Context, connection net.Conn, downstream *engine.Downstream) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	group.Go(func() error {
		log := e.log.Load()
		if log == nil {
			return errNotRunning
		}
		reader, err := e.acceptStream(connection, log)
		if err != nil {
			return err
		}
		defer reader.Close()
		group.Go(func() error { return e.readStatuses(ctx, connection, log, downstream) })
		err = e.sendRecords(ctx, connection, log, reader, downstream)
		if errors.Is(err, txlog.ErrDamaged) {
			log.MarkDamaged(reader.LSN)
			if c := e.capture.Load(); c != nil {
				_, markerErr := c.appendMarker(false)
				err = errors.Join(err, markerErr)
			}
		}
		return err
	})
	return group.Wait()
}

// acceptStream succeeds only if the downstream's log is a prefix of log.
func (e *Engine) acceptStream(connection net.Conn, log *txlog.Log) (*txlog.Reader, error) {
	var request streamRequest
	if err := link.ReadFrame(connection, &request); err != nil {
		return nil, err
	}
	checksum, err := log.ReadChecksum(request.LSN)
	reply := streamReply{IsPurged: errors.Is(err, txlog.ErrPurged) || request.LSN <= log.GetDamagedLSN(), HasConflict: err == nil && checksum != request.Checksum}
	if err != nil && !reply.IsPurged {
		return nil, err
	}
	if err := link.WriteFrame(connection, reply); err != nil {
		return nil, err
	}
	if reply != (streamReply{}) {
		// Closing first could discard the reply.
		_, err := io.Copy(io.Discard, connection)
		return nil, errors.Join(errors.New("the downstream cannot continue its log"), err)
	}
	return log.NewReader(request.LSN)
}

func (e *Engine) sendRecords(ctx context.Context, connection net.Conn, log *txlog.Log, reader *txlog.Reader, downstream *engine.Downstream) error {
	for stream := bufio.NewWriterSize(connection, streamBufferSize); ; {
		end, err := e.awaitSendable(ctx, log, reader.LSN+1, downstream)
		for err == nil && reader.LSN < end {
			var record txlog.Record
			if record, err = reader.ReadRecord(); err == nil {
				_, err = stream.Write(record)
			}
		}
		if err == nil {
			err = stream.Flush()
		}
		if err != nil {
			return err
		}
	}
}

// awaitSendable returns the end of what downstream may be given, once that has reached lsn. A voter's flush overlaps with this replica's.
func (e *Engine) awaitSendable(ctx context.Context, log *txlog.Log, lsn domain.LSN, downstream *engine.Downstream) (domain.LSN, error) {
	if downstream.IsVoter() {
		return log.AwaitPublished(ctx, lsn)
	}
	err := e.Downstreams.WaitForMajority(ctx, lsn)
	if err == nil && downstream.IsUrgent != nil && !downstream.IsUrgent() {
		err = clock.Sleep(ctx, remoteBatchInterval)
	}
	return e.Downstreams.GetMajorityLSN(), err
}

// readStatuses counts an acknowledgement only once this replica has flushed as much.
func (e *Engine) readStatuses(ctx context.Context, connection net.Conn, log *txlog.Log, downstream *engine.Downstream) error {
	if downstream.IsVoter() {
		e.voterCount.Add(1)
		defer e.voterCount.Add(-1)
	}
	var status [statusSize]byte
	for statuses := bufio.NewReader(connection); ; {
		if _, err := io.ReadFull(statuses, status[:]); err != nil {
			return err
		}
		lsn := domain.LSN(binary.LittleEndian.Uint64(status[:]))
		if _, err := log.AwaitFlushed(ctx, lsn); err != nil {
			return err
		}
		downstream.Acknowledge(lsn)
		downstream.ReportReplay(domain.LSN(binary.LittleEndian.Uint64(status[8:])))
		if c := e.capture.Load(); c != nil && c.log == log {
			c.observeSaved(e.Downstreams.GetMajorityLSN())
		}
	}
}
