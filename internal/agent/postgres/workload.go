package postgres

import (
	"context"
	"strconv"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session"
)

// IsWaitingForLocks implements engine.WorkloadInspector.
func (e *Engine) IsWaitingForLocks(ctx context.Context) (isWaiting bool, err error) {
	const query = `SELECT 2 * count(*) FILTER (WHERE wait_event_type = 'Lock') >= greatest(1, count(*)) FROM pg_stat_get_activity(NULL)
		WHERE state = 'active' AND backend_type = 'client backend' AND pid <> pg_backend_pid()`
	err = e.Pool.QueryRow(ctx, query).Scan(&isWaiting)
	return isWaiting, err
}

// KeepsCachesAtPromotion implements engine.WorkloadInspector.
func (e *Engine) KeepsCachesAtPromotion() bool {
	text, _ := pgdata.ReadMajorVersion(e.DataDirectory)
	version, err := strconv.Atoi(text)
	return err == nil && version >= session.FirstCacheKeepingVersion
}
