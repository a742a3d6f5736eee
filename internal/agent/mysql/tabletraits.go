package mysql

import (
	"context"
	"database/sql"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
)

// tableTraitsQuery has no row for a missing table. COLUMN_KEY also shows a unique key that serves as the primary one.
const tableTraitsQuery = `SELECT '', CONCAT_WS(' ', IF(MAX(expression <> '') AND MAX(is_timestamp OR LOCATE('unix', expression)), 'zone', NULL),
		IF(MAX(LOCATE('aes_', expression)), 'encryption', NULL), IF(MAX(is_key), NULL, 'keyless')) FROM (
	SELECT GENERATION_EXPRESSION expression, DATA_TYPE = 'timestamp' is_timestamp, COLUMN_KEY = 'PRI' is_key FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
	UNION ALL SELECT EXPRESSION, FALSE, INDEX_NAME = 'PRIMARY' FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?
	UNION ALL SELECT CHECK_CLAUSE, FALSE, FALSE FROM information_schema.TABLE_CONSTRAINTS JOIN information_schema.CHECK_CONSTRAINTS
		USING (CONSTRAINT_SCHEMA, CONSTRAINT_NAME) WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?) parts HAVING COUNT(*) > 0`

// tableTraits has what a standby needs for a table's rows, and a table map does not show.
type tableTraits struct {
	// usesZone and usesEncryptionMode are set if an expression of the table may depend on that variable (timezone.go).
	usesZone, usesEncryptionMode bool
	// isReferenced and hasForeignKey are read only with isKeyless (keyless.go).
	isKeyless, isReferenced, hasForeignKey bool
}

// getTableTraits returns the zero value unless event is a table map. After a failure to find out, only usesZone is set.
// The transaction keeps the definitions of its tables from changing.
func (w *zoneWriter) getTableTraits(event binlog.Event) tableTraits {
	key := event.GetTableKey()
	traits, isKnown := w.tableTraits[string(key)]
	if key == nil || isKnown {
		return traits
	}
	schema, table := binlog.SplitTableKey(key)
	words, exists := w.readValues(func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
		return readPairs(ctx, pool, tableTraitsQuery, schema, table, schema, table, schema, table)
	})[""]
	traits = tableTraits{usesZone: strings.Contains(words, "zone"), usesEncryptionMode: strings.Contains(words, "encryption")}
	if strings.Contains(words, "keyless") {
		counts := w.readValues(func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
			return readPairs(ctx, pool, foreignKeyQuery, schema, table, schema, table)
		})
		traits.isKeyless, traits.isReferenced, traits.hasForeignKey = true, counts["incoming"] != "0", counts["outgoing"] != "0"
	}
	if w.readErr != nil {
		return tableTraits{usesZone: true}
	}
	if exists {
		w.tableTraits[string(key)] = traits
	}
	return traits
}
