package control

import (
	"context"
	"sync"
	"time"
)

// signal wakes any number of goroutines. The zero value is ready for use.
type signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes.
func (s *signal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitForChange waits until first or second is closed, or timeout passes. Either channel may be nil.
// It returns false if ctx has ended.
func waitForChange(ctx context.Context, timeout time.Duration, first, second <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-first:
	case <-second:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}
