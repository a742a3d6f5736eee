package redis

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const directMarkerInterval = 500 * time.Millisecond

var (
	errNotPrimary = errors.New("the server is not a primary")
	// errNoStream lasts until the first replica connects. Offsets do not advance until then.
	errNoStream = errors.New("the server has no replication stream yet")
)

// markerWriter is the state of a primary's markers.
type markerWriter struct {
	rounds roundQueue
	// startedCount is the number of checks that have begun. One check serves all who waited for its start.
	startedCount atomic.Uint64

	// lock guards the remaining fields.
	lock *semaphore.Weighted
	// finishedCount is the number of the last check that succeeded.
	finishedCount uint64
	last          marker
	// end is a position at or after the end of last. isEndExact is set if nothing lies between them.
	end        domain.Position
	isEndExact bool
	// unsavedCount is a marker that ends at unsavedEnd, and was not on a majority when the last one was written.
	unsavedCount uint64
	unsavedEnd   domain.Position
}

// StartBarrier implements engine.Engine. A cache needs none, since a failover empties it.
func (e *Engine) StartBarrier(_ bool, finish func(wait func(context.Context) error)) {
	if e.Driver.ConfigurationChangeCount.Load() != e.carried.savedChangeCount.Load() {
		finish(e.saveConfiguration)
		return
	}
	if e.Resource.Cache {
		finish(nil)
		return
	}
	e.joinRound(finish)
}

// saveConfiguration is the barrier after a client has changed the configuration. A replica that acknowledges
// a later marker has stored the change, and outranks one that has not.
func (e *Engine) saveConfiguration(ctx context.Context) error {
	changeCount := e.Driver.ConfigurationChangeCount.Load()
	if err := e.publishConfiguration(ctx); err != nil {
		return err
	}
	if err := e.markers.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	e.markers.isEndExact = false
	e.markers.lock.Release(1)
	if _, err := e.WriteMarker(ctx); err != nil {
		return err
	}
	e.carried.savedChangeCount.Store(changeCount)
	return nil
}

// WriteMarker implements engine.Engine. It writes none if the stream already ends with one.
func (e *Engine) WriteMarker(ctx context.Context) (domain.Position, error) {
	if e.Resource.Cache {
		progress, err := e.ReadProgress(ctx)
		return progress.Position, err
	}
	position, err := e.markVisibleWrites(ctx)
	for errors.Is(err, errNoStream) && clock.Sleep(ctx, startPollDelay) == nil {
		position, err = e.markVisibleWrites(ctx)
	}
	if err != nil {
		return position, err
	}
	return position, e.majority.waitForPosition(ctx, position)
}

// markVisibleWrites returns the position of a marker that follows every write made before the call.
func (e *Engine) markVisibleWrites(ctx context.Context) (domain.Position, error) {
	w := &e.markers
	startedCount := w.startedCount.Load()
	if err := w.lock.Acquire(ctx, 1); err != nil {
		return domain.Position{}, err
	}
	defer w.lock.Release(1)
	if w.finishedCount > startedCount {
		return w.end, nil
	}
	number := w.startedCount.Add(1)
	position, err := parsePrimaryPosition(e.client.InfoMap(ctx, "replication"))
	switch {
	case err != nil:
	case w.last.isSealed || w.last.epoch == 0:
		// Nothing follows a seal, and a primary serves no client before beginMarkers.
		w.end, w.isEndExact, err = position, false, e.checksumWrites()
	case position != w.end || !w.isEndExact:
		err = e.appendMarkerLocked(ctx, position, false)
	}
	if err == nil {
		w.finishedCount = number
	}
	return w.end, err
}

// beginMarkers starts or resumes the markers of epoch.
func (e *Engine) beginMarkers(ctx context.Context, epoch domain.Epoch) error {
	w := &e.markers
	if err := w.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.lock.Release(1)
	stored, err := e.readMarker(ctx)
	if err != nil {
		return err
	}
	if err := e.inheritOrigin(ctx, stored); err != nil {
		return err
	}
	w.last = marker{epoch: epoch, count: max(stored.count, w.last.count), author: e.Agent.Name, origin: e.getOrigin(), isSynchronous: epoch != adoptionEpoch}
	w.isEndExact, w.unsavedCount = false, 0
	e.isAdopting.Store(epoch == adoptionEpoch)
	return nil
}

// endMarkers returns once no marker can be written any more.
func (e *Engine) endMarkers(ctx context.Context) error {
	if err := e.markers.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.markers.lock.Release(1)
	e.markers.last = marker{}
	return nil
}

// markDirectWrites lets an election rank the writes of clients that bypass the gate, until ctx ends. The next
// barrier reports a lasting failure.
func (e *Engine) markDirectWrites(ctx context.Context) {
	for clock.Sleep(ctx, clock.UntilTick(directMarkerInterval)) == nil {
		_, _ = e.markVisibleWrites(ctx)
	}
}

// sealMarkers writes the primary's last marker, and pauses writes atomically with it.
func (e *Engine) sealMarkers(ctx context.Context) error {
	w := &e.markers
	if err := w.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.lock.Release(1)
	position, err := parsePrimaryPosition(e.client.InfoMap(ctx, "replication"))
	if err != nil || w.last.isSealed {
		return err
	}
	return e.appendMarkerLocked(ctx, position, true)
}

// appendMarkerLocked writes the next marker into a stream that has reached position.
func (e *Engine) appendMarkerLocked(ctx context.Context, position domain.Position, isSealing bool) error {
	w := &e.markers
	if w.unsavedCount != 0 && e.majority.getOffset(w.unsavedEnd.Timeline) >= w.unsavedEnd.LSN {
		w.last.savedCount, w.unsavedCount = w.unsavedCount, 0
	}
	w.last.count++
	w.last.offset, w.isEndExact = uint64(position.LSN), false
	next := w.last
	next.isSealed = isSealing
	code := encodeLibrary(markerLibrary, []string{next.encode()})
	var before, after *goredis.InfoCmd
	err := e.runWithoutWriteLimits(ctx, func(pipeline goredis.Pipeliner) {
		before, after = goredis.NewInfoCmd(ctx, "INFO", "replication"), goredis.NewInfoCmd(ctx, "INFO", "replication")
		_ = pipeline.Process(ctx, before)
		if isSealing {
			pipeline.Do(ctx, "MULTI")
		}
		pipeline.Do(ctx, "FUNCTION", "LOAD", "REPLACE", code)
		if isSealing {
			pipeline.Do(ctx, "CLIENT", "PAUSE", sealDuration.Milliseconds(), "WRITE")
			pipeline.Do(ctx, "EXEC")
		}
		_ = pipeline.Process(ctx, after)
	})
	start, startErr := parsePrimaryPosition(before)
	end, endErr := parsePrimaryPosition(after)
	if err := errors.Join(err, startErr, endErr); err != nil {
		return err
	}
	w.last, w.end = next, end
	if w.unsavedCount == 0 {
		w.unsavedCount, w.unsavedEnd = next.count, end
	}
	if err := e.checksumWrites(); err != nil {
		return err
	}
	w.isEndExact = int(end.LSN-start.LSN) == len(resp.EncodeCommand(e.Driver.Renames.Load().GetCurrentName("FUNCTION"), "LOAD", "REPLACE", code))
	return nil
}

func parsePrimaryPosition(info *goredis.InfoCmd) (domain.Position, error) {
	sections, err := info.Result()
	if err != nil {
		return domain.Position{}, err
	}
	if sections["Replication"]["role"] != "master" {
		return domain.Position{}, errNotPrimary
	}
	if sections["Replication"]["repl_backlog_active"] != "1" {
		return domain.Position{}, errNoStream
	}
	return parsePosition(sections["Replication"])
}
