package history

import (
	"slices"
	"sync/atomic"
	"time"
)

// Bottleneck is a query that each write of a Load executes, and that limits the database's capacity.
type Bottleneck string

const (
	// BottleneckCPU computes for a few milliseconds.
	BottleneckCPU Bottleneck = `SELECT count(*) FROM (SELECT generate_series(1, 100000)) AS numbers`
	// BottleneckLocks holds one of four locks for 10 ms and the commit, which needs almost no CPU time. Row locks would
	// not do: their waiters are not served in order, so some starve for tens of seconds without any cutover.
	BottleneckLocks Bottleneck = `SELECT pg_advisory_xact_lock($2::int8 % 4), pg_sleep(0.01)`
)

// firstLoadKey is above the keys and the ids of the other clients.
const firstLoadKey = 1 << 30

func (b Bottleneck) buildAppendStatement() string {
	if b == "" {
		return appendStatement
	}
	return `WITH bottleneck AS MATERIALIZED (` + string(b) + `) INSERT INTO lists SELECT $1::int8, ARRAY[$2::int8] FROM bottleneck RETURNING elements, ` + IdentityColumns
}

// Load is a set of open-loop sessions that keep one PostgreSQL near or above its capacity. Unlike the other
// clients, they never skip a write that is due, and retry it until it is acknowledged.
type Load struct {
	recorder   *Recorder
	isStopped  atomic.Bool
	interval   atomic.Int64
	writeCount atomic.Int64
	dueTimes   []atomic.Int64
}

// StartLoad starts sessionCount sessions, spread over the proxies of resource. Until SetRate, each starts
// its next write as soon as its last one has ended, which exceeds any capacity.
func (r *Recorder) StartLoad(resource string, bottleneck Bottleneck, sessionCount int) *Load {
	l := &Load{recorder: r, dueTimes: make([]atomic.Int64, sessionCount)}
	urls := r.config.Resources[slices.IndexFunc(r.config.Resources, func(each Resource) bool { return each.Name == resource })].ProxyURLs
	for index := range sessionCount {
		url := urls[index%len(urls)]
		c := r.buildClient(firstLoadKey+index, resource, 0, url)
		c.connections = []connection{&databaseConnection{url: url, schema: r.history.ID, profile: profile{bottleneck: bottleneck}}}
		r.clients.Go(func() { l.runSession(c, index) })
	}
	return l
}

// SetRate spaces the writes evenly, at rate a second over all sessions.
func (l *Load) SetRate(rate float64) {
	l.interval.Store(int64(float64(len(l.dueTimes)) / rate * float64(time.Second)))
}

// CountWrites returns the number of acknowledged writes.
func (l *Load) CountWrites() int64 { return l.writeCount.Load() }

// GetBacklog returns the time for which the oldest unacknowledged write has been due.
func (l *Load) GetBacklog() (backlog time.Duration) {
	for index := range l.dueTimes {
		backlog = max(backlog, l.recorder.GetTime()-time.Duration(l.dueTimes[index].Load()))
	}
	return backlog
}

// Stop ends each session after its current attempt.
func (l *Load) Stop() { l.isStopped.Store(true) }

func (l *Load) runSession(c *workloadClient, index int) {
	defer c.connections[0].close()
	dueAt := c.GetTime()
	for startAt := dueAt; !l.isStopped.Load(); {
		l.dueTimes[index].Store(int64(dueAt))
		select {
		case <-c.isStopped:
			return
		case <-time.After(max(startAt-c.GetTime(), time.Microsecond)):
		}
		// Each attempt has a list of its own.
		if c.runOperation(0, Operation{Kind: KindAppend, Key: firstLoadKey + c.lastValue.Add(1), DueAt: dueAt}) != OutcomeOK {
			startAt = c.GetTime() + retryDelay
			continue
		}
		l.writeCount.Add(1)
		if interval := time.Duration(l.interval.Load()); interval == 0 {
			dueAt = c.GetTime()
		} else {
			offset := interval * time.Duration(index) / time.Duration(len(l.dueTimes))
			dueAt = (dueAt + interval - offset).Truncate(interval) + offset
		}
		startAt = dueAt
	}
}
