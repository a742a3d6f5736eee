package session

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	// maxObservedSize bounds the memory of a session's unanswered commands. Further requests wait for a reply.
	maxObservedSize = 32 << 20
	// commandOverhead and argumentOverhead approximate the sizes of a command and of a string header.
	commandOverhead, argumentOverhead = 72, 16
)

// Session tracks one client session. Its methods must not be called concurrently.
type Session struct {
	driver  *Driver
	ctx     context.Context
	epoch   domain.Epoch
	renames *Renames

	state sessionState
	// hasMoved is set if the session has come from another server connection.
	hasMoved    bool
	connectedAt time.Time
	// immovableReason is set once the connection has state that cannot be transferred.
	immovableReason string

	sentCount, answeredCount uint64
	// requiredCount is sentCount after the last command that may change or return data.
	requiredCount uint64
	// transactionStartCount is sentCount after the last MULTI.
	transactionStartCount uint64
	// transactionEndCount is sentCount after the last command that may end a MULTI.
	transactionEndCount uint64
	// observed holds the unanswered commands that have an effect, oldest first.
	observed     []command
	observedSize int
	// observedScripts has each script in observed, so that its commands share one copy.
	observedScripts map[string]string
	// observedDigests translates the digests of those with a CursorPrefix.
	observedDigests map[string]string
	// blocking is unanswered, and interrupted waits for ResumeRequest.
	blocking, interrupted *blockingCommand
	replyMode             replyMode
	offset                offsetState
	// insertedCommand is the gate's own, which precedes the command that is being scanned.
	insertedCommand []byte
	// hasScannedReply is set if the last ScanReplies has answered a command.
	hasScannedReply bool
	transaction     transaction
	// confirmationCount is the number of replies that a partly answered subscription command still gets.
	confirmationCount int
	// isConfiguring is set from one of configurationCommands until the session is idle.
	isConfiguring bool
	// isUntracked is set once replies no longer match commands. The session can then only be closed, and
	// stays in flight after a command that counts toward requiredCount.
	isUntracked bool
	isCaching   bool
	// clientID is the last one that the server has returned.
	clientID atomic.Pointer[string]
	// receivesInvalidations is set by the session that redirects its invalidations to clientID.
	receivesInvalidations atomic.Bool

	// argumentCount and skipCount are what remains of the current command and its current argument.
	argumentCount, skipCount int
	replies                  resp.Scanner
	// collected holds the current reply while isCollecting, and output what the client is sent while isRewritten.
	collected, output         []byte
	isCollecting, isRewritten bool
	// scriptArgumentCount is what remains of countScriptArguments for the current command, scriptCommandName.
	scriptArgumentCount int
	scriptCommandName   string
	encodedArgument     []byte
	largeScript         *largeScript
	// unknownDigests name the scripts that the client has relied on while the ScriptCache lacked them.
	unknownDigests map[string]bool
}

// EncodeRequestError returns the error for a request that ScanRequest has rejected.
func (s *Session) EncodeRequestError(message string) []byte { return resp.EncodeError("ERR", message) }

// EncodeError returns a retryable error for an idle session, or nil if the client could take it
// for the reply to a command that did reach the server.
func (s *Session) EncodeError(message string) []byte {
	if s.isUntracked {
		return nil
	}
	return resp.EncodeRetryableError(message)
}

func (s *Session) isInRequest() bool { return s.argumentCount > 0 || s.skipCount > 0 }

// IsIdle reports whether every command is answered and no transaction is open.
func (s *Session) IsIdle() bool {
	return !s.hasOpenRequest() && (s.isUntracked || !s.replies.IsInValue())
}

func (s *Session) hasOpenRequest() bool {
	if s.isUntracked {
		return s.isInRequest() || s.answeredCount < s.requiredCount
	}
	return s.isInRequest() || s.answeredCount != s.sentCount || s.transaction.isOpen()
}

// GetIdleTime implements driver.Expirer.
func (s *Session) GetIdleTime() time.Time {
	if !s.transaction.isWatching || s.transaction.isInMulti || s.isInRequest() || s.sentCount != s.answeredCount || s.replies.IsInValue() {
		return time.Time{}
	}
	return s.transaction.watchDeadline
}

// NeedsRequest reports whether the client's next bytes certainly belong to the open transaction.
func (s *Session) NeedsRequest() bool {
	staysInMulti := s.transaction.isInMulti && s.answeredCount >= s.transactionEndCount
	return s.isInRequest() || !s.isUntracked && (staysInMulti || s.sentCount == s.answeredCount && s.transaction.isOpen())
}

// ScanRequest consumes a part of at most one command from input, and returns the bytes for the
// server. It consumes nothing if it needs more input.
func (s *Session) ScanRequest(input []byte) (consumedCount int, output []byte, err error) {
	switch {
	case s.isInRequest():
		consumedCount, err = s.scanArguments(input)
		if output = input[:consumedCount]; s.scriptArgumentCount > 0 && consumedCount > 0 {
			output = s.collectScriptArgument(output)
		}
	case s.observedSize > maxObservedSize:
		return 0, nil, driver.ErrReplyPending
	case input[0] == '*':
		consumedCount, output, err = s.scanCommand(input)
	default:
		consumedCount, output, err = s.scanInlineCommand(input)
	}
	if errors.Is(err, resp.ErrIncomplete) {
		if consumedCount == 0 && len(input) >= resp.MaxInspectedSize {
			return 0, nil, fmt.Errorf("inline or connection command exceeds the limit of %d bytes", resp.MaxInspectedSize)
		}
		err = nil
	}
	s.collectBlockingCommand(output)
	return consumedCount, s.prependInsertedCommand(output), err
}

func (s *Session) prependInsertedCommand(output []byte) []byte {
	if s.insertedCommand != nil {
		output, s.insertedCommand = append(s.insertedCommand, output...), nil
	}
	return output
}

// scanArguments passes over the rest of the current command without buffering it, or over one script argument.
func (s *Session) scanArguments(input []byte) (consumedCount int, err error) {
	for s.isInRequest() && consumedCount < len(input) {
		if s.skipCount == 0 {
			length, lineSize, err := resp.ParseLengthLine(input[consumedCount:], '$')
			if err != nil {
				return consumedCount, err
			}
			s.argumentCount, s.skipCount = s.argumentCount-1, lineSize+length+len(resp.Terminator)
		}
		size := min(s.skipCount, len(input)-consumedCount)
		s.skipCount, consumedCount = s.skipCount-size, consumedCount+size
		if s.scriptArgumentCount > 0 {
			break
		}
	}
	return consumedCount, nil
}

// scanCommand consumes as many leading arguments as classifying the command takes.
func (s *Session) scanCommand(input []byte) (int, []byte, error) {
	argumentCount, consumedCount, err := resp.ParseLengthLine(input, '*')
	if err != nil || argumentCount <= 0 { // the server ignores an empty command
		return consumedCount, nil, err
	}
	for leading := make([][]byte, 0, 2); ; {
		argument, size, err := resp.ParseBulkString(input[consumedCount:])
		if err != nil {
			return 0, nil, err
		}
		leading, consumedCount = append(leading, argument), consumedCount+size
		if command, isClassified := s.classifyCommand(leading, argumentCount); isClassified {
			s.argumentCount = argumentCount - len(leading)
			s.scriptArgumentCount, s.scriptCommandName = countScriptArguments(command), command.name
			return consumedCount, s.observeCommand(command, leading, input[:consumedCount]), nil
		}
	}
}

// scanInlineCommand re-encodes the command, so that the server runs exactly what was classified.
func (s *Session) scanInlineCommand(input []byte) (int, []byte, error) {
	line, _, isComplete := bytes.Cut(input, []byte("\n"))
	if !isComplete {
		return 0, nil, resp.ErrIncomplete
	}
	arguments, err := resp.SplitInline(line)
	if err != nil {
		return 0, nil, err
	}
	if len(arguments) == 0 {
		return len(line) + 1, nil, nil
	}
	command, _ := s.classifyCommand(arguments, len(arguments))
	output := s.observeCommand(command, arguments, resp.EncodeCommand(arguments...))
	s.scriptCommandName = command.name
	scriptArguments := arguments[min(1+strings.Count(command.name, " "), len(arguments)):]
	scriptArguments = scriptArguments[:min(countScriptArguments(command), len(scriptArguments))]
	for index, argument := range scriptArguments {
		scriptArguments[index] = []byte(s.translateScriptArgument(argument))
	}
	if len(scriptArguments) > 0 {
		output = resp.EncodeCommand(arguments...)
	}
	return len(line) + 1, output, nil
}

// observeCommand records a command, and returns the bytes to send for encoded, which holds its leading arguments.
func (s *Session) observeCommand(command command, leading [][]byte, encoded []byte) []byte {
	s.insertedCommand = s.prepareOffset(command)
	command.sequence = s.sentCount
	s.sentCount++
	if command.name != "PING" && command.effect != effectSubscription {
		s.requiredCount = s.sentCount
	}
	if command.effect == effectMulti {
		s.transactionStartCount = s.sentCount
	}
	if slices.Contains([]effect{effectExec, effectDiscard, effectReset}, command.effect) {
		s.transactionEndCount = s.sentCount
	}
	s.state.HasLoadedScript = s.state.HasLoadedScript || command.effect == effectScript ||
		strings.HasPrefix(command.name, "EVALSHA") || command.name == commandScriptExists
	s.blocking = nil
	if command.effect == effectBlock && !s.isUntracked {
		s.blocking = createBlockingCommand(command.name, nil, time.Now())
	}
	s.isConfiguring = s.isConfiguring || slices.Contains(configurationCommands, command.name)
	switch {
	case command.effect == effectReject:
		// The server's "unknown command" error keeps the reply order and aborts an open MULTI.
		return resp.EncodeCommand(command.name + " is rejected: siteshift manages this server")
	case parseReplyMode(command) != replyModeOn:
		encoded = resp.EncodeCommand(command.arguments[0], "REPLY", "ON")
	case command.effect == effectScan:
		encoded = s.translateCursor(command, leading, encoded)
	case command.effect == effectExec && command.argumentCount == 0 && s.mustAbortExec():
		// The server discards the transaction at an EXEC with an argument. Unlike DISCARD, that needs no further permission.
		command.effect, encoded = effectAbortedExec, s.encodeCommand("EXEC", "abort")
	}
	if command.effect != effectNone && command.effect != effectScript && !s.isUntracked {
		s.addObserved(command, command.arguments...)
	}
	return encoded
}

// addObserved appends command, which has its own copy of ownedArguments.
func (s *Session) addObserved(command command, ownedArguments ...string) {
	command.size = commandOverhead
	for _, argument := range ownedArguments {
		command.size += argumentOverhead + len(argument)
	}
	s.observed, s.observedSize = append(s.observed, command), s.observedSize+command.size
}

// removeObserved removes the oldest command.
func (s *Session) removeObserved() {
	if s.observed[0].effect == effectScript {
		delete(s.observedScripts, s.observed[0].arguments[0])
		if len(s.observedDigests) > 0 {
			delete(s.observedDigests, HashScript(s.observed[0].arguments[0]))
		}
	}
	s.observedSize -= s.observed[0].size
	s.observed[0] = command{}
	s.observed = s.observed[1:]
}

func (s *Session) stopTracking(reason string) {
	s.isUntracked, s.immovableReason = true, reason
	s.observed, s.observedScripts, s.observedSize, s.blocking = nil, nil, 0, nil
	s.updateMembership()
}

// encodeCommand encodes a command of the gate's own, under the name that the server knows.
func (s *Session) encodeCommand(name string, arguments ...string) []byte {
	return resp.EncodeCommand(append([]string{s.renames.GetCurrentName(name)}, arguments...)...)
}
