package postgres

import (
	"context"
	"log/slog"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
)

// PostgreSQL asks for WAL only when it has replayed all that it has, which takes hours after a large copy. The upstream would have to
// retain everything that is written meanwhile, so the agent fetches it instead. See journal/large-data.md.

const (
	prefetchInterval = time.Second
	// minBacklogSegmentCount keeps the replay away from the segment that the first fetched one replaces.
	minBacklogSegmentCount = 2
)

// prefetchWAL appends the upstream's complete segments to the log of a standby that has a backlog. It acknowledges none, and stops at the
// end of the log's timeline. It ends only with ctx, which must precede the relay of a WAL receiver.
func (e *Engine) prefetchWAL(ctx context.Context, upstream engine.Upstream) error {
	for isFirst, hasTimelineEnded := true, false; !hasTimelineEnded && clock.Sleep(ctx, prefetchInterval) == nil; {
		log, logEnd, isDue := e.findBacklog(ctx)
		if !isDue {
			continue
		}
		if isFirst {
			slog.Info("fetching WAL while the standby replays its backlog", "resource", e.Resource.Name, "log_end", logEnd)
		}
		err := seeding.ReceiveSegments(ctx, upstream.DialCopy, logEnd, log.SegmentSize, func(segment pgdata.Segment, content []byte) error {
			return e.installSegment(log, segment, content, logEnd)
		})
		slog.Debug("the standby fetches no further WAL", "resource", e.Resource.Name, "error", err)
		isFirst, hasTimelineEnded = false, err == nil
	}
	<-ctx.Done()
	return ctx.Err()
}

// findBacklog reports whether the standby has much of its log to replay, and can continue that with the upstream's.
func (e *Engine) findBacklog(ctx context.Context) (log pgdata.Log, logEnd domain.Position, isDue bool) {
	// Its readers must see only WAL that is on a majority, and a copy within a site also gets the rest.
	if e.GetCurrentResource().HasReadReplica(e.Agent.Name) {
		return log, logEnd, false
	}
	log, openErr := e.OpenLog()
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	if openErr != nil || controlErr != nil || e.isRewound.Load() || durable.CheckFreeSpace(log.Directory) != nil {
		return log, logEnd, false
	}
	ctx, cancel := context.WithTimeout(ctx, prefetchInterval)
	defer cancel()
	// A server that is not consistent has no position.
	progress, _ := e.ReadProgress(ctx)
	logEnd, err := e.FindLogEnd()
	hasBacklog := logEnd.LSN >= max(control.RedoLSN, progress.Position.LSN)+minBacklogSegmentCount*log.SegmentSize
	return log, logEnd, err == nil && hasBacklog && logEnd.Timeline == e.source.Position.Timeline
}
