package verification

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/rowdigest"
	"siteshift.example/siteshift/internal/platform/clock"
)

var (
	errLockRequested = errors.New("another session waited for its lock")
	errReplaced      = errors.New("it was rewritten or replaced after the snapshot")
)

type table struct {
	// Name is quoted and qualified.
	Name string
	// FileNode and OID are those of the snapshot.
	OID, FileNode int64
	IsView        bool
	// NeedsPlan is set if COPY cannot read the whole relation without a query: it rejects a materialized view, and omits generated columns.
	NeedsPlan bool
}

// digest summarizes one server's rows of a table.
type digest struct {
	rowCount int64
	sum      string
	err      error
}

// listTables returns the logged tables, materialized views and large objects. A table that was created in single-user mode has an OID below 16384.
func listTables(ctx context.Context, primary *pgx.Conn) ([]table, error) {
	rows, _ := primary.Query(ctx, `SELECT format('%I.%I', nspname, relname), c.oid::int8, relfilenode::int8,
			relkind = 'm', relkind = 'm' OR c.oid IN (SELECT attrelid FROM pg_attribute WHERE attgenerated = 's')
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated
			AND (c.oid >= 16384 OR nspname NOT IN ('pg_catalog', 'information_schema') OR c.oid = 'pg_largeobject'::regclass) ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[table])
}

const indexCheckerExtension, indexCheckerSignature = "amcheck", "bt_index_check(regclass, bool)"

// compareTable adds the table to the result. It holds the table's lock on the primary throughout, so
// no lock conflict can hold up a standby's replay, and gives way to any session that waits for it.
func (d *databaseComparison) compareTable(ctx context.Context, t table) error {
	const beginScan, endScan = "SAVEPOINT scan", "ROLLBACK TO scan; RELEASE scan"
	_, err := d.readers[0].Exec(ctx, beginScan)
	if err := errors.Join(err, d.executeOnStandbys(ctx, beginScan)); err != nil {
		return err
	}
	scanContext, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { cancel(d.waitForLockRequest(ctx, scanContext)) })
	digests := make([]digest, len(d.readers))
	err = d.scanTable(scanContext, t, digests, &tasks)
	if scanContext.Err() != nil {
		err = context.Cause(scanContext)
	}
	cancel(nil)
	// This releases the primary's locks, which must not wait for a standby. It also fails if an error above was that of a connection.
	_, releaseError := d.readers[0].Exec(ctx, endScan)
	if releaseError = errors.Join(releaseError, d.releaseDefinition(ctx)); releaseError != nil {
		closeConnections(ctx, []*pgx.Conn{d.readers[0], d.guard})
	}
	tasks.Wait()
	if err := errors.Join(releaseError, d.executeOnStandbys(ctx, endScan)); err != nil {
		return err
	}
	finding := api.TableFinding{Database: d.name, Table: t.Name}
	if err != nil {
		finding.Detail = describeError(err)
		d.result.Skipped = append(d.result.Skipped, finding)
		return nil
	}
	d.result.TableCount++
	d.result.RowCount += digests[0].rowCount
	for index, standby := range d.Standbys {
		finding.Detail = describeDifference(digests[0], digests[1+index])
		if finding.Detail != "" {
			finding.Replica = standby.Name
			d.result.Differences = append(d.result.Differences, finding)
		}
	}
	return nil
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
	readerPID, guardPID := d.readers[0].PgConn().PID(), cmp.Or(d.guard, d.readers[0]).PgConn().PID()
	for clock.Sleep(scanContext, pollInterval) == nil {
		var isRequested bool
		if err := d.monitor.QueryRow(ctx, query, readerPID, guardPID).Scan(&isRequested); err != nil {
			return err
		}
		if isRequested {
			return errLockRequested
		}
	}
	return nil
}

// scanTable stores the digest of each reader, or returns the reason that the primary has none. Once ctx has ended, it does not
// wait for the standbys: their connections and digests are in use until tasks is done.
func (d *databaseComparison) scanTable(ctx context.Context, t table, digests []digest, tasks *sync.WaitGroup) error {
	if err := d.lockTable(ctx, t); err != nil {
		return err
	}
	indexChecker, err := d.lockIndexChecker(ctx)
	if err != nil {
		return err
	}
	results := make(chan error, 1)
	waitForStandbys := func() error {
		select {
		case err := <-results:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// A standby must have replayed every earlier change of the table's definition, which no snapshot hides.
	tasks.Go(func() {
		_, err := d.waitForReplay(ctx)
		results <- err
	})
	if err := waitForStandbys(); err != nil {
		return err
	}
	tasks.Go(func() {
		results <- d.runOnStandbys(func(index int) error {
			reader, result := d.readers[1+index], &digests[1+index]
			indexError := d.checkIndexes(ctx, reader, t, indexChecker)
			*result = d.computeDigest(ctx, reader, t)
			result.err = cmp.Or(result.err, indexError)
			return nil
		})
	})
	if digests[0] = d.computeDigest(ctx, d.readers[0], t); digests[0].err != nil {
		return digests[0].err
	}
	return waitForStandbys()
}

// lockTable locks t on the primary. PREPARE does so without a plan, and unlike LOCK accepts a materialized view.
func (d *databaseComparison) lockTable(ctx context.Context, t table) error {
	const query = "SELECT $1::regclass::int8 = $2 AND pg_relation_filenode($1::regclass)::int8 = $3"
	if _, err := d.readers[0].PgConn().Exec(ctx, "DEALLOCATE ALL; PREPARE locking AS SELECT FROM ONLY "+t.Name).ReadAll(); err != nil {
		return err
	}
	var isUnchanged bool
	if err := d.readers[0].QueryRow(ctx, query, t.Name, t.OID, t.FileNode).Scan(&isUnchanged); err != nil {
		return err
	}
	switch {
	case !isUnchanged:
		return errReplaced
	case t.NeedsPlan:
		return d.freezeDefinition(ctx, t)
	}
	return nil
}

// computeDigest hashes the rows in their physical order, which replication preserves. A COPY of a table runs no code of its owner.
func (d *databaseComparison) computeDigest(ctx context.Context, reader *pgx.Conn, t table) (result digest) {
	source := t.Name
	if t.NeedsPlan {
		source = "(TABLE ONLY " + t.Name + ")"
	}
	// This encoding disables the conversion.
	result.rowCount, result.sum, result.err = rowdigest.ComputeDigest(ctx, reader.PgConn(), "COPY "+source+" TO STDOUT (ENCODING 'SQL_ASCII')", d.Budget)
	return result
}

// checkIndexes checks the B-tree indexes of t, and that they hold every row. If an expression relies on the
// application's search_path, it checks only the structure of the indexes with expressions: a guessed path could
// compute other keys. amcheck evaluates them as the table's owner.
func (d *databaseComparison) checkIndexes(ctx context.Context, reader *pgx.Conn, t table, indexChecker string) error {
	const query = `SELECT indexrelid, indexprs IS NULL AND indpred IS NULL, pg_relation_size(indexrelid) + pg_relation_size(indrelid)
		FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
		WHERE indrelid = %d AND amname = 'btree' AND indisvalid AND pg_relation_filenode(indexrelid) = relfilenode`
	if !d.checksIndexes {
		return nil
	}
	rows, _ := reader.Query(ctx, fmt.Sprintf(query, t.OID))
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[btreeIndex])
	for _, index := range indexes {
		// A check cannot be divided, so it pays for its reads in advance.
		const chunkSize = 1 << 20
		for remaining := index.ReadSize / int64(len(d.readers)); remaining > 0 && err == nil; remaining -= chunkSize {
			err = d.Budget.WaitForBytes(ctx, int(min(remaining, chunkSize)))
		}
		if err == nil {
			err = checkIndex(ctx, reader, index, indexChecker)
		}
	}
	return err
}

type btreeIndex struct {
	OID uint32
	// IsPlain is set if the index has neither an expression nor a predicate.
	IsPlain bool
	// ReadSize includes the table.
	ReadSize int64
}

func checkIndex(ctx context.Context, reader *pgx.Conn, index btreeIndex, indexChecker string) error {
	const undefinedObjectClass = "42"
	runCheck := func(comparesRows bool) error {
		_, err := reader.Exec(ctx, fmt.Sprintf("SAVEPOINT indexes; SELECT %s(%d::oid::regclass, %t)", indexChecker, index.OID, comparesRows))
		if err != nil {
			// The digest's query reports a failure of this one.
			_, _ = reader.Exec(ctx, "ROLLBACK TO indexes")
		}
		return err
	}
	err := runCheck(true)
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && strings.HasPrefix(refusal.Code, undefinedObjectClass) {
		return runCheck(index.IsPlain)
	}
	return err
}

func describeDifference(expected, actual digest) string {
	switch {
	case actual.err != nil:
		return describeError(actual.err)
	case actual.rowCount != expected.rowCount:
		return fmt.Sprintf("it has %d rows, expected %d", actual.rowCount, expected.rowCount)
	case actual.sum != expected.sum:
		return fmt.Sprintf("the content of its %d rows differs", actual.rowCount)
	}
	return ""
}

// describeError omits the detail of a server's error, which can hold values of a row.
func describeError(err error) string {
	if serverError, found := errors.AsType[*pgconn.PgError](err); found {
		return fmt.Sprintf("%s (SQLSTATE %s)", serverError.Message, serverError.Code)
	}
	return strings.TrimSpace(err.Error())
}
