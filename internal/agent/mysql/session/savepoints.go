package session

import (
	"bytes"
	"errors"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// Under autocommit = 0, a transaction can begin with SAVEPOINT. No status flag, tracker or table shows it until a storage engine joins.
// The gate therefore reads the requests. If one may have hidden a savepoint in a procedure, the session moves, and is closed at the
// error that shows the loss. That rolls the transaction back.

// savepointState is what a session without mysqlwire.StatusInTransaction has.
type savepointState int

const (
	savepointNone savepointState = iota
	savepointPossible
	savepointCertain
)

const codeObjectMissing = 1305

var errSavepointLost = errors.New("a change of the primary has discarded a savepoint")

// predictSavepoint sets replyScanner.savepoint to the state after a successful run of text.
func (s *Session) predictSavepoint(text []byte) {
	next := &s.replies.savepoint
	// Only several statements can both disable autocommit and set a savepoint.
	isPossible := s.status&mysqlwire.StatusAutocommit == 0 || bytes.IndexByte(text, ';') >= 0
	if !isPossible || *next == savepointNone && !s.state.MayLackSavepoint && !sqltext.ContainsFold(text, "savepoint") && !sqltext.ContainsFold(text, "call") {
		return
	}
	for statement := range sqltext.Split(string(text), s.getMode(), 3) {
		switch first := statement[0]; {
		case first.Is("SAVEPOINT"):
			*next = savepointCertain
		case first.Is("CALL"):
			*next = max(*next, savepointPossible)
		case first.Is("COMMIT", "ROLLBACK") && !statement.Get(1).Is("TO") && !statement.Get(2).Is("TO"):
			*next, s.replies.endsTransaction = savepointNone, true
		case first.Is("CREATE", "ALTER", "DROP", "TRUNCATE", "RENAME", "GRANT", "REVOKE"):
			*next = min(*next, savepointPossible) // Most of these commit.
		}
	}
}

// updateSavepoint follows each reply.
func (s *Session) updateSavepoint(hasFailed bool) {
	state, r := &s.state, &s.replies
	switch {
	case hasFailed:
		state.Savepoint = max(state.Savepoint, r.savepoint)
	case s.status&(mysqlwire.StatusInTransaction|mysqlwire.StatusAutocommit) != 0:
		state.Savepoint = savepointNone
	default:
		state.Savepoint = r.savepoint
	}
	if !hasFailed && (r.endsTransaction || s.status&mysqlwire.StatusAutocommit != 0) {
		state.MayLackSavepoint = false
	}
}

// showsLostSavepoint takes the payload of an ERR packet. No language of the server translates the keyword.
func (s *Session) showsLostSavepoint(code uint16, payload []byte) bool {
	return code == codeObjectMissing && s.state.MayLackSavepoint && bytes.Contains(payload, []byte("SAVEPOINT "))
}
