// Package resp follows one Redis client session, in RESP2 or RESP3, as its bytes pass through the
// gate. It matches replies to commands, finds the transaction boundaries, rejects the commands that
// would break ownership, and records the connection state to restore on another server.
package resp

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// Session tracks one client session. Its methods must not be called concurrently.
type Session struct {
	// Scripts, if set, receives the scripts that the session loads.
	Scripts *ScriptCache

	state sessionState
	// immovableReason is set once the connection has state that cannot be transferred.
	immovableReason string

	sentCount, answeredCount uint64
	// observed holds the unanswered commands that have an effect, oldest first.
	observed   []command
	isInMulti  bool
	isWatching bool
	// isUntracked is set once replies no longer match commands. The session then counts as idle
	// between commands, and can only be closed.
	isUntracked bool
	isCaching   bool

	// argumentCount and skipCount are what remains of the current command and its current argument.
	argumentCount, skipCount int
	replies                  replyScanner
	// isInScript is set until the end of the current command's script, which encodedScript collects.
	isInScript    bool
	encodedScript []byte
}

// NewSession continues the session that Capture encoded, or starts one if encodedState is empty.
func NewSession(encodedState []byte) (*Session, error) {
	session := &Session{state: sessionState{Commands: map[string][]string{}}}
	return session, gatewire.DecodeState(encodedState, &session.state)
}

// EncodeRetryableError returns the error for a command that did not reach the server.
func EncodeRetryableError(message string) []byte { return encodeError("TRYAGAIN", message) }

// EncodeRequestError returns the error for a request that ScanRequest has rejected.
func (s *Session) EncodeRequestError(message string) []byte { return encodeError("ERR", message) }

func encodeError(code, message string) []byte {
	return []byte("-" + code + " siteshift: " + strings.Join(strings.Fields(message), " ") + terminator)
}

// EncodeError returns a retryable error for an idle session, or nil if the client could take it
// for the reply to a command that did reach the server.
func (s *Session) EncodeError(message string) []byte {
	if s.isUntracked {
		return nil
	}
	return EncodeRetryableError(message)
}

func (s *Session) isInRequest() bool { return s.argumentCount > 0 || s.skipCount > 0 }

// IsIdle reports whether every command is answered and no MULTI or WATCH is open.
func (s *Session) IsIdle() bool {
	return !s.isInRequest() &&
		(s.isUntracked || s.sentCount == s.answeredCount && !s.isInMulti && !s.isWatching && s.replies.marker == 0)
}

// NeedsRequest reports whether the client's next bytes certainly belong to the open transaction.
func (s *Session) NeedsRequest() bool {
	return s.isInRequest() || !s.isUntracked && s.sentCount == s.answeredCount && (s.isInMulti || s.isWatching)
}

// ScanRequest consumes a part of at most one command from input, and returns the bytes for the
// server. It consumes nothing if it needs more input.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	switch {
	case s.isInRequest():
		consumedCount, err = s.scanArguments(input)
		output = input[:consumedCount]
	case input[0] == '*':
		consumedCount, output, err = s.scanCommand(input)
	default:
		consumedCount, output, err = s.scanInlineCommand(input)
	}
	if errors.Is(err, errIncomplete) {
		if consumedCount == 0 && len(input) >= MaxInspectedSize {
			return 0, nil, fmt.Errorf("inline or connection command exceeds the limit of %d bytes", MaxInspectedSize)
		}
		err = nil
	}
	return consumedCount, output, err
}

// scanArguments passes over the rest of the current command without buffering it.
func (s *Session) scanArguments(input []byte) (consumedCount int, err error) {
	for s.isInRequest() && consumedCount < len(input) {
		if s.skipCount == 0 {
			length, lineSize, err := parseLengthLine(input[consumedCount:], '$')
			if err != nil {
				return consumedCount, err
			}
			s.argumentCount, s.skipCount = s.argumentCount-1, lineSize+length+len(terminator)
		}
		size := min(s.skipCount, len(input)-consumedCount)
		s.skipCount, consumedCount = s.skipCount-size, consumedCount+size
		if s.isInScript {
			s.collectScript(input[consumedCount-size : consumedCount])
		}
	}
	return consumedCount, nil
}

// scanCommand consumes as many leading arguments as classifying the command takes.
func (s *Session) scanCommand(input []byte) (int, []byte, error) {
	argumentCount, consumedCount, err := parseLengthLine(input, '*')
	if err != nil || argumentCount <= 0 { // the server ignores an empty command
		return consumedCount, nil, err
	}
	for leading := make([][]byte, 0, 2); ; {
		argument, size, err := parseBulkString(input[consumedCount:])
		if err != nil {
			return 0, nil, err
		}
		leading, consumedCount = append(leading, argument), consumedCount+size
		if command, isClassified := classifyCommand(leading, argumentCount); isClassified {
			s.argumentCount = argumentCount - len(leading)
			s.isInScript = command.effect == effectScript && s.argumentCount > 0
			return consumedCount, s.observeCommand(command, input[:consumedCount]), nil
		}
	}
}

// scanInlineCommand re-encodes the command, so that the server runs exactly what was classified.
func (s *Session) scanInlineCommand(input []byte) (int, []byte, error) {
	line, _, isComplete := bytes.Cut(input, []byte("\n"))
	if !isComplete {
		return 0, nil, errIncomplete
	}
	arguments, err := splitInline(line)
	if err != nil {
		return 0, nil, err
	}
	if len(arguments) == 0 {
		return len(line) + 1, nil, nil
	}
	command, _ := classifyCommand(arguments, len(arguments))
	output := s.observeCommand(command, encodeCommand(arguments...))
	if index := 1 + strings.Count(command.name, " "); command.effect == effectScript && index < len(arguments) {
		s.observeScript(arguments[index])
	}
	return len(line) + 1, output, nil
}

// observeCommand records a command and returns the bytes to send in its position.
func (s *Session) observeCommand(command command, encoded []byte) []byte {
	command.sequence = s.sentCount
	s.sentCount++
	switch {
	case command.effect == effectReject:
		// The server's "unknown command" error keeps the reply order and aborts an open MULTI.
		return encodeCommand(command.name + " is rejected: siteshift manages this server")
	case command.effect == effectUntrack:
		s.isUntracked, s.observed, s.immovableReason = true, nil, "used "+command.name
	case command.effect != effectNone && command.effect != effectScript && !s.isUntracked:
		s.observed = append(s.observed, command)
	}
	return encoded
}

// ScanReplies observes bytes from the server. Any reply can reveal data.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	for len(input) > 0 && !s.isUntracked {
		consumedCount, marker, err := s.replies.scanReply(input)
		if err != nil {
			return true, err
		}
		if input = input[consumedCount:]; marker == 0 || marker == markerPush {
			continue
		}
		if len(s.observed) > 0 && s.observed[0].sequence == s.answeredCount {
			s.applyCommand(s.observed[0], isErrorMarker(marker))
			s.observed = s.observed[1:]
		}
		s.answeredCount++
	}
	return true, nil
}

func (s *Session) applyCommand(command command, hasFailed bool) {
	switch {
	case command.effect == effectExec && s.isInMulti, command.effect == effectDiscard && !hasFailed:
		s.isInMulti, s.isWatching = false, false
	case hasFailed:
	case command.effect == effectScript:
		s.Scripts.AddScript(command.arguments[0])
	case command.effect == effectReset:
		s.isInMulti, s.isWatching, s.isCaching, s.immovableReason = false, false, false, ""
		clear(s.state.Commands)
	case s.isInMulti: // the command was only queued, and its own result is nested in that of EXEC
		if command.effect.needsArguments() {
			s.immovableReason = "used " + command.name + " inside MULTI"
		}
	case command.effect == effectMulti:
		s.isInMulti = true
	case command.effect == effectWatch || command.effect == effectUnwatch:
		s.isWatching = command.effect == effectWatch
	case command.effect == effectTrack:
		s.isCaching = !strings.EqualFold(command.arguments[len(command.arguments)-1], "off")
	case command.effect == effectHello:
		s.state.recordHello(command.arguments[1:])
	case command.effect == effectConfigure:
		s.state.recordCommand(command)
	}
}
