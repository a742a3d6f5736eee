package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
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
)

type barrierCallback = func(wait func(context.Context) error)

// barrier shares one sample between all callers that arrived before the sample began.
type barrier struct {
	mutex sync.Mutex
	loop  *eventloop.Loop
	// round holds the callers that the running sample serves, and waiting those of the next one.
	round, waiting []barrierCallback
	// isRunning is set while runSampler runs, and the other two while that is connected.
	isRunning      bool
	sampler        *sampler
	scheduleRound  func()
	counterWarning sync.Once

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
	e.startSamplerLocked()
	b.mutex.Unlock()
	if isFirst && scheduleRound != nil {
		scheduleRound()
	}
}

func (e *Engine) startSamplerLocked() {
	if !e.barrier.isRunning {
		e.barrier.isRunning = true
		go e.runSampler()
	}
}

// prepareBarrier connects in the background, so that the first reply need not wait for that. A
// connection to a standby stays valid through its promotion.
func (e *Engine) prepareBarrier() {
	e.barrier.mutex.Lock()
	defer e.barrier.mutex.Unlock()
	e.startSamplerLocked()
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
		b.round, b.waiting = nil, slices.Concat(b.round, b.waiting)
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
	admin, err := e.ConnectDatabase(ctx, adminDatabase)
	if err != nil {
		return false, err
	}
	defer admin.Close(context.Background())
	counter, err := openCompletionCounter(ctx, admin)
	if err != nil {
		e.barrier.counterWarning.Do(func() {
			slog.Info("each batch of replies needs a query, since the server's transaction counter cannot be read", "resource", e.Resource.Name, "error", err)
		})
	}
	defer counter.close()
	s, err := newSampler(ctx, admin, loop)
	if err != nil {
		return false, err
	}
	defer s.connection.Close()
	b := &e.barrier
	startRound := func() { e.startRound(s) }
	// pg_prepared_xacts lists a transaction while its PREPARE waits for a standby, before the counter changes.
	if !s.partial.canPrepare {
		s.counter = counter
	}
	b.setSampler(s, func() { loop.RunAfterEvents(startRound) })
	defer b.setSampler(nil, nil)
	startRound()
	for idleTime, wasPending := time.Duration(0), false; idleTime < samplerIdleTimeout; idleTime += sampleTimeout {
		_ = s.connection.SetReadDeadline(time.Now().Add(sampleTimeout))
		roundCount, err := e.finishRounds(s)
		if hasSampled = hasSampled || roundCount > 0; !errors.Is(err, os.ErrDeadlineExceeded) || roundCount == 0 && wasPending {
			return hasSampled, err
		}
		b.mutex.Lock()
		if wasPending = len(b.round) > 0; wasPending || s.isUsed {
			idleTime, s.isUsed = 0, false
		}
		b.mutex.Unlock()
	}
	return hasSampled, nil
}

func (b *barrier) setSampler(s *sampler, scheduleRound func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sampler, b.scheduleRound = s, scheduleRound
}

// startRound serves the waiting callers, unless a sample is running. It needs no sample if no transaction
// has ended since before the last one, or if all transactions up to the latest that has ended are saved.
func (e *Engine) startRound(s *sampler) {
	b := &e.barrier
	b.mutex.Lock()
	if b.sampler != s || len(b.round) > 0 || len(b.waiting) == 0 {
		b.mutex.Unlock()
		return
	}
	current := s.counter.readCompletions()
	b.round, b.waiting, s.requested, s.isUsed = b.waiting, nil, current, true
	isKnown := current != completions{}
	lsn, isProven := s.provenLSN, isKnown && current == s.proven
	// The second read rules out a torn value.
	isBound := isKnown && !isProven && s.counter.readCompletions() == current
	b.mutex.Unlock()
	if isBound {
		lsn, isProven = e.proveAtOnce(sample{snapshot: snapshot{xmax: current.latestID + 1}})
	}
	if isProven {
		e.finishRound(s, lsn)
	} else {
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
			e.finishRound(s, lsn)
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
		e.finishRound(s, lsn)
	}
	return roundCount, err
}

// finishRound answers the callers of the running round, whose sample is saved once lsn is on a majority.
func (e *Engine) finishRound(s *sampler, lsn domain.LSN) {
	b := &e.barrier
	b.mutex.Lock()
	if b.sampler != s { // The round has passed to the next connection.
		b.mutex.Unlock()
		return
	}
	callers, scheduleRound, hasWaiting := b.round, b.scheduleRound, len(b.waiting) > 0
	b.round, s.proven, s.provenLSN = nil, s.requested, lsn
	b.mutex.Unlock()
	if hasWaiting {
		scheduleRound()
	}
	e.answerCallers(callers, lsn)
}

func (e *Engine) answerCallers(callers []barrierCallback, lsn domain.LSN) {
	var wait func(context.Context) error
	if e.Downstreams.GetMajorityLSN() < lsn {
		wait = func(ctx context.Context) error { return e.Downstreams.WaitForMajority(ctx, lsn) }
	}
	for _, finish := range callers {
		finish(wait)
	}
}
