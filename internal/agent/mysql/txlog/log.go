package txlog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

const (
	// DefaultSegmentSize bounds the scan of Open, except for one large transaction.
	DefaultSegmentSize = 64 << 20
	maxBufferedSize    = 1 << 20
)

// ErrPurged reports an LSN before the first segment.
var ErrPurged = errors.New("the transaction log no longer has the position")

// Log is an open log. One goroutine at a time may call the methods that append, Publish, DiscardPartial and Close.
// All others are safe for concurrent use.
type Log struct {
	// SegmentSize may be changed before the first append.
	SegmentSize int64
	directory   string

	// The writer owns these. buffer ends at current.end, and completed has its whole entries.
	buffer    []byte
	current   entry
	completed []entry

	// flushMutex keeps file from being replaced during a flush.
	flushMutex         sync.Mutex
	file               *os.File
	published, flushed wakeup.Signal
	flusher            sync.WaitGroup

	mutex                  sync.Mutex
	segments               []segment
	state                  State
	writtenLSN, flushedLSN domain.LSN
	// damagedLSN is the highest argument of MarkDamaged.
	damagedLSN domain.LSN
	// err is the first failure of a write or a flush, or os.ErrClosed.
	err error
}

// Create begins a log at base in directory, which must have none.
func Create(directory string, base State) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	_, err := createSegment(directory, base)
	return errors.Join(err, durable.SyncDirectory(filepath.Dir(directory)))
}

// Open removes a torn tail and flushes the rest. Its error matches fs.ErrNotExist if directory has no log.
func Open(directory string) (*Log, error) { return OpenPrefix(directory, math.MaxInt64) }

// OpenPrefix is Open, and first removes the entries that end after limit.
func OpenPrefix(directory string, limit domain.LSN) (*Log, error) {
	names, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, SegmentSize: DefaultSegmentSize}
	for _, name := range names {
		if strings.HasSuffix(name.Name(), segmentSuffix) {
			found, _, err := readSegment(filepath.Join(directory, name.Name()))
			if err != nil {
				return nil, err
			}
			l.segments = append(l.segments, found)
		}
	}
	if len(l.segments) == 0 {
		return nil, fmt.Errorf("%s has no segment: %w", directory, fs.ErrNotExist)
	}
	if limit < l.segments[0].start {
		return nil, ErrPurged
	}
	// The newest goes first, so that a crash leaves a prefix.
	for ; l.getLastSegment().start > limit; l.segments = l.segments[:len(l.segments)-1] {
		if err := errors.Join(os.Remove(l.getLastSegment().path), durable.SyncDirectory(directory)); err != nil {
			return nil, err
		}
	}
	if l.state, err = l.getLastSegment().scanEntries(limit); err != nil {
		return nil, err
	}
	if l.file, err = os.OpenFile(l.getLastSegment().path, os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if err := errors.Join(l.DiscardPartial(), l.file.Sync()); err != nil {
		return nil, errors.Join(err, l.file.Close())
	}
	l.flushedLSN = l.state.LSN
	l.flusher.Go(l.runFlusher)
	return l, nil
}

func (l *Log) getLastSegment() segment { return l.segments[len(l.segments)-1] }

// Close ends all waits.
func (l *Log) Close() {
	_ = l.recordFailure(os.ErrClosed)
	l.flusher.Wait()
	_ = l.file.Close()
}

// recordFailure makes the first error permanent: after a failed fsync, a later one can succeed without the data.
func (l *Log) recordFailure(err error) error {
	l.mutex.Lock()
	if l.err == nil {
		l.err = err
	}
	err = l.err
	l.mutex.Unlock()
	l.published.NotifyAll()
	l.flushed.NotifyAll()
	return err
}

// Append buffers a new record.
func (l *Log) Append(kind Kind, isLast bool, payload []byte) error {
	start := len(l.buffer)
	l.buffer = appendRecord(l.buffer, l.current.checksum, kind, isLast, payload)
	return l.observeAppended(l.buffer[start:])
}

// AppendEpoch buffers the entry that begins an epoch.
func (l *Log) AppendEpoch(number domain.Epoch, serverUUID string) error {
	payload, err := json.Marshal(Epoch{Number: number, Start: l.current.end, ServerUUID: serverUUID})
	if err != nil {
		return err
	}
	return l.Append(KindEpoch, true, payload)
}

// AppendCopy buffers a record from a Scanner that has begun at the end of this log.
func (l *Log) AppendCopy(record Record) error {
	l.buffer = append(l.buffer, record...)
	return l.observeAppended(record)
}

func (l *Log) observeAppended(record Record) error {
	if err := l.current.observeRecord(record); err != nil {
		return err
	}
	if record.IsLast() {
		l.completed = append(l.completed, l.current)
		l.current = entry{end: l.current.end, checksum: l.current.checksum}
	}
	// The file of a busy log can end only after an entry.
	if len(l.buffer) >= maxBufferedSize || record.IsLast() && l.isSegmentFull() {
		return l.Publish()
	}
	return nil
}

func (l *Log) isSegmentFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start := l.getLastSegment().start
	return int64(l.current.end-start) >= l.SegmentSize || l.damagedLSN != 0 && start <= l.damagedLSN && l.damagedLSN < l.current.end
}

// MarkDamaged takes the start of an unreadable record. Its segment ends with the next entry, since a copy begins with a whole one.
func (l *Log) MarkDamaged(lsn domain.LSN) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.damagedLSN = max(l.damagedLSN, lsn)
}

// GetDamagedLSN returns the highest argument of MarkDamaged, or 0.
func (l *Log) GetDamagedLSN() domain.LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.damagedLSN
}

// GetAppendedLSN returns the end of the last record. Only the writer may call it.
func (l *Log) GetAppendedLSN() domain.LSN { return l.current.end }

// Publish writes the buffer, makes its whole entries readable, and starts their flush.
func (l *Log) Publish() error {
	l.mutex.Lock()
	offset, err := l.getLastSegment().getOffset(l.writtenLSN), l.err
	l.mutex.Unlock()
	if err == nil {
		_, err = l.file.WriteAt(l.buffer, offset)
	}
	if err != nil {
		return l.recordFailure(err)
	}
	l.mutex.Lock()
	for _, added := range l.completed {
		l.state.addEntry(added)
	}
	l.writtenLSN = l.current.end
	isAtBoundary := l.state.LSN == l.writtenLSN
	l.mutex.Unlock()
	if l.buffer, l.completed = l.buffer[:0], l.completed[:0]; cap(l.buffer) > 4*maxBufferedSize {
		l.buffer = nil
	}
	l.published.NotifyAll()
	if isAtBoundary && l.isSegmentFull() {
		if err := l.beginSegment(); err != nil {
			return l.recordFailure(err)
		}
	}
	return nil
}

func (l *Log) beginSegment() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if err := l.file.Sync(); err != nil {
		return err
	}
	created, err := createSegment(l.directory, l.GetState())
	if err != nil {
		return err
	}
	file, err := os.OpenFile(created.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.file
	l.file, l.segments = file, append(l.segments, created)
	return previous.Close()
}

// DiscardPartial removes all that is not readable yet.
func (l *Log) DiscardPartial() error {
	l.mutex.Lock()
	offset := l.getLastSegment().getOffset(l.state.LSN)
	l.buffer, l.completed, l.current, l.writtenLSN = nil, nil, entry{end: l.state.LSN, checksum: l.state.Checksum}, l.state.LSN
	l.mutex.Unlock()
	if err := l.file.Truncate(offset); err != nil {
		return l.recordFailure(err)
	}
	return nil
}

func (l *Log) runFlusher() {
	for {
		end, err := l.AwaitPublished(context.Background(), l.GetProgress().Flushed+1)
		if err == nil {
			l.flushMutex.Lock()
			err = unix.Fdatasync(int(l.file.Fd()))
			l.flushMutex.Unlock()
		}
		if err != nil {
			_ = l.recordFailure(err)
			return
		}
		l.mutex.Lock()
		l.flushedLSN = end
		l.mutex.Unlock()
		l.flushed.NotifyAll()
	}
}

// Progress holds LSNs of a log in ascending order. Written can lie inside an entry.
type Progress struct {
	Start, Flushed, Published, Written domain.LSN
	// Err is set once the log has failed or is closed.
	Err error
}

// GetProgress returns the current values.
func (l *Log) GetProgress() Progress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Progress{Start: l.segments[0].start, Flushed: l.flushedLSN, Published: l.state.LSN, Written: l.writtenLSN, Err: l.err}
}

// GetState describes the published entries.
func (l *Log) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.clone()
}

// GetPosition adds the epoch to a published lsn.
func (l *Log) GetPosition(lsn domain.LSN) domain.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.GetPosition(lsn)
}

// AwaitPublished returns the end of the readable entries once that has reached lsn.
func (l *Log) AwaitPublished(ctx context.Context, lsn domain.LSN) (domain.LSN, error) {
	return l.awaitLSN(ctx, lsn, &l.published, func(progress Progress) domain.LSN { return progress.Published })
}

// AwaitFlushed returns the end of the durable entries once that has reached lsn.
func (l *Log) AwaitFlushed(ctx context.Context, lsn domain.LSN) (domain.LSN, error) {
	return l.awaitLSN(ctx, lsn, &l.flushed, func(progress Progress) domain.LSN { return progress.Flushed })
}

func (l *Log) awaitLSN(ctx context.Context, lsn domain.LSN, signal *wakeup.Signal, selectLSN func(Progress) domain.LSN) (domain.LSN, error) {
	for {
		changed := signal.GetChannel()
		if progress := l.GetProgress(); progress.Err != nil || selectLSN(progress) >= lsn {
			return selectLSN(progress), progress.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// PurgeBefore removes the segments that end at or before lsn, except the last.
func (l *Log) PurgeBefore(lsn domain.LSN) error {
	for {
		l.mutex.Lock()
		first, isRemovable := l.segments[0], len(l.segments) > 1 && l.segments[1].start <= lsn
		if isRemovable {
			l.segments = l.segments[1:]
		}
		l.mutex.Unlock()
		if !isRemovable {
			return nil
		}
		if err := errors.Join(os.Remove(first.path), durable.SyncDirectory(l.directory)); err != nil {
			return err
		}
	}
}
