package mysql

import (
	"context"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// procedureWords has a word of each body that readProcedures must inspect.
var procedureWords = []string{"sql_log_bin", "binlog_format", "call", "rollback", "execute", statement.PrecisionName}

// readProcedures finds what the gate must know about a CALL. The procedures of the schema sys write no user's table.
func (c *capture) readProcedures(ctx context.Context, previous, changes txlog.Properties) error {
	bodies, err := readPairs(ctx, c.server.admin, "SELECT "+qualifyColumns("ROUTINE_SCHEMA", "LOWER(ROUTINE_NAME)")+", CONCAT(SQL_MODE, ' ', ROUTINE_DEFINITION) "+
		"FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA <> 'sys' AND ROUTINE_TYPE = 'PROCEDURE' AND (LOCATE('"+
		strings.Join(procedureWords, "', LOWER(ROUTINE_DEFINITION)) OR LOCATE('")+"', LOWER(ROUTINE_DEFINITION)))")
	if err != nil {
		return err
	}
	variables, precisions, dynamic, callers := map[string]string{}, map[string]string{}, map[string]string{}, map[string][]string{}
	c.properties.hasSavepointBodies = false
	for procedure, text := range bodies {
		sqlMode, body, _ := strings.Cut(text, " ")
		mode, hasCall := sqltext.ParseMode(sqlMode), false
		for tokens := range statement.Split(body, mode) {
			if name := statement.FindLoggingChange(tokens, mode); name != "" {
				variables[procedure] = name
			}
			for _, called := range statement.ListCalls(tokens, statement.ParseName(procedure).Schema) {
				callers[called.String()], hasCall = append(callers[called.String()], procedure), true
			}
			c.properties.hasSavepointBodies = c.properties.hasSavepointBodies || statement.RollsBackToSavepoint(tokens)
		}
		effects := statement.FindEffects(body, mode)
		if effects.SetsPrecision && (effects.OpensTables || hasCall) || effects.SetsGlobalPrecision {
			precisions[procedure] = precisionOpensTables
		} else if effects.SetsPrecision {
			precisions[procedure] = precisionOnly
		}
		if effects.RunsDynamicSQL {
			dynamic[procedure] = "true"
		}
	}
	keepValue := func(value string) string { return value }
	replacePrefix(changes, previous, procedurePrefix, addCallers(variables, callers, keepValue))
	replacePrefix(changes, previous, dynamicPrefix, addCallers(dynamic, callers, keepValue))
	replacePrefix(changes, previous, precisionPrefix, addCallers(precisions, callers, func(string) string { return precisionOpensTables }))
	return nil
}

// addCallers adds each procedure that reaches a key of values, with the result of deriveValue for the value of its callee.
func addCallers(values map[string]string, callers map[string][]string, deriveValue func(string) string) map[string]string {
	for pending := slices.Sorted(maps.Keys(values)); len(pending) > 0; pending = pending[1:] {
		for _, caller := range callers[pending[0]] {
			if values[caller] == "" {
				values[caller], pending = deriveValue(values[pending[0]]), append(pending, caller)
			}
		}
	}
	return values
}
