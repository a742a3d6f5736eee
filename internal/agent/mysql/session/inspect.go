package session

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"maps"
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
	return scanColumns(ctx, inspector, query, func(row []sql.RawBytes) { handle(string(row[0]), string(row[1]), string(row[2])) })
}

// scanColumns passes each row of query to handle, which must not retain it.
func scanColumns(ctx context.Context, inspector *sql.DB, query string, handle func(row []sql.RawBytes)) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	rows, err := inspector.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	names, err := rows.Columns()
	row, pointers := make([]sql.RawBytes, len(names)), make([]any, len(names))
	for index := range row {
		pointers[index] = &row[index]
	}
	for err == nil && rows.Next() {
		if err = rows.Scan(pointers...); err == nil {
			handle(row)
		}
	}
	return cmp.Or(err, rows.Err())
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

// addRow takes a row of a threadQuery.
func (i *inspection) addRow(kind, name, value string) {
	switch {
	case kind == "variable":
		if i.variables == nil {
			i.variables = map[string]string{}
		}
		i.variables[name] = value
	case kind == "user" && name == rowCountVariable:
	case kind == "user":
		size, _ := strconv.Atoi(value)
		i.userVariableNames, i.userVariableSize = append(i.userVariableNames, name), i.userVariableSize+size
	case kind == "lock":
		i.lockKind = name
	default:
		i.obstacle = name
	}
}

const variablesQuery threadQuery = `SELECT THREAD_ID, 'variable', VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema.variables_by_thread FORCE INDEX (PRIMARY)
	WHERE THREAD_ID IN (%[1]s)`

// Only InnoDB lists its temporary tables. One of another engine shows in the memory that the session's thread has allocated for it.
var otherStateQuery = threadQuery(`SELECT THREAD_ID, 'user', CAST(VARIABLE_NAME AS BINARY), LENGTH(VARIABLE_VALUE)
		FROM performance_schema.user_variables_by_thread FORCE INDEX (PRIMARY) WHERE THREAD_ID IN (%[1]s)
	UNION ALL SELECT OWNER_THREAD_ID, 'lock', LOWER(OBJECT_TYPE), 0 FROM performance_schema.metadata_locks WHERE OWNER_THREAD_ID IN (%[1]s)
	UNION ALL SELECT OWNER_THREAD_ID, 'obstacle', 'a statement of PREPARE', 0 FROM performance_schema.prepared_statements_instances
		WHERE OWNER_THREAD_ID IN (%[1]s) AND STATEMENT_NAME IS NOT NULL
	UNION ALL SELECT THREAD_ID, 'obstacle', 'a resource group, or no instrumentation', 0 FROM performance_schema.threads
		WHERE THREAD_ID IN (%[1]s) AND (RESOURCE_GROUP <> 'USR_default' OR INSTRUMENTED <> 'YES') %[2]s
	UNION ALL SELECT THREAD_ID, 'obstacle', 'a temporary table', 0 FROM performance_schema.threads WHERE THREAD_ID IN (%[1]s) AND PROCESSLIST_ID IN (
		SELECT ID FROM information_schema.INNODB_SESSION_TEMP_TABLESPACES WHERE PURPOSE = 'USER' AND SPACE IN (SELECT SPACE FROM information_schema.INNODB_TEMP_TABLE_INFO))
	UNION ALL SELECT THREAD_ID, 'obstacle', 'a temporary table', 0 FROM performance_schema.memory_summary_by_thread_by_event_name FORCE INDEX (PRIMARY)
		WHERE THREAD_ID IN (%[1]s) AND CURRENT_COUNT_USED > 0 AND EVENT_NAME IN ` + formatList(tableInstruments))

func formatList(names []string) string { return "('" + strings.Join(names, "', '") + "')" }

// variableFilter spares a read the rows of the variables that have their defaults, which are nearly all.
type variableFilter struct {
	once     sync.Once
	query    threadQuery
	defaults map[string]string
}

// readThreadVariables returns nil for a session without a thread. Any other has a timestamp and a pseudo_thread_id of its own.
func (s *Session) readThreadVariables() (map[string]string, error) {
	filter := &s.server.variableFilter
	filter.once.Do(func() {
		literals := []string{"X''"}
		filter.defaults = map[string]string{}
		for name, class := range variableClasses {
			if value, exists := s.server.Defaults[name]; exists && class != classDerived {
				filter.defaults[name], literals = value, append(literals, fmt.Sprintf("X'%x'", name+"="+value))
			}
		}
		filter.query = variablesQuery + threadQuery(" AND CAST(CONCAT_WS('=', VARIABLE_NAME, VARIABLE_VALUE) AS BINARY) NOT IN ("+strings.Join(literals, ",")+")")
	})
	found, err := s.inspectThread(filter.query)
	if err != nil || found.variables == nil {
		return nil, err
	}
	variables := maps.Clone(filter.defaults)
	maps.Copy(variables, found.variables)
	return variables, nil
}

// PredictCapture implements driver.CapturePredictor.
func (s *Session) PredictCapture() error {
	if _, err := s.inspectSession(); err != nil {
		return err
	}
	// A handoff finds this at the next server.
	if reason := s.findGrantProblem(); reason != "" {
		return &gatewire.ImmovableError{Reason: reason}
	}
	return nil
}

// awaitIdleThread returns once the session's thread has finished its last request, or after idleThreadTimeout.
func (s *Session) awaitIdleThread() error {
	const query = `SELECT THREAD_ID, 'obstacle', 'a request', 0 FROM performance_schema.threads WHERE THREAD_ID IN (%[1]s) AND PROCESSLIST_COMMAND <> 'Sleep'`
	const idleThreadTimeout, pollInterval = time.Second, time.Millisecond
	for deadline := time.Now().Add(idleThreadTimeout); ; time.Sleep(pollInterval) {
		if found, err := s.inspectThread(query); err != nil || found.obstacle == "" || time.Now().After(deadline) {
			return err
		}
	}
}

// inspectSession returns a *gatewire.ImmovableError unless the session can move. It does not use the session's connection.
func (s *Session) inspectSession() (found inspection, err error) {
	found, err = s.inspectThread(otherStateQuery)
	// The server sends the reply to a request before it releases that request's locks.
	if err == nil && found.lockKind != "" {
		if err = s.awaitIdleThread(); err == nil {
			found, err = s.inspectThread(otherStateQuery)
		}
	}
	if err == nil {
		found.variables, err = s.readThreadVariables()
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
