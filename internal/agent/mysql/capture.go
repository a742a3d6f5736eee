package mysql

import (
	"bufio"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/semisync"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

const (
	// semisyncMagic begins an acknowledgement, and follows the first byte of each packet of a semi-synchronous stream.
	semisyncMagic      = 0xEF
	semisyncHeaderSize = 3
	streamBufferSize   = 256 << 10
	// acknowledgementTimeout ends the capture of a server that reads nothing.
	acknowledgementTimeout = time.Minute
)

// binlogPosition is a position in the binary log of one run of a server.
type binlogPosition struct {
	serverUUID, fileName string
	// fileIndex counts the files of one capture.
	fileIndex int
	offset    int64
}

func (p binlogPosition) covers(other binlogPosition) bool {
	return p.fileIndex > other.fileIndex || p.fileIndex == other.fileIndex && p.offset >= other.offset
}

// capturedRange says that the log up to lsn has the binary log up to end.
type capturedRange struct {
	lsn domain.LSN
	end binlogPosition
}

// capture is a primary's only replica. It appends the binary log to the transaction log, and acknowledges what is saved.
type capture struct {
	epoch       domain.Epoch
	downstreams *engine.Downstreams
	// replicaName, settings and hasScheduler describe the replica's configuration.
	replicaName  string
	settings     map[string]string
	hasScheduler bool
	server       *server
	log          *txlog.Log
	directory    string
	connection   net.Conn
	// received reads connection.
	received  countingReader
	positions positionFile
	// logged has the transactions of the log at the start, which the stream may repeat.
	logged gtid.Set
	// monitor is nil unless the server's memory can show that each visible commit is saved.
	monitor atomic.Pointer[semisync.Monitor]
	// isAcknowledging is set once the server reads acknowledgements.
	isAcknowledging atomic.Bool
	// isOpen is set once the epoch's first entry is saved. What the server had before may be visible without that.
	isOpen atomic.Bool
	// exposed is the last position that was acknowledged before it was saved.
	exposed atomic.Pointer[binlogPosition]
	// repairCount is the number of calls of queueRepair whose repair has not ended.
	repairCount atomic.Int32
	// needsComparison is set once a standby may not repeat a data change exactly, as one that was logged as a statement.
	needsComparison atomic.Bool
	// uncertainTables has the name of each table that needs a comparison by itself.
	uncertainTables sync.Map
	// tableTraits is indexed by binlog.Event.GetTableKey, and timeZones has the last one that was read for a connection. Only readStream uses them.
	tableTraits map[string]tableTraits
	timeZones   map[uint32]string
	// lastScanNumber is the sequence number of the current file's last transaction for which a standby scans a table. Only readStream uses it.
	lastScanNumber uint64
	// schemaChangedAt and conversionRequestedAt are Unix times in nanoseconds, and savepointsExpireAt is one in seconds.
	schemaChangedAt, conversionRequestedAt, savepointsExpireAt atomic.Int64
	properties                                                 propertyReader
	divisions                                                  divisionCache
	// ctx ends with the capture, and its cause says why.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup

	// guardMutex serializes guardSettings, and guards needsFlush.
	guardMutex sync.Mutex
	needsFlush bool

	// writeMutex is held from the first record of an entry to its last, and guards isSealed.
	writeMutex sync.Mutex
	isSealed   bool
	unsealed   wakeup.Signal

	mutex sync.Mutex
	// file is the one at fileIndex that the stream has reached.
	file      *os.File
	fileIndex int
	unsaved   []capturedRange
	savedLSN  domain.LSN
	saved     binlogPosition
	advanced  wakeup.Signal
}

type countingReader struct {
	source io.Reader
	size   int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.size += int64(size)
	return size, err
}

// startCapture needs a log that has every transaction before start. The server takes start as acknowledged.
func (e *Engine) startCapture(ctx context.Context, running *server, start binlogPosition) (*capture, error) {
	if start.offset > maxDumpOffset {
		return nil, fmt.Errorf("%s has %d bytes, expected at most %d", start.fileName, start.offset, maxDumpOffset)
	}
	log, directory := e.log.Load(), filepath.Dir(e.resolvePath(e.readBinlogPaths().Base))
	state := log.GetState()
	c := &capture{
		epoch: state.GetLastEpoch().Number, server: running, log: log, directory: directory, logged: state.GTIDs,
		tableTraits: map[string]tableTraits{}, timeZones: map[uint32]string{},
		downstreams: e.Downstreams, replicaName: e.getReplicaName(), settings: e.mergeSettings(), hasScheduler: e.hasEventScheduler(),
		unsaved: []capturedRange{{log.GetAppendedLSN(), start}}, saved: binlogPosition{fileIndex: -1},
	}
	var err error
	if c.positions, err = e.openPositionFile(); err == nil {
		err = c.positions.writePosition(start)
	}
	if err == nil {
		c.file, err = os.Open(filepath.Join(directory, start.fileName))
	}
	if err == nil {
		c.connection, err = requestDump(ctx, running, start)
	}
	if err != nil {
		_, _ = c.file.Close(), c.positions.file.Close()
		return nil, err
	}
	c.received.source = c.connection
	c.ctx, c.stop = context.WithCancelCause(running.lifetime)
	context.AfterFunc(c.ctx, func() { _ = c.connection.Close() })
	c.tasks.Go(func() { c.stop(fmt.Errorf("read the binary log: %w", c.readStream(start))) })
	c.tasks.Go(func() { c.stop(fmt.Errorf("acknowledge the binary log: %w", c.sendAcknowledgements())) })
	return c, nil
}

func requestDump(ctx context.Context, running *server, start binlogPosition) (net.Conn, error) {
	connection, err := running.logIn(ctx)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	// The server ends an earlier dump with the same UUID, or with the same server id if neither has a UUID.
	request := mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery,
		"SET @source_binlog_checksum = 'CRC32', @rpl_semi_sync_replica = 1, @replica_uuid = '"+sourceUUID+"', net_write_timeout = 31536000")
	if _, err = connection.Write(request); err == nil {
		_, err = mysqlwire.ReadResult(connection, mysqlwire.BaseCapabilities)
	}
	if err == nil {
		argument := append(binary.LittleEndian.AppendUint32(nil, uint32(start.offset)), 0, 0)
		argument = append(binary.LittleEndian.AppendUint32(argument, captureServerID), start.fileName...)
		_, err = connection.Write(mysqlwire.AppendCommand(nil, mysqlwire.CommandBinlogDump, string(argument)))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func (c *capture) close() {
	c.stop(errNotPrimary)
	c.tasks.Wait()
	// A marker that is being written ends first, and any later one finds the end of c.ctx.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.file.Close(), c.positions.file.Close()
}

func readEvent(stream *bufio.Reader) (binlog.Event, error) {
	payload, _, err := mysqlwire.ReadMessage(stream, mysqlwire.MaxMessageSize)
	switch {
	case err != nil:
		return nil, err
	case len(payload) > 0 && payload[0] == mysqlwire.ReplyError:
		return nil, mysqlwire.DecodeError(payload)
	case len(payload) < semisyncHeaderSize || payload[0] != mysqlwire.ReplyOK || payload[1] != semisyncMagic:
		return nil, errors.New("the server has ended the semi-synchronous stream")
	}
	event := binlog.Event(payload[semisyncHeaderSize:])
	return event, event.Check()
}

func (c *capture) readStream(position binlogPosition) error {
	// No other query may delay that of guardSettings.
	pool := c.server.openPool()
	defer pool.Close()
	if err := pool.PingContext(c.ctx); err != nil {
		return err
	}
	for stream := bufio.NewReaderSize(&c.received, streamBufferSize); ; {
		event, err := readEvent(stream)
		switch {
		case err != nil:
		case event.GetType() == binlog.TypeRotate:
			// The end of a file stays unsaved until the next file exists, which the artificial event shows.
			if name, offset := event.DecodeRotate(); !event.IsInFile() && name != position.fileName {
				position.fileName, position.fileIndex, position.offset = name, position.fileIndex+1, offset
				err = c.switchFile(position)
			}
		case !event.IsInFile():
		case event.GetType() == binlog.TypeFormatDescription || event.GetType() == binlog.TypePreviousGTIDs:
			position.offset += int64(len(event))
			c.recordRange(capturedRange{c.log.GetProgress().Published, position})
		default:
			err = c.appendTransactions(stream, event, &position, pool)
		}
		if err != nil {
			return err
		}
	}
}

func (c *capture) switchFile(position binlogPosition) error {
	file, err := os.Open(filepath.Join(c.directory, filepath.Base(position.fileName)))
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.file
	c.file, c.fileIndex, c.lastScanNumber = file, position.fileIndex, 0
	return previous.Close()
}

// appendTransactions copies the transaction that event begins, and those whose beginning is buffered after it. It waits during a seal.
func (c *capture) appendTransactions(stream *bufio.Reader, event binlog.Event, position *binlogPosition, pool *sql.DB) error {
	if err := c.lockUnsealed(); err != nil {
		return err
	}
	defer c.writeMutex.Unlock()
	// The check covers only the transactions that the server has begun to send.
	guardedSize := c.received.size
	if err := c.guardSettings(c.ctx, pool); err != nil {
		return err
	}
	if err := c.appendCommitProperties(pool); err != nil {
		return err
	}
	for {
		size, err := c.appendTransaction(stream, event, position.offset, pool)
		if err != nil {
			return err
		}
		if position.offset += size; c.received.size != guardedSize || !hasBufferedTransaction(stream) {
			break
		}
		if event, err = readEvent(stream); err != nil {
			return err
		}
	}
	c.recordRange(capturedRange{c.log.GetAppendedLSN(), *position})
	return c.log.Publish()
}

func hasBufferedTransaction(stream *bufio.Reader) bool {
	const eventOffset, typeEnd = mysqlwire.HeaderSize + semisyncHeaderSize, 5
	head, _ := stream.Peek(min(stream.Buffered(), eventOffset+typeEnd))
	return len(head) == eventOffset+typeEnd && head[mysqlwire.HeaderSize] == mysqlwire.ReplyOK && binlog.Event(head[eventOffset:]).BeginsTransaction()
}

// appendTransaction takes the offset of event in the current file. The log gets the events of a compressed transaction one by one.
func (c *capture) appendTransaction(stream *bufio.Reader, event binlog.Event, offset int64, pool *sql.DB) (size int64, err error) {
	transaction, err := event.DecodeTransaction()
	if err != nil {
		return 0, err
	}
	// A scan locks each row. It would wait for a later transaction, which waits for its commit, and an applier can miss that deadlock.
	event = event.WithDependency(c.lastScanNumber)
	isLogged := c.logged.Contains(transaction.ID)
	// head has the GTID and BEGIN until the next event has decided on an annotation, which precedes them.
	var head []binlog.Event
	isInHead := true
	writer := keylessWriter{zoneWriter: zoneWriter{capture: c, pool: pool, source: io.NewSectionReader(c.file, offset, int64(transaction.Size))}}
	appendEvent := func(event binlog.Event, isLast bool) (err error) {
		isLast = isLast && uint64(size) == transaction.Size
		if isInHead && !isLast && (head == nil || event.IsBegin()) {
			head = append(head, event)
			writer.observeStatement(event)
			return nil
		}
		if c.observeEvent(event); isInHead {
			isInHead = false
			event, err = c.appendHead(pool, head, event)
		}
		return errors.Join(err, writer.appendEvent(event, isLast && err == nil))
	}
	for err == nil {
		if size += int64(len(event)); uint64(size) > transaction.Size || !event.IsInFile() {
			return 0, fmt.Errorf("the events of transaction %s do not add up to %d bytes", transaction.ID, transaction.Size)
		}
		if !isLogged {
			err = event.Expand(appendEvent)
		}
		if err != nil || uint64(size) == transaction.Size {
			break
		}
		event, err = readEvent(stream)
	}
	if writer.needsScan {
		c.lastScanNumber = transaction.SequenceNumber
	}
	return size, err
}

// appendHead returns what to log for next, which follows head.
func (c *capture) appendHead(pool *sql.DB, head []binlog.Event, next binlog.Event) (binlog.Event, error) {
	next, err := c.annotateTransaction(pool, next)
	kind := txlog.KindBegin
	for _, event := range head {
		err, kind = errors.Join(err, c.log.Append(kind, false, event)), txlog.KindEvent
	}
	return next, err
}

// lockUnsealed takes writeMutex unless it fails.
func (c *capture) lockUnsealed() error {
	for {
		c.writeMutex.Lock()
		if !c.isSealed {
			return nil
		}
		unsealed := c.unsealed.GetChannel()
		c.writeMutex.Unlock()
		select {
		case <-unsealed:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}

// checkAppendable needs writeMutex.
func (c *capture) checkAppendable() error {
	// A stream that has just failed has left part of a transaction.
	if c.ctx.Err() == nil && c.log.GetAppendedLSN() != c.log.GetProgress().Published {
		return errors.New("the binary log stream has ended inside a transaction")
	}
	return context.Cause(c.ctx)
}

// appendMarker returns the end of the log. After a seal, it appends nothing.
func (c *capture) appendMarker(seals bool) (domain.Position, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.checkAppendable(); err != nil {
		return domain.Position{}, err
	}
	if !c.isSealed && !seals {
		if err := errors.Join(c.log.Append(txlog.KindMarker, true, nil), c.log.Publish()); err != nil {
			return domain.Position{}, err
		}
	}
	c.isSealed = c.isSealed || seals
	return c.log.GetPosition(c.log.GetAppendedLSN()), nil
}

// beginAssumedEpoch appends the entry that begins c.epoch, unless the log has it.
func (c *capture) beginAssumedEpoch() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.checkAppendable(); err != nil || c.log.GetState().GetLastEpoch().Number >= c.epoch {
		return err
	}
	return errors.Join(c.log.AppendEpoch(c.epoch, c.server.UUID), c.log.Publish())
}

func (c *capture) unseal() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isSealed = false
	c.unsealed.NotifyAll()
}

func (c *capture) recordRange(captured capturedRange) {
	c.mutex.Lock()
	c.unsaved = append(c.unsaved, captured)
	c.mutex.Unlock()
	c.observeSaved(0)
}

// observeSaved takes an LSN that is on a majority.
func (c *capture) observeSaved(lsn domain.LSN) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.saved
	for c.savedLSN = max(c.savedLSN, lsn); len(c.unsaved) > 0 && c.unsaved[0].lsn <= c.savedLSN; c.unsaved = c.unsaved[1:] {
		c.saved = c.unsaved[0].end
	}
	if c.saved != previous {
		c.isOpen.Store(true)
		c.advanced.NotifyAll()
	}
}

func (c *capture) getSaved() binlogPosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.saved
}

func (c *capture) enableAcknowledgements() {
	c.isAcknowledging.Store(true)
	c.advanced.NotifyAll()
}

func (c *capture) sendAcknowledgement(position binlogPosition) error {
	payload := append(binary.LittleEndian.AppendUint64([]byte{semisyncMagic}, uint64(position.offset)), position.fileName...)
	_ = c.connection.SetWriteDeadline(time.Now().Add(acknowledgementTimeout))
	_, err := c.connection.Write(mysqlwire.AppendMessage(nil, 0, payload))
	return err
}

func (c *capture) sendAcknowledgements() error {
	for sent, written := (binlogPosition{fileIndex: -1}), (binlogPosition{fileIndex: -1}); ; {
		advanced, saved := c.advanced.GetChannel(), c.getSaved()
		if saved != written {
			if err := c.positions.writePosition(saved); err != nil {
				return err
			}
			written = saved
		}
		if saved != sent && c.isAcknowledging.Load() {
			if err := c.sendAcknowledgement(saved); err != nil {
				return err
			}
			sent = saved
		}
		select {
		case <-advanced:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}
