package session

import (
	"context"
	"database/sql"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// inspectionTimeout bounds one query of Server.Inspector, with its wait for a connection.
	inspectionTimeout = 2 * time.Second
	// maxUserVariableSize bounds the values of one session. Their literals are twice as long, and must fit max_allowed_packet.
	maxUserVariableSize = 512 << 10
	// sharedReadLifetime is how long the captures of all sessions share the result of a query.
	sharedReadLifetime = time.Second
)

// identifierPattern matches the names that mean the same in every character set of a client.
var identifierPattern = regexp.MustCompile(`^[ -_a-~]+$`)

// scanRows runs a query with three columns.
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

// sharedRead keeps a result for sharedReadLifetime.
type sharedRead[T any] struct {
	mutex  sync.Mutex
	value  T
	readAt time.Time
}

// getValue passes the previous result to read, if that has expired.
func (r *sharedRead[T]) getValue(read func(previous T) (T, error)) (T, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.readAt) > sharedReadLifetime {
		value, err := read(r.value)
		if err != nil {
			return value, err
		}
		r.value, r.readAt = value, time.Now()
	}
	return r.value, nil
}

// inspection is what the server shows of an idle session to another one.
type inspection struct {
	variables         map[string]string
	userVariableNames []string
	userVariableSize  int
	// lockKind is set if the session holds a lock, and obstacle if it has other state that cannot move.
	lockKind, obstacle string
	// rowCountReaders is the result of Server.listRowCountReaders.
	rowCountReaders []string
}

const variablesQuery = `SELECT 'variable', VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.variables_by_thread WHERE THREAD_ID = %[1]d`

// Only InnoDB lists its temporary tables. One of another engine shows in the memory that the session's thread has allocated for it.
var otherStateQuery = `SELECT 'user', CAST(VARIABLE_NAME AS BINARY), LENGTH(VARIABLE_VALUE) FROM performance_schema.user_variables_by_thread WHERE THREAD_ID = %[1]d
	UNION ALL SELECT 'lock', LOWER(OBJECT_TYPE), 0 FROM performance_schema.metadata_locks WHERE OWNER_THREAD_ID = %[1]d
	UNION ALL SELECT 'obstacle', 'a statement of PREPARE', 0 FROM performance_schema.prepared_statements_instances
		WHERE OWNER_THREAD_ID = %[1]d AND STATEMENT_NAME IS NOT NULL
	UNION ALL SELECT 'obstacle', 'a resource group, or no instrumentation', 0 FROM performance_schema.threads
		WHERE THREAD_ID = %[1]d AND (RESOURCE_GROUP <> 'USR_default' OR INSTRUMENTED <> 'YES')
	UNION ALL SELECT 'obstacle', 'a default schema that has been dropped', 0 FROM DUAL
		WHERE %[3]s <> '' AND NOT EXISTS (SELECT 1 FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = %[3]s)
	UNION ALL SELECT 'obstacle', 'a temporary table', 0 FROM information_schema.INNODB_SESSION_TEMP_TABLESPACES
		WHERE ID = %[2]d AND PURPOSE = 'USER' AND SPACE IN (SELECT SPACE FROM information_schema.INNODB_TEMP_TABLE_INFO)
	UNION ALL SELECT 'obstacle', 'a temporary table', 0 FROM performance_schema.memory_summary_by_thread_by_event_name
		WHERE THREAD_ID = %[1]d AND CURRENT_COUNT_USED > 0 AND EVENT_NAME IN ` + formatList(tableInstruments)

func formatList(names []string) string { return "('" + strings.Join(names, "', '") + "')" }

// inspectThread runs the given queries.
func (s *Session) inspectThread(queries ...string) (found inspection, err error) {
	found.variables = map[string]string{}
	schema := fmt.Sprintf("_utf8mb3 X'%x'", s.state.Context.Schema)
	for _, query := range queries {
		if err := scanRows(s.ctx, s.server.Inspector, fmt.Sprintf(query, s.threadID, s.connectionID, schema), func(kind, name, value string) {
			switch size, _ := strconv.Atoi(value); {
			case kind == "variable":
				found.variables[name] = value
			case kind == "user" && name == rowCountVariable:
			case kind == "user":
				found.userVariableNames, found.userVariableSize = append(found.userVariableNames, name), found.userVariableSize+size
			case kind == "lock":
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

// PredictCapture implements driver.CapturePredictor.
func (s *Session) PredictCapture() error {
	_, err := s.inspectSession()
	return err
}

// awaitIdleThread returns once the session's thread has finished its last request, or after idleThreadTimeout.
func (s *Session) awaitIdleThread() error {
	const query = `SELECT 'obstacle', 'a request', 0 FROM performance_schema.threads WHERE THREAD_ID = %[1]d AND PROCESSLIST_COMMAND <> 'Sleep'`
	const idleThreadTimeout, pollInterval = time.Second, time.Millisecond
	for deadline := time.Now().Add(idleThreadTimeout); ; time.Sleep(pollInterval) {
		if found, err := s.inspectThread(query); err != nil || found.obstacle == "" || time.Now().After(deadline) {
			return err
		}
	}
}

// inspectSession returns a *gatewire.ImmovableError unless the session can move. It does not use the session's connection.
func (s *Session) inspectSession() (found inspection, err error) {
	found, err = s.inspectThread(variablesQuery, otherStateQuery)
	// The server sends the reply to a request before it releases that request's locks.
	if err == nil && found.lockKind != "" {
		if err = s.awaitIdleThread(); err == nil {
			found, err = s.inspectThread(variablesQuery, otherStateQuery)
		}
	}
	var reasons [3]string
	if err == nil {
		reasons[0], err = s.findInstrumentProblem()
	}
	if err == nil {
		reasons[1], err = s.findAccountProblem()
	}
	if err == nil && s.getRowCount() != -1 {
		found.rowCountReaders, err = s.server.listRowCountReaders(s.ctx)
	}
	switch reasons[2] = s.findStateProblem(found); {
	case err != nil:
		return found, &gatewire.ImmovableError{Reason: "state that the server has not reported: " + err.Error(), IsBlocking: true}
	case found.lockKind != "":
		return found, &gatewire.ImmovableError{Reason: "a lock of kind " + found.lockKind, IsBlocking: true}
	case s.hasStatement(func(p *statement) bool { return p.hasCursor }):
		return found, &gatewire.ImmovableError{Reason: "an open cursor", IsBlocking: true}
	}
	for _, reason := range reasons {
		if reason != "" {
			return found, &gatewire.ImmovableError{Reason: reason}
		}
	}
	return found, nil
}

// findStateProblem returns "" unless the session has state that would be lost.
func (s *Session) findStateProblem(found inspection) string {
	for name, value := range found.variables {
		if variableClasses[name] == classFixed && value != s.server.Defaults[name] {
			return fmt.Sprintf("%s = %s", name, value)
		}
	}
	switch {
	case len(found.variables) == 0:
		return "no thread in the Performance Schema"
	case found.obstacle != "":
		return found.obstacle
	case slices.ContainsFunc(found.userVariableNames, func(name string) bool { return !identifierPattern.MatchString(name) }):
		return "a user variable whose name is not plain ASCII"
	case found.userVariableSize > maxUserVariableSize:
		return fmt.Sprintf("user variables of more than %d bytes", maxUserVariableSize)
	}
	return s.findStatementProblem(found.variables)
}
