package redis

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

const (
	markerFormat = "version=1 epoch=%d count=%d offset=%d sealed=%t author=%q"
	// markerInterval bounds how much older a primary's disk can become without being noticed.
	markerInterval = 500 * time.Millisecond
)

// unmarkedPosition is that of data which was loaded before any primary was appointed.
var unmarkedPosition = domain.Position{Timeline: 1, LSN: 1}

// marker orders the copies of a Redis that holds data. It is part of the data, since a restart from
// the append-only file forgets the replication ID and offset.
type marker struct {
	epoch domain.Epoch
	count uint32
	// offset is the author's replication offset just before the marker.
	offset uint64
	// isSealed marks the last write of a primary.
	isSealed bool
	author   string
}

// getPosition ranks a copy by its marker, and then by the replication stream that it has received
// since, up to offset. The author's own copy has everything that follows its marker.
func (m marker) getPosition(agent string, offset uint64) domain.Position {
	tailSize := min(max(offset, m.offset)-m.offset, math.MaxUint32-1)
	if m.isSealed || m.author == agent {
		tailSize = math.MaxUint32
	}
	return domain.Position{Timeline: domain.Timeline(m.epoch), LSN: domain.LSN(uint64(m.count)<<32 | tailSize)}
}

// readMarker returns the zero marker for data without one. It waits while the server is loading.
func (e *Engine) readMarker(ctx context.Context) (m marker, err error) {
	values, err := e.loadValues(ctx, markerLibrary)
	for goredis.HasErrorPrefix(err, "LOADING") && clock.Sleep(ctx, startPollDelay) == nil {
		values, err = e.loadValues(ctx, markerLibrary)
	}
	if err != nil || len(values) == 0 {
		return m, err
	}
	if _, err := fmt.Sscanf(values[0], markerFormat, &m.epoch, &m.count, &m.offset, &m.isSealed, &m.author); err != nil {
		return m, fmt.Errorf("function %s returns %q: %w", markerLibrary, values[0], err)
	}
	return m, nil
}

// measureData returns the rank of this copy in an election, or the zero position if it is empty.
func (e *Engine) measureData(ctx context.Context) (domain.Position, error) {
	found, err := e.readMarker(ctx)
	if err != nil {
		return domain.Position{}, err
	}
	progress, err := e.ReadProgress(ctx)
	switch {
	case found != marker{}:
		return found.getPosition(e.Agent.Name, uint64(progress.Position.LSN)), err
	case progress.KeyCount > 0:
		return unmarkedPosition, err
	}
	return domain.Position{}, err
}

// beginMarkers starts or resumes the markers of epoch, and writes one after each interval with a
// write until ctx ends.
func (e *Engine) beginMarkers(ctx context.Context, epoch domain.Epoch) error {
	e.markerMutex.Lock()
	defer e.markerMutex.Unlock()
	previous, err := e.readMarker(ctx)
	if err != nil {
		return err
	}
	e.marker = marker{epoch: epoch, count: previous.count, author: e.Agent.Name}
	go func() {
		for markedCount := int64(-1); clock.Sleep(ctx, markerInterval) == nil; {
			sections, err := e.client.InfoMap(ctx, "persistence").Result()
			changeCount, _ := strconv.ParseInt(sections["Persistence"]["rdb_changes_since_last_save"], 10, 64)
			if err == nil && changeCount != markedCount {
				markedCount, err = changeCount+1, e.appendMarker(ctx, false) // the marker is a change too
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("cannot write a marker", "resource", e.Resource.Name, "error", err)
			}
		}
	}()
	return nil
}

// appendMarker writes the next marker, unless the primary is sealed. A sealing marker also pauses writes.
func (e *Engine) appendMarker(ctx context.Context, isSealing bool) error {
	e.markerMutex.Lock()
	defer e.markerMutex.Unlock()
	if e.marker.isSealed || e.marker.epoch == 0 {
		return nil
	}
	progress, err := e.ReadProgress(ctx)
	if err != nil {
		return err
	}
	m := &e.marker
	m.count, m.offset = m.count+1, uint64(progress.Position.LSN)
	var following []any
	if isSealing {
		following = pauseCommand
	}
	err = e.storeValues(ctx, markerLibrary, []string{fmt.Sprintf(markerFormat, m.epoch, m.count, m.offset, isSealing, m.author)}, following...)
	m.isSealed = isSealing && err == nil
	return err
}

// checkReplaceable refuses to let replication overwrite keys that no primary of this resource wrote.
func (e *Engine) checkReplaceable(ctx context.Context) error {
	position, err := e.measureData(ctx)
	if err != nil || position != unmarkedPosition {
		return err
	}
	if progress, err := e.ReadProgress(ctx); err != nil || progress.Position != (domain.Position{}) {
		return err // it has replicated in this run
	}
	return fmt.Errorf("%w: %s holds keys of unknown origin; empty it and restart the agent", engine.ErrNeedsOperator, e.Replica.DataDirectory)
}
