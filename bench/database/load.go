package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab/load"
)

const (
	maxConcurrentLoginCount = 16
	// warmUpCallCount lets PostgreSQL settle on a generic plan.
	warmUpCallCount = 7
	maxQueuedCount  = 1 << 16
)

// openClients returns the clients that it has opened also with an error.
func openClients(ctx context.Context, workload benchmarkCase, url string) ([]client, error) {
	clients := make([]client, workload.connectionCount)
	var logins errgroup.Group
	logins.SetLimit(maxConcurrentLoginCount)
	for index := range clients {
		logins.Go(func() error {
			opened, err := workload.openClient(ctx, url)
			if err == nil {
				clients[index] = opened
			}
			for callCount := 0; callCount < warmUpCallCount && err == nil; callCount++ {
				err = opened.call()
			}
			return err
		})
	}
	err := logins.Wait()
	return slices.DeleteFunc(clients, func(c client) bool { return c.call == nil }), err
}

func finishClients(clients []client) (err error) {
	for _, c := range clients {
		err = errors.Join(err, c.finish())
	}
	return err
}

// runLoad returns each call's latency in milliseconds. With a rate, it counts from the intended start.
func runLoad(ctx context.Context, clients []client, rate float64, duration time.Duration) ([]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	workers, ctx := errgroup.WithContext(ctx)
	awaitStart := func() (time.Time, bool) { return time.Now(), ctx.Err() == nil }
	if rate > 0 {
		starts := make(chan time.Time, maxQueuedCount)
		go scheduleCalls(ctx, rate, starts)
		awaitStart = func() (time.Time, bool) {
			start, isDue := <-starts
			return start, isDue
		}
	}
	latencies := make([][]float64, len(clients))
	for index, c := range clients {
		workers.Go(func() error {
			for start, isDue := awaitStart(); isDue; start, isDue = awaitStart() {
				if err := c.call(); err != nil {
					return err
				}
				latencies[index] = append(latencies[index], load.ConvertToMilliseconds(time.Since(start)))
			}
			return nil
		})
	}
	err := workers.Wait()
	return slices.Concat(latencies...), err
}

// scheduleCalls draws Poisson arrivals. It sleeps in the kernel, since Go's timers are up to 1 ms late.
func scheduleCalls(ctx context.Context, rate float64, starts chan<- time.Time) {
	defer close(starts)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	for next := time.Now(); ctx.Err() == nil; next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		for remaining := time.Until(next); remaining > 0; remaining = time.Until(next) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(remaining.Nanoseconds())), nil)
		}
		select {
		case starts <- next:
		case <-ctx.Done():
		}
	}
}
