package session

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

var numberPattern = regexp.MustCompile(`^-?\d+(\.\d+)?$`)

// script is a pipeline of the gate's requests.
type script struct {
	requests []byte
	// statements has an entry for each request. It is nil unless that prepares a statement.
	statements []*statement
}

func (p *script) addCommand(command byte, argument string) {
	p.requests, p.statements = mysqlwire.AppendCommand(p.requests, command, argument), append(p.statements, nil)
}

func (p *script) addAssignments(assignments ...string) {
	if len(assignments) > 0 {
		p.addCommand(mysqlwire.CommandQuery, "SET "+strings.Join(assignments, ", "))
	}
}

// addSchema leaves the session with the character set of the server's identifiers.
func (p *script) addSchema(schema string) {
	if p.addAssignments("character_set_client = utf8mb4"); schema != "" {
		p.addCommand(mysqlwire.CommandInitDB, schema)
	}
}

func (p *script) addContext(context parserContext) {
	p.addSchema(context.Schema)
	assignments := []string{"character_set_client = DEFAULT", "collation_connection = DEFAULT", "sql_mode = DEFAULT"}
	for _, variable := range [][2]string{{"character_set_client", context.ClientCharset}, {"character_set_connection", context.Charset}, {"collation_connection", context.Collation}} {
		if variable[1] != "" {
			assignments = append(assignments, formatAssignment(variable[0], variable[1]))
		}
	}
	if context.HasSQLMode {
		assignments = append(assignments, formatAssignment("sql_mode", context.SQLMode))
	}
	p.addAssignments(assignments...)
}

// FormatValue returns the literal that gives a system variable value, under any SQL mode and character set.
func FormatValue(value string) string {
	if numberPattern.MatchString(value) {
		return value
	}
	return fmt.Sprintf("_utf8mb4 X'%x'", value)
}

func formatAssignment(name, value string) string {
	if value == "" && name == "character_set_results" {
		return "@@session." + name + " = NULL"
	}
	return "@@session." + name + " = " + FormatValue(value)
}

// formatAssignments sorts each character set before the collation that it resets.
func formatAssignments(variables map[string]string) (assignments []string) {
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		assignments = append(assignments, formatAssignment(name, variables[name]))
	}
	return assignments
}

func (s *Session) runScript(server io.ReadWriter, p *script) error {
	if _, err := server.Write(p.requests); err != nil {
		return err
	}
	for _, expected := range p.statements {
		if expected == nil {
			result, err := mysqlwire.ReadResult(server, s.getServerCapabilities())
			if err != nil {
				return err
			}
			s.status = result.Status
			continue
		}
		prepared, err := mysqlwire.ReadPrepared(server, s.getServerCapabilities())
		if err != nil {
			return fmt.Errorf("prepare a statement again: %w", err)
		}
		expected.serverID, expected.hasTypes = prepared.ID, false
	}
	return nil
}

// Restore implements driver.Session.
func (s *Session) Restore(dial driver.Dialer) error {
	state := &s.state
	if state.Phase != loggedIn {
		return s.completeLogin(dial)
	}
	server, _, err := s.connectServer(dial, "")
	if failure, isRefused := errors.AsType[*mysqlwire.Error](err); isRefused && (failure.Code == mysqlwire.CodeTooManyConnections || failure.Code == mysqlwire.CodeServerShutdown) {
		err = errors.Join(driver.ErrServerUnavailable, err)
	}
	if err != nil {
		return err
	}
	// The defaults of an adopted server differ from those of its copies.
	maps.DeleteFunc(state.Variables, func(name, value string) bool { return !s.server.isCaptured(name, value) })
	var p script
	if state.Roles != s.activeRoles {
		p.addSchema("")
		p.addCommand(mysqlwire.CommandQuery, "SET ROLE "+state.Roles)
	}
	// A parameter's type can depend on a user variable.
	var assignments []string
	for name, literal := range state.UserVariables {
		assignments = append(assignments, "@`"+name+"` = "+literal)
	}
	p.addAssignments(assignments...)
	var current *parserContext
	for _, id := range slices.Sorted(maps.Keys(state.Statements)) {
		prepared := state.Statements[id]
		if current == nil || *current != prepared.Context {
			current = &prepared.Context
			p.addContext(prepared.Context)
		}
		p.addCommand(mysqlwire.CommandPrepare, prepared.Text)
		p.statements[len(p.statements)-1] = prepared
	}
	p.addSchema(state.Context.Schema)
	p.addAssignments(formatAssignments(state.Variables)...)
	if err := s.runScript(server, &p); err != nil {
		return err
	}
	return s.verifyRestored(server)
}

// verifyRestored requires the session to equal the captured one. It first undoes what a global value of this server has changed.
func (s *Session) verifyRestored(server io.ReadWriter) error {
	found, err := s.inspectThread(variablesQuery)
	if err == nil && !maps.Equal(found.variables, s.state.Variables) {
		corrections := map[string]string{}
		for name := range found.variables {
			corrections[name] = s.server.Defaults[name]
		}
		maps.Copy(corrections, s.state.Variables)
		var p script
		p.addAssignments(formatAssignments(corrections)...)
		if err := s.runScript(server, &p); err != nil {
			return err
		}
		found, err = s.inspectThread(variablesQuery)
	}
	if err != nil {
		return errors.Join(driver.ErrServerUnavailable, err)
	}
	if !maps.Equal(found.variables, s.state.Variables) {
		return errors.New("the server has not accepted the session's variables")
	}
	// Only a dropped schema leaves a session without one after it has had one.
	hadSchema := slices.ContainsFunc(slices.Collect(maps.Values(s.state.Statements)), func(p *statement) bool { return p.Context.Schema != "" })
	if hadSchema && s.state.Context.Schema == "" {
		return errors.New("the session's default schema has been dropped")
	}
	literals, err := s.readUserVariables(server, slices.Collect(maps.Keys(s.state.UserVariables)))
	if err == nil && !maps.Equal(literals, s.state.UserVariables) {
		err = errors.New("the server has not accepted the session's user variables")
	}
	return err
}
