package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
)

// A standby can fail at a statement that has succeeded on the primary, since the binary log lacks most variables of its session. Only a copy gets it past that.

const (
	applierCheckInterval = time.Second
	// maxApplierFailureCount limits the failures at one transaction.
	maxApplierFailureCount = 3
)

// errApplierFails leaves the log intact, so the replica can still vote for another one that has that log.
var errApplierFails = fmt.Errorf("%w: its server keeps failing", errDiverged)

// applierFailure counts the failures at one LSN.
type applierFailure struct {
	lsn         domain.LSN
	count, code int
}

// getApplierDefect returns an error that wraps errApplierFails while the applier keeps failing at the next transaction.
func (r *replayer) getApplierDefect() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure.count < maxApplierFailureCount || r.failure.lsn != r.appliedLSN {
		return nil
	}
	return fmt.Errorf("%w with error %d after %s; see its log", errApplierFails, r.failure.code, r.failure.lsn)
}

// checkThreads starts the server's replication again if it has stopped, and then returns the reason.
func (r *replayer) checkThreads(ctx context.Context) error {
	if !r.pause.owner.TryLock() {
		return nil
	}
	defer r.pause.owner.Unlock()
	var code int
	var isApplier bool
	err := r.server.admin.QueryRowContext(ctx, `
		SELECT LAST_ERROR_NUMBER, is_applier FROM (
			SELECT SERVICE_STATE, LAST_ERROR_NUMBER, FALSE is_applier FROM performance_schema.replication_connection_status UNION ALL
			SELECT SERVICE_STATE, LAST_ERROR_NUMBER, TRUE FROM performance_schema.replication_applier_status_by_worker) threads
		WHERE SERVICE_STATE = 'OFF' ORDER BY LAST_ERROR_NUMBER DESC LIMIT 1`).Scan(&code, &isApplier)
	if errors.Is(err, sql.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	if isApplier && code != 0 && durable.CheckFreeSpace(r.dataDirectory) == nil {
		appliedLSN, err := r.readAppliedLSN(ctx)
		if err != nil {
			return err
		}
		r.update(func() {
			if r.failure.lsn != appliedLSN {
				r.failure.count = 0
			}
			r.failure = applierFailure{lsn: appliedLSN, count: r.failure.count + 1, code: code}
		})
	}
	// The server's message can quote rows, so it stays in the server's log.
	return errors.Join(fmt.Errorf("the server's replication has stopped with error %d; see its log", code), r.server.runStatements(ctx, "START REPLICA"))
}

// watchApplier returns the reason to end a stream.
func (r *replayer) watchApplier(ctx context.Context) (err error) {
	for err == nil && clock.Sleep(ctx, clock.UntilTick(applierCheckInterval)) == nil {
		err = errors.Join(r.getDamage(), r.checkThreads(ctx))
	}
	return err
}

// replaceFailingReplica copies a standby whose applier has defect. Both standbys fail at the same statement, so it goes on acknowledging
// until it is its turn, and keeps its log as the backup of what it has acknowledged since its request.
func (e *Engine) replaceFailingReplica(ctx context.Context, upstream engine.Upstream, replay *replayer, defect error) error {
	appliedLSN, _ := replay.getLSNs()
	backupNames := []string{logDirectoryName}
	request := engine.RebuildRequest{Position: replay.log.GetPosition(appliedLSN), CreateBackup: func(context.Context) (err error) {
		backupNames, err = e.listDataEntries()
		return err
	}}
	errAllowed := errors.New("the copy may begin")
	err := e.streamLog(ctx, upstream, replay, func(ctx context.Context) error {
		// An upstream that is a standby fails at the same statement, and must be copied first.
		if err := probeDonor(ctx, upstream, appliedLSN+1); err != nil {
			_ = clock.Sleep(ctx, applierCheckInterval) // The stream goes on meanwhile.
			return errors.Join(err, replay.checkThreads(ctx))
		}
		if err := upstream.AwaitRebuild(ctx, request); err != nil {
			return err
		}
		return errAllowed
	})
	if err == nil { // The log was truncated.
		return nil
	} else if !errors.Is(err, errAllowed) {
		// Only err decides whether the caller repairs the replica.
		return fmt.Errorf("%s: %w", defect.Error(), err)
	}
	return e.replaceData(ctx, upstream, defect, backupNames)
}
