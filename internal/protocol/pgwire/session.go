// Package pgwire follows one PostgreSQL client session as its bytes pass through the gate. It finds
// the transaction boundaries, authenticates the client, keeps what is needed to log in again, captures the session's state
// from its server and restores that state on another server.
package pgwire

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
)

const (
	// maxInspectedSize bounds the bytes of one request that are kept in memory. Longer SQL text is
	// inspected in windows of this size that overlap by inspectionOverlap.
	maxInspectedSize  = 1 << 20
	inspectionOverlap = 1 << 10
	maxReusedSize     = 16 << 10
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
	CancelKey  []byte
	Effects    sqlEffects
	Settings   []setting
	Statements []preparedStatement
	Unnamed    *unnamedStatement
	// Modules are the libraries to LOAD.
	Modules []string
}

// Config describes the client and the server of a Session.
type Config struct {
	Client gatewire.Client
	// ReadPolicy returns the server's rules and password for a login.
	ReadPolicy func(ctx context.Context, user, database string) (hba.Policy, error)
	// GateAddress is the address from which the server sees the gate connect.
	GateAddress netip.Addr
	// WatchCatalog returns a Catalog that stays current for as long as the session lasts.
	WatchCatalog func(database string) *Catalog
}

// Session tracks one client session. Its methods must not be called concurrently.
type Session struct {
	config   Config
	state    sessionState
	pipeline pipeline
	policy   *loginPolicy
	// serverKey is the BackendKeyData of the current server.
	serverKey []byte
	// hasOmittedStatements is true if the last Restore could not recreate every prepared statement.
	hasOmittedStatements bool
	// isRestored is true once the session has left its first server.
	isRestored bool
	// deferredReplies have not been sent to the client: the end of its login, or notifications that
	// arrived during Capture.
	deferredReplies []byte

	catalog   *Catalog
	scanner   scanner
	sequences sequenceTracker
	// usage covers the SQL since connectedAt, when the session got its current server process.
	usage       codeUsage
	connectedAt time.Time
	// isCaptured is set if state was read from the current server process at capturedAt.
	// encodedState caches its encoding.
	isCaptured   bool
	capturedAt   time.Time
	encodedState []byte
	// pendingDefinitions are the DDL statements of the open transaction.
	pendingDefinitions []*codeSummary

	requests, replies      framer
	requestBody, replyBody []byte
	// statementName belongs to the current Parse message.
	statementName      string
	isRequestTruncated bool
}

// NewSession continues the session that Capture encoded, or starts one if encodedState is empty.
func NewSession(encodedState []byte, config Config) (*Session, error) {
	session := &Session{config: config}
	return session, gatewire.DecodeState(encodedState, &session.state)
}

// IsIdle reports whether the session is between transactions, with no message in progress.
func (s *Session) IsIdle() bool {
	return !s.pipeline.isBusy && s.requests.isAtBoundary() && s.replies.isAtBoundary()
}

// NeedsRequest reports whether the client's next bytes certainly belong to the open transaction.
func (s *Session) NeedsRequest() bool {
	return !s.requests.isAtBoundary() || s.pipeline.needsRequest()
}

// EncodeError returns a retryable error for an idle session.
func (s *Session) EncodeError(message string) []byte { return EncodeRetryableError(message) }

// EncodeRequestError returns the error for a request that ScanRequest has rejected.
func (s *Session) EncodeRequestError(message string) []byte {
	if message == lostSequenceValue {
		return EncodeRetryableError(message)
	}
	return EncodeFatalError(CodeProtocolViolation, message)
}

// ScanRequest consumes at most one message from input, and returns the bytes for the server. It
// consumes nothing if it needs more input.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	wasIdle := s.IsIdle()
	consumedCount, part, err := s.requests.scanFragment(input)
	if part.isFirst {
		s.pipeline.observeRequest(part.kind)
		s.sequences.observeRequestStart(part)
		s.isRequestTruncated = false
	}
	switch part.kind {
	case requestQuery, requestParse:
		if err := s.inspectRequest(part); err != nil {
			s.pipeline.isBusy = !wasIdle
			return 0, nil, err
		}
	case requestFunctionCall:
		s.usage.matchesAll, s.usage.changesState = true, true
	case requestClose:
		s.usage.changesState = true
	case requestBind:
		if len(s.state.Effects.NameParameters) > 0 {
			err = s.inspectRequest(part)
		}
	}
	return consumedCount, input[:consumedCount], err
}

// inspectRequest buffers a message, and records what it means for the session's state.
func (s *Session) inspectRequest(part fragment) (err error) {
	s.requestBody = append(s.requestBody, part.body...)
	if !part.isLast && len(s.requestBody) < maxInspectedSize {
		return nil
	}
	body := s.requestBody
	switch part.kind {
	case requestQuery:
		err = s.observeSQL(body, false)
	case requestBind:
		if !s.isRequestTruncated {
			s.state.Effects.observeBind(body)
		}
	case requestParse:
		err = s.inspectParse(body, part.isLast)
	}
	switch {
	case !part.isLast:
		s.requestBody, s.isRequestTruncated = slices.Delete(body, 0, len(body)-inspectionOverlap), true
	case cap(body) > maxReusedSize:
		s.requestBody = nil
	default:
		s.requestBody = body[:0]
	}
	return err
}

func (s *Session) inspectParse(body []byte, isLast bool) error {
	text := body
	if !s.isRequestTruncated {
		var name []byte
		name, text, _ = bytes.Cut(body, []byte{0})
		s.statementName, s.usage.changesState = string(name), s.usage.changesState || len(name) > 0
		delete(s.state.Effects.NameParameters, s.statementName)
		if len(name) == 0 {
			s.sequences.removeStatement(name)
		}
	}
	text, parameterTypes, _ := bytes.Cut(text, []byte{0})
	// The list has the encoding of a ParameterDescription.
	if types := new(pgproto3.ParameterDescription); len(parameterTypes) > 2 && types.Decode(parameterTypes) == nil {
		s.usage.addParameterTypes(types.ParameterOIDs)
	}
	if isLast && s.statementName == "" {
		statement := &unnamedStatement{}
		if !s.isRequestTruncated {
			statement.ParseBody = bytes.Clone(body)
		}
		s.pipeline.observeUnnamedParse(statement)
	}
	return s.observeSQL(text, true)
}

// ScanReplies observes bytes from the server, and reports whether they can reveal data or confirm
// a commit. After a *gatewire.FinalReplyError the client gets that reply in place of input.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	for offset := 0; offset < len(input); {
		startOffset, isWhole := offset, s.replies.isAtBoundary()
		consumedCount, part, err := s.replies.scanFragment(input[offset:])
		if err != nil {
			return true, err
		}
		offset += consumedCount
		switch part.kind {
		case replyCommandComplete, replyReadyForQuery:
			s.replyBody = append(s.replyBody, part.body...)
		case replyError:
			if s.isRestored && len(s.replyBody) < maxReusedSize {
				s.replyBody = append(s.replyBody, part.body...)
			}
			if s.isRestored && part.isLast && isSequenceValueMissing(s.replyBody) {
				if !isWhole {
					startOffset = offset
				}
				return true, &gatewire.FinalReplyError{Reason: lostSequenceValue, Reply: slices.Concat(input[:startOffset], EncodeRetryableError(lostSequenceValue))}
			}
		}
		revealsData = revealsData || !part.isLast || !isFreeOfData(part.kind, s.replyBody)
		if part.isLast {
			if err := s.pipeline.observeReply(part.kind, s.replyBody); err != nil {
				return true, err
			}
			s.sequences.observeReply(part.kind, s.replyBody, s.pipeline.isBusy)
			s.replyBody = s.replyBody[:0]
		}
	}
	if len(s.pendingDefinitions) > 0 && !s.pipeline.isBusy {
		s.reportDefinitions()
	}
	return revealsData, nil
}

const lostSequenceValue = "the primary changed, and the session's currval and lastval could not follow it"

// isSequenceValueMissing recognizes the error of currval or lastval before any nextval. Only a write
// to the sequence could restore their values, so the connection is closed when one is missed.
func isSequenceValueMissing(errorBody []byte) bool {
	const codeObjectNotInPrerequisiteState = "55000"
	failure := decodeError(errorBody)
	return failure.Code == codeObjectNotInPrerequisiteState && (failure.Routine == "currval_oid" || failure.Routine == "lastval")
}

func isFreeOfData(kind byte, body []byte) bool {
	switch kind {
	case replyParseComplete, replyBindComplete, replyCloseComplete:
		return true
	case replyCommandComplete:
		return string(body) == "BEGIN\x00" || string(body) == "START TRANSACTION\x00"
	case replyReadyForQuery:
		return string(body) == statusInTransaction
	}
	return false
}

// MatchesCancelKey reports whether key is the one that the client received when it logged in.
func (s *Session) MatchesCancelKey(key []byte) bool {
	return len(key) > 0 && subtle.ConstantTimeCompare(key, s.state.CancelKey) == 1
}

// EncodeCancelRequest returns the packet that cancels the running query on the current server.
func (s *Session) EncodeCancelRequest() []byte {
	packet := binary.BigEndian.AppendUint32(nil, uint32(StartupHeaderSize+len(s.serverKey)))
	return append(binary.BigEndian.AppendUint32(packet, CancelRequestCode), s.serverKey...)
}

// TakeDeferredReplies returns what Restore or Capture has read in the client's stead.
func (s *Session) TakeDeferredReplies() []byte {
	replies := s.deferredReplies
	s.deferredReplies = nil
	return replies
}
