package instance

import "context"

// EndBlockingReaders ends the transactions that a standby's replay may be waiting for, which PostgreSQL allows for max_standby_streaming_delay.
// Only a lock names its holders, so any other conflict ends those that have lasted for 0.1 s. It spares the connections from sparedPorts.
func (i *Instance) EndBlockingReaders(ctx context.Context, sparedPorts []int) error {
	// Every standby of a batch runs this ten times a second. The parameter makes pgx prepare it, and the
	// function avoids the joins of pg_stat_activity. The replay waits for a transaction even after that has released its snapshot, so
	// one without a snapshot is spared only if it has been idle since before the last replayed commit, which precedes the conflict.
	const query = `WITH conflict AS MATERIALIZED (SELECT pid, wait_event FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
			AND (wait_event LIKE 'RecoveryConflict%' OR wait_event_type IN ('Lock', 'BufferPin')))
		SELECT pg_terminate_backend(reader.pid) FROM conflict, pg_stat_get_activity(NULL) AS reader
		WHERE backend_type = 'client backend' AND xact_start IS NOT NULL AND application_name <> $1 AND (client_port = ANY ($2)) IS NOT TRUE
		AND CASE WHEN conflict.wait_event = 'relation' THEN (conflict.pid, reader.pid) IN (SELECT waiter.pid, holder.pid
				FROM pg_lock_status() AS waiter JOIN pg_lock_status() AS holder USING (locktype, database, relation) WHERE holder.granted AND NOT waiter.granted)
			ELSE xact_start < now() - interval '0.1 s' AND (backend_xmin IS NOT NULL OR conflict.wait_event <> 'RecoveryConflictSnapshot'
				OR (state <> 'active' AND state_change < pg_last_xact_replay_timestamp()) IS NOT TRUE) END`
	_, err := i.Pool.Exec(ctx, query, ApplicationName, sparedPorts)
	return err
}

// ResumeReplay undoes pg_wal_replay_pause on a standby.
func (i *Instance) ResumeReplay(ctx context.Context) error {
	_, err := i.Pool.Exec(ctx, "SELECT pg_wal_replay_resume()")
	return err
}
