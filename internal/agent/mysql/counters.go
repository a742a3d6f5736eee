package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// Only row events advance a standby's AUTO_INCREMENT counters. An insert that is rolled back advances the primary's too.

const (
	// savepointWatchDuration is the time after a rollback to a savepoint for which each commit is checked for one.
	savepointWatchDuration = 10 * time.Minute
	// maxCounterQueryCount is the number of tables in one query.
	maxCounterQueryCount = 200
)

// readCounters has "" for each of tables that is missing, and "0" for one whose counter does not exist or has never been used.
func readCounters(ctx context.Context, pool *sql.DB, tables []string) (map[string]string, error) {
	return readTableValues(ctx, pool, tables, "COALESCE(AUTO_INCREMENT, 0) FROM information_schema.TABLES WHERE")
}

// readTableValues has "" for each of tables without a row. selection is a query from its one expression up to its last condition, which is added.
func readTableValues(ctx context.Context, pool *sql.DB, tables []string, selection string) (map[string]string, error) {
	values, namesBySchema := map[string]string{}, map[string][]any{}
	for _, table := range tables {
		name := statement.ParseName(table)
		values[table], namesBySchema[name.Schema] = "", append(namesBySchema[name.Schema], name.Object)
	}
	for schema, all := range namesBySchema {
		for names := range slices.Chunk(all, maxCounterQueryCount) {
			found, err := readPairs(ctx, pool, "SELECT "+qualifyColumns("TABLE_SCHEMA", "TABLE_NAME")+", "+selection+
				" TABLE_SCHEMA = ? AND TABLE_NAME IN (?"+strings.Repeat(", ?", len(names)-1)+")", slices.Concat([]any{schema}, names)...)
			if err != nil {
				return nil, err
			}
			maps.Copy(values, found)
		}
	}
	return values, nil
}

// readInsertCounts returns no count, and every table with a counter, if the Performance Schema does not count inserts.
func readInsertCounts(ctx context.Context, pool *sql.DB) (map[string]string, error) {
	var isCounted bool
	err := pool.QueryRowContext(ctx, `SELECT (SELECT ENABLED FROM performance_schema.setup_instruments WHERE NAME = 'wait/io/table/sql/handler') <=> 'YES'
		AND (SELECT ENABLED FROM performance_schema.setup_consumers WHERE NAME = 'global_instrumentation') <=> 'YES'`).Scan(&isCounted)
	if err != nil {
		return nil, err
	}
	if !isCounted {
		return readPairs(ctx, pool, "SELECT "+qualifyColumns("TABLE_SCHEMA", "TABLE_NAME")+", NULL FROM information_schema.COLUMNS "+
			"WHERE EXTRA LIKE '%auto_increment%' AND TABLE_SCHEMA <> 'mysql'")
	}
	return readPairs(ctx, pool, "SELECT "+qualifyColumns("OBJECT_SCHEMA", "OBJECT_NAME")+", COUNT_INSERT FROM performance_schema.table_io_waits_summary_by_table "+
		"WHERE COUNT_INSERT > 0 AND OBJECT_TYPE = 'TABLE' AND OBJECT_SCHEMA <> 'mysql'")
}

// addCounters reads the counters of the tables in counts whose count is not that in knownCounts. It omits, also from counts, each
// table with an exclusive lock: that schema change may be waiting for the caller.
func addCounters(ctx context.Context, pool *sql.DB, counts, knownCounts map[string]string, changes txlog.Properties) error {
	locked, err := readPairs(ctx, pool, "SELECT "+qualifyColumns("OBJECT_SCHEMA", "OBJECT_NAME")+", 1 FROM performance_schema.metadata_locks "+
		"WHERE OBJECT_TYPE = 'TABLE' AND LOCK_TYPE = 'EXCLUSIVE' AND LOCK_STATUS = 'GRANTED'")
	if err != nil {
		return err
	}
	maps.DeleteFunc(counts, func(table, _ string) bool { return locked[table] != "" })
	var tables []string
	for table, count := range counts {
		if count == "" || count != knownCounts[table] {
			tables = append(tables, table)
		}
	}
	counters, err := readCounters(ctx, pool, tables)
	for table, counter := range counters {
		changes[counterPrefix+table] = strings.TrimLeft(counter, "0")
	}
	return err
}

// readChangedCounters reads those of the tables with a new insert, or with readsAll also every other that has a property.
// It returns the value for propertyReader.insertCounts.
func (c *capture) readChangedCounters(ctx context.Context, readsAll bool, previous, changes txlog.Properties) (map[string]string, error) {
	counts, err := readInsertCounts(ctx, c.server.admin)
	if err != nil {
		return nil, err
	}
	knownCounts := c.properties.getInsertCounts()
	if readsAll {
		knownCounts = nil
		for table := range selectPrefix(previous, counterPrefix) {
			counts[table] = cmp.Or(counts[table], "0")
		}
	}
	return counts, addCounters(ctx, c.server.admin, counts, knownCounts, changes)
}

// moveCounters gives each renamed table a property, which the next read corrects. The server forgets the table's inserts.
func (c *capture) moveCounters(renamings []statement.Renaming, changes txlog.Properties) {
	for _, renaming := range renamings {
		oldKey := counterPrefix + renaming.Old.String()
		counter, isChanged := changes[oldKey]
		if !isChanged {
			counter = c.log.GetProperties()[oldKey]
		}
		changes[oldKey], changes[counterPrefix+renaming.New.String()] = "", cmp.Or(counter, "1")
	}
}

// readDrawnCounters reads the changed counters if a transaction commits that has rolled back to a savepoint. The server does not show its tables.
func (c *capture) readDrawnCounters(ctx context.Context, pool *sql.DB, changes txlog.Properties) error {
	// A transaction gets its GTID in its commit, so that of a dump has none.
	var hasRollback bool
	err := pool.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM performance_schema.events_transactions_current
		WHERE NUMBER_OF_ROLLBACK_TO_SAVEPOINT > 0 AND STATE = 'ACTIVE' AND GTID <> 'AUTOMATIC')`).Scan(&hasRollback)
	if err != nil || !hasRollback {
		return err
	}
	counts, err := readInsertCounts(ctx, pool)
	if err != nil {
		return err
	}
	return addCounters(ctx, pool, counts, c.properties.getInsertCounts(), changes)
}

func (c *capture) watchSavepoints() {
	c.savepointsExpireAt.Store(time.Now().Add(savepointWatchDuration).Unix())
}

// readSavepointCount finds the rollbacks to a savepoint whose text the gate has not seen.
func (c *capture) readSavepointCount(ctx context.Context) error {
	r := &c.properties
	count, err := c.server.readStatus(ctx, "Handler_savepoint_rollback")
	if err != nil {
		return err
	}
	if r.hasSavepointBodies || count != r.savepointCount && count != "0" {
		c.watchSavepoints()
	}
	r.savepointCount = count
	return nil
}
