package session

import (
	"cmp"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// ScanReplies observes bytes from the server. Any reply can reveal data.
func (s *Session) ScanReplies(input []byte) (revealsData bool, err error) {
	s.output, s.isRewritten, s.hasScannedReply = nil, s.isCollecting, false
	rest := input
	for len(rest) > 0 && !s.isUntracked {
		if !s.replies.IsInValue() && s.mayCountTooMany(rest[0]) {
			s.output, s.isRewritten = nil, true
			return true, errOutdatedOffset
		}
		if !s.replies.IsInValue() && s.needsWholeReply(rest[0]) {
			s.isCollecting = true
			if !s.isRewritten {
				s.output, s.isRewritten = append(s.output, input[:len(input)-len(rest)]...), true
			}
		}
		size, marker, err := s.replies.ScanValue(rest)
		if err != nil {
			return true, err
		}
		if s.isCollecting {
			s.collected = append(s.collected, rest[:size]...)
		} else if s.isRewritten {
			s.output = append(s.output, rest[:size]...)
		}
		rest = rest[size:]
		if marker != 0 {
			s.output = append(s.output, s.finishReply(marker, s.collected)...)
			s.collected, s.isCollecting = nil, false
		}
	}
	if s.isUntracked && s.isRewritten {
		s.output = append(append(s.output, s.collected...), rest...)
		s.collected, s.isCollecting = nil, false
	}
	if s.isConfiguring {
		s.driver.ConfigurationChangeCount.Add(1)
		s.isConfiguring = !s.IsIdle()
	}
	return true, nil
}

// TakeRewrittenReplies implements driver.ReplyRewriter.
func (s *Session) TakeRewrittenReplies(input []byte) []byte {
	if s.isRewritten {
		input, s.output = s.output, nil
	}
	return input
}

// getAwaitedCommand returns the oldest unanswered command, or the zero command if that has no effect.
func (s *Session) getAwaitedCommand() command {
	if len(s.observed) == 0 || s.observed[0].sequence != s.answeredCount {
		return command{}
	}
	return s.observed[0]
}

// needsWholeReply reports whether the value that starts with marker is buffered. All others pass in constant memory.
func (s *Session) needsWholeReply(marker byte) bool {
	if s.transaction.isInMulti && resp.IsErrorMarker(marker) || s.replyMode != replyModeOn || s.needsBlockingReply() {
		return true
	}
	switch s.getAwaitedCommand().effect {
	case effectScan, effectAbortedExec, effectSubscription, effectReplyMode, effectClientID, effectHello, effectOffset:
		return true
	case effectScript:
		return resp.IsErrorMarker(marker) || len(s.getAwaitedCommand().arguments) > 1 || s.isSubscribedInRESP2()
	case effectExec:
		return len(s.transaction.scanIndexes)+len(s.transaction.digestPairs) > 0 || s.isSubscribedInRESP2()
	default:
		return marker == '*' && s.isSubscribedInRESP2()
	}
}

// finishReply matches a value to its command, and returns what replaces whole, which is nil unless it was buffered.
func (s *Session) finishReply(marker byte, whole resp.Value) []byte {
	command, hasFailed := s.getAwaitedCommand(), resp.IsErrorMarker(marker)
	switch {
	case s.isMessage(whole):
		return whole
	case command.effect == effectSubscription && !hasFailed && !s.transaction.isInMulti:
		if !s.applyConfirmation(command, whole) {
			return whole
		}
	case marker == resp.MarkerPush:
		return whole
	case command.effect == effectOffset:
		s.finishOffsetCommand(hasFailed)
		return nil
	case command.effect == effectAbortedExec && s.transaction.isInMulti:
		whole, hasFailed = s.transaction.encodeAbort(s.isRESP3()), false
	case command.effect == effectAbortedExec: // The server has refused the MULTI.
		whole = resp.EncodeError("ERR", "EXEC without MULTI")
	case hasFailed && s.transaction.isInMulti:
		s.transaction.observeQueueError(whole.GetText())
	case (command.effect == effectClientID || command.effect == effectHello) && !hasFailed && !s.transaction.isInMulti:
		s.recordClientID(whole)
	case command.effect == effectScan:
		whole = s.tagCursor(whole)
	case command.effect == effectExec && whole != nil:
		whole = replaceDigests(s.tagNestedCursors(whole, s.transaction.scanIndexes), s.transaction.digestPairs)
	case command.effect == effectScript && s.transaction.isInMulti:
		s.transaction.digestPairs = append(s.transaction.digestPairs, command.arguments[1:]...)
	case command.effect == effectScript:
		whole = replaceDigests(whole, command.arguments[1:])
	}
	if command.effect != effectNone {
		s.removeObserved()
	}
	s.answeredCount, s.hasScannedReply = s.answeredCount+1, true
	if !hasFailed || command.effect == effectScript && whole != nil && !isScriptRefusal(whole.GetText()) {
		s.applyCommand(command)
	}
	s.transaction.applyCommand(command.effect, hasFailed)
	if s.transaction.isWatching {
		s.transaction.watchDeadline = time.Now().Add(cmp.Or(s.driver.WatchTimeout, watchTimeout))
	}
	if s.blocking != nil && s.answeredCount == s.sentCount {
		if whole = s.finishBlockingCommand(whole); s.HasInterruptedRequest() {
			s.transaction.watchDeadline = time.Time{} // a WATCH must not admit a request ahead of the interrupted one
			return nil
		}
	}
	if command.effect == effectExec && s.isSubscribedInRESP2() {
		s.transaction = transaction{} // a refused EXEC ends a WATCH even without MULTI
	}
	return s.replyMode.filterReply(command, hasFailed, whole)
}

func (s *Session) isRESP3() bool {
	hello := s.state.Commands[commandHello]
	return hello != nil && hello[1] == "3"
}

// applyCommand records the connection state that a successful command has set.
func (s *Session) applyCommand(command command) {
	switch {
	case command.effect == effectNone:
	case command.effect == effectScript && command.arguments[0] == "" && len(command.arguments) > 1: // a largeScript
	case command.effect == effectScript:
		s.driver.Scripts.AddScript(command.arguments[0])
	case command.effect == effectReset:
		s.isCaching, s.immovableReason = false, ""
		clear(s.state.Commands)
		clear(s.state.Subscriptions)
		s.updateMembership()
	case command.effect == effectExec && s.transaction.untrackedReason != "":
		s.stopTracking(s.transaction.untrackedReason)
	case s.transaction.isInMulti: // the command was only queued, and its own result is nested in that of EXEC
		if command.effect == effectSubscription || command.effect == effectHello {
			s.transaction.untrackedReason = "used " + command.name + " inside MULTI"
		} else if command.effect.needsArguments() {
			s.immovableReason = "used " + command.name + " inside MULTI"
		}
	case command.effect == effectUntrack:
		s.stopTracking("used " + command.name)
	case command.effect == effectTrack && len(command.arguments) > 2:
		s.isCaching = !strings.EqualFold(command.arguments[2], "off")
		s.driver.markReceiver(command.arguments)
	case command.effect == effectHello:
		s.state.recordHello(command.arguments[1:])
	case command.effect == effectConfigure:
		s.state.recordCommand(command)
	}
}
