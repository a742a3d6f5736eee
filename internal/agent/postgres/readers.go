package postgres

import "context"

// EndBlockingReaders ends the open transactions of a standby's direct clients while its replay waits
// for one of them, which PostgreSQL allows for max_standby_streaming_delay.
func (e *Engine) EndBlockingReaders(ctx context.Context) error {
	// Every standby of a batch runs this ten times a second. The parameter makes pgx prepare it, and the
	// function avoids the joins of pg_stat_activity.
	const query = `SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
		WHERE backend_type = 'client backend' AND xact_start IS NOT NULL AND application_name <> $1
		AND EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
			AND (wait_event LIKE 'RecoveryConflict%' OR wait_event_type IN ('Lock', 'BufferPin')))`
	_, err := e.pool.Exec(ctx, query, adminSettings["application_name"])
	return err
}
