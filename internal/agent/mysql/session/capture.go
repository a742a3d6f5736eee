package session

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// maxUserVariableSize bounds the literals of one session, which must fit max_allowed_packet.
const maxUserVariableSize = 1 << 20

// fixedNames are the variables with which a session cannot move: they concern its place in replication, or what the gate learns of it.
var fixedNames = []string{"sql_log_bin", "gtid_next", "pseudo_replica_mode", "pseudo_slave_mode", "session_track_schema", "session_track_transaction_info"}

// identifierPattern matches the names that mean the same in every character set of a client.
var identifierPattern = regexp.MustCompile(`^[ -_a-~]+$`)

// sendQuery runs one statement of the gate on the session's own connection.
func (s *Session) sendQuery(server io.ReadWriter, query string) (mysqlwire.Result, error) {
	if _, err := server.Write(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, query)); err != nil {
		return mysqlwire.Result{}, err
	}
	result, err := mysqlwire.ReadResult(server, s.getServerCapabilities())
	if err == nil && len(result.Rows) != 1 {
		err = fmt.Errorf("the server has returned %d rows, expected 1", len(result.Rows))
	}
	s.observeOK(result.OK)
	return result, err
}

// queryRow returns the value of each expression, independently of character_set_results and sql_select_limit. NULL is empty.
func (s *Session) queryRow(server io.ReadWriter, expressions ...string) (row []string, err error) {
	result, err := s.sendQuery(server, "SELECT CAST("+strings.Join(expressions, " AS BINARY) a, CAST(")+" AS BINARY) a LIMIT 1")
	if err != nil {
		return nil, err
	}
	for _, value := range result.Rows[0] {
		row = append(row, string(value))
	}
	if len(row) != len(expressions) {
		return nil, mysqlwire.ErrMalformed
	}
	return row, nil
}

// Capture implements driver.Session.
func (s *Session) Capture(server io.ReadWriter) ([]byte, error) {
	found, err := s.inspectThread(variablesQuery, otherStateQuery)
	if err != nil {
		return nil, &gatewire.ImmovableError{Reason: "state that the server has not reported: " + err.Error(), IsBlocking: true}
	}
	if err := s.checkMovable(found); err != nil {
		return nil, err
	}
	state := &s.state
	if !state.IsDisturbed {
		// The function is deprecated, and the next statement clears that warning.
		row, err := s.queryRow(server, "FOUND_ROWS()")
		if state.IsDisturbed = true; err != nil {
			return nil, err
		}
		state.FoundRows = row[0]
	}
	row, err := s.queryRow(server, "CURRENT_ROLE()", "DATABASE()", "@@timestamp")
	if err != nil {
		return nil, err
	}
	// The clock has advanced since the last statement, unless the client has stopped it.
	if row[2] == found.timestamp {
		return nil, &gatewire.ImmovableError{Reason: "a fixed timestamp"}
	}
	if s.status&mysqlwire.StatusInTransaction != 0 {
		return nil, &gatewire.ImmovableError{Reason: "an open transaction"}
	}
	state.Roles, state.Context.Schema, state.Variables = row[0], row[1], found.variables
	if state.UserVariables, err = s.readUserVariables(server, found.userVariableNames); err != nil {
		return nil, err
	}
	encoded, err := state.encode()
	if len(encoded) > gatewire.MaxStateSize {
		return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("%d bytes of state, expected at most %d", len(encoded), gatewire.MaxStateSize)}
	}
	return encoded, err
}

func (s *Session) checkMovable(found inspection) error {
	reason := found.obstacle
	for _, name := range fixedNames {
		if value, isChanged := found.variables[name]; isChanged {
			reason = fmt.Sprintf("%s = %s", name, value)
		}
	}
	tracked, isTrackingChanged := found.variables["session_track_system_variables"]
	isUntracked := func(name string) bool { return !slices.Contains(strings.Split(tracked, ","), name) }
	isTrackingLost := isTrackingChanged && tracked != "*" && slices.ContainsFunc(alwaysCaptured, isUntracked)
	switch {
	case found.lockKind != "":
		return &gatewire.ImmovableError{Reason: "a lock of kind " + found.lockKind, IsBlocking: true}
	case slices.ContainsFunc(slices.Collect(maps.Values(s.state.Statements)), func(p *statement) bool { return p.hasCursor }):
		return &gatewire.ImmovableError{Reason: "an open cursor", IsBlocking: true}
	case len(found.variables) == 0:
		reason = "no thread in the Performance Schema"
	case s.hasUnrecordedStatement:
		reason = "a prepared statement of 16 MiB or more"
	case isTrackingLost && len(s.state.Statements) > 0:
		reason = "prepared statements, and a shortened session_track_system_variables"
	case slices.ContainsFunc(found.userVariableNames, func(name string) bool { return !identifierPattern.MatchString(name) }):
		reason = "a user variable whose name is not plain ASCII"
	}
	if reason == "" {
		return nil
	}
	return &gatewire.ImmovableError{Reason: reason}
}

// readUserVariables returns a literal of the same value and type for each of names. The Performance Schema shows no type.
func (s *Session) readUserVariables(server io.ReadWriter, names []string) (map[string]string, error) {
	const columnsPerVariable, variablesPerQuery = 4, 256
	literals, totalSize := map[string]string{}, 0
	for chunk := range slices.Chunk(names, variablesPerQuery) {
		var columns []string
		for _, name := range chunk {
			columns = append(columns, fmt.Sprintf("IF(FALSE, @`%[1]s`, NULL) a, CAST(@`%[1]s` AS BINARY) a, CAST(CHARSET(@`%[1]s`) AS BINARY) a, CAST(COLLATION(@`%[1]s`) AS BINARY) a", name))
		}
		result, err := s.sendQuery(server, "SELECT "+strings.Join(columns, ", ")+" LIMIT 1")
		if err != nil {
			return nil, err
		}
		for index, name := range chunk {
			values := result.Rows[0][index*columnsPerVariable:]
			literals[name] = formatLiteral(result.Columns[index*columnsPerVariable], values[1], string(values[2]), string(values[3]))
			if totalSize += len(literals[name]); totalSize > maxUserVariableSize {
				return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("user variables of more than %d bytes", maxUserVariableSize/2)}
			}
		}
	}
	return literals, nil
}

func formatLiteral(column mysqlwire.Column, value []byte, charset, collation string) string {
	text := string(value)
	if value == nil {
		text = "NULL"
	}
	switch {
	case column.Type == mysqlwire.TypeLongLong && column.IsUnsigned:
		return "CAST(" + text + " AS UNSIGNED)"
	case column.Type == mysqlwire.TypeLongLong:
		return "CAST(" + text + " AS SIGNED)"
	case column.Type == mysqlwire.TypeDouble && value != nil:
		return "CAST('" + text + "' AS DOUBLE)"
	case column.Type == mysqlwire.TypeDouble:
		return "CAST(NULL AS DOUBLE)"
	case column.Type == mysqlwire.TypeDecimal:
		_, fraction, _ := strings.Cut(text, ".")
		return fmt.Sprintf("CAST(%s AS DECIMAL(65, %d))", text, len(fraction))
	case value == nil:
		return "NULL"
	}
	return fmt.Sprintf("_%s X'%x' COLLATE `%s`", charset, value, collation)
}
