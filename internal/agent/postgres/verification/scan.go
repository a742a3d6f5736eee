package verification

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/postgres/rowdigest"
	"siteshift.example/siteshift/internal/platform/clock"
)

var (
	errLockRequested = errors.New("another session waited for its lock")
	errReplaced      = errors.New("it was rewritten or replaced after the snapshot")
)

// scan is what every server reads of a table in one snapshot: its rows and indexes, one range of its rows, or one index.
type scan struct {
	table
	// firstBlock and endBlock limit a range. endBlock is 0 for the last one, which also covers blocks that only a standby has.
	firstBlock, endBlock int64
	indexOID             uint32
	// digests is the result for each reader.
	digests []digest
}

func (s scan) isRange() bool { return s.firstBlock != 0 || s.endBlock != 0 }

func (s scan) needsPlan() bool { return s.isRange() || s.NeedsPlan && s.indexOID == 0 }

func (s scan) hasError() bool {
	return slices.ContainsFunc(s.digests, func(result digest) bool { return result.err != nil })
}

// digest summarizes one server's rows.
type digest struct {
	rowCount int64
	sum      string
	err      error
}

// scanPlanner locks tables with lockTable, and returns their scans. Only a single scan may need a plan.
type scanPlanner func(context.Context) ([]scan, error)

// scanResult holds complete scans, or the reason that there are none.
type scanResult struct {
	scans      []scan
	skipReason error
}

func (r scanResult) isSkipped() bool { return r.skipReason != nil }

// runScans returns an error only if the comparison cannot go on. It holds the tables' locks on the primary throughout, so
// no lock conflict can hold up a standby's replay, and gives way to any session that waits for one of its locks.
func (d *databaseComparison) runScans(ctx context.Context, planScans scanPlanner) (result scanResult, err error) {
	const beginScan, endScan = "SAVEPOINT scan", "ROLLBACK TO scan; RELEASE scan"
	// This lock keeps another comparison's fence from holding up the replay for the whole of this scan.
	_, err = d.readers[0].Exec(ctx, beginScan+"; "+sharedFenceLockSQL)
	if err := errors.Join(err, d.executeOnStandbys(ctx, beginScan)); err != nil {
		return result, err
	}
	scanContext, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { cancel(d.waitForLockRequest(ctx, scanContext)) })
	if result.scans, result.skipReason = planScans(scanContext); result.skipReason == nil && len(result.scans) > 0 {
		result.skipReason = d.computeDigests(scanContext, result.scans, &tasks, func() { _ = d.guard.release(ctx) })
	}
	if scanContext.Err() != nil {
		result.skipReason = context.Cause(scanContext)
	}
	cancel(nil)
	// This releases the primary's locks, which must not wait for a standby. It also fails if an error above was that of a connection.
	if _, err = d.readers[0].Exec(ctx, endScan); err != nil {
		_ = d.readers[0].Close(ctx)
	}
	if d.guard.hasPendingQuery.Load() && d.writeReplayFence(ctx) != nil {
		tasks.Wait()
	}
	err = errors.Join(err, d.guard.release(ctx))
	tasks.Wait()
	if errors.Is(result.skipReason, errLockRequested) {
		// CREATE INDEX CONCURRENTLY waits for the snapshot itself.
		d.expireSnapshot()
	}
	return result, errors.Join(err, d.executeOnStandbys(ctx, endScan))
}

func (d *databaseComparison) executeOnStandbys(ctx context.Context, sql string) error {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	return d.runOnStandbys(func(index int) error {
		_, err := d.readers[1+index].Exec(ctx, sql)
		return err
	})
}

// waitForLockRequest polls until scanContext ends.
func (d *databaseComparison) waitForLockRequest(ctx, scanContext context.Context) error {
	const query = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE CASE WHEN wait_event_type = 'Lock' THEN ARRAY[$1::int, $2::int] && pg_blocking_pids(pid) END)"
	readerPID := d.readers[0].PgConn().PID()
	for clock.Sleep(scanContext, pollInterval) == nil {
		var isRequested bool
		if err := d.queryMonitor(ctx, &isRequested, query, readerPID, cmp.Or(d.guardPID.Load(), readerPID)); err != nil {
			return err
		}
		if isRequested {
			return errLockRequested
		}
	}
	return nil
}

// computeDigests fills in the digests of scans, or returns the reason that the primary lacks one. Once ctx has ended, it does not
// wait for the standbys: their connections and digests are in use until tasks is done.
func (d *databaseComparison) computeDigests(ctx context.Context, scans []scan, tasks *sync.WaitGroup, releaseGuard func()) error {
	indexChecker, err := d.takeGuardLocks(ctx, scans[0])
	if err != nil {
		return err
	}
	needsGuard := indexChecker != "" || scans[0].needsPlan()
	results := make(chan error, 1)
	waitForStandbys := func() error {
		select {
		case err := <-results:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// A standby must have replayed every earlier change of a table's definition, which no snapshot hides.
	tasks.Go(func() {
		_, err := d.waitForReplay(ctx)
		if err == nil && needsGuard {
			// Before that wait, this lock could hold up the replay of an earlier fence.
			err = d.executeOnStandbys(ctx, sharedFenceLockSQL)
		}
		results <- err
	})
	if err := waitForStandbys(); err != nil {
		return err
	}
	d.guard.hasPendingQuery.Store(needsGuard)
	for index := range scans {
		scans[index].digests = make([]digest, len(d.readers))
	}
	// A vacuum can begin while a range is read.
	var startCount atomic.Int32
	onStart := func() {
		if scans[0].isRange() && int(startCount.Add(1)) == len(d.readers) {
			tasks.Go(releaseGuard)
		}
	}
	tasks.Go(func() {
		results <- d.runOnStandbys(func(index int) error {
			for _, s := range scans {
				reader, result := d.readers[1+index], &s.digests[1+index]
				indexError := d.checkIndexes(ctx, reader, s, indexChecker)
				*result = d.computeDigest(ctx, reader, s, onStart)
				result.err = cmp.Or(result.err, indexError)
			}
			return nil
		})
	})
	for _, s := range scans {
		if s.digests[0] = d.computeDigest(ctx, d.readers[0], s, onStart); s.digests[0].err != nil {
			return s.digests[0].err
		}
	}
	err = waitForStandbys()
	if err == nil && !slices.ContainsFunc(scans, scan.hasError) {
		d.guard.hasPendingQuery.Store(false)
	}
	return err
}

// takeGuardLocks returns the result of lockIndexChecker, or "" if s checks no index.
func (d *databaseComparison) takeGuardLocks(ctx context.Context, s scan) (indexChecker string, err error) {
	if !s.isRange() {
		indexChecker, err = d.lockIndexChecker(ctx)
	}
	if err == nil && s.needsPlan() {
		err = d.freezeDefinition(ctx, s.table)
	}
	return indexChecker, err
}

// tableSize describes a locked table.
type tableSize struct {
	blockCount int64
	// byteCount includes the TOAST table.
	byteCount int64
}

// lockTable locks t on the primary. PREPARE does so without a plan, and unlike LOCK accepts a materialized view.
func (d *databaseComparison) lockTable(ctx context.Context, t table) (size tableSize, err error) {
	const query = `SELECT $1::regclass::int8 = $2 AND pg_relation_filenode($1::regclass)::int8 = $3,
		pg_relation_size($1::regclass) / current_setting('block_size')::int, pg_table_size($1::regclass)`
	if _, err := d.readers[0].PgConn().Exec(ctx, "DEALLOCATE ALL; PREPARE locking AS SELECT FROM ONLY "+t.Name).ReadAll(); err != nil {
		return size, err
	}
	var isUnchanged bool
	err = d.readers[0].QueryRow(ctx, query, t.Name, t.OID, t.FileNode).Scan(&isUnchanged, &size.blockCount, &size.byteCount)
	if err == nil && !isUnchanged {
		err = errReplaced
	}
	return size, err
}

// computeDigest hashes the rows in their physical order, which replication preserves. A COPY of a table runs no code of its owner.
func (d *databaseComparison) computeDigest(ctx context.Context, reader *pgx.Conn, s scan, onStart func()) (result digest) {
	source := s.Name
	switch {
	case s.indexOID != 0:
		return result
	case s.endBlock != 0:
		source = fmt.Sprintf("(SELECT * FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)')", s.Name, s.firstBlock, s.endBlock)
	case s.isRange():
		source = fmt.Sprintf("(SELECT * FROM ONLY %s WHERE ctid >= '(%d,0)')", s.Name, s.firstBlock)
	case s.NeedsPlan:
		source = "(TABLE ONLY " + s.Name + ")"
	}
	// This encoding disables the conversion.
	result.rowCount, result.sum, result.err = rowdigest.ComputeDigest(ctx, reader.PgConn(), "COPY "+source+" TO STDOUT (ENCODING 'SQL_ASCII')", d.Budget, onStart)
	return result
}

// describeDifference returns "" if the standby at index equals the primary.
func (s scan) describeDifference(index int) (detail string) {
	switch expected, actual := s.digests[0], s.digests[1+index]; {
	case actual.err != nil:
		detail = describeError(actual.err)
	case actual.rowCount != expected.rowCount:
		detail = fmt.Sprintf("it has %d rows, expected %d", actual.rowCount, expected.rowCount)
	case actual.sum != expected.sum:
		detail = fmt.Sprintf("the content of its %d rows differs", actual.rowCount)
	}
	if detail != "" && s.isRange() {
		return fmt.Sprintf("in the range from block %d: %s", s.firstBlock, detail)
	}
	return detail
}

// describeError omits the detail of a server's error, which can hold values of a row.
func describeError(err error) string {
	if serverError, found := errors.AsType[*pgconn.PgError](err); found {
		return fmt.Sprintf("%s (SQLSTATE %s)", serverError.Message, serverError.Code)
	}
	return strings.TrimSpace(err.Error())
}
