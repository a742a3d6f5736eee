package verification

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
)

const (
	defaultRangeSize = 1 << 30
	// A group of small tables shares one wait for the standbys' replay.
	maxGroupTableCount, maxGroupSize = 64, 16 << 20
	maxScanAttemptCount              = 3
	// definitionLockTimeout is how long a scan that needs a plan is repeated while it fails with errDefinitionLocked.
	definitionLockTimeout = 5 * time.Minute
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

// listTables returns the logged tables, materialized views and large objects. A table that was created in single-user mode has an OID below 16384.
func listTables(ctx context.Context, primary *pgx.Conn) ([]table, error) {
	rows, _ := primary.Query(ctx, `SELECT format('%I.%I', nspname, relname), c.oid::int8, relfilenode::int8,
			relkind = 'm', relkind = 'm' OR c.oid IN (SELECT attrelid FROM pg_attribute WHERE attgenerated = 's')
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated
			AND (c.oid >= 16384 OR nspname NOT IN ('pg_catalog', 'information_schema') OR c.oid = 'pg_largeobject'::regclass) ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[table])
}

// compareGroup adds the first of listed to the result, as many as are small and equal on all servers. It returns their number.
func (d *databaseComparison) compareGroup(ctx context.Context, listed []table) (tableCount int, err error) {
	result, err := d.runScans(ctx, func(ctx context.Context) (scans []scan, err error) {
		var byteCount int64
		for _, candidate := range listed {
			t, isPresent := d.tables[candidate.OID]
			if !isPresent || t.NeedsPlan {
				break
			}
			size, err := d.lockTable(ctx, t)
			if byteCount += size.byteCount; err != nil || byteCount > min(maxGroupSize, d.getRangeSize()) {
				return scans, err
			}
			scans = append(scans, scan{table: t})
		}
		return scans, nil
	})
	if err != nil || result.isSkipped() {
		return 0, err
	}
	for _, s := range result.scans {
		for index := range d.Standbys {
			if s.describeDifference(index) != "" {
				return tableCount, nil
			}
		}
		tableCount++
		d.result.TableCount++
		d.result.RowCount += s.digests[0].rowCount
	}
	return tableCount, nil
}

func (c Comparison) getRangeSize() int64 { return cmp.Or(c.RangeSize, defaultRangeSize) }

// tableComparison is the progress in one table.
type tableComparison struct {
	*databaseComparison
	// table has the file that the completed scans have read.
	table table
	// nextBlock is 0 before the first range. remainingIndexes are checked after the last.
	nextBlock        int64
	remainingIndexes []btreeIndex
	hasReadAllRows   bool
	// isUndivided is set if no range can be planned.
	isUndivided       bool
	rowCount          int64
	differingStandbys []int
}

// compareTable adds listed to the result. Each range and each index of a large table has a snapshot of its own.
func (d *databaseComparison) compareTable(ctx context.Context, listed table) error {
	c := &tableComparison{databaseComparison: d, table: listed}
	for {
		result, err := c.runNextScan(ctx)
		if err != nil {
			return err
		}
		if result.isSkipped() {
			d.result.Skipped = append(d.result.Skipped, api.TableFinding{Database: d.name, Table: c.table.Name, Detail: describeError(result.skipReason)})
			return nil
		}
		if c.recordScan(result.scans[0]); c.hasReadAllRows && len(c.remainingIndexes) == 0 {
			d.result.TableCount++
			d.result.RowCount += c.rowCount
			return nil
		}
		d.ReportProgress(*d.result)
		d.expireSnapshot()
	}
}

// runNextScan repeats a scan that another session has hindered, each time in a new snapshot.
func (c *tableComparison) runNextScan(ctx context.Context) (scanResult, error) {
	for attemptCount, deadline := 1, time.Now().Add(definitionLockTimeout); ; {
		if err := c.renewSnapshot(ctx); err != nil {
			return scanResult{}, err
		}
		result, err := c.runScans(ctx, c.planScan)
		isLocked := errors.Is(result.skipReason, errDefinitionLocked)
		switch {
		case err != nil:
			return result, err
		case isLocked && time.Now().Before(deadline):
		case (isLocked || errors.Is(result.skipReason, errUntrustedCode)) && !c.table.NeedsPlan:
			c.isUndivided, c.nextBlock, c.remainingIndexes, c.rowCount = true, 0, nil, 0
		case attemptCount < maxScanAttemptCount && (errors.Is(result.skipReason, errLockRequested) || errors.Is(result.skipReason, context.DeadlineExceeded)):
			attemptCount++
		default:
			return result, nil
		}
		c.expireSnapshot()
	}
}

func (c *tableComparison) planScan(ctx context.Context) ([]scan, error) {
	t, isPresent := c.tables[c.table.OID]
	if !isPresent || c.nextBlock != 0 && t.FileNode != c.table.FileNode {
		return nil, errReplaced
	}
	c.table = t
	size, err := c.lockTable(ctx, t)
	next := scan{table: t, firstBlock: c.nextBlock}
	if c.hasReadAllRows {
		next = scan{table: t, indexOID: c.remainingIndexes[0].OID}
	} else if end := c.nextBlock + size.countRangeBlocks(c.getRangeSize()); end < size.blockCount && !c.isUndivided {
		next.endBlock = end
	}
	if err == nil && c.checksIndexes && next.isRange() && next.endBlock == 0 {
		c.remainingIndexes, err = listIndexes(ctx, c.readers[0], t, 0)
	}
	return []scan{next}, err
}

// countRangeBlocks returns the number of blocks that have rangeSize bytes with their share of the TOAST table.
func (s tableSize) countRangeBlocks(rangeSize int64) int64 {
	return max(int64(float64(s.blockCount)*float64(rangeSize)/float64(max(s.byteCount, 1))), 1)
}

// recordScan reports the first difference of each standby.
func (c *tableComparison) recordScan(s scan) {
	switch c.rowCount += s.digests[0].rowCount; {
	case s.indexOID != 0:
		c.remainingIndexes = c.remainingIndexes[1:]
	case s.endBlock != 0:
		c.nextBlock, c.remainingIndexes = s.endBlock, nil
	default:
		c.hasReadAllRows = true
	}
	for index, standby := range c.Standbys {
		if detail := s.describeDifference(index); detail != "" && !slices.Contains(c.differingStandbys, index) {
			c.differingStandbys = append(c.differingStandbys, index)
			c.result.Differences = append(c.result.Differences, api.TableFinding{Database: c.name, Table: s.Name, Replica: standby.Name, Detail: detail})
		}
	}
}
