package mysql

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// The key that the agent adds to a table is an AUTO_INCREMENT column. A session hides its numbers from the application (session/insertid.go).

const (
	// maxOwnKeyCacheSize bounds the entries for temporary tables.
	maxOwnKeyCacheSize = 100_000
	// ownKeyQuery also selects a table whose key repairKey has yet to add. With the server's own setting, the application expects the numbers.
	ownKeyQuery = `SELECT COALESCE(MAX(EXTRA = 'auto_increment INVISIBLE' AND COLUMN_NAME = 'my_row_id' AND COLUMN_COMMENT = ?)
			OR NOT MAX(EXTRA LIKE '%auto_increment%' OR COLUMN_KEY = 'PRI'), FALSE) AND NOT @@global.sql_generate_invisible_primary_key
		FROM information_schema.COLUMNS JOIN information_schema.TABLES USING (TABLE_SCHEMA, TABLE_NAME) WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND TABLE_TYPE = 'BASE TABLE'`
)

// ownKeyCache has the results of ownKeyQuery from one schema change to the next.
type ownKeyCache struct {
	server *server

	mutex sync.Mutex
	// uncommitted has that schema change until the dictionary is known to show it.
	uncommitted gtid.Set
	tables      map[statement.Name]bool
}

// resetOwnKeys takes the properties after the transactions ids. The cache stays nil in a database that has never had such a key.
func (c *capture) resetOwnKeys(properties txlog.Properties, ids gtid.Set) {
	if properties[ownKeysKey] != "" {
		c.ownKeys.Store(&ownKeyCache{server: c.server, uncommitted: ids, tables: map[statement.Name]bool{}})
	}
}

// annotateOwnKeys takes each schema change, after its repairs have been queued.
func (c *capture) annotateOwnKeys(id gtid.ID, query binlog.Query, changes txlog.Properties) {
	if c.ownKeys.Load() != nil || c.repairCount.Load() > 0 || strings.Contains(query.Text, statement.KeyColumnComment) {
		changes[ownKeysKey] = "true"
	}
	ids := gtid.Set{}
	ids.Add(id)
	c.resetOwnKeys(changes, ids)
}

// getInsertClassifier is session.Driver.GetInsertClassifier.
func (e *Engine) getInsertClassifier() session.InsertClassifier {
	if c := e.capture.Load(); c != nil {
		if cache := c.ownKeys.Load(); cache != nil {
			return cache
		}
	}
	return nil
}

// DrawsOwnKey implements session.InsertClassifier. It is false after a failure to find out.
func (k *ownKeyCache) DrawsOwnKey(text, schema string, mode sqltext.Mode) bool {
	table, isInsert := statement.GetInsertedTable(text, schema, mode)
	if !isInsert {
		return false
	}
	k.mutex.Lock()
	hasOwnKey, isKnown := k.tables[table]
	uncommitted := k.uncommitted
	k.mutex.Unlock()
	if isKnown {
		return hasOwnKey
	}
	ctx, cancel := context.WithTimeout(k.server.lifetime, tableLookupTimeout)
	defer cancel()
	var executed gtid.Set
	var err error
	if uncommitted != nil {
		executed, err = k.server.readExecuted(ctx)
	}
	err = errors.Join(err, k.server.Inspector.QueryRowContext(ctx, ownKeyQuery, statement.KeyColumnComment, table.Schema, table.Object).Scan(&hasOwnKey))
	if err != nil {
		slog.Debug("cannot inspect the table of an insert", "server", k.server.Address, "error", err)
		return false
	}
	if executed.Covers(uncommitted) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if len(k.tables) >= maxOwnKeyCacheSize {
			clear(k.tables)
		}
		// The name must not keep the whole request in memory.
		k.uncommitted, k.tables[statement.Name{Schema: strings.Clone(table.Schema), Object: strings.Clone(table.Object)}] = nil, hasOwnKey
	}
	return hasOwnKey
}
