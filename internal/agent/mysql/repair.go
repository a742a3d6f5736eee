package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/platform/clock"
)

// A schema change keeps its table locked until the capture acknowledges it. The capture can request that lock first, and so repair
// the table before any client uses it, however the statement has reached the server.

// maxRewrittenTableSize bounds the transaction of rewriteRows, for which all other commits wait.
const maxRewrittenTableSize = 64 << 20

// rewriteComment marks a numbering that the gate has allowed since rewriteRows follows. That then ignores the table's size, whose statistics lag.
const rewriteComment = " /* siteshift: the replicas get these numbers as rows */ "

// rewritableCondition takes a table's schema and name, its maximum size, and the first two again.
const rewritableCondition = `NOT EXISTS (SELECT 1 FROM information_schema.TRIGGERS WHERE EVENT_OBJECT_SCHEMA = ? AND EVENT_OBJECT_TABLE = ? AND EVENT_MANIPULATION <> 'UPDATE')
	AND (SELECT DATA_LENGTH <= ? AND ENGINE = 'InnoDB' FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?)`

// innoDBRefusalCodes are the errors that a definition causes in a temporary table and a permanent one alike: an AUTO_INCREMENT
// column that begins no key, too many columns, too large a row, and a reserved name.
var innoDBRefusalCodes = []uint16{1075, 1117, 1118, 1166}

// scratchSession is a connection of the agent whose variables, locks and temporary tables end with it.
type scratchSession struct {
	*sql.Conn
	server *server
}

// openScratchSession takes an open connection of the pool, which may then open another, since a repair can take any time.
func (s *server) openScratchSession(ctx context.Context) (scratchSession, error) {
	s.addScratchCount(1)
	connection, err := s.admin.Conn(ctx)
	if err != nil {
		s.addScratchCount(-1)
	}
	return scratchSession{connection, s}, err
}

func (s *server) addScratchCount(difference int) {
	s.scratchMutex.Lock()
	defer s.scratchMutex.Unlock()
	s.scratchCount += difference
	s.admin.SetMaxOpenConns(adminConnectionCount + s.scratchCount)
}

func (s scratchSession) discard() {
	_ = s.Raw(func(any) error { return driver.ErrBadConn })
	s.server.addScratchCount(-1)
}

func (s scratchSession) runStatements(ctx context.Context, statements ...string) error {
	for _, text := range statements {
		if _, err := s.ExecContext(ctx, text); err != nil {
			return fmt.Errorf("%.40s: %w", text, err)
		}
	}
	return nil
}

// lockTable precedes a tableRepair.
func (s scratchSession) lockTable(ctx context.Context, table statement.Name) error {
	return s.runStatements(ctx, "SET autocommit = 0, foreign_key_checks = 0", "LOCK TABLES "+table.String()+" WRITE")
}

type tableRepair func(context.Context, scratchSession, statement.Name) error

func hasTableLock(ctx context.Context, pool *sql.DB, connectionID uint32, table statement.Name, condition string) (isFound bool, err error) {
	err = pool.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM performance_schema.metadata_locks JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID "+
		"WHERE PROCESSLIST_ID = ? AND OBJECT_TYPE = 'TABLE' AND OBJECT_SCHEMA = ? AND OBJECT_NAME = ? AND "+condition+")", connectionID, table.Schema, table.Object).Scan(&isFound)
	return isFound, err
}

// isSkippedCreation reports whether the statement is a CREATE TABLE IF NOT EXISTS for an InnoDB table that exists, which the server
// logs too. Other sessions may be using that table. A new one is not visible before its acknowledgement.
func (c *capture) isSkippedCreation(pool *sql.DB, query binlog.Query, tokens sqltext.Statement) bool {
	if !tokens.HasPrefix("CREATE", "TABLE", "IF") {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
	defer cancel()
	table, _ := statement.GetBuiltTable(tokens, query.Schema)
	var exists bool
	err := pool.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND ENGINE = 'InnoDB')",
		table.Schema, table.Object).Scan(&exists)
	return err != nil || exists
}

// queueRepair reports whether repair will have table next. It does nothing unless the session of query still locks that.
func (c *capture) queueRepair(pool *sql.DB, query binlog.Query, table statement.Name, repair tableRepair) (isQueued bool) {
	ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
	defer cancel()
	reportFailure := func(err error) {
		if err != nil && c.ctx.Err() == nil {
			slog.Warn("cannot repair a table after a schema change", "server", c.server.Address, "table", table, "error", err)
		}
	}
	// The Performance Schema shows the type of a lock from before its upgrade.
	isLocked, err := hasTableLock(ctx, pool, query.ConnectionID, table, "LOCK_TYPE IN ('SHARED', 'SHARED_UPGRADABLE', 'SHARED_NO_READ_WRITE', 'EXCLUSIVE') AND LOCK_STATUS = 'GRANTED'")
	if !isLocked {
		reportFailure(err)
		return false
	}
	scratch, err := c.server.openScratchSession(ctx)
	if err != nil {
		reportFailure(err)
		return false
	}
	var ownID uint32
	if err := scratch.QueryRowContext(ctx, "SELECT CONNECTION_ID()").Scan(&ownID); err != nil {
		scratch.discard()
		reportFailure(err)
		return false
	}
	repairing, cancelRepair := context.WithCancel(c.ctx)
	c.repairCount.Add(1)
	c.tasks.Go(func() {
		defer c.repairCount.Add(-1)
		defer cancelRepair()
		defer scratch.discard()
		err := scratch.runStatements(repairing, "SET lock_wait_timeout = 31536000")
		if err == nil {
			err = scratch.lockTable(repairing, table)
		}
		if err == nil {
			err = repair(repairing, scratch, table)
		}
		reportFailure(err)
	})
	for err == nil && !isQueued && repairing.Err() == nil {
		if isQueued, err = hasTableLock(ctx, pool, ownID, table, "LOCK_STATUS = 'PENDING'"); err == nil && !isQueued {
			err = clock.Sleep(ctx, time.Millisecond)
		}
	}
	if !isQueued {
		cancelRepair()
		reportFailure(err)
	}
	return isQueued
}

// reopenTable discards the instances of table that a session has opened under its own variables.
func reopenTable(ctx context.Context, scratch scratchSession, table statement.Name) error {
	return scratch.runStatements(ctx, "FLUSH NO_WRITE_TO_BINLOG TABLES "+table.String())
}

// rewriteRows deletes all rows and inserts them again in one transaction, which gives each standby the primary's numbers.
// It leaves a large table, or one with a trigger, to the comparison.
func rewriteRows(ctx context.Context, scratch scratchSession, table statement.Name, query binlog.Query) error {
	maxSize := int64(maxRewrittenTableSize)
	if strings.Contains(query.Text, rewriteComment) {
		maxSize = math.MaxInt64
	}
	var columns sql.NullString
	if err := scratch.runStatements(ctx, "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES', time_zone = '+00:00', sql_safe_updates = 0, "+
		"sql_require_primary_key = 0, sql_generate_invisible_primary_key = 0, innodb_strict_mode = 0, group_concat_max_len = 1 << 20"); err != nil {
		return err
	}
	err := scratch.QueryRowContext(ctx, "SELECT GROUP_CONCAT("+quoteColumn("COLUMN_NAME")+` ORDER BY ORDINAL_POSITION) FROM information_schema.COLUMNS
		WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ? AND GENERATION_EXPRESSION = '' AND `+rewritableCondition,
		table.Schema, table.Object, table.Schema, table.Object, maxSize, table.Schema, table.Object).Scan(&columns)
	if err != nil || !columns.Valid {
		return errors.Join(err, errors.New("it has a trigger or over 64 MiB of rows, so it is only compared"))
	}
	saved := statement.Name{Schema: table.Schema, Object: "siteshift_rows"}
	if err := scratch.runStatements(ctx, fmt.Sprintf("CREATE TEMPORARY TABLE %s ENGINE = InnoDB SELECT %s FROM %s", saved, columns.String, table)); err != nil {
		return err
	}
	deletion, err := scratch.ExecContext(ctx, "DELETE FROM "+table.String())
	if err != nil {
		return err
	}
	insertion, err := scratch.ExecContext(ctx, fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s", table, columns.String, saved))
	if err != nil {
		return err
	}
	deletedCount, _ := deletion.RowsAffected() // The driver never fails.
	if insertedCount, _ := insertion.RowsAffected(); insertedCount != deletedCount {
		return fmt.Errorf("%d rows were inserted, expected %d", insertedCount, deletedCount)
	}
	return scratch.runStatements(ctx, "COMMIT")
}

// hasUnorderedNumbers reports whether a statement needs rewriteRows. Without a key, each replica has the rows in its own order.
func (c *capture) hasUnorderedNumbers(pool *sql.DB, numbering statement.Numbering) bool {
	return !numbering.IsOrdered() || c.hadNoKey(pool, numbering.Table)
}

// hadNoKey takes the table of a schema change that waits for its acknowledgement. The dictionary still shows its old definition.
func (c *capture) hadNoKey(pool *sql.DB, table statement.Name) (hadNoKey bool) {
	ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
	defer cancel()
	err := pool.QueryRowContext(ctx, "SELECT COALESCE(MAX(COLUMN_KEY = 'PRI') = 0, FALSE) FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?",
		table.Schema, table.Object).Scan(&hadNoKey)
	return err == nil && hadNoKey
}

// undoCreation takes a statement that may have created a table with another engine. If InnoDB refuses that table, no standby can have
// it: the session is closed before its reply, and the table dropped. The result is the statement to log instead, or "".
func (c *capture) undoCreation(pool *sql.DB, query binlog.Query, tokens sqltext.Statement) string {
	table, _ := statement.GetBuiltTable(tokens, query.Schema)
	refusal := c.tryInnoDB(query, tokens)
	if refusal == nil || !c.queueRepair(pool, query, table, dropEmptyTable) {
		return ""
	}
	slog.Warn("closing a session and dropping its new table, which cannot be replicated; change the definition so that InnoDB accepts it",
		"server", c.server.Address, "table", table, "reason", refusal)
	if err := c.server.killThread(c.ctx, fmt.Sprint(query.ConnectionID)); err != nil {
		slog.Warn("cannot close a session", "server", c.server.Address, "error", err)
	}
	return "DROP TABLE IF EXISTS " + table.String()
}

// tryInnoDB returns nil unless InnoDB certainly refuses the table that the statement creates.
func (c *capture) tryInnoDB(query binlog.Query, tokens sqltext.Statement) (refusal error) {
	trial := statement.BuildTrial(query.Text, tokens, query.Schema)
	if trial == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
	defer cancel()
	scratch, err := c.server.openScratchSession(ctx)
	if err != nil {
		return nil
	}
	defer scratch.discard()
	var modes []string
	if query.Mode.ANSIQuotes {
		modes = append(modes, "ANSI_QUOTES")
	}
	if query.Mode.NoBackslashEscapes {
		modes = append(modes, "NO_BACKSLASH_ESCAPES")
	}
	err = scratch.runStatements(ctx, "SET innodb_strict_mode = 0, sql_generate_invisible_primary_key = 0, default_tmp_storage_engine = InnoDB, sql_mode = '"+strings.Join(modes, ",")+"'", trial)
	if failure, isAnswer := errors.AsType[*mysqldriver.MySQLError](err); isAnswer && slices.Contains(innoDBRefusalCodes, failure.Number) {
		return failure
	}
	return nil
}

func dropEmptyTable(ctx context.Context, scratch scratchSession, table statement.Name) error {
	var isKept bool
	err := scratch.QueryRowContext(ctx, "SELECT ENGINE = 'InnoDB' OR EXISTS (SELECT 1 FROM "+table.String()+") FROM information_schema.TABLES WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?",
		table.Schema, table.Object).Scan(&isKept)
	if err != nil || isKept {
		return errors.Join(err, errors.New("it is kept, since it may have rows"))
	}
	return scratch.runStatements(ctx, "DROP TABLE IF EXISTS "+table.String())
}
