package session

import (
	"errors"
	"io"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// maxPipelineLength keeps the unread replies of a script from filling the socket while its requests are written.
const maxPipelineLength = 64

// step is one request of the gate on a session's connection.
type step struct {
	command byte
	text    string
	// statement is set for mysqlwire.CommandPrepare. An error of the server leaves it unprepared.
	statement *statement
	// mayFail ignores an error of the server. handleResult applies only in runScript.
	mayFail      bool
	handleResult func(mysqlwire.Result) error
}

// script is a pipeline of the gate's requests.
type script struct {
	steps []step
	// resultsCollation is that of a text in the result of addRowQuery.
	resultsCollation uint16
}

func (p *script) addCommand(command byte, text string) {
	p.steps = append(p.steps, step{command: command, text: text})
}

func (p *script) addQuery(text string, handleResult func(mysqlwire.Result) error) {
	p.steps = append(p.steps, step{command: mysqlwire.CommandQuery, text: text, handleResult: handleResult})
}

// addRowQuery returns the row that will have the value of each expression, independently of character_set_results and sql_select_limit. NULL is empty.
func (p *script) addRowQuery(expressions ...string) []string {
	row := make([]string, len(expressions))
	p.addQuery("SELECT CAST("+strings.Join(expressions, " AS BINARY) a, CAST(")+" AS BINARY) a, _latin1 '' a LIMIT 1", func(result mysqlwire.Result) error {
		if len(result.Rows) != 1 || len(result.Rows[0]) != len(row)+1 || len(result.Columns) != len(row)+1 {
			return mysqlwire.ErrMalformed
		}
		for index := range row {
			row[index] = string(result.Rows[0][index])
		}
		p.resultsCollation = result.Columns[len(row)].Collation
		return nil
	})
	return row
}

func (p *script) addAssignments(assignments ...string) {
	if len(assignments) > 0 {
		p.addQuery("SET "+strings.Join(assignments, ", "), nil)
	}
}

// addSchema leaves the session with the character set of the server's identifiers.
func (p *script) addSchema(schema string) {
	if p.addAssignments("character_set_client = utf8mb4"); schema != "" {
		p.addCommand(mysqlwire.CommandInitDB, schema)
	}
}

func (p *script) addStatement(prepared *statement) {
	p.steps = append(p.steps, step{command: mysqlwire.CommandPrepare, text: prepared.Text, statement: prepared})
}

func encodeSteps(steps []step) (requests []byte) {
	for _, step := range steps {
		requests = mysqlwire.AppendCommand(requests, step.command, step.text)
	}
	return requests
}

// runScript needs a parked session.
func (s *Session) runScript(server io.ReadWriter, p *script) error {
	for steps := range slices.Chunk(p.steps, maxPipelineLength) {
		if _, err := server.Write(encodeSteps(steps)); err != nil {
			return err
		}
		for _, step := range steps {
			err := s.readStepReply(server, step)
			if _, isRefused := errors.AsType[*mysqlwire.Error](err); err != nil && (!isRefused || !step.mayFail && step.statement == nil) {
				return err
			}
		}
	}
	return nil
}

func (s *Session) readStepReply(server io.Reader, step step) error {
	if step.statement != nil {
		prepared, err := mysqlwire.ReadPrepared(server, s.getServerCapabilities())
		step.statement.serverID, step.statement.hasTypes = prepared.ID, false
		return err
	}
	result, err := mysqlwire.ReadResult(server, s.getServerCapabilities())
	if err != nil {
		return err
	}
	// The values that the gate sets are no reason to refuse the session.
	refusal := s.refusal
	s.observeOK(result.OK)
	if s.refusal = refusal; step.handleResult == nil {
		return nil
	}
	return step.handleResult(result)
}

// beginScript returns the requests of p, whose replies ScanReplies then hides from the client of an active session.
func (s *Session) beginScript(p *script) []byte {
	s.replies.hiddenSteps = p.steps
	s.replies.beginHiddenStep()
	return encodeSteps(p.steps)
}

// addStatusProbe follows an error or an EOF packet. Only an OK packet has the status and the trackers' changes. SHOW WARNINGS then
// sets ROW_COUNT() back to -1, and keeps the warnings and FOUND_ROWS().
func (p *script) addStatusProbe() {
	p.addCommand(mysqlwire.CommandPing, "")
	p.addRowCount(-1)
}
