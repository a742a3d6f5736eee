// Package pgwire follows one PostgreSQL client session as its bytes pass through the gate. It finds
// the transaction boundaries, keeps what is needed to log in again, captures the session's state
// from its server and restores that state on another server.
package pgwire

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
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
	Credential    credential
	// CancelKey is the BackendKeyData of the first server, which the client keeps using.
	CancelKey  []byte
	Effects    sqlEffects
	Settings   []setting
	Statements []preparedStatement
	Unnamed    *unnamedStatement
	// Modules are the libraries to LOAD.
	Modules []string
}

// Config describes the server of a Session.
type Config struct {
	// LookupPassword returns a role's pg_authid.rolpassword.
	LookupPassword func(user string) (string, error)
	// StatelessModules name further libraries whose functions keep no state in a session.
	StatelessModules []string
}

// Session tracks one client session. Its methods must not be called concurrently.
type Session struct {
	config   Config
	state    sessionState
	pipeline pipeline
	login    login
	// serverKey is the BackendKeyData of the current server.
	serverKey []byte
	// hasOmittedStatements is true if the last Restore could not recreate every prepared statement.
	hasOmittedStatements bool
	// isRestored is true once the session has left its first server.
	isRestored bool
	// notifications arrived during Capture and have not been sent to the client.
	notifications []byte

	requests, replies      framer
	requestBody, replyBody []byte
	// statementName belongs to the current Parse message.
	statementName      string
	isRequestTruncated bool
}

// NewSession continues the session that Capture encoded, or starts one if encodedState is empty.
func NewSession(encodedState []byte, config Config) (*Session, error) {
	session := &Session{config: config, login: login{lookupPassword: config.LookupPassword}}
	return session, gatewire.DecodeState(encodedState, &session.state)
}

// IsIdle reports whether the session is between transactions, with no message in progress.
func (s *Session) IsIdle() bool {
	return !s.pipeline.isBusy && s.requests.isAtBoundary() && s.replies.isAtBoundary()
}

// NeedsRequest reports whether the client's next bytes certainly belong to the open transaction.
func (s *Session) NeedsRequest() bool {
	return s.login.isRunning || !s.requests.isAtBoundary() || s.pipeline.needsRequest()
}

// EncodeError returns a retryable error for an idle session.
func (s *Session) EncodeError(message string) []byte { return EncodeRetryableError(message) }

// EncodeRequestError returns the error for a request that ScanRequest has rejected.
func (s *Session) EncodeRequestError(message string) []byte {
	return EncodeFatalError(CodeProtocolViolation, message)
}

// ScanRequest consumes at most one message from input, and returns the bytes for the server. It
// consumes nothing if it needs more input.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	if s.state.StartupPacket == nil {
		return s.scanStartup(input)
	}
	consumedCount, part, err := s.requests.scanFragment(input)
	if part.isFirst {
		s.pipeline.observeRequest(part.kind)
		s.isRequestTruncated = false
	}
	switch part.kind {
	case requestQuery, requestParse, requestPassword:
		s.inspectRequest(part)
	case requestFunctionCall:
		s.state.Effects.Calls.MatchesAll = true
	case requestBind:
		if len(s.state.Effects.NameParameters) > 0 {
			s.inspectRequest(part)
		}
	}
	return consumedCount, input[:consumedCount], err
}

func (s *Session) scanStartup(input []byte) (int, []byte, error) {
	if len(input) < StartupHeaderSize {
		return 0, nil, nil
	}
	size, err := GetStartupSize(input)
	if err != nil || len(input) < size {
		return 0, nil, err
	}
	fields := strings.Split(string(input[StartupHeaderSize:size]), "\x00")
	for index := 0; index+1 < len(fields); index += 2 {
		name, value := fields[index], fields[index+1]
		if name == "user" {
			s.state.Credential.User = value
		}
		if name == "replication" && !slices.Contains([]string{"false", "off", "no", "0"}, strings.ToLower(value)) {
			return 0, nil, fmt.Errorf("replication=%s is not supported through the proxy", value)
		}
	}
	s.state.StartupPacket = bytes.Clone(input[:size])
	s.login.isRunning = true
	s.pipeline.observeRequest(requestSync) // the login ends with ReadyForQuery, as a Sync does
	return size, input[:size], nil
}

// inspectRequest buffers a message, and records what it means for the session's state.
func (s *Session) inspectRequest(part fragment) {
	s.requestBody = append(s.requestBody, part.body...)
	if !part.isLast && len(s.requestBody) < maxInspectedSize {
		return
	}
	body, effects := s.requestBody, &s.state.Effects
	switch part.kind {
	case requestPassword:
		s.login.observeResponse(body)
	case requestQuery:
		effects.observeQuery(body)
	case requestBind:
		if !s.isRequestTruncated {
			effects.observeBind(body)
		}
	case requestParse:
		s.inspectParse(body, part.isLast)
	}
	switch {
	case !part.isLast:
		s.requestBody, s.isRequestTruncated = slices.Delete(body, 0, len(body)-inspectionOverlap), true
	case cap(body) > maxReusedSize:
		s.requestBody = nil
	default:
		s.requestBody = body[:0]
	}
}

func (s *Session) inspectParse(body []byte, isLast bool) {
	text := body
	if !s.isRequestTruncated {
		var name []byte
		name, text, _ = bytes.Cut(body, []byte{0})
		s.statementName = string(name)
		delete(s.state.Effects.NameParameters, s.statementName)
	}
	s.state.Effects.observeParse(s.statementName, text)
	if isLast && s.statementName == "" {
		statement := &unnamedStatement{}
		if !s.isRequestTruncated {
			statement.ParseBody = bytes.Clone(body)
		}
		s.pipeline.observeUnnamedParse(statement)
	}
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
		case replyAuthentication, replyBackendKey, replyCommandComplete, replyReadyForQuery:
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
		revealsData = revealsData || !s.login.isRunning && (!part.isLast || !isFreeOfData(part.kind, s.replyBody))
		if part.isLast {
			if err := s.observeReply(part.kind, s.replyBody); err != nil {
				return true, err
			}
			s.replyBody = s.replyBody[:0]
		}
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

func (s *Session) observeReply(kind byte, body []byte) error {
	switch kind {
	case replyAuthentication:
		if len(body) < 4 {
			return errors.New("server sent an authentication request without a type")
		}
		s.login.observeChallenge(s.state.Credential.User, binary.BigEndian.Uint32(body), body[4:])
	case replyBackendKey:
		s.serverKey = bytes.Clone(body)
		s.state.CancelKey = s.serverKey
	case replyReadyForQuery:
		s.login.isRunning = false
	}
	return s.pipeline.observeReply(kind, body)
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

// TakeDeferredReplies returns the notifications that Capture read in the client's stead.
func (s *Session) TakeDeferredReplies() []byte {
	notifications := s.notifications
	s.notifications = nil
	return notifications
}
