package mysql

import (
	"context"
	"database/sql"
	"regexp"
	"slices"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
)

// A standby searches a table without a key by its first index, and finds no row in a spatial one. A unique index precedes the others,
// so such a table gets one, on an invisible column that is always NULL.

const scanColumn = "siteshift_scan tinyint NULL INVISIBLE UNIQUE COMMENT 'siteshift: a replica cannot search the spatial index'"

// spatialPattern matches the keyword of such an index, and the types of its columns.
var spatialPattern = regexp.MustCompile(`(?i)^(spatial|geom.*|(multi)?(point|linestring|polygon))$`)

// repairSpatialIndex takes any schema change. The dictionary still shows the table's old definition.
func (c *capture) repairSpatialIndex(pool *sql.DB, query binlog.Query, tokens sqltext.Statement) {
	table, isBuilt := statement.GetBuiltTable(tokens, query.Schema)
	if !isBuilt {
		return
	}
	var isSpatial, hasKey bool
	if !tokens.HasPrefix("CREATE", "TABLE") {
		previous, isAlter := statement.GetAlteredTable(tokens, query.Schema)
		if !isAlter {
			previous = table
		}
		// After a failure, only the statement's text counts.
		keys, _ := c.readUnlessLocked(pool, func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
			return readPairs(ctx, pool, "SELECT DATA_TYPE, MAX(COLUMN_KEY = 'PRI') FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? GROUP BY DATA_TYPE",
				previous.Schema, previous.Object)
		})
		for dataType, isKey := range keys {
			isSpatial, hasKey = isSpatial || spatialPattern.MatchString(dataType), hasKey || isKey == "1"
		}
	}
	hasToken := func(word string) bool {
		return slices.ContainsFunc(tokens, func(token sqltext.Token) bool { return token.Is(word) })
	}
	isSpatial = isSpatial || slices.ContainsFunc(tokens, func(token sqltext.Token) bool { return spatialPattern.MatchString(token.Text) })
	if isSpatial && (!hasKey && !hasToken("PRIMARY") || hasToken("DROP")) {
		c.queueRepair(pool, query, table, addScanColumn)
	}
}

// addScanColumn does nothing unless the first index that a standby can search is a spatial one.
func addScanColumn(ctx context.Context, scratch scratchSession, table statement.Name) error {
	const nameIndex, typeIndex, expressionIndex, columnCount = 2, 10, 14, 15
	rows, err := scratch.QueryContext(ctx, "SHOW INDEX FROM "+table.String()+" WHERE Visible = 'YES' AND Index_type <> 'FULLTEXT'")
	if err != nil {
		return err
	}
	defer rows.Close()
	values, pointers := make([]sql.NullString, columnCount), make([]any, columnCount)
	for index := range values {
		pointers[index] = &values[index]
	}
	var names []string
	types := map[string]string{}
	for rows.Next() {
		if err := rows.Scan(pointers...); err != nil {
			return err
		}
		name := values[nameIndex].String
		if _, isKnown := types[name]; !isKnown {
			names, types[name] = append(names, name), values[typeIndex].String
		}
		if values[expressionIndex].Valid { // No event has the value of an expression.
			types[name] = ""
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return types[name] == "" })
	if rows.Err() != nil || len(names) == 0 || types[names[0]] != "SPATIAL" {
		return rows.Err()
	}
	return scratch.runStatements(ctx, "SET innodb_strict_mode = 0", "ALTER TABLE "+table.String()+" ADD "+scanColumn)
}
