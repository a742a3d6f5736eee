package gate

import (
	"time"
)

// emptyTransactionTimeout is how long a gate that needs a transaction boundary lets a client continue an empty transaction.
const emptyTransactionTimeout = 100 * time.Millisecond

// getEmptyTransactionDeadlineLocked returns the zero time unless the session is idle in an empty transaction.
func (s *session) getEmptyTransactionDeadlineLocked() time.Time {
	if ender := s.protocol.EmptyTransactionEnder; ender != nil && s.state == stateActive && !s.isReplying && ender.HasEmptyTransaction() {
		return s.pace.repliedAt.Add(emptyTransactionTimeout)
	}
	return time.Time{}
}

func (s *session) hasExpiredEmptyTransactionLocked() bool {
	deadline := s.getEmptyTransactionDeadlineLocked()
	return !deadline.IsZero() && !time.Now().Before(deadline)
}

// endEmptyTransaction runs on the request goroutine, which sleeps unless the gate needs it. It reports whether it has written a request.
func (s *session) endEmptyTransaction() bool {
	var request []byte
	s.mutex.Lock()
	if s.hasExpiredEmptyTransactionLocked() {
		request = s.protocol.EmptyTransactionEnder.EndEmptyTransaction()
	}
	s.mutex.Unlock()
	if request != nil {
		_, _ = s.server.Write(request) // The next Flush reports a failure.
	}
	return request != nil
}
