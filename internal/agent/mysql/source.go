package mysql

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// sourceValues answers the queries with which a replica examines its source. Each key ends a query.
var sourceValues = map[string]string{
	"server_id": strconv.Itoa(sourceServerID), "server_uuid": sourceUUID, "gtid_mode": "ON",
	"_binlog_checksum": "CRC32", "rpl_semi_sync_source_enabled": "1",
}

// serveServer is the source of the server's replication until ctx ends. A new connection replaces the last one.
func (r *replayer) serveServer(ctx context.Context, listener *engine.ServerListener) {
	var feeds sync.WaitGroup
	defer func() {
		r.cursorMutex.Lock()
		defer r.cursorMutex.Unlock()
		r.cursor.Close()
	}()
	for cancel := func() {}; ; {
		connection, err := listener.AwaitConnection(ctx)
		cancel()
		feeds.Wait()
		if err != nil {
			return
		}
		feedContext, cancelFeed := context.WithCancel(ctx)
		cancel = cancelFeed
		context.AfterFunc(feedContext, func() { _ = connection.Close() })
		feeds.Go(func() {
			defer cancelFeed()
			err := acceptReplica(connection)
			if err == nil {
				r.update(func() { r.hasConnected = true })
				err = r.sendLog(feedContext, connection)
			}
			slog.Debug("the server's replication connection has ended", "error", err)
		})
	}
}

// acceptReplica answers the server up to its request for the log. The listener has identified it.
func acceptReplica(replica io.ReadWriter) error {
	const capabilities = mysqlwire.BaseCapabilities
	if _, err := replica.Write(mysqlwire.Greeting{Capabilities: capabilities, Nonce: mysqlwire.NewNonce()}.Encode()); err != nil {
		return err
	}
	for {
		request, sequence, err := mysqlwire.ReadMessage(replica, mysqlwire.MaxPacketSize)
		if err != nil || len(request) == 0 {
			return errors.Join(err, mysqlwire.ErrMalformed)
		}
		reply, isCommand := mysqlwire.EncodeOK(sequence+1), sequence == 0
		if isCommand && request[0] == mysqlwire.CommandBinlogDumpByGTID {
			return nil
		}
		if query := strings.ToLower(string(request[1:])); isCommand && request[0] == mysqlwire.CommandQuery && strings.HasPrefix(query, "select") {
			if reply, err = answerQuery(query); err != nil {
				return err
			}
		}
		if _, err := replica.Write(reply); err != nil {
			return err
		}
	}
}

func answerQuery(query string) ([]byte, error) {
	if strings.HasSuffix(query, "unix_timestamp()") {
		return mysqlwire.EncodeValue(mysqlwire.BaseCapabilities, strconv.FormatInt(time.Now().Unix(), 10)), nil
	}
	for suffix, value := range sourceValues {
		if strings.HasSuffix(query, suffix) {
			return mysqlwire.EncodeValue(mysqlwire.BaseCapabilities, value), nil
		}
	}
	return nil, fmt.Errorf("the server has sent the unknown query %q", query)
}

// eventWriter sends events in batches, each of which the server acknowledges once it is in its relay log.
type eventWriter struct {
	connection      net.Conn
	acknowledgments *bufio.Reader
	batch, payload  []byte
	sequence        byte
	// flagIndex locates the last event's request for an acknowledgement in batch.
	flagIndex int
}

func (w *eventWriter) addEvent(event binlog.Event) {
	w.payload = append(append(w.payload[:0], mysqlwire.ReplyOK, semisyncMagic, 0), event...)
	w.flagIndex = len(w.batch) + mysqlwire.HeaderSize + semisyncHeaderSize - 1
	w.batch = mysqlwire.AppendMessage(w.batch, w.sequence, w.payload)
	w.sequence += byte(1 + len(w.payload)/mysqlwire.MaxPacketSize)
}

func (w *eventWriter) flushBatch() error {
	if len(w.batch) == 0 {
		return nil
	}
	w.batch[w.flagIndex] = 1
	if _, err := w.connection.Write(w.batch); err != nil {
		return err
	}
	if w.batch = w.batch[:0]; cap(w.batch) > 4*streamBufferSize {
		w.batch, w.payload = nil, nil
	}
	_, sequence, err := mysqlwire.ReadMessage(w.acknowledgments, mysqlwire.MaxLoginMessageSize)
	w.sequence = sequence + 1
	return err
}

// sendLog begins after the applied entries. The server skips the transactions that it has.
func (r *replayer) sendLog(ctx context.Context, connection net.Conn) error {
	writer := &eventWriter{connection: connection, acknowledgments: bufio.NewReader(connection), sequence: 1}
	reader := new(txlog.Reader)
	defer func() { reader.Close() }()
	// The applier's logical clock restarts with each file, as that of the writer has.
	var lastSequenceNumber uint64
	// note and previousValues belong to the current entry.
	var note annotation
	var previousValues map[string]string
	for fileCount, needsFile := 0, true; ; {
		appliedLSN, end, err := r.awaitWork(ctx, reader.LSN)
		if err == nil && appliedLSN > reader.LSN {
			reader.Close()
			reader, err = r.log.NewReader(appliedLSN)
			needsFile = true
		}
		for err == nil && reader.LSN < end {
			var record txlog.Record
			if record, err = r.readRecord(reader); err != nil {
				break
			}
			event := binlog.Event(record.GetPayload())
			switch record.GetKind() {
			case txlog.KindBegin:
				transaction, _ := event.DecodeTransaction() // The log has decoded it before.
				if needsFile || transaction.SequenceNumber != lastSequenceNumber+1 {
					fileCount++
					writer.addEvent(binlog.NewRotate(sourceServerID, fmt.Sprintf("siteshift.%06d", fileCount)))
					writer.addEvent(r.format.CopyFormat(sourceServerID))
				}
				needsFile, lastSequenceNumber = false, transaction.SequenceNumber
				writer.addEvent(event)
			case txlog.KindEvent:
				writer.addEvent(r.adaptEvent(event, note))
			case txlog.KindEpoch:
				needsFile = true
			case txlog.KindMarker:
				if !record.IsLast() {
					if err = json.Unmarshal(record.GetPayload(), &note); err == nil {
						previousValues, err = r.prepareEnvironment(ctx, writer, note, reader.LSN-domain.LSN(len(record)))
					}
				}
			}
			if record.IsLast() {
				if len(previousValues) > 0 {
					err = r.restoreEnvironment(ctx, writer, previousValues, reader.LSN)
				}
				note, previousValues = annotation{}, nil
			}
			if err != nil {
				break
			}
			if reader.LSN == end || len(writer.batch) >= streamBufferSize {
				if err = writer.flushBatch(); err == nil && record.IsLast() {
					r.update(func() { r.receivedLSN = max(r.receivedLSN, reader.LSN) })
				}
			}
		}
		if err != nil {
			return err
		}
	}
}

// awaitWork returns once the server may be given flushed entries after both sentLSN and appliedLSN, up to end.
func (r *replayer) awaitWork(ctx context.Context, sentLSN domain.LSN) (appliedLSN, end domain.LSN, err error) {
	for {
		changed := r.changed.GetChannel()
		r.mutex.Lock()
		isFeeding, appliedLSN := r.isFeeding, r.appliedLSN
		r.mutex.Unlock()

		if start := max(sentLSN, appliedLSN); isFeeding {
			if end, err = r.log.AwaitFlushed(ctx, start+1); err != nil {
				return 0, 0, err
			}
			// The entries may be those of a promotion that has happened meanwhile.
			r.mutex.Lock()
			isFeeding, appliedLSN = r.isFeeding, r.appliedLSN
			r.mutex.Unlock()
			if isFeeding && appliedLSN < end {
				return appliedLSN, end, nil
			}
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, 0, ctx.Err()
		}
	}
}
