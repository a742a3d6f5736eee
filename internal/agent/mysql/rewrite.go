package mysql

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	mysqldriver "github.com/go-sql-driver/mysql"

	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// The gate passes each request through rewriteRequest. One that the standbys could not repeat is completed, or refused before it runs.
// What text cannot show, such as dynamic SQL, is left to the capture (annotation.go) and to the comparison (comparison.go).

const (
	// tableLookupTimeout bounds the time for which a rare ALTER TABLE delays the other sessions of its event loop.
	tableLookupTimeout  = 2 * time.Second
	codeLockWaitTimeout = 1205
	// maxNumberedRowCount limits a table without a key that the gate lets a statement number.
	maxNumberedRowCount = 500_000
	// A message of SIGNAL has at most 128 characters.
	keylessRefusal = "replicas would number the rows of a table without a primary key differently; copy them into a new table with the key"
	historyRefusal = "the replicas must keep the same GTIDs; use PURGE BINARY LOGS, and create dumps with --set-gtid-purged=OFF"
)

// rewriteRequest is session.Driver.RewriteRequest.
func (e *Engine) rewriteRequest(request []byte, schema string, mode sqltext.Mode) (rewritten []byte, observer session.ReplyObserver) {
	c := e.capture.Load()
	if c == nil || isSingleDataStatement(request) {
		return nil, observer
	}
	text, isInBody, isFirst := string(request), false, true
	// executedText ends before the body of a stored program.
	executedText := text
	var calls []statement.Name
	hasSchemaChange, isNamed := false, func(word string) bool { return sqltext.ContainsFold(request, word) }
	var edits []statement.Edit
	for tokens := range statement.Split(text, mode) {
		refusal := c.findLoggingRefusal(tokens, schema, mode)
		if refusal == "" && statement.SetsOnlyLogging(tokens) && !strings.Contains(strings.TrimRight(text, "; \n"), ";") {
			// The session has that value already, and the server's record of the assignment would cause a comparison.
			return []byte("DO 0"), session.ReplyObserver{}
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
		hasSchemaChange = hasSchemaChange || statement.MayBuildTable(tokens)
		if !isInBody && (statement.ChangesUnloggedState(tokens) || statement.GetObjectKind(tokens) == "PROCEDURE" && slices.ContainsFunc(procedureWords, isNamed)) {
			observer.ObservePacket = func() { c.properties.requestCount.Add(1) }
		}
		if !isInBody && statement.DefinesProgram(tokens) {
			executedText = text[:tokens[0].Offset]
		} else if !isInBody {
			calls = append(calls, statement.ListCalls(tokens, schema)...)
		}
		if isInBody = isInBody || statement.DefinesProgram(tokens); !isInBody && refusal == "" {
			var added []statement.Edit
			added, refusal = c.rewriteSchemaChange(tokens, schema, isFirst && statement.GetFirstToken(text, mode) == tokens[0])
			edits = append(edits, added...)
		}
		if isFirst = false; refusal != "" {
			return encodeRefusal(refusal), session.ReplyObserver{}
		}
	}
	var effects statement.Effects
	if hasSchemaChange || len(calls) > 0 || isNamed(statement.PrecisionName) || isNamed("execute") {
		effects = c.addCalledEffects(statement.FindEffects(executedText, mode), calls)
	}
	if refusal := c.findPrecisionRefusal(effects); refusal != "" {
		return encodeRefusal(refusal), session.ReplyObserver{}
	}
	if isInBody { // The request may also call what it defines.
		effects = c.addCalledEffects(statement.FindEffects(text, mode), calls)
	}
	if effects.RunsDynamicSQL || effects.SetsPrecision {
		observer.CheckAssignment = func(name string) string { return c.checkAssignment(name, effects.RunsDynamicSQL) }
	}
	if len(edits) > 0 {
		rewritten = []byte(statement.ApplyEdits(text, edits...))
	}
	return rewritten, observer
}

func encodeRefusal(refusal string) []byte {
	return fmt.Appendf(nil, "SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = %d, MESSAGE_TEXT = 'siteshift: %s'", mysqlwire.CodeNotSupported, strings.ReplaceAll(refusal, "'", "''"))
}

// addCalledEffects returns effects with those of the procedures calls.
func (c *capture) addCalledEffects(effects statement.Effects, calls []statement.Name) statement.Effects {
	for _, procedure := range calls {
		properties, name := c.log.GetProperties(), procedure.String()
		effects.RunsDynamicSQL = effects.RunsDynamicSQL || properties[dynamicPrefix+name] != ""
		effects.SetsPrecision = effects.SetsPrecision || properties[precisionPrefix+name] != ""
		effects.OpensTables = effects.OpensTables || properties[precisionPrefix+name] != precisionOnly
	}
	return effects
}

// checkAssignment takes a variable that a request has set, even if it has set it back. What dynamic SQL has written under
// that value is not confirmed.
func (c *capture) checkAssignment(name string, isDynamic bool) (refusal string) {
	switch {
	case name == statement.PrecisionName && c.mayHaveDivision():
		c.divisions.needsRepair.Store(true)
		c.properties.requestCount.Add(1)
		refusal = precisionRefusal
	default:
		refusal = session.GetRefusal(name)
	}
	if !isDynamic || refusal == "" {
		return ""
	}
	return "dynamic SQL has set " + name + ", so the request's writes are not confirmed: " + refusal
}

// isSingleDataStatement spares most requests a copy and a scan.
func isSingleDataStatement(request []byte) bool {
	const headSize = len("REPLACE ")
	head := request[:min(len(request), headSize)]
	return statement.IsDataKeyword(statement.GetFirstToken(string(head), sqltext.Mode{})) && bytes.IndexByte(request[:len(request)-1], ';') < 0 &&
		(!bytes.Contains(request, []byte("/*+")) || !sqltext.ContainsFold(request, statement.PrecisionName))
}

func (c *capture) findLoggingRefusal(tokens sqltext.Statement, schema string, mode sqltext.Mode) string {
	if name := statement.FindLoggingChange(tokens, mode); name != "" {
		return session.GetRefusal(name)
	}
	if statement.ChangesGTIDHistory(tokens) {
		return historyRefusal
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
	isPermanent := true
	if table, isAlter := statement.GetAlteredTable(tokens, schema); isAlter && (isNumbering || hasOtherEngine) {
		found, err := c.server.describeTable(table, numbering)
		if err != nil {
			slog.Debug("cannot inspect the table of a schema change", "server", c.server.Address, "error", err)
		}
		if isPermanent = found.isPermanent; found.hasUnorderedRows && !found.isRewritable {
			return nil, keylessRefusal
		}
		if found.hasUnorderedRows {
			edits = append(edits, numbering.AddComment(rewriteComment))
		}
		if isFirst && found.counter != "" {
			edits = append(edits, numbering.SetCounter(found.counter))
		}
	}
	if isNumbering {
		edits = append(edits, numbering.RequireOrder()...)
	}
	if hasOtherEngine && isPermanent {
		// The server treats an unknown engine as a disabled one: it refuses it, or substitutes InnoDB, as sql_mode says.
		name := statement.QuoteName(strings.Trim(engine.Text, "`'\"") + " (disabled by siteshift; use InnoDB)")
		edits = append(edits, statement.Edit{Offset: engine.Offset, Size: len(engine.Text), Text: name})
	}
	slices.SortStableFunc(edits, func(a, b statement.Edit) int { return a.Offset - b.Offset })
	return edits, ""
}

// tableDescription is the zero value for a temporary table.
type tableDescription struct {
	isPermanent bool
	// hasUnorderedRows is set if the statement numbers rows that no key orders, and isRewritable if rewriteRows can give the standbys those numbers.
	hasUnorderedRows, isRewritable bool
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
		// Under LOCK TABLES, the session would see the numbers before the repair.
		if failure, isAnswer := errors.AsType[*mysqldriver.MySQLError](err); isAnswer && failure.Number == codeLockWaitTimeout {
			found.hasUnorderedRows = true
		}
	}
	if err == nil && found.hasUnorderedRows && numbering.IsUnique {
		// The statistics of the size can be 10 s old, and the count is current.
		query := fmt.Sprintf("SELECT %s AND NOT EXISTS (SELECT 1 FROM (SELECT 1 FROM %s LIMIT %d, 1) excess)", rewritableCondition, table, maxNumberedRowCount)
		err = s.admin.QueryRowContext(ctx, query, table.Schema, table.Object, maxRewrittenTableSize/2, table.Schema, table.Object).Scan(&found.isRewritable)
	}
	if err != nil || !numberedColumn.Valid || !slices.Contains(numbering.CounterColumns, strings.ToLower(numberedColumn.String)) {
		return found, err
	}
	counters, err := readCounters(ctx, s.admin, []string{table.String()})
	found.counter = counters[table.String()]
	return found, err
}
