package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/eventloop"
)

const (
	sampleTimeout = 5 * time.Second
	// samplerIdleTimeout is how long the sampler's connection stays open without a reply to release.
	samplerIdleTimeout = time.Minute
	// maxInlineScanSize is the most WAL, in bytes, that a sample reads on the event loop.
	maxInlineScanSize = 128 << 10
)

type barrierCallback = func(wait func(context.Context) error)

// barrier shares one sample between all callers that arrived before the sample began.
type barrier struct {
	mutex sync.Mutex
	loop  *eventloop.Loop
	// round holds the callers that the running sample serves, and waiting those of the next one.
	round, waiting []barrierCallback
	// isRunning is set while runSampler runs, and the other two while that is connected.
	isRunning     bool
	sampler       *sampler
	scheduleRound func()

	proofMutex sync.Mutex
	proof      visibilityProof
}

// GetLoop returns the event loop on which barriers finish.
func (e *Engine) GetLoop() *eventloop.Loop {
	b := &e.barrier
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.loop == nil {
		b.loop = eventloop.SelectLoop()
	}
	return b.loop
}

// StartBarrier implements engine.Engine. PostgreSQL makes a commit visible without a majority if its wait
// is cancelled, if its backend is terminated, or if the session lowers synchronous_commit.
func (e *Engine) StartBarrier(finish barrierCallback) {
	b := &e.barrier
	b.mutex.Lock()
	b.waiting = append(b.waiting, finish)
	scheduleRound, isFirst := b.scheduleRound, len(b.waiting) == 1 && len(b.round) == 0
	if !b.isRunning {
		b.isRunning = true
		go e.runSampler()
	}
	b.mutex.Unlock()
	if isFirst && scheduleRound != nil {
		scheduleRound()
	}
}

// runSampler connects for as long as callers wait. A user can cancel or terminate the agent's backend
// too, so they fail only if a second connection in a row does.
func (e *Engine) runSampler() {
	b := &e.barrier
	for isRetry, isRunning := false, true; isRunning; {
		hasSampled, err := e.serveRounds()
		if err != nil {
			e.pool.Reset()
		}
		var failed []barrierCallback
		b.mutex.Lock()
		b.sampler, b.scheduleRound, b.round, b.waiting = nil, nil, nil, slices.Concat(b.round, b.waiting)
		if isRetry = hasSampled || !isRetry; !isRetry {
			failed, b.waiting = b.waiting, nil
		}
		b.isRunning = len(b.waiting) > 0
		isRunning = b.isRunning
		b.mutex.Unlock()
		for _, finish := range failed {
			finish(func(context.Context) error { return fmt.Errorf("sample the visible transactions: %w", err) })
		}
	}
}

// serveRounds serves the callers over one connection, until that fails or has been idle for samplerIdleTimeout.
func (e *Engine) serveRounds() (hasSampled bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	loop := e.GetLoop()
	// The connection still counts toward the pool's limit, which the server's reserved slots cover.
	admin, err := e.pool.Acquire(ctx)
	if err != nil {
		return false, err
	}
	defer admin.Release()
	defer admin.Conn().Close(context.Background())
	s, err := newSampler(ctx, admin.Conn(), loop)
	if err != nil {
		return false, err
	}
	defer s.connection.Close()
	b := &e.barrier
	startRound := func() { b.startRound(s) }
	b.mutex.Lock()
	b.sampler, b.scheduleRound = s, func() { loop.RunAfterEvents(startRound) }
	b.mutex.Unlock()
	startRound()
	for idleTime, wasPending := time.Duration(0), false; idleTime < samplerIdleTimeout; idleTime += sampleTimeout {
		_ = s.connection.SetReadDeadline(time.Now().Add(sampleTimeout))
		roundCount, err := e.finishRounds(s)
		if hasSampled = hasSampled || roundCount > 0; !errors.Is(err, os.ErrDeadlineExceeded) || roundCount == 0 && wasPending {
			return hasSampled, err
		}
		b.mutex.Lock()
		if wasPending = len(b.round) > 0; wasPending || roundCount > 0 {
			idleTime = 0
		}
		b.mutex.Unlock()
	}
	return hasSampled, nil
}

// startRound requests a sample for the waiting callers, unless one is running.
func (b *barrier) startRound(s *sampler) {
	b.mutex.Lock()
	canStart := b.sampler == s && len(b.round) == 0 && len(b.waiting) > 0
	if canStart {
		b.round, b.waiting = b.waiting, b.round
	}
	b.mutex.Unlock()
	if canStart {
		s.requestSample()
	}
}

// finishRounds proves samples until an error. Only a long scan or a marker leaves the event loop.
func (e *Engine) finishRounds(s *sampler) (roundCount int, err error) {
	for err == nil {
		var taken sample
		var scanErr error
		err = s.reader.Consume(func() eventloop.Action {
			var isComplete bool
			if taken, isComplete, scanErr = s.scanSample(); !isComplete && scanErr == nil {
				return eventloop.ReadMore
			} else if !isComplete {
				return eventloop.Stop
			}
			lsn, isProven := e.proveAtOnce(taken)
			if !isProven {
				return eventloop.Stop
			}
			roundCount++
			e.finishRound(lsn)
			return eventloop.ReadMore
		})
		if err = cmp.Or(err, scanErr); err != nil {
			break
		}
		lsn, err := e.proveSample(taken)
		if err != nil {
			return roundCount, fmt.Errorf("commit a marker: %v", err) //nolint:errorlint // Its timeout is not that of the read.
		}
		roundCount++
		e.finishRound(lsn)
	}
	return roundCount, err
}

// finishRound answers the callers of the running round, whose sample is saved once lsn is on a majority.
func (e *Engine) finishRound(lsn domain.LSN) {
	b := &e.barrier
	var wait func(context.Context) error
	if e.Downstreams.GetMajorityLSN() < lsn {
		wait = func(ctx context.Context) error { return e.Downstreams.WaitForMajority(ctx, lsn) }
	}
	b.mutex.Lock()
	round := b.round
	b.mutex.Unlock()
	for _, finish := range round {
		finish(wait)
	}
	clear(round)
	b.mutex.Lock()
	b.round = round[:0]
	scheduleRound, hasWaiting := b.scheduleRound, len(b.waiting) > 0
	b.mutex.Unlock()
	if hasWaiting {
		scheduleRound()
	}
}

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
	if !b.proof.extendByWAL(taken.snapshot, e.Downstreams.GetMajorityLSN()) || taken.hasPrepared {
		written, err := e.commitMarker(ctx)
		if err != nil {
			return 0, err
		}
		b.proof.extendByMarker(taken.snapshot, written)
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
