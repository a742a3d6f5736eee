package session

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const (
	maxBlockingCommandSize = 1 << 20
	// acknowledgementTimeout is how long a drain lets WAIT and WAITAOF run, since replication continues during a hold.
	acknowledgementTimeout = 100 * time.Millisecond
	// maxAdjustedTimeout keeps the arithmetic within time.Duration. A longer timeout is repeated as it is.
	maxAdjustedTimeout = 100 * 365 * 24 * time.Hour
)

// blockingCommand is a session's last command, if that may wait in the server. No request follows it until it is
// answered. A hold makes it time out, drops that reply, and repeats it afterwards with the rest of its timeout.
type blockingCommand struct {
	name string
	// encoded collects the command, and arguments is set once it is complete. Neither is if isOversized.
	encoded     []byte
	arguments   []string
	isOversized bool
	startedAt   time.Time
	// databaseIndex and auth are those of the session, whose AUTH command may be nil.
	databaseIndex string
	auth          []string
	// resolvedArguments has no relative stream ID. It is set only while the gate interrupts the command.
	resolvedArguments atomic.Pointer[[]string]
	answered          chan struct{}
}

func createBlockingCommand(name string, arguments []string, startedAt time.Time) *blockingCommand {
	return &blockingCommand{name: name, arguments: arguments, startedAt: startedAt, answered: make(chan struct{})}
}

// collectBlockingCommand buffers a part of the current command, if that may block.
func (s *Session) collectBlockingCommand(part []byte) {
	switch c := s.blocking; {
	case c == nil || c.isOversized || len(part) == 0:
	case len(c.encoded)+len(part) > maxBlockingCommandSize:
		c.encoded, c.isOversized = nil, true
	case s.isInRequest():
		c.encoded = append(c.encoded, part...)
	default:
		c.encoded, c.arguments = nil, resp.Value(append(c.encoded, part...)).ListTexts()
	}
}

func (c *blockingCommand) countsAcknowledgements() bool { return countsAcknowledgements(c.name) }

// findTimeout returns the index of the timeout among the arguments and its unit. The index is 0 if the command cannot block.
func (c *blockingCommand) findTimeout() (index int, unit time.Duration) {
	switch {
	case len(c.arguments) < 3:
		return 0, 0
	case strings.HasPrefix(c.name, commandStreamRead):
		index, _ = findStreamOptions(c.arguments)
		return index, time.Millisecond
	case c.countsAcknowledgements():
		return len(c.arguments) - 1, time.Millisecond
	case strings.HasSuffix(c.name, "MPOP"):
		return 1, time.Second
	}
	return len(c.arguments) - 1, time.Second
}

func (c *blockingCommand) canBlock() bool {
	index, _ := c.findTimeout()
	return index > 0 || c.isOversized
}

// getRemainingTime reports false for a command that never times out.
func (c *blockingCommand) getRemainingTime() (remaining time.Duration, isLimited bool) {
	index, unit := c.findTimeout()
	value, _ := strconv.ParseFloat(c.arguments[index], 64)
	timeout := value * float64(unit)
	return time.Duration(timeout) - time.Since(c.startedAt), timeout >= float64(time.Millisecond) && timeout < float64(maxAdjustedTimeout)
}

// encodeRemainder returns the command with the rest of its timeout. An expired one still takes an element that has arrived.
func (c *blockingCommand) encodeRemainder() []byte {
	arguments := slices.Clone(c.arguments)
	if remaining, isLimited := c.getRemainingTime(); isLimited {
		index, unit := c.findTimeout()
		millisecondCount := max(remaining.Milliseconds(), 0) + 1
		arguments[index] = strconv.FormatInt(millisecondCount, 10)
		if unit == time.Second {
			// The last digit keeps the server from rounding down, at worst to 0, which is no timeout.
			arguments[index] = fmt.Sprintf("%d.%03d1", millisecondCount/1000, millisecondCount%1000)
		}
	}
	return resp.EncodeCommand(arguments...)
}

// DelaysNextRequest implements driver.Unblocker. The server would run a pipelined command as soon as a hold interrupts the blocking one.
func (s *Session) DelaysNextRequest() bool {
	return s.blocking != nil && !s.isInRequest() && s.blocking.canBlock()
}

// finishInterruption returns once the reply has been dropped or no longer can be, so that its caller sees the
// request to repeat.
func (c *blockingCommand) finishInterruption(ctx context.Context, isUnblocked bool) {
	if isUnblocked {
		select {
		case <-c.answered:
		case <-ctx.Done():
		}
	}
	c.resolvedArguments.Store(nil)
}

// needsBlockingReply reports whether finishBlockingCommand needs the whole of the next reply.
func (s *Session) needsBlockingReply() bool {
	return s.blocking != nil && (s.blocking.resolvedArguments.Load() != nil || s.state.AcknowledgementReply != nil)
}

// finishBlockingCommand takes the reply to s.blocking, which is nil unless it was buffered, and returns its
// replacement. It keeps the command for ResumeRequest instead if the gate has caused that reply.
func (s *Session) finishBlockingCommand(reply resp.Value) resp.Value {
	c, previousReply := s.blocking, s.state.AcknowledgementReply
	s.blocking, s.state.AcknowledgementReply = nil, nil
	defer close(c.answered)
	resolved := c.resolvedArguments.Swap(nil)
	isTimeout := slices.Contains([]string{"*-1\r\n", "$-1\r\n", "_\r\n"}, string(reply))
	if c.countsAcknowledgements() && reply != nil && !resp.IsErrorMarker(reply[0]) {
		// A replica that has acknowledged the writes still has them, even if it has not reconnected yet.
		if previousReply != nil && slices.Compare(parseCounts(previousReply), parseCounts(reply)) > 0 {
			reply = previousReply
		}
		isTimeout = c.lacksAcknowledgements(parseCounts(reply))
	}
	if resolved == nil || !isTimeout {
		return reply
	}
	if remaining, isLimited := c.getRemainingTime(); isLimited && remaining <= 0 {
		return reply
	}
	s.interrupted = createBlockingCommand(c.name, *resolved, c.startedAt)
	if c.countsAcknowledgements() {
		s.state.AcknowledgementReply = reply
	}
	return nil
}

// parseCounts returns the numbers in the reply to WAIT or WAITAOF.
func parseCounts(reply resp.Value) (counts []int) {
	texts := reply.ListTexts()
	if texts == nil {
		texts = []string{reply.GetText()}
	}
	for _, text := range texts {
		count, _ := strconv.Atoi(text)
		counts = append(counts, count)
	}
	return counts
}

func (c *blockingCommand) lacksAcknowledgements(counts []int) bool {
	for index, count := range counts[:min(len(counts), len(c.arguments)-1)] {
		if requiredCount, _ := strconv.Atoi(c.arguments[1+index]); count < requiredCount {
			return true
		}
	}
	return false
}

// HasInterruptedRequest implements driver.Unblocker.
func (s *Session) HasInterruptedRequest() bool { return s.interrupted != nil }

// ResumeRequest implements driver.Unblocker.
func (s *Session) ResumeRequest() []byte {
	request := s.interrupted.encodeRemainder()
	s.observeCommand(command{name: s.interrupted.name, effect: effectBlock}, nil, request)
	s.blocking, s.interrupted = s.interrupted, nil
	return s.prependInsertedCommand(request)
}
