package mysql

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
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
	epoch      domain.Epoch
	log        *txlog.Log
	directory  string
	connection net.Conn
	// monitor is nil if the agent cannot read the server's memory.
	monitor *semisync.Monitor
	// isOpen is set once the epoch's first entry is saved. What the server had before may be visible without that.
	isOpen atomic.Bool
	// ctx ends with the capture, and its cause says why.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup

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

// startCapture follows the entry that begins an epoch. The log must have every transaction before start, and none after it.
func startCapture(ctx context.Context, running *server, log *txlog.Log, directory string, start binlogPosition) (*capture, error) {
	file, err := os.Open(filepath.Join(directory, start.fileName))
	if err != nil {
		return nil, err
	}
	connection, err := requestDump(ctx, running, start)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	c := &capture{
		epoch: log.GetState().GetLastEpoch().Number, log: log, directory: directory, connection: connection, file: file,
		unsaved: []capturedRange{{log.GetAppendedLSN(), start}}, saved: binlogPosition{fileIndex: -1},
	}
	c.ctx, c.stop = context.WithCancelCause(running.lifetime)
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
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
	request := mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery,
		"SET @source_binlog_checksum = 'CRC32', @rpl_semi_sync_replica = 1, net_write_timeout = 31536000")
	if _, err = connection.Write(request); err == nil {
		_, err = mysqlwire.ReadResult(connection, mysqlwire.BaseCapabilities)
	}
	if err == nil {
		argument := append(binary.LittleEndian.AppendUint32(nil, uint32(start.offset)), 0, 0)
		argument = append(binary.LittleEndian.AppendUint32(argument, sourceServerID), start.fileName...)
		_, err = connection.Write(mysqlwire.AppendCommand(nil, mysqlwire.CommandBinlogDump, string(argument)))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// close returns the end of what may have been acknowledged.
func (c *capture) close() binlogPosition {
	c.stop(errNotPrimary)
	c.tasks.Wait()
	// A marker that is being written ends first, and any later one finds the end of c.ctx.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.file.Close()
	return c.saved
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
	for stream := bufio.NewReaderSize(c.connection, streamBufferSize); ; {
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
			err = c.appendTransactions(stream, event, &position)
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
	c.file, c.fileIndex = file, position.fileIndex
	return previous.Close()
}

// appendTransactions copies the transaction that event begins, and those whose beginning is buffered after it. It waits during a seal.
func (c *capture) appendTransactions(stream *bufio.Reader, event binlog.Event, position *binlogPosition) error {
	if err := c.lockUnsealed(); err != nil {
		return err
	}
	defer c.writeMutex.Unlock()
	for startOffset := position.offset; ; {
		size, err := c.appendTransaction(stream, event)
		if err != nil {
			return err
		}
		if position.offset += size; position.offset-startOffset >= streamBufferSize || !hasBufferedTransaction(stream) {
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

func (c *capture) appendTransaction(stream *bufio.Reader, event binlog.Event) (size int64, err error) {
	transaction, err := event.DecodeTransaction()
	for kind := txlog.KindBegin; err == nil; kind = txlog.KindEvent {
		if size += int64(len(event)); uint64(size) > transaction.Size || !event.IsInFile() {
			return 0, fmt.Errorf("the events of transaction %s do not add up to %d bytes", transaction.ID, transaction.Size)
		}
		isLast := uint64(size) == transaction.Size
		if err = c.log.Append(kind, isLast, event); err != nil || isLast {
			break
		}
		event, err = readEvent(stream)
	}
	return size, err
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

// appendMarker returns the end of the log. After a seal, it appends nothing.
func (c *capture) appendMarker(seals bool) (domain.Position, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.ctx.Err() != nil {
		return domain.Position{}, context.Cause(c.ctx)
	}
	// A stream that has just failed has left part of a transaction.
	if c.log.GetAppendedLSN() != c.log.GetProgress().Published {
		return domain.Position{}, errors.New("the binary log stream has ended inside a transaction")
	}
	if !c.isSealed && !seals {
		if err := errors.Join(c.log.Append(txlog.KindMarker, true, nil), c.log.Publish()); err != nil {
			return domain.Position{}, err
		}
	}
	c.isSealed = c.isSealed || seals
	return c.log.GetPosition(c.log.GetAppendedLSN()), nil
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

func (c *capture) sendAcknowledgements() error {
	for sent := (binlogPosition{fileIndex: -1}); ; {
		advanced := c.advanced.GetChannel()
		if saved := c.getSaved(); saved != sent {
			payload := append(binary.LittleEndian.AppendUint64([]byte{semisyncMagic}, uint64(saved.offset)), saved.fileName...)
			_ = c.connection.SetWriteDeadline(time.Now().Add(acknowledgementTimeout))
			if _, err := c.connection.Write(mysqlwire.AppendMessage(nil, 0, payload)); err != nil {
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
