package session

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

var errLostSequenceValue = errors.New("the primary changed, and the session's currval and lastval could not follow it")

// ScanReplies observes bytes from the server, and reports whether they can reveal data or confirm
// a commit. After a *gatewire.FinalReplyError the client gets that reply in place of input.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	s.rewritten = nil
	for offset := 0; offset < len(input); {
		isWhole, request := s.replies.IsAtBoundary(), s.pipeline.getCurrentRequest()
		if isWhole {
			s.isReplyDropped = request.consumesReply(input[offset])
		}
		consumedCount, part, err := s.replies.ScanFragment(input[offset:])
		if err != nil {
			return true, err
		}
		if s.needsReplyBody(part.Kind, request) {
			s.replyBody = append(s.replyBody, part.Body...)
		}
		if s.isReplyDropped && s.rewritten == nil {
			s.rewritten = append([]byte{}, input[:offset]...)
		}
		if part.IsLast && part.Kind == pgwire.ReplyError && s.hasLeftSequenceValues && isUndefinedSequenceValue(s.replyBody) {
			s.requestErr = errLostSequenceValue
			if !isWhole { // The client has the start of the message.
				return true, errLostSequenceValue
			}
			reply := slices.Concat(s.TakeRewrittenReplies(input[:offset]), s.encodeSequenceError(s.replyBody))
			return true, &gatewire.FinalReplyError{Reason: errLostSequenceValue.Error(), Reply: reply}
		}
		if !s.isReplyDropped && s.rewritten != nil {
			s.rewritten = append(s.rewritten, input[offset:][:consumedCount]...)
		}
		offset += consumedCount
		revealsData = revealsData || !s.isReplyDropped && (!part.IsLast || !isFreeOfData(part.Kind, s.replyBody)) || part.Kind == pgwire.ReplyError
		if !part.IsLast {
			break
		}
		if err := s.finishReply(part.Kind, request); err != nil {
			return true, err
		}
	}
	return revealsData, nil
}

// TakeRewrittenReplies implements driver.ReplyRewriter. It removes the answers to injected messages.
func (s *Session) TakeRewrittenReplies(input []byte) []byte {
	if s.rewritten != nil {
		return s.rewritten
	}
	return input
}

// consumesReply reports whether a reply of kind is meant for the gate.
func (r pendingRequest) consumesReply(kind byte) bool {
	switch kind {
	case pgwire.ReplyParseComplete, pgwire.ReplyCloseComplete, pgwire.ReplyParameterDescription, pgwire.ReplyRowDescription, pgwire.ReplyNoData:
		return r.injection != notInjected
	case pgwire.ReplyReadyForQuery:
		return r.injection != notInjected && r.kind == pgwire.RequestSync
	}
	return kind == pgwire.ReplyError && r.injection == injectedFailure
}

func (s *Session) needsReplyBody(kind byte, request pendingRequest) bool {
	switch kind {
	case pgwire.ReplyCommandComplete, pgwire.ReplyReadyForQuery, pgwire.ReplyParameterStatus:
		return true
	case pgwire.ReplyParameterDescription, pgwire.ReplyRowDescription, pgwire.ReplyNoData:
		return request.injection != notInjected || request.statement != nil && request.statement.ColumnChecksum == 0
	}
	return kind == pgwire.ReplyError && s.hasLeftSequenceValues && len(s.replyBody) < maxReusedSize
}

// finishReply observes the complete reply in s.replyBody, which the server has sent while it handled request.
func (s *Session) finishReply(kind byte, request pendingRequest) error {
	body := s.replyBody
	s.replyBody = body[:0]
	s.confirmsCommit = s.confirmsCommit || canConfirmCommit(kind, body)
	if observe := s.driver.ObserveSubscriptions; observe != nil {
		observe(&s.hasChangedSubscription, kind, body)
	}
	s.observeChannelCommand(kind, body)
	s.observeStatementReply(kind, body, request)
	if err := s.pipeline.observeReply(kind, body); err != nil {
		return err
	}
	switch kind {
	case pgwire.ReplyParameterStatus:
		s.process.observeParameterStatus(body)
	case pgwire.ReplyCommandComplete:
		s.hasCompletedCommand = true
	case pgwire.ReplyError:
		if s.isReplyDropped {
			s.rewritten = append(s.rewritten, changedResultError...)
		}
		// The server skips the Parse messages up to the next Sync.
		clear(s.parsing)
		for _, pending := range s.pipeline.pending {
			if pending.kind == pgwire.RequestParse && pending.statement != nil {
				s.parsing[pending.statement.Name] = pending.statement
			}
		}
	case pgwire.ReplyReadyForQuery:
		s.hasCompletedCommand = false
		if len(s.pipeline.pending) == 0 {
			clear(s.parsing)
		}
		if !s.pipeline.isBusy {
			s.reportDefinitions()
		}
	}
	s.recordParseSettings(kind, body, request)
	return nil
}

// observeStatementReply follows the prepared statements of the server process.
func (s *Session) observeStatementReply(kind byte, body []byte, request pendingRequest) {
	subject, describesColumns := request.statement, kind == pgwire.ReplyRowDescription || kind == pgwire.ReplyNoData
	removesUnnamed := kind == pgwire.ReplyReadyForQuery && request.kind == pgwire.RequestQuery && s.process.statements[""] != nil
	isRoutine := subject == nil || request.kind == pgwire.RequestBind || request.kind == pgwire.RequestDescribe && subject.ColumnChecksum != 0
	s.hasExportedStatements = s.hasExportedStatements && isRoutine && !removesUnnamed
	switch {
	case removesUnnamed:
		delete(s.process.statements, "")
	case describesColumns && s.statementCheck != nil && request.injection == injectedStubCheck:
		s.statementCheck.stubChecksum = computeColumnChecksum(body)
	case describesColumns && s.statementCheck != nil && request.injection == injectedColumnCheck:
		s.statementCheck.columnChecksum = computeColumnChecksum(body)
	case subject == nil:
	case kind == pgwire.ReplyParseComplete:
		s.process.statements[subject.Name] = subject
	case kind == pgwire.ReplyCloseComplete, kind == pgwire.ReplyError && request.kind == pgwire.RequestParse && subject.Name == "":
		delete(s.process.statements, subject.Name)
	case subject.ColumnChecksum != 0:
	case describesColumns:
		subject.ColumnChecksum = computeColumnChecksum(body)
	case kind == pgwire.ReplyParameterDescription:
		var types pgproto3.ParameterDescription
		if types.Decode(body) == nil {
			subject.ParameterOIDs = types.ParameterOIDs
		}
	}
}

// isUndefinedSequenceValue recognizes the error of currval or lastval before any nextval. Only a write to the
// sequence could restore their values.
func isUndefinedSequenceValue(errorBody []byte) bool {
	const codeObjectNotInPrerequisiteState = "55000"
	failure := pgwire.DecodeError(errorBody)
	return failure.Code == codeObjectNotInPrerequisiteState && (failure.Routine == "currval_oid" || failure.Routine == "lastval")
}

// encodeSequenceError returns the fatal error that replaces errorBody. It is retryable only if nothing that the client
// is waiting for can commit: not an earlier statement, not a procedure around the call, and not a later request.
func (s *Session) encodeSequenceError(errorBody []byte) []byte {
	const codeTransactionResolutionUnknown = "08007"
	if s.hasCompletedCommand || !s.pipeline.isAtLastRequest() || pgwire.DecodeError(errorBody).Where != "" {
		return pgwire.EncodeFatalError(codeTransactionResolutionUnknown, errLostSequenceValue.Error())
	}
	return s.EncodeError(errLostSequenceValue.Error())
}

func isFreeOfData(kind byte, body []byte) bool {
	switch kind {
	case pgwire.ReplyParseComplete, pgwire.ReplyBindComplete, pgwire.ReplyCloseComplete:
		return true
	case pgwire.ReplyCommandComplete:
		return string(body) == "BEGIN\x00" || string(body) == "START TRANSACTION\x00"
	case pgwire.ReplyReadyForQuery:
		return string(body) == pgwire.StatusInTransaction
	}
	return false
}
