package handoffbench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/platform/clock"
)

// connectConcurrency is the number of sessions that log in and prepare their statements at once.
const connectConcurrency = 32

type workloadOptions struct {
	rate, longShare                           float64
	connectionCount, accountCount, tableCount int
	// poolSize is the number of connections that share one schedule.
	poolSize                 int
	hotRowCount, branchCount int
	connectionLifetime       time.Duration
	isClosedLoop             bool
	setsTenant               bool
}

// divide returns the share of one of databaseCount databases, rounded up.
func (o workloadOptions) divide(databaseCount int) workloadOptions {
	o.rate /= float64(databaseCount)
	o.connectionCount, o.accountCount = 1+(o.connectionCount-1)/databaseCount, 1+(o.accountCount-1)/databaseCount
	return o
}

type write struct {
	id            int64
	isLong        bool
	intendedStart time.Time
	latency       time.Duration
	err           error
}

// schedule is a Poisson process. Its arrival times do not depend on when they are taken, so the load is open loop.
type schedule struct {
	rate float64
	last time.Time
	// isClosedLoop counts each interval from the call of takeArrival.
	isClosedLoop bool
}

func (s *schedule) takeArrival() time.Time {
	if s.isClosedLoop {
		s.last = time.Now()
	}
	s.last = s.last.Add(time.Duration(rand.ExpFloat64() / s.rate * float64(time.Second)))
	return s.last
}

// workload is the clients of one database.
type workload struct {
	// urls has one entry for each proxy.
	urls     []string
	options  workloadOptions
	sessions []*session
	stop     context.CancelFunc
	clients  sync.WaitGroup
	lastID   atomic.Int64

	mutex sync.Mutex
	// writes holds the finished writes.
	writes []write
	// nextStarts holds the intended start of each session's unfinished write.
	nextStarts []time.Time
}

// createWorkload creates the tables and opens the sessions.
func createWorkload(ctx context.Context, urls []string, options workloadOptions) (*workload, error) {
	w := &workload{urls: urls, options: options, nextStarts: make([]time.Time, options.connectionCount)}
	// The IDs differ from those of an earlier run on the same tables.
	w.lastID.Store(time.Now().UnixNano())
	if err := w.createTables(ctx); err != nil {
		return nil, err
	}
	var logins errgroup.Group
	logins.SetLimit(connectConcurrency)
	for index := range options.connectionCount {
		s := newSession(options, urls[index%len(urls)], index)
		w.sessions = append(w.sessions, s)
		logins.Go(func() error {
			err := s.ensureConnection(ctx)
			for statement := 0; err == nil && statement < len(s.statements); statement++ {
				err = s.transferAmount(ctx, w.lastID.Add(1), statement, s.random.IntN(options.getRowCount(s.tables[statement])))
			}
			return err
		})
	}
	return w, logins.Wait()
}

// start sends rate writes a second until pause. At an infinite rate, each session sends as soon as it has its reply.
func (w *workload) start(ctx context.Context, rate float64) {
	scheduleContext, stop := context.WithCancel(ctx)
	w.stop = stop
	var arrivals *schedule
	for index, s := range w.sessions {
		if index%w.options.poolSize == 0 {
			share := float64(min(w.options.poolSize, len(w.sessions)-index)) / float64(len(w.sessions))
			arrivals = &schedule{rate: share * rate, last: time.Now(), isClosedLoop: w.options.isClosedLoop || math.IsInf(rate, 1)}
		}
		arrivals := arrivals
		w.clients.Go(func() {
			for scheduleContext.Err() == nil {
				next := w.scheduleWrite(index, arrivals)
				if clock.Sleep(scheduleContext, time.Until(next.intendedStart)) != nil {
					return
				}
				next.err = s.runWrite(ctx, &next)
				next.latency = time.Since(next.intendedStart)
				w.recordWrite(next)
			}
		})
	}
}

func (w *workload) scheduleWrite(sessionIndex int, arrivals *schedule) write {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.nextStarts[sessionIndex] = arrivals.takeArrival()
	return write{id: w.lastID.Add(1), isLong: rand.Float64() < w.options.longShare, intendedStart: w.nextStarts[sessionIndex]}
}

func (w *workload) recordWrite(finished write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writes = append(w.writes, finished)
}

// collectWrites returns the writes that were due between from and to, once all of them have finished.
func (w *workload) collectWrites(ctx context.Context, from, to time.Time) (selected []write, err error) {
	var finished []write
	err = waitUntil(ctx, slowPollInterval, func(context.Context) error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		finished = w.writes
		if oldest := slices.MinFunc(w.nextStarts, time.Time.Compare); oldest.Before(to) {
			return fmt.Errorf("a write has been unanswered for %s", time.Since(oldest))
		}
		return nil
	})
	for _, candidate := range finished {
		if !candidate.intendedStart.Before(from) && candidate.intendedStart.Before(to) {
			selected = append(selected, candidate)
		}
	}
	return selected, err
}

// pause waits for the writes that have been sent, and drops the others. The sessions stay connected.
func (w *workload) pause() {
	w.stop()
	w.clients.Wait()
}

// stopAndCheck returns every write. It fails if the tables differ from the acknowledged writes.
func (w *workload) stopAndCheck(ctx context.Context) ([]write, error) {
	w.pause()
	for _, s := range w.sessions {
		s.closeConnection(ctx)
	}
	var acknowledgedIDs []int64
	for _, finished := range w.writes {
		if finished.err == nil {
			acknowledgedIDs = append(acknowledgedIDs, finished.id)
		}
	}
	return w.writes, w.checkTables(ctx, acknowledgedIDs)
}
