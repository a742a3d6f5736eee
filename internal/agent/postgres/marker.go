package postgres

import (
	"context"

	"siteshift.example/siteshift/internal/domain"
)

// maxInlineScanSize is the most WAL, in bytes, that a sample reads on the event loop.
const maxInlineScanSize = 128 << 10

// proveAtOnce is proveSample for the samples that need no waiting.
func (e *Engine) proveAtOnce(taken sample) (lsn domain.LSN, isProven bool) {
	b := &e.barrier
	if !b.proofMutex.TryLock() {
		return 0, false
	}
	defer b.proofMutex.Unlock()
	majorityLSN := e.Downstreams.GetMajorityLSN()
	isProven = !taken.hasPrepared && majorityLSN <= b.proof.cursor+maxInlineScanSize && b.proof.extendByWAL(taken.snapshot, majorityLSN)
	return b.proof.provenLSN, isProven
}

// proveSample returns an LSN that covers every commit in taken which is not known to be saved.
func (e *Engine) proveSample(taken sample) (domain.LSN, error) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	b := &e.barrier
	b.proofMutex.Lock()
	defer b.proofMutex.Unlock()
	isProven := b.proof.extendByWAL(taken.snapshot, e.Downstreams.GetMajorityLSN()) || !taken.canPrepare && e.extendByStatusLocked(ctx, taken.snapshot)
	if !isProven || taken.hasPrepared {
		written, err := e.commitMarker(ctx)
		if err != nil {
			return 0, err
		}
		b.proof.extendByMarker(taken.snapshot, written)
	}
	return b.proof.provenLSN, nil
}

// extendByStatusLocked proves next if none of its unproven transactions has committed. A rollback reveals
// nothing, and a subtransaction that is in progress commits only with its parent, which next lists as running.
func (e *Engine) extendByStatusLocked(ctx context.Context, next snapshot) (isProven bool) {
	const query = "SELECT bool_and(coalesce(pg_xact_status(id::text::xid8) <> 'committed', false)) FROM unnest($1::int8[]) AS id"
	proof := &e.barrier.proof
	if proof.cursor == 0 || e.pool.QueryRow(ctx, query, proof.listUnproven(next)).Scan(&isProven) != nil || !isProven {
		return false
	}
	proof.setProven(next)
	return true
}

// resetBarrier starts a new proof for a primary that has started or been promoted.
func (e *Engine) resetBarrier(timeline domain.Timeline) error {
	e.prepareBarrier()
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
	// snapshotText is a snapshot from before the marker.
	snapshotText string
}

// commitMarker appends a record to the WAL and flushes it, with everything before it.
func (e *Engine) commitMarker(ctx context.Context) (written marker, err error) {
	const query = `SELECT (pg_logical_emit_message(true, 'siteshift', 'marker') - '0/0')::int8,
		('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8, pg_current_xact_id()::text::int8, pg_current_snapshot()::text`
	err = e.pool.QueryRow(ctx, query).Scan(&written.position.LSN, &written.position.Timeline, &written.transactionID, &written.snapshotText)
	return written, err
}

// WriteMarker implements engine.Engine.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	written, err := e.commitMarker(ctx)
	if err != nil {
		return domain.Position{}, err
	}
	e.startProof(written)
	e.lastMarkerLSN.Store(uint64(written.position.LSN))
	return written.position, e.Downstreams.WaitForMajority(ctx, written.position.LSN)
}

// startProof spares the first reply of an epoch a marker of its own. It does not wait for a running proof.
func (e *Engine) startProof(written marker) {
	b := &e.barrier
	if !b.proofMutex.TryLock() {
		return
	}
	defer b.proofMutex.Unlock()
	if before, err := parseSnapshot(written.snapshotText); err == nil && b.proof.cursor == 0 {
		b.proof.extendByMarker(before, written)
	}
}
