package verification

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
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
}

// digest summarizes one server's rows of a table.
type digest struct {
	rowCount int64
	sum      string
	err      error
}

// listTables returns the logged tables, materialized views and large objects, and the qualified name
// of amcheck's function, or "" if that extension is not installed.
func listTables(ctx context.Context, primary *pgx.Conn) (tables []table, indexChecker string, err error) {
	rows, _ := primary.Query(ctx, `SELECT format('%I.%I', nspname, relname), c.oid::int8, relfilenode::int8
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated AND (c.oid >= 16384 OR c.oid = 'pg_largeobject'::regclass) ORDER BY 1`)
	if tables, err = pgx.CollectRows(rows, pgx.RowToStructByPos[table]); err != nil {
		return nil, "", err
	}
	err = primary.QueryRow(ctx, "SELECT coalesce((SELECT extnamespace::regnamespace || '.bt_index_check' FROM pg_extension WHERE extname = 'amcheck'), '')").Scan(&indexChecker)
	return tables, indexChecker, err
}

// compareTable adds the table to the result. It holds the table's lock on the primary throughout, so
// no lock conflict can hold up a standby's replay, and gives way to any session that waits for it.
func (d *databaseComparison) compareTable(ctx context.Context, t table, indexChecker string) error {
	if err := d.executeEverywhere(ctx, "SAVEPOINT scan"); err != nil {
		return err
	}
	scanContext, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { cancel(d.waitForLockRequest(ctx, scanContext)) })
	digests, err := d.scanTable(scanContext, t, indexChecker)
	if scanContext.Err() != nil {
		err = context.Cause(scanContext)
	}
	cancel(nil)
	watcher.Wait()
	// This releases the locks. It also fails if an error above was that of a connection.
	if err := d.executeEverywhere(ctx, "ROLLBACK TO scan; RELEASE scan"); err != nil {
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
		if finding.Detail = describeDifference(digests[0], digests[1+index]); finding.Detail != "" {
			finding.Replica = standby.Name
			d.result.Differences = append(d.result.Differences, finding)
		}
	}
	return nil
}

func (d *databaseComparison) executeEverywhere(ctx context.Context, sql string) error {
	err := d.runOnStandbys(func(index int) error {
		_, err := d.readers[1+index].Exec(ctx, sql)
		return err
	})
	if err == nil {
		_, err = d.readers[0].Exec(ctx, sql)
	}
	return err
}

// waitForLockRequest polls until scanContext ends.
func (d *databaseComparison) waitForLockRequest(ctx, scanContext context.Context) error {
	const query = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE CASE WHEN wait_event_type = 'Lock' THEN $1::int = ANY (pg_blocking_pids(pid)) END)"
	for clock.Sleep(scanContext, pollInterval) == nil {
		var isRequested bool
		if err := d.monitor.QueryRow(ctx, query, d.readers[0].PgConn().PID()).Scan(&isRequested); err != nil {
			return err
		}
		if isRequested {
			return errLockRequested
		}
	}
	return nil
}

// scanTable returns one digest for each reader, or the reason that the primary has none.
func (d *databaseComparison) scanTable(ctx context.Context, t table, indexChecker string) ([]digest, error) {
	var isUnchanged bool
	query := fmt.Sprintf("SELECT $1::regclass::int8 = $2 AND pg_relation_filenode($1::regclass)::int8 = $3 WHERE NOT EXISTS (SELECT FROM ONLY %s WHERE false)", t.Name)
	if err := d.readers[0].QueryRow(ctx, query, t.Name, t.OID, t.FileNode).Scan(&isUnchanged); err != nil {
		return nil, err
	}
	if !isUnchanged {
		return nil, errReplaced
	}
	// A standby must have replayed every earlier change of the table's definition, which no snapshot hides.
	if _, err := d.waitForReplay(ctx); err != nil {
		return nil, err
	}
	digests := d.computeDigests(ctx, t, indexChecker)
	return digests, digests[0].err
}

func (d *databaseComparison) computeDigests(ctx context.Context, t table, indexChecker string) []digest {
	// A cast to text could be a function of the table's owner, which must not run as the superuser.
	digestQuery := fmt.Sprintf(`SELECT count(*), coalesce(sum(hashtextextended(textin(record_out(t.*)) COLLATE "C", 0)), 0)::text FROM ONLY %s t`, t.Name)
	indexQuery := fmt.Sprintf(`SELECT %s(indexrelid::regclass, true) FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
		WHERE indrelid = %d AND amname = 'btree' AND indisvalid AND pg_relation_filenode(indexrelid) = relfilenode`, indexChecker, t.OID)
	digests := make([]digest, len(d.readers))
	var scans sync.WaitGroup
	for index, reader := range d.readers {
		scans.Go(func() {
			own := &digests[index]
			own.err = reader.QueryRow(ctx, digestQuery).Scan(&own.rowCount, &own.sum)
			if own.err == nil && index > 0 && indexChecker != "" {
				_, own.err = reader.Exec(ctx, indexQuery)
			}
		})
	}
	scans.Wait()
	return digests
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
