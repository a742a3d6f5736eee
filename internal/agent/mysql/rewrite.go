package mysql

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// The gate passes each request through rewriteRequest. One that the standbys could not repeat is completed, or refused before it runs.
// What text cannot show, such as dynamic SQL, is left to the capture (annotation.go) and to the comparison (comparison.go).

const (
	// tableLookupTimeout bounds the time for which a rare ALTER TABLE delays the other sessions of its event loop.
	tableLookupTimeout = 2 * time.Second
	// A message of SIGNAL has at most 128 characters.
	keylessRefusal = "replicas would number the rows of a table without a primary key differently; copy them into a new table with the key"
)

// rewriteRequest is session.Driver.RewriteRequest.
func (e *Engine) rewriteRequest(request []byte, schema string, mode sqltext.Mode) (rewritten []byte, observeReply func()) {
	c := e.capture.Load()
	if c == nil || isSingleDataStatement(request) {
		return nil, nil
	}
	text, isInBody, isFirst := string(request), false, true
	var edits []statement.Edit
	for tokens := range statement.Split(text, mode) {
		refusal := c.findLoggingRefusal(tokens, schema, mode)
		if refusal == "" && statement.SetsOnlyLogging(tokens) && !strings.Contains(strings.TrimRight(text, "; \n"), ";") {
			// The session has that value already, and the server's record of the assignment would cause a comparison.
			return []byte("DO 0"), nil
		}
		if tokens.HasPrefix("USE") {
			schema = tokens.Get(1).GetName()
		}
		if !c.server.HasOwnListeners && statement.SetsOtherEngine(tokens) {
			refusal = "only InnoDB tables are replicated; leave default_storage_engine = InnoDB"
		}
		if statement.RollsBackToSavepoint(tokens) {
			c.watchSavepoints()
		}
		if !isInBody && statement.ChangesUnloggedState(tokens) {
			observeReply = func() { c.properties.requestCount.Add(1) }
		}
		if isInBody = isInBody || statement.DefinesProgram(tokens); !isInBody && refusal == "" {
			var added []statement.Edit
			added, refusal = c.rewriteSchemaChange(tokens, schema, isFirst && statement.GetFirstToken(text, mode) == tokens[0])
			edits = append(edits, added...)
		}
		if isFirst = false; refusal != "" {
			return fmt.Appendf(nil, "SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = %d, MESSAGE_TEXT = 'siteshift: %s'", mysqlwire.CodeNotSupported, refusal), nil
		}
	}
	if len(edits) > 0 {
		rewritten = []byte(statement.ApplyEdits(text, edits...))
	}
	return rewritten, observeReply
}

// isSingleDataStatement spares most requests a copy and a scan.
func isSingleDataStatement(request []byte) bool {
	const headSize = len("REPLACE ")
	head := request[:min(len(request), headSize)]
	return statement.IsDataKeyword(statement.GetFirstToken(string(head), sqltext.Mode{})) && bytes.IndexByte(request[:len(request)-1], ';') < 0
}

func (c *capture) findLoggingRefusal(tokens sqltext.Statement, schema string, mode sqltext.Mode) string {
	if name := statement.FindLoggingChange(tokens, mode); name != "" {
		return session.GetRefusal(name)
	}
	for _, procedure := range statement.ListCalls(tokens, schema) {
		if name := c.log.GetProperties()[procedurePrefix+procedure.String()]; name != "" {
			return "the procedure, or one that it calls, changes " + name + ", so the replicas would differ; remove that statement"
		}
	}
	return ""
}

// rewriteSchemaChange returns edits in ascending order. isFirst says that the request has no earlier statement, which could change the table.
func (c *capture) rewriteSchemaChange(tokens sqltext.Statement, schema string, isFirst bool) (edits []statement.Edit, refusal string) {
	numbering, isNumbering := statement.FindNumbering(tokens, schema)
	engine, hasOtherEngine := statement.FindOtherEngine(tokens)
	// An adopted server accepts such a table, as it did before. ConvertTables then changes it.
	hasOtherEngine = hasOtherEngine && !c.server.HasOwnListeners
	// A standby would scan a table without a key for each row event. The server's own setting also applies to temporary tables.
	if edit, isNeeded := statement.AddInvisibleKey(tokens); isNeeded {
		edits = append(edits, edit)
	}
	isPermanent := true
	if table, isAlter := statement.GetAlteredTable(tokens, schema); isAlter && (isNumbering || hasOtherEngine) {
		found, err := c.server.describeTable(table, numbering)
		if err != nil {
			slog.Debug("cannot inspect the table of a schema change", "server", c.server.Address, "error", err)
		}
		if isPermanent = found.isPermanent; found.hasUnorderedRows {
			return nil, keylessRefusal
		}
		if isFirst && found.counter != "" {
			edits = append(edits, numbering.SetCounter(found.counter))
		}
	}
	if hasOtherEngine && isPermanent {
		// The server treats an unknown engine as a disabled one: it refuses it, or substitutes InnoDB, as sql_mode says.
		name := statement.QuoteName(strings.Trim(engine.Text, "`'\"") + " (disabled by siteshift; use InnoDB)")
		edits = append(edits, statement.Edit{Offset: engine.Offset, Size: len(engine.Text), Text: name})
	}
	return edits, ""
}

// tableDescription is the zero value for a temporary table.
type tableDescription struct {
	isPermanent bool
	// hasUnorderedRows is set if the statement numbers rows that no key orders.
	hasUnorderedRows bool
	// counter is set if the statement numbers rows from that of another column.
	counter string
}

func (s *server) describeTable(table statement.Name, numbering statement.Numbering) (found tableDescription, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, tableLookupTimeout)
	defer cancel()
	var hasKey bool
	var numberedColumn sql.NullString
	err = s.admin.QueryRowContext(ctx, `SELECT COUNT(*) > 0, COALESCE(MAX(COLUMN_KEY = 'PRI'), FALSE), MAX(IF(EXTRA LIKE '%auto_increment%', COLUMN_NAME, NULL))
		FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND TABLE_NAME = ?`, table.Schema, table.Object).Scan(&found.isPermanent, &hasKey, &numberedColumn)
	if err != nil || !found.isPermanent || numbering.Column == "" || numberedColumn.Valid && strings.EqualFold(numberedColumn.String, numbering.OldColumn) {
		return found, err
	}
	if !hasKey {
		condition := "TRUE"
		if numbering.OldColumn != "" {
			condition = "COALESCE(" + statement.QuoteName(numbering.OldColumn) + ", 0) = 0"
		}
		err = s.admin.QueryRowContext(ctx, fmt.Sprintf("SELECT COUNT(*) > 1 FROM (SELECT 1 FROM %s WHERE %s LIMIT 2) numbered", table, condition)).Scan(&found.hasUnorderedRows)
	}
	if err != nil || !numberedColumn.Valid || !slices.Contains(numbering.CounterColumns, strings.ToLower(numberedColumn.String)) {
		return found, err
	}
	counters, err := readCounters(ctx, s.admin, []string{table.String()})
	found.counter = counters[table.String()]
	return found, err
}

// readProcedures finds those that change sql_log_bin or binlog_format, and their callers. Those of the schema sys write no user's table.
func (c *capture) readProcedures(ctx context.Context, previous, changes txlog.Properties) error {
	const filter = ` FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA <> 'sys' AND ROUTINE_TYPE = 'PROCEDURE'
		AND LOCATE('sql_log_bin', LOWER(ROUTINE_DEFINITION)) + LOCATE('binlog_format', LOWER(ROUTINE_DEFINITION))
		+ LOCATE('call', LOWER(ROUTINE_DEFINITION)) + LOCATE('rollback', LOWER(ROUTINE_DEFINITION)) > 0`
	selection := "SELECT " + qualifyColumns("ROUTINE_SCHEMA", "LOWER(ROUTINE_NAME)")
	bodies, err := readPairs(ctx, c.server.admin, selection+", CONCAT(SQL_MODE, ' ', ROUTINE_DEFINITION)"+filter)
	if err != nil {
		return err
	}
	variables, callers := map[string]string{}, map[string][]string{}
	c.properties.hasSavepointBodies = false
	for procedure, text := range bodies {
		sqlMode, body, _ := strings.Cut(text, " ")
		mode := sqltext.ParseMode(sqlMode)
		for tokens := range statement.Split(body, mode) {
			if name := statement.FindLoggingChange(tokens, mode); name != "" {
				variables[procedure] = name
			}
			for _, called := range statement.ListCalls(tokens, statement.ParseName(procedure).Schema) {
				callers[called.String()] = append(callers[called.String()], procedure)
			}
			c.properties.hasSavepointBodies = c.properties.hasSavepointBodies || statement.RollsBackToSavepoint(tokens)
		}
	}
	for pending := slices.Sorted(maps.Keys(variables)); len(pending) > 0; pending = pending[1:] {
		for _, caller := range callers[pending[0]] {
			if variables[caller] == "" {
				variables[caller], pending = variables[pending[0]], append(pending, caller)
			}
		}
	}
	replacePrefix(changes, previous, procedurePrefix, variables)
	return nil
}
