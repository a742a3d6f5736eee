package session

import (
	"context"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// Session implements driver.Session. It has at most one request at the server.
type Session struct {
	driver   *Driver
	ctx      context.Context
	client   gatewire.Client
	state    state
	deferred []byte
	// loginAccounts is the result of listAccounts, from the authentication to the login that follows it.
	loginAccounts []account
	// moved is the session's entry in Driver.movedSessions.
	moved *movedSession
	connection
	requests requestScanner
	replies  replyScanner
}

// connection describes the current server connection.
type connection struct {
	server *Server
	// threadID is that of the Performance Schema.
	threadID     uint64
	connectionID uint32
	activeRoles  string
	status       uint16
	// instrumentGeneration is that of the server's instrumentation at the login.
	instrumentGeneration int
	// settings has the variables of resolutionNames, and is replaced when one changes.
	settings map[string]string
	// hasChangedTableVariable is set from a change of one of tableVariableNames to the end of its request.
	hasChangedTableVariable bool
	// unknownNames are those of contextNames that have changed without a report of the tracker.
	unknownNames []string
	// rowCount is ROW_COUNT(). With lacksRowCount the server has another value, and with lacksConditions it has no warnings.
	rowCount                       int64
	lacksRowCount, lacksConditions bool
	markers                        markerState
	// scriptErr is set once a request of beginScript has failed.
	scriptErr error
	// hasCharacteristics is set from SET TRANSACTION to the end of the transaction that it applies to.
	hasCharacteristics bool
	// isUncertain is set after a reply that does not show those two. An error can begin or end a transaction.
	isUncertain bool
	// refusal, which is a result of findRefusal, ends the session.
	refusal string
	// longDataCount is the number of statements with hasLongData.
	longDataCount int
	// hasUnrecordedStatement is set once the client has prepared more than one packet.
	hasUnrecordedStatement bool
}

// GetCapabilities implements driver.Session.
func (s *Session) GetCapabilities() driver.Capabilities {
	return driver.Capabilities{Authenticator: s, CapturePredictor: s, CommitReporter: s, ReplyRewriter: s, Terminator: s, EmptyTransactionEnder: s, LockHolder: s, Describer: s}
}

func (s *Session) getServerCapabilities() uint32 {
	return s.state.Startup.Login.Capabilities | mysqlwire.ClientSessionTrack
}

func (s *Session) isInTransaction() bool {
	return s.status&mysqlwire.StatusInTransaction != 0 || s.hasCharacteristics || s.isUncertain || s.longDataCount > 0 || s.state.Savepoint == savepointCertain
}

func (s *Session) isBetweenRequests() bool {
	return s.replies.phase == phaseNone && !s.requests.isIncomplete()
}

// IsIdle implements driver.Session.
func (s *Session) IsIdle() bool {
	return s.isBetweenRequests() && !s.isInTransaction() && len(s.replies.partial) == 0
}

// NeedsRequest implements driver.Session.
func (s *Session) NeedsRequest() bool {
	return s.requests.isIncomplete() || s.replies.phase == phaseNone && s.isInTransaction()
}

// HasEmptyTransaction implements driver.EmptyTransactionEnder, for a session that may have no transaction at all.
func (s *Session) HasEmptyTransaction() bool { return s.isBetweenRequests() && s.isUncertain }

// EndEmptyTransaction implements driver.EmptyTransactionEnder.
func (s *Session) EndEmptyTransaction() []byte {
	var p script
	p.addStatusProbe()
	return s.beginScript(&p)
}

// MayUnblockOthers implements driver.LockHolder. A session with a lock blocks the handoff, which lets it run in any case.
func (*Session) MayUnblockOthers([]byte) bool { return false }

// IsTermination implements driver.Terminator.
func (s *Session) IsTermination(input []byte) bool {
	return s.IsIdle() && string(input) == "\x01\x00\x00\x00\x01"
}

// TakeDeferredReplies implements driver.Session.
func (s *Session) TakeDeferredReplies() (deferred []byte) {
	deferred, s.deferred = s.deferred, nil
	return deferred
}

// Describe implements driver.Describer.
func (s *Session) Describe() driver.Description {
	description := driver.Description{User: s.state.Startup.Login.User, Application: s.state.Startup.Login.GetProgramName()}
	if !s.isBetweenRequests() {
		description.Activity = "is running a statement"
	} else if s.isInTransaction() {
		description.Activity = "is idle in a transaction"
	}
	description.Interruption, description.IsInterruptionUnlikely = s.describeRisk(), true
	return description
}

// describeRisk returns "" unless an idle session has state that moves only in part.
func (s *Session) describeRisk() string {
	switch rowCount := s.getRowCount(); {
	case s.state.HasReadConnectionID:
		return "its CONNECTION_ID() changes"
	case s.state.Savepoint == savepointPossible:
		return "it is closed if it rolls back to a savepoint that its last procedure has set"
	case s.hasStatement((*statement).hasUserVariable):
		return "its prepared statements take the current types of their user variables, as after a schema change"
	case s.state.HasConditions:
		return "it is closed if its next statement reads the last one's warnings other than by SHOW WARNINGS"
	case rowCount != 0 && rowCount != -1:
		return "it is closed if its next statement reads the last one's ROW_COUNT() in a prepared statement, a stored program or GET DIAGNOSTICS"
	}
	return ""
}

// EncodeError implements driver.Session.
func (s *Session) EncodeError(message string) []byte {
	sequence := byte(1)
	switch {
	case s.state.Phase == awaitsStartup && s.client.IsTLS:
		sequence = 3
	case s.state.Phase == awaitsStartup:
		sequence = 2
	case s.state.Phase != loggedIn:
		sequence = s.state.Startup.Sequence + 2
	}
	return mysqlwire.NewRetryableError(message).Encode(sequence)
}

// EncodeRequestError implements driver.Session. Every request that ScanRequest rejects can succeed on a new connection.
func (s *Session) EncodeRequestError(message string) []byte { return s.EncodeError(message) }
