package session

import (
	"slices"
	"time"
)

// watchTimeout is how long after its last reply a WATCH counts as an open transaction, for which a drain waits.
const watchTimeout = 100 * time.Millisecond

// transaction is the state of MULTI and WATCH after the last reply.
type transaction struct {
	isInMulti, isWatching bool
	// hasLostWatch is set if keys were watched on an earlier server. They may have changed, so the next EXEC
	// fails as if they had.
	hasLostWatch bool
	// watchDeadline is when a drain stops waiting for the WATCH.
	watchDeadline time.Time
	// queuedCount is the number of commands in the open MULTI, and scanIndexes are those that return a cursor.
	queuedCount   int
	scanIndexes   []int
	hasQueueError bool
	// digestPairs are those for replaceDigests of each queued SCRIPT LOAD.
	digestPairs []string
	// untrackedReason names a queued command after which replies cannot be matched to commands.
	untrackedReason string
}

func (t *transaction) isOpen() bool {
	return t.isInMulti || t.isWatching && time.Now().Before(t.watchDeadline)
}

func (t *transaction) applyCommand(effect effect, hasFailed bool) {
	switch {
	case effect == effectExec && t.isInMulti:
		*t = transaction{}
	case hasFailed:
	case effect == effectDiscard, effect == effectAbortedExec, effect == effectReset:
		*t = transaction{}
	case t.isInMulti:
		if effect == effectScan {
			t.scanIndexes = append(t.scanIndexes, t.queuedCount)
		}
		t.queuedCount++
	case effect == effectMulti:
		t.isInMulti = true
	case effect == effectWatch:
		t.isWatching = true
	case effect == effectUnwatch:
		t.isWatching, t.hasLostWatch = false, false
	}
}

// observeQueueError records an error reply inside MULTI. All but two, which only Redis sends, fail the transaction.
func (t *transaction) observeQueueError(message string) {
	if message != "ERR MULTI calls can not be nested" && message != "ERR WATCH inside MULTI is not allowed" {
		t.hasQueueError = true
	}
}

// mustAbortExec reports whether an EXEC that follows the unanswered commands depends on a lost WATCH.
func (s *Session) mustAbortExec() bool {
	changesSubscriptions := func(command command) bool { return command.effect == effectSubscription }
	if !s.transaction.hasLostWatch || s.isSubscribedInRESP2() && !slices.ContainsFunc(s.observed, changesSubscriptions) {
		return false
	}
	predicted := transaction{isInMulti: s.transaction.isInMulti, hasLostWatch: true}
	for _, command := range s.observed {
		// The commands that begin a MULTI or end a WATCH fail if they are given an argument.
		predicted.applyCommand(command.effect, command.argumentCount > 0)
	}
	return predicted.isInMulti && predicted.hasLostWatch
}

// encodeAbort returns the server's reply to an EXEC after a watched key has changed.
func (t *transaction) encodeAbort(isRESP3 bool) []byte {
	switch {
	case t.hasQueueError:
		return []byte("-EXECABORT Transaction discarded because of previous errors.\r\n")
	case isRESP3:
		return []byte("_\r\n")
	default:
		return []byte("*-1\r\n")
	}
}
