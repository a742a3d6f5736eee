package postgres

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// logBarrier shares one flush between all callers that arrived before it began.
type logBarrier struct {
	mutex     sync.Mutex
	startedAt time.Time
	lsn       domain.LSN
	err       error
}

// SaveWholeLog returns once every record from before the call is on a majority, those of open and of
// aborted transactions included. That covers all that StartBarrier does.
func (e *Engine) SaveWholeLog(ctx context.Context) error {
	b, calledAt := &e.logBarrier, time.Now()
	b.mutex.Lock()
	if !b.startedAt.After(calledAt) {
		b.startedAt = time.Now()
		// A user can cancel or terminate the agent's backend.
		if b.lsn, b.err = e.flushLog(); b.err != nil {
			e.pool.Reset()
			b.lsn, b.err = e.flushLog()
		}
	}
	lsn, err := b.lsn, b.err
	b.mutex.Unlock()
	if err != nil {
		return err
	}
	return e.Downstreams.WaitForMajority(ctx, lsn)
}

// flushLog returns an LSN that is flushed, and at or after the current end of the log.
func (e *Engine) flushLog() (end domain.LSN, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	if err := e.pool.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&end); err != nil || end <= e.Downstreams.GetMajorityLSN() {
		return end, err
	}
	written, err := e.commitMarker(ctx)
	if err == nil {
		e.exemptMarker(written)
	}
	return written.position.LSN, err
}

// exemptMarker keeps the replies of other sessions from waiting for a marker that nobody can read.
func (e *Engine) exemptMarker(written marker) {
	b := &e.barrier
	b.proofMutex.Lock()
	defer b.proofMutex.Unlock()
	if b.proof.cursor != 0 {
		b.proof.saved[written.transactionID] = struct{}{}
	}
}
