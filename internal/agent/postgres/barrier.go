package postgres

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const sampleTimeout = 5 * time.Second

// barrier shares one sample between all callers that arrived before the sample began.
type barrier struct {
	mutex      sync.Mutex
	next       *barrierRound
	isSampling bool

	proofMutex sync.Mutex
	proof      visibilityProof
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

// sampleVisibleLSN returns an LSN that covers every visible commit which is not known to be saved.
func (e *Engine) sampleVisibleLSN() (domain.LSN, error) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	b := &e.barrier
	b.proofMutex.Lock()
	defer b.proofMutex.Unlock()
	var text string
	// A prepared transaction stays running in snapshots, so only a marker can cover its record.
	var hasPrepared bool
	if err := e.pool.QueryRow(ctx, "SELECT pg_current_snapshot()::text, EXISTS (SELECT FROM pg_prepared_xact())").Scan(&text, &hasPrepared); err != nil {
		e.pool.Reset()
		return 0, err
	}
	current, err := parseSnapshot(text)
	if err != nil {
		return 0, err
	}
	if !b.proof.extendByWAL(current, e.Downstreams.GetMajorityLSN()) || hasPrepared {
		written, err := e.commitMarker(ctx)
		if err != nil {
			return 0, err
		}
		b.proof.extendByMarker(current, written)
	}
	return b.proof.provenLSN, nil
}

// resetBarrier starts a new proof for a primary that has started or been promoted.
func (e *Engine) resetBarrier(timeline domain.Timeline) error {
	_, segmentSize, err := listSegments(e.walDirectory)
	b := &e.barrier
	b.proofMutex.Lock()
	defer b.proofMutex.Unlock()
	b.proof.reader.closeFile()
	b.proof = visibilityProof{reader: walReader{directory: e.walDirectory, timeline: timeline, segmentSize: segmentSize}}
	return err
}

type marker struct {
	position      domain.Position
	transactionID uint64
}

// commitMarker appends a record to the WAL and flushes it, with everything before it.
func (e *Engine) commitMarker(ctx context.Context) (written marker, err error) {
	const query = `SELECT (pg_logical_emit_message(true, 'siteshift', 'marker') - '0/0')::int8,
		('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8, pg_current_xact_id()::text::int8`
	err = e.pool.QueryRow(ctx, query).Scan(&written.position.LSN, &written.position.Timeline, &written.transactionID)
	return written, err
}

// WriteMarker implements engine.Engine.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	written, err := e.commitMarker(ctx)
	if err != nil {
		return domain.Position{}, err
	}
	e.lastMarkerLSN.Store(uint64(written.position.LSN))
	return written.position, e.Downstreams.WaitForMajority(ctx, written.position.LSN)
}
