package postgres

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const sampleTimeout = 5 * time.Second

// sampleQuery returns the current snapshot and, if that differs from $1, a flushed LSN that covers
// every transaction which has ended in it. A transaction with synchronous_commit=off ends without a
// flush, so unflushed WAL is flushed by committing a marker.
const sampleQuery = `SELECT snapshot, (CASE
		WHEN snapshot = $1 THEN '0/0'
		WHEN pg_current_wal_insert_lsn() <= pg_current_wal_flush_lsn() THEN pg_current_wal_flush_lsn()
		ELSE pg_logical_emit_message(true, 'siteshift', '') END - '0/0')::int8
	FROM CAST(pg_current_snapshot() AS text) AS snapshot`

// barrier shares one sample between all callers that arrived before the sample began.
type barrier struct {
	mutex      sync.Mutex
	next       *barrierRound
	isSampling bool

	// The sampling goroutine owns the remaining fields.
	lastSnapshot string
	lastLSN      domain.LSN
}

type barrierRound struct {
	sampled chan struct{}
	lsn     domain.LSN
	err     error
}

// Barrier implements engine.Engine. PostgreSQL makes a commit visible without a majority if its wait
// is cancelled, if its backend is terminated, or if the session lowers synchronous_commit.
func (e *Engine) Barrier(ctx context.Context) error {
	b := &e.barrier
	b.mutex.Lock()
	if b.next == nil {
		b.next = &barrierRound{sampled: make(chan struct{})}
	}
	round := b.next
	if !b.isSampling {
		b.isSampling = true
		go e.runBarrierRounds()
	}
	b.mutex.Unlock()
	select {
	case <-round.sampled:
	case <-ctx.Done():
		return ctx.Err()
	}
	if round.err != nil {
		return round.err
	}
	return e.Downstreams.WaitForMajority(ctx, round.lsn)
}

func (e *Engine) runBarrierRounds() {
	b := &e.barrier
	for {
		b.mutex.Lock()
		round := b.next
		b.next, b.isSampling = nil, round != nil
		b.mutex.Unlock()
		if round == nil {
			return
		}
		// A user can cancel or terminate the agent's backend too, so one failure is retried.
		if round.lsn, round.err = e.sampleVisibleLSN(); round.err != nil {
			round.lsn, round.err = e.sampleVisibleLSN()
		}
		close(round.sampled)
	}
}

func (e *Engine) sampleVisibleLSN() (domain.LSN, error) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	b := &e.barrier
	var snapshot string
	var lsn domain.LSN
	if err := e.pool.QueryRow(ctx, sampleQuery, b.lastSnapshot).Scan(&snapshot, &lsn); err != nil {
		e.pool.Reset()
		return 0, err
	}
	if lsn != 0 {
		b.lastSnapshot, b.lastLSN = snapshot, lsn
	}
	return b.lastLSN, nil
}

// WriteMarker implements engine.Engine.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	var position domain.Position
	const query = `SELECT (pg_logical_emit_message(true, 'siteshift', 'epoch marker') - '0/0')::int8,
		('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8`
	if err := e.pool.QueryRow(ctx, query).Scan(&position.LSN, &position.Timeline); err != nil {
		return position, err
	}
	e.lastMarkerLSN.Store(uint64(position.LSN))
	return position, e.Downstreams.WaitForMajority(ctx, position.LSN)
}
