package overload

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// flow is an open-loop source of calls to one operation.
type flow struct {
	name       string
	rate       float64
	start, end time.Duration
	// work is the mean time in a worker. Without it, a call takes delay() and needs no worker.
	work       time.Duration
	delay      func(random *rand.Rand, now time.Duration) time.Duration
	timeout    time.Duration
	isCritical bool
	// sendsHeadFirst makes the response headers arrive right after the start of a call.
	sendsHeadFirst bool
	// proxies, unless nil, lists those that take the calls.
	proxies []int
}

// scenario is a service with one FIFO queue, which finishes the calls that their clients have abandoned.
type scenario struct {
	workerCount, proxyCount int
	flows                   []flow
	// adjustWork, unless nil, returns the time that work takes if it starts at now.
	adjustWork func(now, work time.Duration) time.Duration
	// clockSkew separates the wall clocks of consecutive proxies.
	clockSkew time.Duration
	// otherQueuedCount is the number of calls that each proxy has queued for other services.
	otherQueuedCount int
	// isUnlimited bypasses the limiters.
	isUnlimited bool
}

type simulatedCall struct {
	Ticket
	flow               *flow
	proxy              int
	arrivedAt, endedAt time.Duration
	isEnded, isGood    bool
	isShed, wasQueued  bool
}

type event struct {
	time time.Duration
	run  func()
}

type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].time < h[j].time }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(value any)    { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type simulation struct {
	scenario
	random         *rand.Rand
	now            time.Duration
	events         eventHeap
	limiters       []Limiter
	serviceQueue   []*simulatedCall
	busyCount      int
	calls          []*simulatedCall
	maxQueuedCount int
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	heap.Push(&s.events, event{s.now + delay, run})
}

func (s *simulation) getClock(proxy int) time.Time {
	return time.Unix(1_800_000_000, 0).Add(s.now + time.Duration(proxy)*s.clockSkew)
}

func runSimulation(config scenario, seed uint64) *simulation {
	s := &simulation{scenario: config, random: rand.New(rand.NewPCG(seed, 0)), limiters: make([]Limiter, max(config.proxyCount, 1))}
	var end time.Duration
	for index := range s.flows {
		end = max(end, s.flows[index].end)
		s.schedule(s.flows[index].start, func() { s.generateCalls(&s.flows[index]) })
	}
	for at := time.Duration(0); at < end+time.Minute; at += TickInterval {
		s.schedule(at, func() {
			for index := range s.limiters {
				s.limiters[index].Advance(s.getClock(index))
				s.maxQueuedCount = max(s.maxQueuedCount, s.limiters[index].GetStatus().QueuedCount)
			}
		})
	}
	for len(s.events) > 0 {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	return s
}

func (s *simulation) generateCalls(f *flow) {
	if s.now >= f.end {
		return
	}
	s.schedule(scaleDuration(time.Second, s.random.ExpFloat64()/f.rate), func() { s.generateCalls(f) })
	c := &simulatedCall{flow: f, proxy: s.random.IntN(len(s.limiters)), arrivedAt: s.now, Ticket: Ticket{IsCritical: f.isCritical}}
	if f.proxies != nil {
		c.proxy = f.proxies[s.random.IntN(len(f.proxies))]
	}
	s.calls = append(s.calls, c)
	c.OnDecision = func() { s.applyDecision(c) }
	if !s.isUnlimited {
		c.TotalQueuedCount = s.otherQueuedCount + s.limiters[c.proxy].GetStatus().QueuedCount
		s.limiters[c.proxy].Admit(&c.Ticket, []byte(f.name), s.getClock(c.proxy))
	}
	s.applyDecision(c)
	s.schedule(f.timeout, func() { s.endCall(c, Abandoned) })
}

func (s *simulation) applyDecision(c *simulatedCall) {
	if c.flow.sendsHeadFirst && c.State == Admitted {
		s.schedule(millisecond/5, func() {
			if !c.isEnded {
				s.limiters[c.proxy].RecordHead(&c.Ticket, s.getClock(c.proxy))
			}
		})
	}
	switch {
	case c.State == Queued:
		c.wasQueued = true
	case c.State == Shed:
		c.isEnded, c.isShed, c.endedAt = true, true, s.now
	case c.flow.work == 0:
		s.schedule(c.flow.delay(s.random, s.now), func() { s.endCall(c, Answered) })
	default:
		s.serviceQueue = append(s.serviceQueue, c)
		s.startWork()
	}
}

func (s *simulation) startWork() {
	for ; s.busyCount < s.workerCount && len(s.serviceQueue) > 0; s.busyCount++ {
		c := s.serviceQueue[0]
		s.serviceQueue = s.serviceQueue[1:]
		work := scaleDuration(c.flow.work, 0.5+s.random.ExpFloat64()/2)
		if s.adjustWork != nil {
			work = s.adjustWork(s.now, work)
		}
		s.schedule(work, func() {
			s.busyCount--
			s.startWork()
			s.endCall(c, Answered)
		})
	}
}

func (s *simulation) endCall(c *simulatedCall, result Result) {
	if !c.isEnded {
		c.isEnded, c.isGood, c.endedAt = true, result == Answered, s.now
		if !s.isUnlimited {
			s.limiters[c.proxy].Finish(&c.Ticket, result, s.getClock(c.proxy))
		}
	}
}

// summary describes the calls that arrived in one period. goodput counts the answers in that period instead.
type summary struct {
	callCount, goodCount, shedCount, queuedCount int
	goodput                                      float64
	p99                                          time.Duration
}

func (s summary) String() string {
	return fmt.Sprintf("%d calls, %d good, %d shed, %d queued, goodput %.0f/s, p99 %s", s.callCount, s.goodCount, s.shedCount, s.queuedCount, s.goodput, s.p99.Round(time.Millisecond))
}

// summarize covers every flow if name is empty.
func (s *simulation) summarize(name string, start, end time.Duration) (result summary) {
	latencies := []time.Duration{0}
	for _, c := range s.calls {
		if name != "" && c.flow.name != name {
			continue
		}
		if c.isGood && c.endedAt >= start && c.endedAt < end {
			result.goodput += 1 / (end - start).Seconds()
		}
		if c.arrivedAt < start || c.arrivedAt >= end {
			continue
		}
		result.callCount++
		if c.wasQueued {
			result.queuedCount++
		}
		if c.isShed {
			result.shedCount++
		} else if c.isGood {
			result.goodCount++
			latencies = append(latencies, c.endedAt-c.arrivedAt)
		}
	}
	slices.Sort(latencies)
	result.p99 = latencies[len(latencies)*99/100]
	return result
}
