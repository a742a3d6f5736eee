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

// waitForChange waits until one of at most four channels is closed, or timeout passes. It returns
// false if ctx has ended.
func waitForChange(ctx context.Context, timeout time.Duration, changes ...<-chan struct{}) bool {
	var channels [4]<-chan struct{}
	copy(channels[:], changes)
	select {
	case <-ctx.Done():
	case <-channels[0]:
	case <-channels[1]:
	case <-channels[2]:
	case <-channels[3]:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}
