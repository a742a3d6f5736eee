package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
)

// A standby finds the rows of a table without a key by a scan, and updates the wrong one if two have the same CRC-32 (MySQL bug 101828).
// So a table that a schema change leaves without one gets an invisible key, before any client uses it.

// One of these ends the statement of addKey. The first says that each replica has the rows in the same order.
const (
	orderedKeyComment   = " /* siteshift: the replicas need a key */"
	unorderedKeyComment = " /* siteshift: the replicas need a key, and one order */"
)

const codeLockWaitTimeout = 1205

// repairKey takes any schema change.
func (c *capture) repairKey(pool *sql.DB, query binlog.Query, tokens sqltext.Statement) {
	table, isBuilt := statement.GetBuiltTable(tokens, query.Schema)
	mayLackKey, isOrdered := statement.CreatesTableWithoutKey(tokens), true
	if isBuilt && !tokens.HasPrefix("CREATE") && statement.MayRemoveKey(tokens, nil) {
		previous, isAlter := statement.GetAlteredTable(tokens, query.Schema)
		if !isAlter {
			previous = table
		}
		ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
		defer cancel()
		// The dictionary still shows the old definition. After a failure, addKey finds out.
		columns, _ := readPairs(ctx, pool, "SELECT COLUMN_NAME, 1 FROM information_schema.KEY_COLUMN_USAGE WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND CONSTRAINT_NAME = 'PRIMARY'",
			previous.Schema, previous.Object)
		mayLackKey = statement.MayRemoveKey(tokens, slices.Collect(maps.Keys(columns)))
		// A statement that removes a key copies the rows in the order of that key.
		isOrdered = len(columns) > 0 || !c.hadNoKey(pool, previous)
	}
	if isBuilt && mayLackKey {
		repair := addUnorderedKey
		if isOrdered {
			repair = addOrderedKey
		}
		c.queueRepair(pool, query, table, repair)
	}
}

// AddMissingKeys repairs, once in each run of the capture, the tables whose repair a handoff, a failover or a restart has interrupted.
func (e *Engine) AddMissingKeys(ctx context.Context) error {
	c := e.capture.Load()
	if c == nil || !c.isAcknowledging.Load() || c.hasAddedKeys.Load() || c.repairCount.Load() > 0 {
		return nil
	}
	tables, err := c.server.listNames(ctx, "SELECT "+qualifyColumns("TABLE_SCHEMA", "TABLE_NAME")+userTablesSource+`(TABLE_SCHEMA, TABLE_NAME) NOT IN (
		SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.COLUMNS WHERE COLUMN_KEY = 'PRI' OR EXTRA LIKE '%auto_increment%' OR COLUMN_NAME = 'my_row_id')`)
	var isRepeated bool
	for _, table := range tables {
		failure := c.addMissingKey(ctx, statement.ParseName(table))
		answer, isAnswer := errors.AsType[*mysqldriver.MySQLError](failure)
		isRepeated = isRepeated || isAnswer && answer.Number == codeLockWaitTimeout
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", table, failure))
		}
	}
	c.hasAddedKeys.Store(!isRepeated && (err == nil || len(tables) > 0))
	return err
}

// addMissingKey waits for the table only as long as the agent's other statements do.
func (c *capture) addMissingKey(ctx context.Context, table statement.Name) error {
	c.repairCount.Add(1)
	defer c.repairCount.Add(-1)
	scratch, err := c.server.openScratchSession(ctx)
	if err != nil {
		return err
	}
	defer scratch.discard()
	if err := scratch.lockTable(ctx, table); err != nil {
		return err
	}
	return addUnorderedKey(ctx, scratch, table)
}

func addOrderedKey(ctx context.Context, scratch scratchSession, table statement.Name) error {
	_, err := addKey(ctx, scratch, table, orderedKeyComment)
	return err
}

func addUnorderedKey(ctx context.Context, scratch scratchSession, table statement.Name) error {
	if isAdded, err := addKey(ctx, scratch, table, unorderedKeyComment); !isAdded {
		return err
	}
	return rewriteRows(ctx, scratch, table)
}

// addKey leaves the primary key free for the application. A table can have only one AUTO_INCREMENT column, and a unique key of a
// partitioned one needs the columns of the partitioning. A standby uses a unique key only if none of its columns can be NULL.
func addKey(ctx context.Context, scratch scratchSession, table statement.Name, comment string) (isAdded bool, err error) {
	var isNeeded, hasNullableColumn bool
	var partitionColumns string
	err = scratch.QueryRowContext(ctx, `SELECT COALESCE(MAX(has_key) = 0, FALSE), COALESCE(MAX(is_partitioning AND is_nullable), FALSE),
			COALESCE(GROUP_CONCAT(IF(is_partitioning, CONCAT(', ', name), NULL) ORDER BY name SEPARATOR ''), '')
		FROM (SELECT `+quoteColumn("COLUMN_NAME")+` name, COLUMN_KEY = 'PRI' OR EXTRA LIKE '%auto_increment%' has_key, IS_NULLABLE = 'YES' is_nullable,
			COALESCE(LOCATE(`+quoteColumn("COLUMN_NAME")+`, (SELECT CONCAT_WS(' ', PARTITION_EXPRESSION, SUBPARTITION_EXPRESSION) COLLATE utf8mb3_tolower_ci
				FROM information_schema.PARTITIONS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? LIMIT 1)), 0) > 0 is_partitioning
			FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?) found`,
		table.Schema, table.Object, table.Schema, table.Object).Scan(&isNeeded, &hasNullableColumn, &partitionColumns)
	if err != nil || !isNeeded {
		return false, err
	}
	addIndex := func(index string) error {
		return scratch.runStatements(ctx, "SET innodb_strict_mode = 0",
			"ALTER TABLE "+table.String()+" ALGORITHM = COPY, ADD "+statement.KeyColumn+", ADD "+index+comment)
	}
	if !hasNullableColumn {
		err = addIndex("UNIQUE (my_row_id" + partitionColumns + ")")
	}
	if hasNullableColumn || partitionColumns != "" && isServerError(err) { // Those columns can be too long for an index.
		err = addIndex("KEY (my_row_id)")
	}
	return err == nil, err
}
