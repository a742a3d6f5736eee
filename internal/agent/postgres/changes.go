package postgres

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// flushQueryTimeout exceeds the time for which a seal suspends the server.
	flushQueryTimeout  = 10 * time.Second
	maxFlushQueryCount = 8
)

func (e *Engine) createSlotServer() *slots.Server {
	return &slots.Server{
		DataDirectory: e.DataDirectory, ConnectionString: e.BuildConnectionString(e.Port, instance.AdminDatabase),
		Pool: e.Pool, ConnectDatabase: e.ConnectDatabase, OpenLog: e.OpenLog,
	}
}

// AwaitFlushedLog returns once all WAL that the primary had flushed before the call is on a majority.
func (e *Engine) AwaitFlushedLog(ctx context.Context) error {
	lsn, err := e.readFlushLSN(ctx)
	// Each pooled connection may have been terminated, and the server may refuse one kind of new connection.
	for attemptCount := 1; err != nil && attemptCount < maxFlushQueryCount && ctx.Err() == nil; attemptCount++ {
		lsn, err = e.readFlushLSN(ctx)
	}
	if err != nil {
		return err
	}
	return e.Downstreams.WaitForMajority(ctx, lsn)
}

func (e *Engine) readFlushLSN(ctx context.Context) (lsn domain.LSN, err error) {
	// A hold cancels ctx, which would close a pooled connection just before the seal needs it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushQueryTimeout)
	defer cancel()
	err = e.Pool.QueryRow(ctx, "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8").Scan(&lsn)
	return lsn, err
}

// CheckStreamStart returns an error if the consumer of slot has its position from a site that was taken over. That site's log went on
// after the takeover's fork, so the server would silently skip its own commits up to start. A slot that is confirmed beyond the
// fork has a consumer of this log.
func (e *Engine) CheckStreamStart(ctx context.Context, slot string, start domain.LSN) error {
	takeovers := e.Management.Get().Takeovers
	if max(takeovers.Won.Epoch, takeovers.Lost.Epoch) == 0 || start == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushQueryTimeout)
	defer cancel()
	_, ancestors, err := e.readProgressWithHistory(ctx)
	if err != nil {
		return err
	}
	const query = "SELECT coalesce((SELECT (confirmed_flush_lsn - '0/0')::int8 FROM pg_replication_slots WHERE slot_name = $1), $2)"
	var confirmed domain.LSN
	if err := e.Pool.QueryRow(ctx, query, slot, int64(start)).Scan(&confirmed); err != nil {
		return err
	}
	if fork := e.consumers.admitStart(slot, ancestors, takeovers, confirmed, start); fork != 0 {
		const format = "siteshift: the consumer of slot %s is at %s, but a site takeover has lost the log after %s; reconcile its data, and set its position to %[3]s"
		return fmt.Errorf(format, slot, start, fork)
	}
	return nil
}

// admittedConsumers maps each slot whose consumer has started at or before a fork to the last takeover's epoch at that time.
// That consumer reads this log, and may reconnect beyond the fork before it has confirmed anything.
type admittedConsumers struct{ epochs sync.Map }

// admitStart is findCrossedFork for the consumer of slot.
func (a *admittedConsumers) admitStart(slot string, ancestors pgdata.History, takeovers ownership.Takeovers, confirmed, start domain.LSN) (fork domain.LSN) {
	epoch := max(takeovers.Won.Epoch, takeovers.Lost.Epoch)
	if admittedEpoch, _ := a.epochs.Load(slot); admittedEpoch == epoch {
		return 0
	}
	if fork = findCrossedFork(ancestors, takeovers, confirmed, start); fork == 0 && findCrossedFork(ancestors, takeovers, confirmed, pgdata.NoLimit) != 0 {
		a.epochs.Store(slot, epoch)
	}
	return fork
}

// findCrossedFork returns the earliest fork of a takeover that is at or after confirmed and before start, or 0. Each site keeps only
// the mark of its last takeover, so a fork before the last one also counts if it has skipped as many timelines as a takeover does.
func findCrossedFork(ancestors pgdata.History, takeovers ownership.Takeovers, confirmed, start domain.LSN) domain.LSN {
	countAncestorsBefore := func(mark ownership.TakeoverMark) int {
		return len(slices.DeleteFunc(slices.Clone(ancestors), func(end domain.Position) bool { return mark.Epoch.IsReachedBy(end.Timeline) }))
	}
	markedIndexes := []int{countAncestorsBefore(takeovers.Won) - 1, countAncestorsBefore(takeovers.Lost) - 1}
	for index, end := range ancestors[:slices.Max(markedIndexes)+1] {
		isTakeover := slices.Contains(markedIndexes, index) || ancestors[index+1].Timeline-end.Timeline > ownership.TakeoverTimelineGap
		if isTakeover && confirmed <= end.LSN && end.LSN < start {
			return end.LSN
		}
	}
	return 0
}
