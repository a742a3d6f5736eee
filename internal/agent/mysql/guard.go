package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"
)

// guardedNames are the required settings that SET GLOBAL can change, and that the equality of the replicas depends on. A server that has
// crashed without the two flushes can lack rows whose GTIDs its binary log has.
var guardedNames = []string{"binlog_format", "innodb_flush_log_at_trx_commit", "sync_binlog"}

// guardQuery returns the names of those that have another value, separated by spaces.
var guardQuery = func() string {
	var expressions []string
	for name, value := range selectRequired(guardedNames) {
		expressions = append(expressions, fmt.Sprintf("IF(@@global.%[1]s = '%[2]s', NULL, '%[1]s')", name, value))
	}
	return "SELECT CONCAT_WS(' ', " + strings.Join(expressions, ", ") + ")"
}()

// guardSettings sets the guarded settings back, and then makes durable what the server has written meanwhile. The capture calls
// it before it publishes a transaction. A crashed server therefore has all of the log, and rewindBinlog removes the rest.
func (c *capture) guardSettings(ctx context.Context, pool *sql.DB) error {
	c.guardMutex.Lock()
	defer c.guardMutex.Unlock()
	var changedNames string
	if err := pool.QueryRowContext(ctx, guardQuery).Scan(&changedNames); err != nil || changedNames == "" && !c.needsFlush {
		return err
	}
	c.needsFlush = true
	slog.Warn("setting back what a client has changed", "server", c.server.Address, "settings", changedNames)
	if err := errors.Join(c.server.setGlobals(ctx, selectRequired(strings.Fields(changedNames))), c.server.runStatements(ctx, "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS")); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.file.Sync()
	c.needsFlush = err != nil
	return err
}

// EnforceSettings implements engine.Adopter, for a primary without writes.
func (e *Engine) EnforceSettings(ctx context.Context, _ bool) error {
	c := e.capture.Load()
	if c == nil {
		return nil
	}
	var changedNames string
	if err := c.server.admin.QueryRowContext(ctx, guardQuery).Scan(&changedNames); err != nil || changedNames == "" {
		return err
	}
	return c.guardSettings(ctx, c.server.admin)
}
