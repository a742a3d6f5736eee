package mysql

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/digest"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// After a statement that a standby may not have repeated exactly, the log has a pending comparison, and the primary cannot be sealed.
// If a standby differs, the primary logs a transaction that only it can execute, so every other replica is copied.

const (
	// The primary runs copyRequestStatement, and the log has copyDemandStatement for it. A failing applier causes a copy (applier.go).
	copyDemandStatement  = "SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'siteshift: the primary has data that its binary log lacks, so this replica needs a copy'"
	copyRequestStatement = "FLUSH ENGINE LOGS /* siteshift: each other replica needs a copy */"
	// unloggedCondition selects from performance_schema.variables_by_thread.
	unloggedCondition = "(VARIABLE_NAME = 'sql_log_bin' AND VARIABLE_VALUE = 'OFF' OR VARIABLE_NAME = 'binlog_format' AND VARIABLE_VALUE <> 'ROW')"
	// conversionDuration is the time after a statement with another storage engine in which ConvertTables looks for its table.
	conversionDuration = 10 * time.Second
)

var comparisonCheck = check{
	name: "mysql_comparison", problem: "a statement may have had another result on the standbys, and the agent has not yet compared",
	remedy: "wait for that comparison; if it recurs, find the client that sets sql_log_bin or binlog_format",
}

func newComparisonID() string { return rand.Text() }

func (e *Engine) getReplicaName() string { return e.Agent.Name + ":" + e.Replica.DataDirectory }

// describeComparisons returns "" if none is pending.
func (c *capture) describeComparisons() string {
	pending := selectPrefix(c.log.GetProperties(), comparisonPrefix)
	if pending[""] != "" {
		return "all tables"
	}
	tables := slices.Sorted(maps.Keys(pending))
	return strings.Join(tables[:min(len(tables), maxNamedObjectCount)], ", ")
}

// moveComparisons makes the pending comparison of a table follow its renaming, and end with the table.
func (c *capture) moveComparisons(tokens sqltext.Statement, schema string, changes txlog.Properties) {
	removeComparison := func(table statement.Name) string {
		key := comparisonPrefix + table.String()
		id, isChanged := changes[key]
		if !isChanged {
			id = c.log.GetProperties()[key]
		}
		if id != "" {
			changes[key] = ""
		}
		return id
	}
	for _, renaming := range statement.ListRenamings(tokens, schema) {
		if id := removeComparison(renaming.Old); id != "" {
			changes[comparisonPrefix+renaming.New.String()] = id
		}
	}
	for _, table := range statement.ListDroppedTables(tokens, schema) {
		removeComparison(table)
	}
}

// CheckComparisons reads the primary's properties, and returns an error while a comparison is pending, unless that is waived.
func (e *Engine) CheckComparisons(ctx context.Context) error { return e.checkComparisons(ctx, false) }

func (e *Engine) checkComparisons(ctx context.Context, isComplete bool) error {
	c := e.capture.Load()
	if c == nil {
		return errNotPrimary
	}
	if _, err := c.updateProperties(ctx, isComplete); err != nil {
		return fmt.Errorf("read the server's unlogged state: %w", err)
	}
	if finding := e.newFinding(comparisonCheck, c.describeComparisons()); finding.Blocking {
		return errors.New(finding.String())
	}
	return nil
}

// RunComparisons completes the pending ones, with the standbys of findStandbys.
func (e *Engine) RunComparisons(ctx context.Context, findStandbys func(context.Context) engine.StandbyDialers) error {
	c := e.capture.Load()
	if c == nil || c.describeComparisons() == "" {
		return nil
	}
	previous, changes := c.log.GetProperties(), txlog.Properties{}
	if c.repairCount.Load() > 0 { // It has begun before its comparison was requested.
		return nil
	}
	tables, err := c.listComparedTables(ctx, selectPrefix(previous, comparisonPrefix))
	if err != nil {
		return err
	}
	standbys := findStandbys(ctx)
	if len(standbys) == 0 {
		return errors.New("no standby is streaming")
	}
	result, err := e.compareTables(ctx, c.server, standbys, tables, func(api.Verification) {})
	switch {
	case len(result.Differences) > 0:
		difference := result.Differences[0]
		slog.Error("a standby differs from the primary, so every standby will be copied", "resource", e.Resource.Name,
			"replica", difference.Replica, "schema", difference.Database, "table", difference.Table, "detail", difference.Detail)
		err = c.server.runStatements(ctx, copyRequestStatement)
	case err == nil && len(result.Skipped) > 0:
		err = fmt.Errorf("%s.%s: %s", result.Skipped[0].Database, result.Skipped[0].Table, result.Skipped[0].Detail)
	}
	if err != nil {
		return err
	}
	replacePrefix(changes, previous, comparisonPrefix, nil)
	_, _, err = c.saveProperties(previous, changes, false)
	return err
}

func (c *capture) listComparedTables(ctx context.Context, pending map[string]string) (tables []digest.Table, err error) {
	if tables, err = digest.ListTables(ctx, c.server.admin); err != nil {
		return nil, err
	}
	if pending[""] != "" {
		return append(tables, digest.ListCatalogs()...), c.server.endUnloggedSessions(ctx)
	}
	var selected []digest.Table
	for name := range pending {
		expected := statement.ParseName(name)
		index := slices.IndexFunc(tables, func(table digest.Table) bool {
			return strings.EqualFold(table.Schema, expected.Schema) && strings.EqualFold(table.Name, expected.Object)
		})
		if index < 0 { // Its schema has been dropped, or its statement has not committed yet.
			return tables, nil
		}
		selected = append(selected, tables[index])
	}
	return selected, nil
}

// listUnloggedSessions maps the id of each session that does not log rows to "1" if it runs a procedure of the schema sys, which sets it back.
func (s *server) listUnloggedSessions(ctx context.Context) (map[string]string, error) {
	return readPairs(ctx, s.admin, `SELECT t.PROCESSLIST_ID, EXISTS (SELECT 1 FROM performance_schema.events_statements_current s WHERE s.THREAD_ID = t.THREAD_ID AND OBJECT_SCHEMA = 'sys')
		FROM performance_schema.threads t STRAIGHT_JOIN performance_schema.variables_by_thread v USING (THREAD_ID)
		WHERE t.NAME IN ('thread/sql/one_connection', 'thread/sql/event_worker') AND `+unloggedCondition)
}

// endUnloggedSessions returns an error while a session can still write without row events.
func (s *server) endUnloggedSessions(ctx context.Context) error {
	sessions, err := s.listUnloggedSessions(ctx)
	for id, isTemporary := range sessions {
		if isTemporary != "1" {
			slog.Warn("closing a session that has changed sql_log_bin or binlog_format", "server", s.Address, "connection_id", id)
			err = errors.Join(err, s.killThread(ctx, id))
		}
		err = errors.Join(err, fmt.Errorf("connection %s has changed sql_log_bin or binlog_format", id))
	}
	return err
}

// convertTable ignores the options that InnoDB lacks, such as ROW_FORMAT = FIXED, as the standbys do.
func (s *server) convertTable(ctx context.Context, table string) error {
	scratch, err := s.openScratchSession(ctx)
	if err != nil {
		return err
	}
	defer scratch.discard()
	return scratch.runStatements(ctx, "SET innodb_strict_mode = 0", "ALTER TABLE "+table+" ENGINE = InnoDB")
}

// ConvertTables makes each table InnoDB that has bypassed the gate with another engine. It is InnoDB on the standbys already.
func (e *Engine) ConvertTables(ctx context.Context) error {
	c := e.capture.Load()
	if c == nil || time.Since(time.Unix(0, c.conversionRequestedAt.Load())) > conversionDuration {
		return nil
	}
	tables, err := readPairs(ctx, c.server.admin, "SELECT "+qualifyColumns("TABLE_SCHEMA", "TABLE_NAME")+", ENGINE"+userTablesSource+"ENGINE <> 'InnoDB'")
	for table, name := range tables {
		slog.Warn("converting a table to InnoDB", "resource", e.Resource.Name, "table", table, "engine", name)
		err = errors.Join(err, c.server.convertTable(ctx, table))
	}
	if err != nil {
		c.conversionRequestedAt.Store(time.Now().UnixNano())
	}
	return err
}
