package mysql

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

// A schema change waits, with its exclusive lock, until a clone has sent its current part of that table. At the pace of the link
// that would hold the table's writes, so the agent then reads the donor ahead into memory.

const (
	// maxReadAheadSize exceeds two of a clone's parts, of 64 MiB each.
	maxReadAheadSize = 160 << 20
	// blockedCopyTimeout ends a copy that can neither read ahead nor send, while a schema change may be waiting for it.
	blockedCopyTimeout = 2 * time.Second
)

var errCopyBlocksTable = errors.New("the copy makes no progress, and a schema change may be waiting for it")

// readAheadQueue holds what has been read from a donor, and not yet sent.
type readAheadQueue struct {
	maxSize int

	mutex  sync.Mutex
	blocks [][]byte
	size   int
	// isExtended allows more than one block.
	isExtended, isEnded bool
	sentAt              time.Time
	changed             wakeup.Signal
}

func (q *readAheadQueue) update(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	q.changed.NotifyAll()
}

// await returns once isReady, which runs under mutex, has returned true.
func (q *readAheadQueue) await(ctx context.Context, isReady func() bool) error {
	for {
		changed := q.changed.GetChannel()
		q.mutex.Lock()
		isDone := isReady()
		q.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (q *readAheadQueue) fill(ctx context.Context, source io.Reader) error {
	defer q.update(func() { q.isEnded = true })
	for buffer := make([]byte, streamBufferSize); ; {
		if err := q.await(ctx, func() bool { return q.size < streamBufferSize || q.isExtended && q.size < q.maxSize }); err != nil {
			return err
		}
		size, err := source.Read(buffer)
		block := append([]byte(nil), buffer[:size]...)
		q.update(func() { q.blocks, q.size = append(q.blocks, block), q.size+size })
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// drain returns io.EOF after the last block.
func (q *readAheadQueue) drain(ctx context.Context, destination io.Writer) error {
	for {
		var blocks [][]byte
		if err := q.await(ctx, func() bool { blocks = q.blocks; return len(blocks) > 0 || q.isEnded }); err != nil {
			return err
		}
		if len(blocks) == 0 {
			return io.EOF
		}
		if _, err := destination.Write(blocks[0]); err != nil {
			return err
		}
		q.update(func() {
			q.size, q.sentAt = q.size-len(q.blocks[0]), time.Now()
			q.blocks[0], q.blocks = nil, q.blocks[1:]
		})
	}
}

// watchLocks extends the queue while two polls in a row find an exclusive lock.
func (q *readAheadQueue) watchLocks(ctx context.Context, hasExclusiveLock func() bool) error {
	for lockedAt := (time.Time{}); clock.Sleep(ctx, stallPollInterval) == nil; {
		isLocked, isBlocked := hasExclusiveLock(), false
		q.update(func() {
			q.isExtended = isLocked && !lockedAt.IsZero()
			isBlocked = q.isExtended && q.size >= q.maxSize && min(time.Since(q.sentAt), time.Since(lockedAt)) >= blockedCopyTimeout
		})
		switch {
		case isBlocked:
			return errCopyBlocksTable
		case !isLocked:
			lockedAt = time.Time{}
		case lockedAt.IsZero():
			lockedAt = time.Now()
		}
	}
	return ctx.Err()
}

// copyAhead is io.Copy. interrupt must end a pending read of source and a pending write to destination.
func (q *readAheadQueue) copyAhead(ctx context.Context, destination io.Writer, source io.Reader, hasExclusiveLock func() bool, interrupt func()) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, interrupt)
	group.Go(func() error { return q.fill(ctx, source) })
	group.Go(func() error { return q.drain(ctx, destination) })
	group.Go(func() error { return q.watchLocks(ctx, hasExclusiveLock) })
	if err := group.Wait(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// hasExclusiveLock also returns true if the server does not answer.
func (s *server) hasExclusiveLock() bool {
	ctx, cancel := context.WithTimeout(s.lifetime, annotationTimeout)
	defer cancel()
	isLocked := true
	_ = s.admin.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM performance_schema.metadata_locks "+
		"WHERE OBJECT_TYPE IN ('TABLE', 'TABLESPACE') AND LOCK_TYPE = 'EXCLUSIVE' AND LOCK_STATUS = 'GRANTED')").Scan(&isLocked)
	return isLocked
}
