package mysql

import (
	"context"
	"database/sql"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
)

// A standby finds the rows of a table without a key by a scan, and updates the wrong one if two have the same CRC-32 (MySQL bug 101828).
// So a table that a schema change leaves without one gets an invisible key, before any client uses it.

// ownKeyComment ends the statement of addKey.
const ownKeyComment = " /* siteshift: the replicas need a key */"

// repairKey takes any schema change.
func (c *capture) repairKey(pool *sql.DB, query binlog.Query, tokens sqltext.Statement) {
	table, isBuilt := statement.GetBuiltTable(tokens, query.Schema)
	mayLackKey := statement.CreatesTableWithoutKey(tokens)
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
	}
	if isBuilt && mayLackKey {
		c.queueRepair(pool, query, table, addKey)
	}
}

// addKey leaves the primary key free for the application. A table can have only one AUTO_INCREMENT column, and a unique key of a
// partitioned one needs the columns of the partitioning.
func addKey(ctx context.Context, scratch scratchSession, table statement.Name) error {
	var isNeeded, isPartitioned bool
	err := scratch.QueryRowContext(ctx, `SELECT COALESCE(MAX(COLUMN_KEY = 'PRI' OR EXTRA LIKE '%auto_increment%') = 0, FALSE),
		EXISTS (SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND CREATE_OPTIONS LIKE '%partitioned%')
		FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?`, table.Schema, table.Object, table.Schema, table.Object).Scan(&isNeeded, &isPartitioned)
	if err != nil || !isNeeded {
		return err
	}
	kind := "UNIQUE"
	if isPartitioned {
		kind = "KEY"
	}
	return scratch.runStatements(ctx, "SET innodb_strict_mode = 0",
		"ALTER TABLE "+table.String()+" ADD my_row_id bigint unsigned NOT NULL AUTO_INCREMENT INVISIBLE, ADD "+kind+" (my_row_id)"+ownKeyComment)
}
