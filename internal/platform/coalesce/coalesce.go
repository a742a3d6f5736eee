// Package coalesce shares the runs of a function among concurrent callers. Unlike with singleflight, a
// caller never gets the result of a run that began before its call.
package coalesce

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/platform/panics"
)

// Group performs one run at a time. The zero value is ready.
type Group[T any] struct {
	// MaxDelay, if positive, limits how long a run waits for the previous one, with which it then overlaps.
	MaxDelay time.Duration

	mutex sync.Mutex
	// next is the run that callers can still join, and started the last one that has begun.
	next, started *run[T]
}

type run[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// Run returns the result of the next run, which calls the function of its first caller. The end of ctx ends
// only the wait.
func (g *Group[T]) Run(ctx context.Context, function func() (T, error)) (T, error) {
	return g.Start(function)(ctx)
}

// Start is Run for a caller that has other work to do before it calls awaitResult.
func (g *Group[T]) Start(function func() (T, error)) (awaitResult func(context.Context) (T, error)) {
	g.mutex.Lock()
	if g.next == nil {
		g.next = &run[T]{done: make(chan struct{})}
		go g.performRun(g.started, g.next, function)
	}
	joined := g.next
	g.mutex.Unlock()
	return func(ctx context.Context) (value T, err error) {
		select {
		case <-joined.done:
			return joined.value, joined.err
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
	}
}

func (g *Group[T]) performRun(previous, current *run[T], function func() (T, error)) {
	if previous != nil {
		var timeout <-chan time.Time
		if g.MaxDelay > 0 {
			timeout = time.After(g.MaxDelay)
		}
		select {
		case <-previous.done:
		case <-timeout:
		}
	}
	g.mutex.Lock()
	g.next, g.started = nil, current
	g.mutex.Unlock()
	defer close(current.done)
	defer panics.Recover(func(err error) { current.err = err })
	current.value, current.err = function()
}
