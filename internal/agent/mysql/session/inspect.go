package session

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
)

// volatileNames are the variables that a client cannot set, or that change by themselves.
var volatileNames = []string{
	"character_set_database", "collation_database", "error_count", "external_user", "gtid_owned", "identity", "max_allowed_packet",
	"max_user_connections", "net_buffer_length", "proxy_user", "pseudo_thread_id", "statement_id", "timestamp", "warning_count",
	// A session that has begun before the adoption has other values than a new one, and could not set them.
	"sql_generate_invisible_primary_key", "sql_require_primary_key",
}

// alwaysCaptured are the variables that a login or the restore of a statement changes.
var alwaysCaptured = []string{"character_set_client", "character_set_connection", "character_set_results", "collation_connection", "sql_mode"}

// ReadDefaults returns the variables of a new session.
func ReadDefaults(ctx context.Context, inspector *sql.DB) (map[string]string, error) {
	defaults := map[string]string{}
	for _, table := range []string{"session_variables", "global_variables"} {
		if err := ReadVariables(ctx, inspector, table, defaults); err != nil {
			return nil, err
		}
	}
	defaults["sql_log_bin"] = "ON" // The inspector's own session differs.
	maps.Copy(defaults, trackers)
	return defaults, nil
}

// ReadVariables stores the content of a table of the Performance Schema in values.
func ReadVariables(ctx context.Context, inspector *sql.DB, table string, values map[string]string) error {
	return scanRows(ctx, inspector, "SELECT '', VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema."+table, func(_, name, value string) { values[name] = value })
}

func scanRows(ctx context.Context, inspector *sql.DB, query string, handle func(kind, name, value string)) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	rows, err := inspector.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		var kind, name, value sql.RawBytes
		if err := rows.Scan(&kind, &name, &value); err != nil {
			return err
		}
		handle(string(kind), string(name), string(value))
	}
	return rows.Err()
}

// inspection is what the Performance Schema shows of an idle session.
type inspection struct {
	// variables is the content of state.Variables.
	variables         map[string]string
	userVariableNames []string
	// timestamp is the start of the last statement.
	timestamp string
	// lockKind is set if the session holds a lock, and obstacle if it has other state that cannot move.
	lockKind, obstacle string
}

const variablesQuery = `SELECT 'variable', VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.variables_by_thread WHERE THREAD_ID = %[1]d`

// otherStateQuery needs a server whose other storage engines are disabled.
const otherStateQuery = `SELECT 'user', CAST(VARIABLE_NAME AS BINARY), '' FROM performance_schema.user_variables_by_thread WHERE THREAD_ID = %[1]d
	UNION ALL SELECT 'lock', LOWER(OBJECT_TYPE), '' FROM performance_schema.metadata_locks WHERE OWNER_THREAD_ID = %[1]d
	UNION ALL SELECT 'obstacle', 'a statement of PREPARE', '' FROM performance_schema.prepared_statements_instances
		WHERE OWNER_THREAD_ID = %[1]d AND STATEMENT_NAME IS NOT NULL
	UNION ALL SELECT 'obstacle', 'a resource group, or no instrumentation', '' FROM performance_schema.threads
		WHERE THREAD_ID = %[1]d AND (RESOURCE_GROUP <> 'USR_default' OR INSTRUMENTED <> 'YES')
	UNION ALL SELECT 'obstacle', 'a temporary table', '' FROM information_schema.INNODB_SESSION_TEMP_TABLESPACES
		WHERE ID = %[2]d AND PURPOSE = 'USER' AND SPACE IN (SELECT SPACE FROM information_schema.INNODB_TEMP_TABLE_INFO)`

// isCaptured reports whether a session with that value of the variable name differs from a new one.
func (s *Server) isCaptured(name, value string) bool {
	return value != s.Defaults[name] && !slices.Contains(volatileNames, name) || slices.Contains(alwaysCaptured, name)
}

// inspectThread runs the given queries.
func (s *Session) inspectThread(queries ...string) (found inspection, err error) {
	found.variables = map[string]string{}
	for _, query := range queries {
		if err := scanRows(s.ctx, s.server.Inspector, fmt.Sprintf(query, s.threadID, s.connectionID), func(kind, name, value string) {
			switch kind {
			case "variable":
				if name == "timestamp" {
					found.timestamp = value
				}
				if s.server.isCaptured(name, value) {
					found.variables[name] = value
				}
			case "user":
				found.userVariableNames = append(found.userVariableNames, name)
			case "lock":
				found.lockKind = name
			default:
				found.obstacle = name
			}
		}); err != nil {
			return found, err
		}
	}
	return found, nil
}
