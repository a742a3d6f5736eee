package session

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// Capture implements driver.Session.
func (s *Session) Capture(server io.ReadWriter) ([]byte, error) {
	found, err := s.inspectSession()
	if err != nil {
		return nil, err
	}
	state := &s.state
	var p script
	expressions, finishDiagnostics := s.addDiagnosticsReads(&p, found)
	row := p.addRowQuery(append([]string{"CURRENT_ROLE()", "DATABASE()", "@@timestamp"}, expressions...)...)
	if err := s.runScript(server, &p); err != nil {
		return nil, err
	}
	finishDiagnostics(row[3:])
	if state.ResultsCollation = 0; found.variables["character_set_results"] != "" {
		state.ResultsCollation = p.resultsCollation
	}
	state.Roles, state.Context.Schema, state.Timestamp = row[0], row[1], ""
	// The clock has advanced since the last statement, unless the client has stopped it.
	if row[2] == found.variables["timestamp"] {
		state.Timestamp = row[2]
	}
	switch {
	case s.status&mysqlwire.StatusInTransaction != 0:
		return nil, &gatewire.ImmovableError{Reason: "an open transaction", IsBlocking: true}
	case state.getFoundRows() > maxFoundRows:
		return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("a FOUND_ROWS() of %s, expected at most %d", state.FoundRows, maxFoundRows)}
	}
	state.storeVariables(found.variables, s.server.Defaults)
	state.storeOverrides(found.variables)
	if state.UserVariables, err = s.readUserVariables(server, found.userVariableNames); err != nil {
		return nil, err
	}
	encoded, err := state.encode()
	if len(encoded) > gatewire.MaxStateSize {
		return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("%d bytes of state, expected at most %d", len(encoded), gatewire.MaxStateSize)}
	}
	return encoded, err
}

// readUserVariables returns a literal of the same value and type for each of names. The Performance Schema shows no type.
func (s *Session) readUserVariables(server io.ReadWriter, names []string) (map[string]string, error) {
	const columnsPerVariable, variablesPerQuery = 4, 256
	literals := map[string]string{}
	for chunk := range slices.Chunk(names, variablesPerQuery) {
		var columns []string
		for _, name := range chunk {
			columns = append(columns, fmt.Sprintf("IF(FALSE, @`%[1]s`, NULL) a, CAST(@`%[1]s` AS BINARY) a, CAST(CHARSET(@`%[1]s`) AS BINARY) a, CAST(COLLATION(@`%[1]s`) AS BINARY) a", name))
		}
		var p script
		p.addQuery("SELECT "+strings.Join(columns, ", ")+" LIMIT 1", func(result mysqlwire.Result) error {
			if len(result.Rows) != 1 || len(result.Columns) != len(chunk)*columnsPerVariable {
				return mysqlwire.ErrMalformed
			}
			for index, name := range chunk {
				values := result.Rows[0][index*columnsPerVariable:]
				literals[name] = formatLiteral(result.Columns[index*columnsPerVariable], values[1], string(values[2]), string(values[3]))
			}
			return nil
		})
		if err := s.runScript(server, &p); err != nil {
			return nil, err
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
		return fmt.Sprintf("CONVERT(NULL USING `%s`) COLLATE `%s`", charset, collation)
	}
	return fmt.Sprintf("_%s X'%x' COLLATE `%s`", charset, value, collation)
}
