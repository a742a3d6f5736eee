package mysql

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// A standby executes a schema change again, with only the state that the binary log has. While the statement waits for its acknowledgement,
// its session is unchanged, so the capture reads the rest there and logs it in the same entry. environment.go applies it.

// annotationTimeout bounds a query of the capture. An account statement keeps the server's privilege cache locked until it is
// acknowledged, and the tables of variables need that lock.
const annotationTimeout = 2 * time.Second

var (
	// replayedSessionNames and replayedGlobalNames are the variables that can change the result of a statement, and that its event lacks.
	replayedSessionNames = []string{
		"block_encryption_mode", "default_week_format", "div_precision_increment", "innodb_ft_enable_stopword", "innodb_ft_user_stopword_table",
		"max_points_in_geometry", "old_alter_table",
	}
	replayedGlobalNames = []string{
		"authentication_policy", "automatic_sp_privileges", "innodb_default_row_format", "innodb_file_per_table", "innodb_ft_server_stopword_table",
		"log_bin_trust_function_creators", "mandatory_roles", "partial_revokes", "password_history", "password_reuse_interval", "regexp_stack_limit", "regexp_time_limit",
	}
	// transactionKeywords begin the statements that a transaction of row events can have.
	transactionKeywords = []string{"COMMIT", "ROLLBACK", "SAVEPOINT", "XA"}
)

// annotation is the payload of a marker that precedes a transaction in its entry.
type annotation struct {
	txlog.PropertyChange
	// Variables are those with which the statement has run.
	Variables map[string]string `json:"variables,omitempty"`
	// Plugins has the entries of readPlugins.
	Plugins txlog.Properties `json:"plugins,omitempty"`
	// CopySource names the only replica that may execute the transaction. Each other one needs a copy that includes it.
	CopySource string `json:"copy_source,omitempty"`
}

// annotateTransaction takes the first event of a transaction after its GTID and BEGIN. It appends any marker, and returns the event to log.
func (c *capture) annotateTransaction(pool *sql.DB, event binlog.Event) (binlog.Event, error) {
	query, isQuery := event.DecodeQuery()
	if !isQuery {
		return event, nil
	}
	if first := statement.GetFirstToken(query.Text, query.Mode); first.Is(transactionKeywords...) || statement.IsDataKeyword(first) {
		return event, nil
	}
	note := annotation{PropertyChange: txlog.PropertyChange{Properties: txlog.Properties{}}, Variables: map[string]string{}}
	if query.Text == copyRequestStatement {
		note.CopySource, event = c.replicaName, event.ReplaceText(query, copyDemandStatement)
	}
	c.schemaChangedAt.Store(time.Now().UnixNano())
	for tokens := range statement.Split(query.Text, query.Mode) {
		if statement.MayBuildTable(tokens) || statement.GetObjectKind(tokens) == "TABLE" || tokens.HasPrefix("RENAME", "TABLES") {
			clear(c.tableTraits)
		}
		mayHaveOtherEngine, err := c.readEnvironment(pool, query, tokens, &note)
		if err != nil {
			slog.Warn("cannot read the variables of a schema change; the replicas will be compared", "server", c.server.Address, "error", err)
			note.Properties[comparisonPrefix] = newComparisonID()
		}
		if mayHaveOtherEngine {
			c.conversionRequestedAt.Store(time.Now().UnixNano())
		}
		if c.isSkippedCreation(pool, query, tokens) {
			break
		}
		if mayHaveOtherEngine && err == nil {
			if replacement := c.undoCreation(pool, query, tokens); replacement != "" {
				event = event.ReplaceText(query, replacement)
				break
			}
		}
		c.repairSpatialIndex(pool, query, tokens)
		if table, isReset := statement.FindCounterReset(tokens, query.Schema); isReset {
			note.Properties[counterPrefix+table.String()] = ""
		}
		c.moveCounters(statement.ListRenamings(tokens, query.Schema), note.Properties)
		c.moveComparisons(tokens, query.Schema, note.Properties)
		if table, isAlter := statement.GetAlteredTable(tokens, query.Schema); isAlter && statement.CallsWeek(tokens) {
			note.Properties[comparisonPrefix+table.String()] = newComparisonID()
		}
		if numbering, isFound := statement.FindNumbering(tokens, query.Schema); isFound {
			event = c.annotateNumbering(pool, event, query, numbering, &note)
		}
		// The server keeps the table open, with the session's precision.
		precision, isRead := note.Variables[statement.PrecisionName]
		if table, isBuilt := statement.GetBuiltTable(tokens, query.Schema); isBuilt && isRead && precision != c.server.Defaults[statement.PrecisionName] {
			c.queueRepair(pool, query, table, reopenTable)
		}
		break // The others are the body of a stored program.
	}
	payload, err := json.Marshal(note)
	return event, errors.Join(err, c.ctx.Err(), c.log.Append(txlog.KindMarker, false, payload))
}

func (c *capture) readEnvironment(pool *sql.DB, query binlog.Query, tokens sqltext.Statement, note *annotation) (mayHaveOtherEngine bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, annotationTimeout)
	defer cancel()
	if note.Plugins, err = readPlugins(ctx, pool); err != nil {
		return false, err
	}
	if err := selectGlobals(ctx, pool, replayedGlobalNames, note.Variables); err != nil || !statement.MayBuildTable(tokens) {
		return false, err
	}
	const engineName = "default_storage_engine"
	condition := fmt.Sprintf("PROCESSLIST_ID = %d", query.ConnectionID)
	values, err := c.readUnlessLocked(pool, func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
		values, err := readThreadVariables(ctx, pool, condition, slices.Concat(replayedSessionNames, []string{engineName}))
		if err == nil && len(values) == 0 {
			// The session has not waited, as during an adoption, or it has set pseudo_thread_id.
			return readPairs(ctx, pool, buildVariablesQuery("global_variables", replayedSessionNames))
		}
		return values, err
	})
	for _, name := range replayedSessionNames {
		if value, isRead := values[name]; isRead {
			note.Variables[name] = value
		}
	}
	_, hasOtherEngine := statement.FindOtherEngine(tokens)
	return hasOtherEngine || values[engineName] != "InnoDB", err
}

// observeEvent requests a comparison after a data change that was logged as a statement.
func (c *capture) observeEvent(event binlog.Event) {
	if query, isQuery := event.DecodeQuery(); event.IsStatementContext() || isQuery && statement.IsDataKeyword(statement.GetFirstToken(query.Text, query.Mode)) {
		c.needsComparison.Store(true)
	}
}

// annotateNumbering returns event with the counter from which the primary has numbered the rows. The gate has supplied that already,
// unless the statement has bypassed it. rewriteRows and the comparison cover the order of the rows, and a column that had some values.
func (c *capture) annotateNumbering(pool *sql.DB, event binlog.Event, query binlog.Query, numbering statement.Numbering, note *annotation) binlog.Event {
	usesCounter := len(numbering.CounterColumns) > 0
	if numbering.OldColumn == "" || usesCounter || numbering.AddsKey {
		note.Properties[comparisonPrefix+numbering.NewTable.String()] = newComparisonID()
	}
	needsRewrite := c.hasUnorderedNumbers(pool, numbering)
	if numbering.OldColumn != "" || !usesCounter {
		if needsRewrite {
			c.queueRepair(pool, query, numbering.NewTable, func(ctx context.Context, scratch scratchSession, table statement.Name) error {
				return rewriteRows(ctx, scratch, table, query)
			})
		}
		return event
	}
	first, err := c.readFirstNumber(pool, query, numbering, needsRewrite)
	if err != nil {
		slog.Warn("cannot read the first number of a new AUTO_INCREMENT column", "server", c.server.Address, "table", numbering.NewTable, "error", err)
	}
	if !first.Valid {
		return event
	}
	return event.ReplaceText(query, statement.ApplyEdits(query.Text, numbering.SetCounter(first.String)))
}

// readFirstNumber lets the schema change commit before it is in the log, since it locks the table until then. No later write to that
// table can commit meanwhile. With needsRewrite, rewriteRows follows under the same lock.
func (c *capture) readFirstNumber(pool *sql.DB, query binlog.Query, numbering statement.Numbering, needsRewrite bool) (first sql.NullString, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*annotationTimeout)
	defer cancel()
	// The direct clients of an adopted server pass no barrier, so it must have a majority now.
	if c.server.HasOwnListeners && c.isAcknowledging.Load() {
		if err := errors.Join(c.log.Append(txlog.KindMarker, true, nil), c.log.Publish()); err != nil {
			return first, err
		}
		if err := c.downstreams.WaitForMajority(ctx, c.log.GetAppendedLSN()); err != nil {
			return first, err
		}
	}
	// The server acknowledges whole groups of commits.
	end, _ := c.measureBinlog()
	if end.offset == unknownOffset {
		return first, errors.New("the file of the binary log has been removed")
	}
	selection, result := fmt.Sprintf("SELECT MIN(%s) FROM %s", statement.QuoteName(numbering.Column), numbering.NewTable), make(chan sql.NullString, 1)
	isQueued := c.queueRepair(pool, query, numbering.NewTable, func(ctx context.Context, scratch scratchSession, table statement.Name) error {
		var found sql.NullString
		err := scratch.QueryRowContext(ctx, selection).Scan(&found)
		if result <- found; err != nil || !needsRewrite {
			return err
		}
		return rewriteRows(ctx, scratch, table, query)
	})
	if !isQueued { // The session has not waited, as during an adoption.
		err = pool.QueryRowContext(ctx, selection).Scan(&first)
		return first, err
	}
	if err := c.exposeCommits(end); err != nil {
		return first, err
	}
	select {
	case first = <-result:
		return first, nil
	case <-ctx.Done():
		return first, ctx.Err()
	}
}

// selectGlobals stores the global value of each of names in values. Unlike the Performance Schema, it takes no lock and cuts no value.
func selectGlobals(ctx context.Context, pool *sql.DB, names []string, values map[string]string) error {
	results, pointers := make([]sql.NullString, len(names)), make([]any, len(names))
	for index := range results {
		pointers[index] = &results[index]
	}
	if err := pool.QueryRowContext(ctx, "SELECT @@global."+strings.Join(names, ", @@global.")).Scan(pointers...); err != nil {
		return err
	}
	for index, name := range names {
		values[name] = results[index].String
	}
	return nil
}

func buildVariablesQuery(table string, names []string) string {
	return "SELECT VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema." + table + " WHERE VARIABLE_NAME IN ('" + strings.Join(names, "', '") + "')"
}

// readThreadVariables returns no value if no row of performance_schema.threads meets condition.
func readThreadVariables(ctx context.Context, pool *sql.DB, condition string, names []string) (map[string]string, error) {
	var threadID uint64
	if err := pool.QueryRowContext(ctx, "SELECT COALESCE(MIN(THREAD_ID), 0) FROM performance_schema.threads WHERE "+condition).Scan(&threadID); err != nil {
		return nil, err
	}
	return readPairs(ctx, pool, fmt.Sprintf("%s AND THREAD_ID = %d", buildVariablesQuery("variables_by_thread", names), threadID))
}

// readPairs maps the first column of a result to the second, with "" for NULL.
func readPairs(ctx context.Context, pool *sql.DB, query string, arguments ...any) (map[string]string, error) {
	rows, err := pool.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	pairs := map[string]string{}
	for rows.Next() {
		var key, value sql.NullString
		if err := rows.Scan(&key, &value); err != nil {
			return nil, err
		}
		pairs[key.String] = value.String
	}
	return pairs, rows.Err()
}
