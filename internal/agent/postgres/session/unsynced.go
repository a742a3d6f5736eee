package session

import (
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

var _ driver.EmptyTransactionEnder = (*Session)(nil)

// HasEmptyTransaction implements driver.EmptyTransactionEnder. asyncpg prepares a statement with Flush in place of Sync,
// which leaves an implicit transaction open until its next request.
func (s *Session) HasEmptyTransaction() bool {
	p := &s.pipeline
	return p.isBusy && p.hasOnlyPrepared && len(p.pending) == 0 && !p.isSkipping && s.statementCheck == nil &&
		s.requests.IsAtBoundary() && s.replies.IsAtBoundary()
}

// EndEmptyTransaction implements driver.EmptyTransactionEnder. Prepared statements outlast the Sync.
func (s *Session) EndEmptyTransaction() []byte {
	s.process.parseLog.endRoundTrip()
	s.pipeline.observeRequest(pendingRequest{kind: pgwire.RequestSync, injection: injectedStep})
	return pgwire.AppendMessage(nil, pgwire.RequestSync, nil)
}
