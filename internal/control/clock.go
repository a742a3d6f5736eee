package control

import (
	"crypto/rand"
	"time"
)

// monotonicClock is a clock that no step of the wall clock affects. Unlike the monotonic reading of
// a time.Time, its values survive encoding.
type monotonicClock struct {
	id        string
	startedAt time.Time
}

func newMonotonicClock() monotonicClock {
	return monotonicClock{id: rand.Text(), startedAt: time.Now()}
}

func (c monotonicClock) readTime() time.Time { return c.startedAt.UTC().Add(time.Since(c.startedAt)) }
