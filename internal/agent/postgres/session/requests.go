package session

import (
	"bytes"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const (
	// maxInspectedSize bounds the bytes of one request that are kept in memory.
	maxInspectedSize = 256 << 20
	// maxUnnamedSize bounds the text of an unnamed statement that is transferred.
	maxUnnamedSize = 8 << 20
	maxReusedSize  = 16 << 10
	// maxNamesSize bounds the portal and statement names at the start of a message.
	maxNamesSize = 32 << 10
)

// ScanRequest consumes at most one message from input, and returns the bytes for the server. It
// consumes nothing if it needs more input.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	if s.requestErr != nil {
		return 0, nil, s.requestErr
	}
	wasIdle := s.IsIdle()
	if s.requests.IsAtBoundary() {
		var isStarted bool
		output, isStarted, err = s.startRequest(input)
		if !isStarted {
			return 0, output, err
		}
	}
	consumedCount, part, err := s.requests.ScanFragment(input)
	if err == nil {
		err = s.inspectRequest(part)
	}
	if err != nil {
		s.pipeline.isBusy = !wasIdle
		return 0, nil, err
	}
	if translated := s.translateSignal(part); translated != nil {
		return consumedCount, slices.Concat(output, translated), nil
	}
	suffix := s.describeParsedStatement()
	if output == nil && suffix == nil {
		return consumedCount, input[:consumedCount], nil
	}
	return consumedCount, slices.Concat(output, input[:consumedCount], suffix), nil
}

// describeParsedStatement returns the message that follows a Parse. The server compares the result columns of
// a statement with those at its Parse, even if the client never asks for them.
func (s *Session) describeParsedStatement() []byte {
	parsed := s.undescribed
	if parsed == nil {
		return nil
	}
	s.undescribed = nil
	s.pipeline.observeRequest(pendingRequest{kind: pgwire.RequestDescribe, statement: parsed, injection: injectedStep})
	return pgwire.AppendMessage(nil, pgwire.RequestDescribe, []byte("S"+parsed.Name+"\x00"))
}

// startRequest observes the message at the start of input, and returns the messages to send before it.
func (s *Session) startRequest(input []byte) (prefix []byte, isStarted bool, err error) {
	names, isComplete, err := readObjectNames(input)
	if !isComplete {
		return nil, false, err
	}
	request := pendingRequest{kind: input[0]}
	if names.hasStatement {
		request.statement = s.findStatement(names.statement)
	}
	switch used := request.statement; {
	case request.kind == pgwire.RequestQuery:
		s.parsing[""] = nil
	case request.kind == pgwire.RequestSync:
		s.process.parseLog.endRoundTrip()
	case request.kind == pgwire.RequestFunctionCall && s.state.Effects.HasRenumberedRows:
		err = errRenumberedRows
	case request.kind == pgwire.RequestFunctionCall:
		s.usage.AddFunctionCall()
	case request.kind == pgwire.RequestDescribe && !names.hasStatement && string(names.portal) == s.boundPortal:
		request.statement = s.bound
	case request.kind == pgwire.RequestClose && used != nil && used.Name == "":
		s.parsing[""] = nil
	case request.kind != pgwire.RequestClose && used != nil && used.isDeferred:
		prefix, err = s.prepareDeferred(used)
		request.statement = s.findStatement(names.statement)
	}
	if err == nil && request.kind == pgwire.RequestBind {
		s.bound, s.boundPortal = request.statement, string(names.portal)
		err = s.observeBind(request.statement)
		s.observeSyntaxAssignment(nil, s.mayAssignSyntax(names.statement))
	}
	if err != nil {
		return prefix, false, err
	}
	// A pending Close can have removed the statement that was being checked.
	s.hasRunRequests, s.statementCheck = true, nil
	s.isRequestSkipped = s.pipeline.isSkipping
	s.pipeline.observeRequest(request)
	return prefix, true, nil
}

// objectNames are the names in a Bind, Describe or Close message.
type objectNames struct {
	portal, statement []byte
	hasStatement      bool
}

func readObjectNames(input []byte) (names objectNames, isComplete bool, err error) {
	kind := input[0]
	if kind != pgwire.RequestBind && kind != pgwire.RequestDescribe && kind != pgwire.RequestClose {
		return names, true, nil
	}
	if len(input) < pgwire.HeaderSize {
		return names, false, nil
	}
	size, err := pgwire.GetBodySize(input)
	if err != nil {
		return names, false, err
	}
	body := input[pgwire.HeaderSize:min(len(input), pgwire.HeaderSize+size)]
	first, rest, isComplete := bytes.Cut(body, []byte{0})
	switch {
	case kind == pgwire.RequestBind:
		names.portal, names.hasStatement = first, true
		names.statement, _, isComplete = bytes.Cut(rest, []byte{0})
	case len(first) > 0 && first[0] == 'S':
		names.statement, names.hasStatement = first[1:], true
	case len(first) > 0:
		names.portal = first[1:]
	}
	if !isComplete && len(body) >= maxNamesSize {
		return names, false, fmt.Errorf("the names in message %q exceed the limit of %d bytes", kind, maxNamesSize)
	}
	return names, isComplete || len(body) == size, nil
}

// findStatement returns the statement that name will refer to if the pending requests succeed, or nil.
func (s *Session) findStatement(name []byte) *statement {
	if pending, isPending := s.parsing[string(truncateName(name))]; isPending {
		return pending
	}
	return s.process.statements[string(truncateName(name))]
}

// inspectRequest buffers a message that has SQL text or the name of a setting, and records its effects.
func (s *Session) inspectRequest(part pgwire.Fragment) error {
	if part.Kind == pgwire.RequestBind && part.IsFirst && part.IsLast {
		s.sampleParameters(part.Body)
	}
	namesSetting := part.Kind == pgwire.RequestBind && s.bound != nil && len(s.bound.nameParameters) > 0
	if part.Kind != pgwire.RequestQuery && part.Kind != pgwire.RequestParse && !namesSetting {
		return nil
	}
	body := part.Body
	if !part.IsFirst || !part.IsLast {
		if len(s.requestBody) < maxInspectedSize {
			s.requestBody = append(s.requestBody, body...)
		} else {
			s.state.Effects.HiddenState = fmt.Sprintf("sent a statement of more than %d bytes", maxInspectedSize)
		}
		if !part.IsLast {
			return nil
		}
		body, s.requestBody = s.requestBody, nil
	}
	if err := s.driver.checkTablespaceCreation(part.Kind, body); err != nil {
		return err
	}
	switch part.Kind {
	case pgwire.RequestQuery:
		defer s.process.parseLog.endRoundTrip()
		return s.observeSQL(body, nil)
	case pgwire.RequestBind:
		s.observeSettingParameters(body)
		return nil
	}
	parsed := decodeParse(body)
	if !s.isRequestSkipped {
		s.parsing[parsed.Name] = parsed
		s.pipeline.attachStatement(parsed)
		// A truncated name can end inside a character, which the server would reject.
		if len(parsed.Name) < maxStatementNameSize || !storedcode.IsEncodingDependent(parsed.Name) {
			s.undescribed = parsed
		}
	}
	parsed.followsAssignment = s.process.parseLog.hasAssignment
	return s.observeStatementUse(parsed)
}
