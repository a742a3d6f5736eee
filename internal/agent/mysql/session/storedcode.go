package session

import (
	"context"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

// storedCodeQuery returns the SQL mode of each routine, trigger and view, the name by which a statement reaches it, and its text.
const storedCodeQuery = `SELECT * FROM (
	SELECT CAST(SQL_MODE AS BINARY), CAST(ROUTINE_NAME AS BINARY), CAST(ROUTINE_DEFINITION AS CHAR CHARSET utf8mb4) COLLATE utf8mb4_general_ci body
		FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA <> 'sys'
	UNION ALL SELECT CAST(SQL_MODE AS BINARY), CAST(EVENT_OBJECT_TABLE AS BINARY), CAST(ACTION_STATEMENT AS CHAR CHARSET utf8mb4) COLLATE utf8mb4_general_ci
		FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA <> 'sys'
	UNION ALL SELECT '', CAST(TABLE_NAME AS BINARY), CAST(VIEW_DEFINITION AS CHAR CHARSET utf8mb4) COLLATE utf8mb4_general_ci
		FROM information_schema.VIEWS WHERE TABLE_SCHEMA <> 'sys') code`

// listRowCountReaders returns the lowercase names of the routines, views and tables whose use can read the ROW_COUNT() of the previous request.
func (s *Server) listRowCountReaders(ctx context.Context) ([]string, error) {
	return s.rowCountReaders.getValue(func([]string) ([]string, error) {
		readers := map[string]bool{}
		err := scanRows(ctx, s.Inspector, storedCodeQuery+" WHERE LOCATE('row_count', body)", func(sqlMode, name, body string) {
			if readsCallersRowCount(body, sqltext.ParseMode(sqlMode)) {
				readers[strings.ToLower(name)] = true
			}
		})
		if err != nil || len(readers) == 0 {
			return nil, err
		}
		users := map[string][]string{}
		err = scanRows(ctx, s.Inspector, storedCodeQuery, func(sqlMode, name, body string) {
			name = strings.ToLower(name)
			for token := range sqltext.Scan(body, sqltext.ParseMode(sqlMode)) {
				if used := strings.ToLower(token.GetName()); used != "" {
					users[used] = append(users[used], name)
				}
			}
		})
		names := slices.Collect(maps.Keys(readers))
		for index := 0; index < len(names); index++ {
			for _, user := range users[names[index]] {
				if !readers[user] {
					readers[user], names = true, append(names, user)
				}
			}
		}
		return names, err
	})
}

// readsCallersRowCount is false if each use of ROW_COUNT in the body of a stored program follows, in its own branch, a statement that sets it.
func readsCallersRowCount(body string, mode sqltext.Mode) bool {
	isSet := false
	for statement := range sqltext.Split(body, mode, len(body)) {
		if isSet = isSet && !statement[0].Is("END", "ELSE", "ELSEIF", "WHEN"); !isSet && len(findRowCounts(statement)) > 0 {
			return true
		}
		for index, token := range statement {
			isFirst := index == 0 || statement[index-1].Is("BEGIN", "THEN", "ELSE", "DO", "LOOP", "REPEAT")
			isSet = isSet || isFirst && token.Is("INSERT", "UPDATE", "DELETE", "REPLACE", "SELECT", "EXECUTE") && !statement.Get(index+1).Is("(")
		}
	}
	return false
}

// findRowCounts returns the index of each ROW_COUNT that is a call, or an item of GET DIAGNOSTICS.
func findRowCounts(statement sqltext.Statement) (indexes []int) {
	isDiagnostics := false
	for index, token := range statement {
		isDiagnostics = isDiagnostics || token.Is("DIAGNOSTICS") && statement.Get(index-1).Is("GET", "CURRENT", "STACKED")
		isCall := statement.Get(index+1).Is("(") && statement.Get(index+2).Is(")") && !statement.Get(index-1).Is(".")
		if strings.EqualFold(token.GetName(), "ROW_COUNT") && (isCall || isDiagnostics && statement.Get(index-1).Is("=")) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
