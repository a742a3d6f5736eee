package session

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// sessionState is everything that is transferred to the next server.
type sessionState struct {
	StartupPacket []byte
	Database      string
	Credential    credential
	// NeedsTLS is set if the server at the login admitted the gate only with TLS.
	NeedsTLS bool
	// Challenge is set while the client authenticates.
	Challenge *challenge
	// CancelKey is the BackendKeyData of the first server, which the client keeps using.
	CancelKey []byte
	Effects   sqlEffects
	Settings  []setting
	Unnamed   *unnamedStatement
	// LoginDefaults are those of the role and the database at the first login.
	LoginDefaults    []setting
	HasLoginDefaults bool
	Identity         loginIdentity
	// ReportedSettings are the values that the client has been sent.
	ReportedSettings parseSettings
	// Modules are the libraries to LOAD.
	Modules []string

	Locks    []advisoryLock
	Channels []string
	// Notifications are encoded messages that the client has not received.
	Notifications []byte
	// Objects recreate the temporary tables and the held cursors.
	Objects []objectCommand

	// Statements is last, for gatewire.FrameBaseState.
	Statements []preparedStatement
}

// Session tracks one client session. Its methods must not be called concurrently.
type Session struct {
	ctx       context.Context
	driver    *Driver
	endpoints driver.Endpoints
	state     sessionState
	pipeline  pipeline
	policy    *loginPolicy
	// application is the application_name of the startup packet.
	application string
	// defaultOptions is the result of formatDefaultOptions for the next login.
	defaultOptions string
	// isChangeStream is set if the startup packet has replication=database.
	isChangeStream bool
	// isVerified is false while only a proxy claims that the client has logged in.
	isVerified bool
	// hasLeftSequenceValues is true if currval or lastval may have had a value on an earlier server.
	hasLeftSequenceValues bool
	// hasUnreadableMemory is true if the last capture could not read the memory of the server process.
	hasUnreadableMemory bool
	process             serverProcess
	// deferredReplies have not been sent to the client: the end of its login, or notifications that
	// arrived while the gate used the connection.
	deferredReplies []byte

	catalog         *storedcode.Catalog
	usage           *storedcode.Usage
	scanner         sqlscan.Scanner
	backgroundScans []chan []*sqlscan.Summary
	// isScanning is set while scanner is in use.
	isScanning bool
	// catalogLookups is the next result of TakeReplyDelays.
	catalogLookups []<-chan struct{}
	// pendingDefinitions are the DDL statements of the open transaction.
	pendingDefinitions []*sqlscan.Summary

	// hasRunRequests covers the time since the last capture, and encodedState is its result.
	hasRunRequests bool
	encodedState   []byte
	// hasExportedStatements is set while the state has the statements of the server process.
	hasExportedStatements bool
	definitionKey         uint64
	// bindCount counts the Bind messages of named statements.
	bindCount int
	// hasCountedLocks is set while the counts in state.Locks are exact.
	hasCountedLocks bool
	// hasAwaitedLock is set if one of those had a waiter at the last capture.
	hasAwaitedLock bool
	// privilegedNames are the settings that the session has assigned, and that not every role may.
	privilegedNames    map[string]bool
	hasTemporaryTables bool
	// mayRenumberRows is set if the restore may give a row of those tables another ctid.
	mayRenumberRows bool
	// surveyedPrivilegeVersion is that of the last survey, and checkedPrivilegeVersion that of the last checkPrivileges.
	surveyedPrivilegeVersion, checkedPrivilegeVersion string
	// defaultValues holds the built-in settings that the session has named, and that need no restore.
	defaultValues map[string]string

	requests, replies      pgwire.Framer
	requestBody, replyBody []byte
	// parsing holds the statements that the pending requests define, and nil for one that they remove.
	parsing map[string]*statement
	// bound and boundPortal belong to the last Bind message.
	bound          *statement
	boundPortal    string
	statementCheck *statementCheck
	// undescribed is the statement of the Parse that ScanRequest has just completed.
	undescribed *statement
	// rewritten, unless nil, replaces the last input of ScanReplies.
	rewritten []byte
	// These describe the current messages.
	isRequestSkipped, isReplyDropped bool
	// hasCompletedCommand covers the replies since the last ReadyForQuery.
	hasCompletedCommand bool
	// requestErr, if set, rejects the next request.
	requestErr error
	listener   listenerState
	// hasNestedListen is set once the session has reached stored code with LISTEN. Each of its commands then needs a check of the channels.
	hasNestedListen bool
	// confirmsCommit is the next result of TakeCommitConfirmation.
	confirmsCommit bool
	// hasChangedSubscription belongs to Driver.ObserveSubscriptions.
	hasChangedSubscription bool
}

// IsIdle reports whether the session is between transactions, with no message in progress.
func (s *Session) IsIdle() bool {
	return !s.pipeline.isBusy && s.requests.IsAtBoundary() && s.replies.IsAtBoundary()
}

// NeedsRequest reports whether the client's next bytes certainly belong to the open transaction.
func (s *Session) NeedsRequest() bool {
	return !s.requests.IsAtBoundary() || s.pipeline.needsRequest()
}

// EncodeError returns a retryable error for an idle session.
func (s *Session) EncodeError(message string) []byte { return pgwire.EncodeRetryableError(message) }

// EncodeRequestError returns the error for a request that ScanRequest has rejected.
func (s *Session) EncodeRequestError(message string) []byte {
	if slices.Contains([]string{errLostSequenceValue.Error(), errAdvancedGenerator.Error(), errRenumberedRows.Error()}, message) {
		return pgwire.EncodeRetryableError(message)
	}
	if message == errSharedTablespace.Error() {
		return pgwire.EncodeFatalError(codeFeatureNotSupported, message)
	}
	return pgwire.EncodeFatalError(pgwire.CodeProtocolViolation, message)
}

// MatchesCancelKey reports whether key is the one that the client received when it logged in.
func (s *Session) MatchesCancelKey(key []byte) bool {
	return len(key) > 0 && subtle.ConstantTimeCompare(key, s.state.CancelKey) == 1
}

// EncodeCancelRequest returns the packet that cancels the running query on the current server.
func (s *Session) EncodeCancelRequest() []byte {
	packet := binary.BigEndian.AppendUint32(nil, uint32(pgwire.StartupHeaderSize+len(s.process.key)))
	return append(binary.BigEndian.AppendUint32(packet, pgwire.CancelRequestCode), s.process.key...)
}

// TakeDeferredReplies returns what Restore or Capture has read in the client's stead.
func (s *Session) TakeDeferredReplies() []byte {
	replies := slices.Concat(s.deferredReplies, s.takeUnreportedSettings())
	s.deferredReplies = nil
	if len(s.state.Notifications) > 0 {
		s.state.Notifications, s.encodedState = nil, nil
	}
	return replies
}

// Describe implements driver.Describer.
func (s *Session) Describe() driver.Description {
	description := driver.Description{User: s.state.Credential.User, Application: cmp.Or(s.process.application, s.application), ProcessID: s.process.getPID()}
	if effects := s.state.Effects; effects.ReadsSequenceValues || !effects.HasNoSequenceValues {
		description.Interruption = "currval and lastval do not follow; a call before the next nextval closes the session"
	}
	if s.mayRenumberRows {
		description.Interruption = strings.TrimSuffix("temporary rows may be renumbered; a use of ctid then closes the session; "+description.Interruption, "; ")
	}
	description.IsInterruptionUnlikely = !s.state.Effects.ReadsSequenceValues
	switch {
	case s.IsIdle():
	case s.pipeline.isCopying:
		description.Activity = "is running COPY"
	case s.NeedsRequest():
		description.Activity = "is idle in a transaction"
	default:
		description.Activity = "is running a statement"
	}
	return description
}

// GetID returns a value that stays the same across servers, and is empty before the login.
func (s *Session) GetID() string { return string(s.state.CancelKey) }

// IsTermination implements driver.Terminator.
func (s *Session) IsTermination(input []byte) bool {
	return !s.NeedsRequest() && bytes.Equal(input, pgwire.EncodeMessages(&pgproto3.Terminate{}))
}
