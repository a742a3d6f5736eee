package redis

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// roundTimeout is how long the replies of a round wait for a majority together. Each then waits by itself, and fails with its session or epoch.
const roundTimeout = 100 * time.Millisecond

type barrierCallback = func(wait func(context.Context) error)

// roundQueue holds the replies that wait for the next check of the stream. One goroutine serves them all, so that no session's has to wake.
type roundQueue struct {
	mutex     sync.Mutex
	waiting   []barrierCallback
	isRunning bool
}

func (e *Engine) joinRound(finish barrierCallback) {
	q := &e.markers.rounds
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, finish)
	if !q.isRunning {
		q.isRunning = true
		go e.runRounds()
	}
}

func (q *roundQueue) takeRound() (round []barrierCallback) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	round, q.waiting, q.isRunning = q.waiting, nil, len(q.waiting) > 0
	return round
}

// runRounds starts each check after all replies of its round were produced. The next one overlaps its wait for a majority.
func (e *Engine) runRounds() {
	loop := eventloop.GetResourceLoop(e.Resource.Name)
	for {
		round := e.markers.rounds.takeRound()
		if len(round) == 0 {
			return
		}
		finishRound := func(wait func(context.Context) error) {
			loop.RunBatch(func() {
				for _, finish := range round {
					finish(wait)
				}
			})
		}
		ctx, cancel := context.WithTimeout(context.Background(), ownership.StallLimit)
		position, err := e.markVisibleWrites(ctx)
		hasTimedOut := ctx.Err() != nil
		cancel()
		switch {
		case err != nil && hasTimedOut:
			finishRound(func(context.Context) error { return err })
		case err != nil:
			finishRound(func(ctx context.Context) error {
				_, err := e.WriteMarker(ctx)
				return err
			})
		case e.majority.getOffset(position.Timeline) >= max(position.LSN, 1):
			finishRound(nil)
		default:
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), roundTimeout)
				defer cancel()
				if e.majority.waitForPosition(ctx, position) == nil {
					finishRound(nil)
				} else {
					finishRound(func(ctx context.Context) error { return e.majority.waitForPosition(ctx, position) })
				}
			}()
		}
	}
}
