package session

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// Restore implements driver.Session.
func (s *Session) Restore(dial driver.Dialer) error {
	state := &s.state
	if state.Phase != loggedIn {
		return s.completeLogin(dial)
	}
	schema := state.Context.Schema
	server, _, err := s.connectServer(dial, "")
	if failure, isRefused := errors.AsType[*mysqlwire.Error](err); isRefused && (failure.Code == mysqlwire.CodeTooManyConnections || failure.Code == mysqlwire.CodeServerShutdown) {
		err = errors.Join(driver.ErrServerUnavailable, err)
	}
	// The gate repeats a restore that has failed.
	if state.Context.Schema = schema; err != nil {
		return err
	}
	state.IsDisturbed, state.MayLackSavepoint = true, state.MayLackSavepoint || state.Savepoint == savepointPossible
	var p script
	if p.addSchema(schema); state.Roles != s.activeRoles {
		// A role can be what admits the session to its schema.
		p.steps = slices.Insert(p.steps, 1, step{command: mysqlwire.CommandQuery, text: "SET ROLE " + state.Roles})
	}
	// A parameter's type can depend on a user variable.
	var assignments []string
	for name, literal := range state.UserVariables {
		assignments = append(assignments, "@`"+name+"` = "+literal)
	}
	if state.Timestamp != "" {
		assignments = append(assignments, formatAssignment("timestamp", state.Timestamp))
	}
	p.addAssignments(assignments...)
	variables, err := s.restoreVariables(server, &p)
	if err == nil {
		err = s.restoreStatements(server, variables)
	}
	if err != nil {
		return err
	}
	literals, err := s.readUserVariables(server, slices.Collect(maps.Keys(state.UserVariables)))
	if err == nil && !maps.Equal(literals, state.UserVariables) {
		err = errors.New("the server has not accepted the session's user variables")
	}
	return err
}

// restoreVariables runs p, gives the session its variables, and returns all that it then has. It goes by the values that the server reports:
// a global value can have changed, and one assignment can change another variable.
func (s *Session) restoreVariables(server io.ReadWriter, p *script) (map[string]string, error) {
	const maxRoundCount = 3
	expected := s.state.expandVariables()
	if tracked, isChanged := expected[trackedListName]; isChanged {
		expected[trackedListName] = addTrackedNames(tracked)
	}
	missing := selectDifferent(expected, s.server.Defaults)
	for _, name := range alwaysCaptured {
		missing[name] = expected[name]
	}
	for round := range maxRoundCount {
		assignments := formatAssignments(missing)
		if round == 0 && len(missing) == len(alwaysCaptured) { // These need no privilege, so one request will do.
			assignments = []string{strings.Join(assignments, ", ")}
		}
		for _, assignment := range assignments {
			p.steps = append(p.steps, step{command: mysqlwire.CommandQuery, text: "SET " + assignment, mayFail: true})
		}
		if err := s.runScript(server, p); err != nil {
			return nil, err
		}
		variables, err := s.readThreadVariables()
		if err != nil {
			return nil, errors.Join(driver.ErrServerUnavailable, err)
		}
		attempted := missing
		p, missing = new(script), selectDifferent(expected, variables)
		for name := range missing {
			_, wasAttempted := attempted[name]
			_, exists := variables[name]
			if _, isChanged := s.state.Variables[name]; !isChanged && (!exists || wasAttempted && variableClasses[name] == classPrivileged) {
				delete(expected, name)
				delete(missing, name)
			}
		}
		if len(missing) == 0 {
			return variables, nil
		}
	}
	return nil, fmt.Errorf("the server has not accepted the session's %s", strings.Join(slices.Sorted(maps.Keys(missing)), ", "))
}
