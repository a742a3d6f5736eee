package postgres

import "context"

// EndBlockingReaders ends the open transactions of a standby's direct clients while its replay waits
// for one of them, which PostgreSQL allows for max_standby_streaming_delay.
func (e *Engine) EndBlockingReaders(ctx context.Context) error {
	const query = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND xact_start IS NOT NULL AND application_name <> current_setting('application_name')
		AND EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
			AND (wait_event LIKE 'RecoveryConflict%' OR wait_event_type IN ('Lock', 'BufferPin')))`
	_, err := e.pool.Exec(ctx, query)
	return err
}
