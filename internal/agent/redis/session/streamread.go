package session

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const maxStreamReadSize = 1 << 20

// streamRead is an XREAD that is a session's last command. A timeout reply at a hold would discard the IDs that
// its $ arguments stand for, so the gate drops that reply and repeats the command with those IDs.
type streamRead struct {
	encoded       []byte
	sentAt        time.Time
	databaseIndex string
	// isResumed is set if the gate has repeated the command, whose IDs may have been relative.
	isResumed bool
	// auth is the session's AUTH command, if it has one.
	auth []string
	// resolvedArguments is set only while the gate interrupts the command.
	resolvedArguments atomic.Pointer[[]string]
	answered          chan struct{}
}

// collectStreamRead buffers a part of the current command, if that is an XREAD.
func (s *Session) collectStreamRead(part []byte) {
	switch read := s.lastRead; {
	case read == nil:
	case len(read.encoded)+len(part) > maxStreamReadSize:
		s.lastRead = nil
	default:
		read.encoded = append(read.encoded, part...)
	}
}

// parseArguments returns the complete command, and the parts of that slice which follow STREAMS.
func (r *streamRead) parseArguments() (arguments, keys, ids []string) {
	for _, element := range resp.Value(r.encoded).ListElements() {
		arguments = append(arguments, element.GetText())
	}
	operands := arguments[findKeyword(arguments, "STREAMS")+1:]
	return arguments, operands[:len(operands)/2], operands[len(operands)/2:]
}

// isRelativeID reports whether the meaning of id depends on when the server receives it.
func isRelativeID(id string) bool { return id == "$" || id == "+" }

// awaitsRelativeRead reports whether the last command is an unanswered XREAD BLOCK with a relative ID.
func (s *Session) awaitsRelativeRead() bool {
	if s.lastRead == nil || s.isInRequest() {
		return false
	}
	arguments, _, ids := s.lastRead.parseArguments()
	return s.lastRead.isResumed || findKeyword(arguments, "BLOCK") >= 0 && slices.ContainsFunc(ids, isRelativeID)
}

func (s *Session) canResumeReads() bool {
	return s.canMoveSubscriptions && s.getImmovableReason() == ""
}

// DelaysNextRequest implements driver.Unblocker. The server would run a pipelined command as soon as a hold interrupts the read.
// A read also waits for an earlier blocking command, whose CLIENT UNBLOCK could otherwise time it out.
func (s *Session) DelaysNextRequest(input []byte) bool {
	followsBlockingCommand := s.answeredCount < s.blockingEndCount && !s.isInRequest()
	return (s.awaitsRelativeRead() || followsBlockingCommand && s.beginsRelativeRead(input)) && s.canResumeReads()
}

// beginsRelativeRead reports whether input begins with an XREAD BLOCK that has a relative ID. Delaying any other
// would stall a client that writes its whole pipeline before it reads.
func (s *Session) beginsRelativeRead(input []byte) bool {
	arguments := peekArguments(input)
	if input[0] != '*' {
		line, _, _ := bytes.Cut(input, []byte("\n"))
		arguments, _ = resp.SplitInline(line)
	}
	return len(arguments) > 0 && s.renames.GetOriginalName(string(arguments[0])) == commandStreamRead &&
		slices.ContainsFunc(arguments, func(argument []byte) bool { return strings.EqualFold(string(argument), "BLOCK") }) &&
		slices.ContainsFunc(arguments, func(argument []byte) bool { return isRelativeID(string(argument)) })
}

// findResumableRead returns the awaited command if it is an XREAD that no other request can overtake.
func (s *Session) findResumableRead() *streamRead {
	if s.lastRead == nil || s.sentCount != s.answeredCount+1 || !s.canResumeReads() {
		return nil
	}
	s.lastRead.databaseIndex, s.lastRead.auth = "0", s.state.Commands[commandAuth]
	if selection := s.state.Commands["SELECT"]; selection != nil {
		s.lastRead.databaseIndex = selection[1]
	}
	return s.lastRead
}

func findKeyword(arguments []string, keyword string) int {
	return slices.IndexFunc(arguments, func(argument string) bool { return strings.EqualFold(argument, keyword) })
}

// queueLastIDs adds the reads of the streams' last IDs to pipeline, and returns the function to call after it has
// run. If the command is still blocked later, those IDs are the ones that it waits behind.
func (r *streamRead) queueLastIDs(ctx context.Context, pipeline goredis.Pipeliner, adminPassword string) (resolve func()) {
	arguments, keys, ids := r.parseArguments()
	lastEntries := map[*goredis.XMessageSliceCmd]int{}
	queueReads := func() {
		for index, key := range keys {
			if isRelativeID(ids[index]) {
				lastEntries[pipeline.XRevRangeN(ctx, key, "+", "-", 1)] = index
			}
		}
	}
	pipeline.Do(ctx, "SELECT", r.databaseIndex)
	queueReads()
	if len(r.auth) == 3 { // either user may lack the permission
		pipeline.Do(ctx, commandAuth, r.auth[1], r.auth[2])
		queueReads()
		pipeline.Do(ctx, commandAuth, "default", adminPassword)
	}
	pipeline.Do(ctx, "SELECT", 0)
	return func() {
		for lastEntry, index := range lastEntries {
			if entries, err := lastEntry.Result(); len(entries) > 0 {
				ids[index] = entries[0].ID
			} else if err == nil {
				ids[index] = "0-0"
			}
		}
		if !slices.ContainsFunc(ids, isRelativeID) {
			r.resolvedArguments.Store(&arguments)
		}
	}
}

// finishInterruption returns once the reply has been dropped or no longer can be, so that its caller sees the
// request to repeat.
func (r *streamRead) finishInterruption(ctx context.Context, isUnblocked bool) {
	if isUnblocked {
		select {
		case <-r.answered:
		case <-ctx.Done():
		}
	}
	r.resolvedArguments.Store(nil)
}

// finishStreamRead takes the reply to lastRead, which is nil unless it was buffered. It reports whether that is a
// timeout which the gate has caused, and then stores the request to repeat.
func (s *Session) finishStreamRead(reply resp.Value) (isInterrupted bool) {
	read := s.lastRead
	s.lastRead = nil
	defer close(read.answered)
	resolved := read.resolvedArguments.Swap(nil)
	if resolved == nil || string(reply) != "*-1\r\n" && string(reply) != "_\r\n" {
		return false
	}
	arguments := *resolved
	timeoutIndex := findKeyword(arguments[:max(findKeyword(arguments, "STREAMS"), 0)], "BLOCK") + 1
	timeout, err := strconv.ParseInt(arguments[timeoutIndex], 10, 64)
	remaining := timeout - time.Since(read.sentAt).Milliseconds() - 1
	if err != nil || timeout != 0 && remaining <= 0 {
		return false
	}
	arguments[timeoutIndex] = strconv.FormatInt(max(remaining, 0), 10)
	s.state.InterruptedRequest = resp.EncodeCommand(arguments...)
	return true
}

// HasInterruptedRequest implements driver.Unblocker.
func (s *Session) HasInterruptedRequest() bool { return s.state.InterruptedRequest != nil }

// ResumeRequest implements driver.Unblocker.
func (s *Session) ResumeRequest() []byte {
	request := s.state.InterruptedRequest
	if request != nil {
		s.state.InterruptedRequest = nil
		s.observeCommand(command{name: commandStreamRead, effect: effectBlock}, nil, request)
		s.lastRead.encoded, s.lastRead.isResumed = slices.Clip(request), true
	}
	return request
}
