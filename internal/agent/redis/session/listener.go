package session

import "io"

// IsListening implements driver.Listener. An untracked session has used MONITOR, or has subscribed inside MULTI.
func (s *Session) IsListening() bool { return len(s.state.Subscriptions) > 0 || s.isUntracked }

// TakeListenerCheck implements driver.Listener.
func (s *Session) TakeListenerCheck() func(io.ReadWriter) error { return nil }
