package postgres

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/replication"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	consumerTerminationTimeout  = 5 * time.Second
	consumerTerminationInterval = 5 * time.Millisecond
)

// ServeDownstream implements engine.Engine.
func (e *Engine) ServeDownstream(ctx context.Context, connection net.Conn, downstream *engine.Downstream) error {
	server, err := e.DialSocket(ctx)
	if err != nil {
		return err
	}
	err = e.streams.Send(ctx, e.barrier.GetLoop(), connection, server.(*net.UnixConn), downstream)
	if errors.Is(err, replication.ErrNoFreeSender) && downstream.IsVoter() && !downstream.IsCopy && e.isFreeingSender.CompareAndSwap(false, true) {
		go func() {
			defer e.isFreeingSender.Store(false)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), consumerTerminationTimeout)
			defer cancel()
			e.terminateNewestConsumer(ctx)
		}()
	}
	return err
}

// terminateNewestConsumer frees a WAL sender for a standby, since commits may wait for that one. The consumer's slot keeps its position.
// A consumer may reconnect sooner than the standby, so each that does before ctx ends is terminated too.
// After a failure, the standby's next refusal repeats the call.
func (e *Engine) terminateNewestConsumer(ctx context.Context) {
	const consumers = "FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE slot_type = 'logical' AND NOT temporary"
	const query = "SELECT slot_name::text, backend_start, pg_terminate_backend(pid) FROM (SELECT slot_name, backend_start, pid " + consumers +
		" ORDER BY backend_start DESC LIMIT 1) AS newest"
	var slotName string
	var startTime time.Time
	err := e.Pool.QueryRow(ctx, query).Scan(&slotName, &startTime, nil)
	if err == nil {
		slog.Warn("a standby needs the WAL sender of a change consumer; raise max_wal_senders", "resource", e.Resource.Name, "slot", slotName)
	}
	for err == nil && clock.Sleep(ctx, consumerTerminationInterval) == nil {
		_, err = e.Pool.Exec(ctx, "SELECT pg_terminate_backend(pid) "+consumers+" AND backend_start > $1", startTime)
	}
}
