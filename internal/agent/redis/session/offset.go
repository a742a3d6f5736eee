package session

import (
	"errors"
	"strings"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// WAIT and WAITAOF count the replicas that have reached their connection's replication offset, which starts at 0. The
// connection of a restored session therefore advances it by an SPUBLISH, which no pattern subscription matches,
// and the client gets no count before that has succeeded.
type offsetState int

const (
	offsetCurrent offsetState = iota
	offsetOutdated
	offsetRequested
	offsetRefused
)

var errOutdatedOffset = errors.New("WAIT would omit the writes of the session's earlier server connection, since its user may not run SPUBLISH siteshift")

func countsAcknowledgements(commandName string) bool { return strings.HasPrefix(commandName, "WAIT") }

func (s *Session) encodeOffsetCommand() []byte { return s.encodeCommand("SPUBLISH", "siteshift", "") }

// listOffsetCommands returns the commands that begin a restore, the SPUBLISH last. They run as the default user, whom
// the session's own AUTH then replaces. A subscriber is restored while the server may be sealed, and gets none.
func (s *Session) listOffsetCommands() [][]byte {
	if !s.hasMoved && s.sentCount == 0 {
		return nil
	}
	s.offset = offsetOutdated
	switch {
	case len(s.state.Subscriptions) > 0:
		return nil
	case s.state.Commands[commandAuth] != nil:
		return [][]byte{s.encodeCommand(commandAuth, "default", s.driver.AdminClient.Options().Password), s.encodeOffsetCommand()}
	}
	return [][]byte{s.encodeOffsetCommand()}
}

// prepareOffset returns the SPUBLISH that has to precede next, if any. None can be inserted within MULTI or after MONITOR.
func (s *Session) prepareOffset(next command) []byte {
	if s.offset != offsetOutdated || s.isUntracked || s.transactionStartCount > s.transactionEndCount ||
		!countsAcknowledgements(next.name) && next.effect != effectMulti && next.effect != effectUntrack {
		return nil
	}
	s.addObserved(command{effect: effectOffset, sequence: s.sentCount})
	s.offset, s.sentCount = offsetRequested, s.sentCount+1
	return s.encodeOffsetCommand()
}

// finishOffsetCommand takes the reply to the SPUBLISH of prepareOffset, which the client is not sent.
func (s *Session) finishOffsetCommand(hasFailed bool) {
	s.removeObserved()
	s.answeredCount++
	switch {
	case !hasFailed:
		s.offset = offsetCurrent
	case s.isSubscribedInRESP2():
		s.offset = offsetOutdated
	default:
		s.offset = offsetRefused
	}
}

// mayCountTooMany reports whether the value that starts with marker is a count that may be too high, or queues one.
func (s *Session) mayCountTooMany(marker byte) bool {
	return s.offset != offsetCurrent && countsAcknowledgements(s.getAwaitedCommand().name) &&
		!resp.IsErrorMarker(marker) && marker != resp.MarkerPush && !s.isSubscribedInRESP2()
}
