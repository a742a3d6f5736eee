package pgwire

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// maxPlannedStatementCount bounds the time that warming one server process takes.
const maxPlannedStatementCount = 64

// A generic plan ignores the NULL parameters that WarmCaches passes. A custom plan for them would cost
// nothing, and so make the server prefer custom plans for that statement.
const beginPlanningQuery = `BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; SET LOCAL plan_cache_mode = force_generic_plan; SET LOCAL jit = off`

// GetID returns a value that stays the same across servers, and is empty before the login.
func (s *Session) GetID() string { return string(s.state.CancelKey) }

// DiscardUnnamedStatement precedes a Restore whose connection is meant for TakeOverServer. The client
// will probably have replaced that statement by then.
func (s *Session) DiscardUnnamedStatement() { s.state.Unnamed = nil }

// WarmCaches makes a restored server process plan its statements, which loads the catalog entries and
// statistics that they need.
func (s *Session) WarmCaches(server io.ReadWriter) error {
	queries := []string{beginPlanningQuery}
	for _, statement := range s.state.Statements[:min(len(s.state.Statements), maxPlannedStatementCount)] {
		query := "EXPLAIN EXECUTE " + pgx.Identifier{statement.Name}.Sanitize()
		if count := len(statement.ParameterOIDs); count > 0 {
			query += "(NULL" + strings.Repeat(", NULL", count-1) + ")"
		}
		queries = append(queries, query)
	}
	var requests batch
	requests.addSimpleQuery(strings.Join(queries, "; "))
	requests.addSimpleQuery("ROLLBACK")
	_, err := s.runBatch(server, &requests)
	return err
}

// TakeOverServer is Restore on the connection of prepared, which was restored from an earlier capture of
// the same session. It needs no round trip if the state is unchanged.
func (s *Session) TakeOverServer(prepared *Session, server io.ReadWriter) error {
	if !bytes.Equal(s.state.StartupPacket, prepared.state.StartupPacket) || !reflect.DeepEqual(s.state.Credential, prepared.state.Credential) {
		return errors.New("the prepared connection belongs to another login")
	}
	s.serverKey, s.hasOmittedStatements = prepared.serverKey, false
	s.attachServer()
	var requests batch
	isUnchanged := !prepared.hasOmittedStatements && slices.Equal(s.state.Settings, prepared.state.Settings) &&
		slices.Equal(s.state.Modules, prepared.state.Modules) && reflect.DeepEqual(s.state.Statements, prepared.state.Statements)
	if !isUnchanged {
		requests.addSimpleQuery("DISCARD ALL")
	} else if s.addUnnamedStatement(&requests); requests.syncCount == 0 {
		return nil
	}
	switch results, err := s.runBatch(server, &requests); {
	case err != nil:
		return err
	case results[0].err != nil:
		return results[0].err
	case isUnchanged:
		return nil
	}
	return s.restoreState(server)
}
