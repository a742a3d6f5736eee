package session

import (
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

var _ driver.CommitReporter = (*Session)(nil)

// canConfirmCommit reports whether a client may conclude from a complete reply that its transaction has committed.
func canConfirmCommit(kind byte, body []byte) bool {
	switch string(body) {
	case "I":
		return kind == pgwire.ReplyReadyForQuery
	case "COMMIT\x00", "CALL\x00", "DO\x00":
		return kind == pgwire.ReplyCommandComplete
	}
	return false
}

// TakeCommitConfirmation implements driver.CommitReporter.
func (s *Session) TakeCommitConfirmation() bool {
	confirmsCommit := s.confirmsCommit
	s.confirmsCommit = false
	return confirmsCommit
}
