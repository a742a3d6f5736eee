package verification

import (
	"context"
	"errors"
)

// A standby's reader holds a shared lock on this view before it gets a query that relies on the guard. An exclusive lock on the
// primary is a WAL record, which that standby cannot replay until the reader's scan or session has ended. So the query never
// sees a schema change that follows the record, however late it arrives. The view has no base table, and only superusers read it.
const (
	sharedFenceLockSQL    = "LOCK pg_catalog.pg_config IN ACCESS SHARE MODE"
	exclusiveFenceLockSQL = "BEGIN READ WRITE; SET LOCAL lock_timeout = 900; LOCK pg_catalog.pg_config IN ACCESS EXCLUSIVE MODE"
)

// writeReplayFence returns nil if the guard may be released before the standbys have answered. The primary's reader must have ended its scan.
func (d *databaseComparison) writeReplayFence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replayTimeout)
	defer cancel()
	d.monitorMutex.Lock()
	defer d.monitorMutex.Unlock()
	_, lockError := d.monitor.Exec(ctx, exclusiveFenceLockSQL)
	_, err := d.monitor.Exec(ctx, "ROLLBACK")
	return errors.Join(lockError, err)
}
