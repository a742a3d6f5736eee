package admission

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

const (
	step = time.Millisecond
	// capacity is the number of requests a second that the simulated cores answer without contention.
	capacity = 2000
)

var testPolicy = Policy{BaseLimit: 64, SlowDuration: 250 * time.Millisecond, IsParallel: true}

// client has one request at a time. The others wait inside it.
type client struct {
	ticket Ticket
	// dueTimes has the intended starts of its unfinished requests.
	dueTimes             []time.Time
	isRunning, isWaiting bool
	// sleepsUntil ends the part of a request that needs no processor, and work is the share of the rest that remains.
	sleepsUntil time.Time
	work        float64
	// receivesAt is when the last reply arrives.
	receivesAt time.Time
}

// simulation has a server that loses throughput beyond 100 running requests: 16% at 200, and 44% at 1,000.
type simulation struct {
	queue   *Queue
	now     time.Time
	random  *rand.Rand
	clients []*client
	// running is in the order of the starts.
	running []*client
	timeout time.Duration
	// sleepDuration precedes the work of each request.
	sleepDuration time.Duration
	// extraWork is added to the work of each request, which is otherwise 1.
	extraWork float64
	// A reply takes between one and three times pathDelay.
	pathDelay        time.Duration
	followUpInterval time.Duration
	// hasBusyHost makes other processes use all idle time.
	hasBusyHost bool
	idleTime    time.Duration

	answeredCount, refusedCount, maxRunningCount int
	longestWait                                  time.Duration
}

func newSimulation(policy Policy, clientCount int, timeout time.Duration) *simulation {
	s := &simulation{queue: NewQueue(policy), now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, uint64(clientCount))), timeout: timeout}
	for range clientCount {
		c := new(client)
		c.ticket.Notify, c.ticket.Owner = func() { c.isWaiting = false }, c
		s.clients = append(s.clients, c)
	}
	return s
}

func (s *simulation) sendBurst() {
	for _, c := range s.clients {
		c.dueTimes = append(c.dueTimes, s.now)
	}
}

// run offers rate requests a second, and resets the counts first.
func (s *simulation) run(rate float64, duration time.Duration) {
	s.answeredCount, s.refusedCount, s.longestWait, s.maxRunningCount = 0, 0, 0, 0
	nextArrival := s.now
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(step) {
		for ; rate > 0 && !nextArrival.After(s.now); nextArrival = nextArrival.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second))) {
			c := s.clients[s.random.IntN(len(s.clients))]
			c.dueTimes = append(c.dueTimes, s.now)
		}
		for _, c := range s.clients {
			s.advanceClient(c)
		}
		s.advanceServer()
		if s.queue.NeedsTicks() && s.now.UnixNano()%int64(TickInterval) == 0 {
			s.queue.Tick(s.now)
			for _, suspect := range s.queue.TakeSuspects() {
				s.queue.ObserveComputing(suspect, !s.now.Before(suspect.Owner.(*client).sleepsUntil), s.now)
			}
		}
		if sampleInterval := 4 * TickInterval; s.now.UnixNano()%int64(sampleInterval) == 0 {
			s.queue.ObserveIdleShare(float64(s.idleTime)/float64(sampleInterval), s.now)
			s.idleTime = 0
		}
	}
}

func (s *simulation) advanceClient(c *client) {
	if c.isRunning || c.isWaiting || len(c.dueTimes) == 0 || s.now.Before(c.receivesAt) {
		return
	}
	request := Request{ArrivedAt: s.now, Deadline: s.now.Add(s.timeout)}
	if s.now.Sub(c.receivesAt) < s.pathDelay {
		request.FollowUpInterval = s.followUpInterval
	}
	switch s.queue.Admit(&c.ticket, request, s.now) {
	case Start:
		c.isRunning, c.sleepsUntil, c.work = true, s.now.Add(s.sleepDuration), 1+s.extraWork
		s.running = append(s.running, c)
	case Expired:
		s.queue.Remove(&c.ticket, s.now)
		s.refusedCount++
		s.finishRequest(c)
	case Wait:
		c.isWaiting = true
	}
}

func (s *simulation) finishRequest(c *client) {
	s.longestWait, c.dueTimes, c.isRunning = max(s.longestWait, s.now.Sub(c.dueTimes[0])), c.dueTimes[1:], false
	if s.pathDelay > 0 {
		c.receivesAt = s.now.Add(time.Duration((1 + 2*s.random.Float64()) * float64(s.pathDelay)))
	}
}

func (s *simulation) advanceServer() {
	workingCount := sort.Search(len(s.running), func(index int) bool { return s.now.Before(s.running[index].sleepsUntil) })
	s.maxRunningCount = max(s.maxRunningCount, workingCount)
	budget := capacity * step.Seconds() * min(1, math.Pow(100/float64(workingCount), 0.25))
	for ; workingCount > 0 && budget > 0; workingCount-- {
		c := s.running[0]
		done := min(c.work, budget)
		c.work, budget = c.work-done, budget-done
		if c.work < 1e-9 {
			s.running = s.running[1:]
			s.queue.Finish(&c.ticket, s.now)
			s.answeredCount++
			s.finishRequest(c)
		}
	}
	if !s.hasBusyHost {
		s.idleTime += time.Duration(budget / capacity * float64(time.Second))
	}
}

func TestGoodputStaysAtCapacityUnderOverload(t *testing.T) {
	for _, clientCount := range []int{200, 1000} {
		for _, load := range []float64{1.2, 2} {
			t.Run(fmt.Sprint(clientCount, " clients at ", load), func(t *testing.T) {
				s := newSimulation(testPolicy, clientCount, 5*time.Second)
				s.run(load*capacity, 10*time.Second)
				require.Greater(t, s.answeredCount, 10*capacity*98/100)
				require.Zero(t, s.refusedCount, "no request waits in the queue until its deadline")

				unlimited := newSimulation(Policy{BaseLimit: clientCount, SlowDuration: time.Hour}, clientCount, time.Hour)
				unlimited.run(load*capacity, 10*time.Second)
				require.Less(t, unlimited.answeredCount, 10*capacity*90/100, "the simulated server must lose throughput without a limit")
			})
		}
	}
}

func TestAShortTimeoutBoundsTheClientsWaitsUnderOverloadAndEndsWithIt(t *testing.T) {
	s := newSimulation(testPolicy, 1000, 50*time.Millisecond)
	s.run(2*capacity, 5*time.Second)
	s.run(2*capacity, 5*time.Second)
	require.Greater(t, s.answeredCount, 5*capacity*98/100)
	require.InEpsilon(t, 5*capacity, s.refusedCount, 0.05)
	require.Less(t, s.longestWait, 500*time.Millisecond)

	s.run(0.8*capacity, time.Second)
	s.run(0.8*capacity, 5*time.Second)
	require.Zero(t, s.refusedCount)
	require.False(t, s.queue.NeedsTicks())
}

func TestABurstThatDrainsIsNotRefused(t *testing.T) {
	for _, load := range []float64{0, 0.5} {
		s := newSimulation(testPolicy, 5000, 50*time.Millisecond)
		s.sendBurst()
		s.run(load*capacity, 8*time.Second)
		require.Zero(t, s.refusedCount)
		require.Zero(t, s.queue.GetStatus(s.now).WaitingCount)
	}
}

func TestLongQueriesAreNotRefusedAndSoonAllRun(t *testing.T) {
	for hasBusyHost, maxDelay := range map[bool]time.Duration{false: 250 * time.Millisecond, true: 4200 * time.Millisecond} {
		for _, sleepDuration := range []time.Duration{300 * time.Millisecond, 2 * time.Second, time.Minute} {
			s := newSimulation(testPolicy, 1000, 50*time.Millisecond)
			s.sleepDuration, s.hasBusyHost = sleepDuration, hasBusyHost
			s.sendBurst()
			s.run(0, maxDelay)
			require.Zero(t, s.queue.GetStatus(s.now).WaitingCount)
			require.Zero(t, s.refusedCount)
			s.run(500, 10*time.Second)
			require.Zero(t, s.refusedCount, "queries of %s", sleepDuration)
		}
	}
}

func TestIdleCoresRaiseTheLimitForRequestsThatWaitBriefly(t *testing.T) {
	const rate = capacity * 0.6
	s := newSimulation(testPolicy, 1000, 50*time.Millisecond)
	s.sleepDuration = 200 * time.Millisecond // 64 at a time would answer 320 a second.
	for range 2 {
		s.run(rate, 10*time.Second)
		require.Zero(t, s.refusedCount)
	}
	require.Greater(t, float64(s.answeredCount), 10*rate*0.95)
}

func TestABusyHostDoesNotLimitRequestsThatNeedLittleOfIt(t *testing.T) {
	const rate = capacity * 0.4
	for _, sleepDuration := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		s := newSimulation(testPolicy, 2000, 5*time.Second)
		s.sleepDuration, s.hasBusyHost = sleepDuration, true
		for range 2 {
			s.run(rate, 20*time.Second)
			require.Zero(t, s.refusedCount)
		}
		require.Greater(t, float64(s.answeredCount), 20*rate*0.97, "requests of %s", sleepDuration)
		require.Zero(t, s.queue.GetStatus(s.now).WaitingCount)
	}
}

func TestTheLimitReturnsWhenWaitingRequestsBecomeComputingOnes(t *testing.T) {
	s := newSimulation(testPolicy, 1000, 5*time.Second)
	s.sleepDuration, s.hasBusyHost = 150*time.Millisecond, true
	s.run(0.6*capacity, 10*time.Second)
	s.sleepDuration = 0
	s.run(2*capacity, 10*time.Second)
	s.run(2*capacity, 10*time.Second)
	require.Greater(t, s.answeredCount, 10*capacity*95/100)
}

func TestTheBacklogOfAHoldDrainsAndEndsTheRecovery(t *testing.T) {
	s := newSimulation(testPolicy, 1000, 5*time.Second)
	s.sendBurst()
	s.queue.BeginRecovery(s.now)
	s.run(0.8*capacity, 2*time.Second)
	require.True(t, s.queue.IsRecovering())
	require.Equal(t, testPolicy.BaseLimit, s.maxRunningCount)
	s.run(0.8*capacity, 3*time.Second)
	require.False(t, s.queue.IsRecovering())
}

func TestExpensiveQueriesAreLimitedToo(t *testing.T) {
	for _, extraWork := range []float64{19, 199} {
		s := newSimulation(testPolicy, 1000, 5*time.Second)
		s.extraWork = extraWork // BaseLimit of them take longer than SlowDuration.
		rate := capacity / (1 + extraWork)
		s.run(2*rate, 10*time.Second)
		require.LessOrEqual(t, s.maxRunningCount, 4*testPolicy.BaseLimit)
		require.Greater(t, float64(s.answeredCount), 10*rate*0.9)
		require.Zero(t, s.refusedCount)
	}
}

func TestExpensiveQueriesAreRefusedOnlyIfThePolicyAllows(t *testing.T) {
	for _, refusesExpensive := range []bool{false, true} {
		policy := testPolicy
		policy.RefusesExpensive = refusesExpensive
		s := newSimulation(policy, 250, 200*time.Millisecond)
		s.extraWork = 99
		s.run(40, 30*time.Second)
		s.run(40, 20*time.Second)
		require.Equal(t, refusesExpensive, s.refusedCount > 0)
		require.Greater(t, s.answeredCount, 20*20*95/100)
		require.LessOrEqual(t, s.maxRunningCount, 2*testPolicy.BaseLimit)
	}
}

func TestLongReportsBlockNeitherShortRequestsNorOtherExpensiveOnes(t *testing.T) {
	f := newQueueFixture(testPolicy)
	computeFor := func(duration time.Duration) {
		for end := f.now.Add(duration); f.now.Before(end); {
			f.now = f.now.Add(TickInterval)
			f.Tick(f.now)
			for _, suspect := range f.TakeSuspects() {
				f.ObserveComputing(suspect, true, f.now)
			}
		}
	}
	var reports []*Ticket
	for range testPolicy.BaseLimit {
		reports = append(reports, f.requireDecision(t, Start, 0))
	}
	f.Remove(f.requireDecision(t, Wait, 0), f.now)
	computeFor(time.Second)
	f.Finish(reports[0], f.now)
	require.Equal(t, Wait, f.Admit(reports[0], Request{ArrivedAt: f.now}, f.now))
	f.Finish(f.requireDecision(t, Start, 0), f.now)
	computeFor(longRunDuration)
	require.Equal(t, Start, f.Admit(reports[0], Request{}, f.now))
	require.Equal(t, testPolicy.BaseLimit, f.GetStatus(f.now).Limit)
}

func TestServingEachClientsQueueAtOnceShortensTheLongestWaitAfterAHold(t *testing.T) {
	measureWait := func(followUpInterval time.Duration) (longestWait time.Duration) {
		s := newSimulation(testPolicy, 1000, 5*time.Second)
		s.pathDelay, s.followUpInterval = 14*time.Millisecond, followUpInterval
		s.queue.BeginRecovery(s.now)
		for _, extraWork := range []float64{1, 1, 0, 0, 0, 0, 0, 0, 0, 0} {
			s.extraWork = extraWork
			s.run(0.8*capacity, time.Second)
			longestWait = max(longestWait, s.longestWait)
		}
		return longestWait
	}
	require.Less(t, measureWait(625*time.Millisecond), measureWait(0)*2/3)
}

func TestRequestsThatOnlyComputeGetAQuarterOfTheLimitWithoutLossOfGoodput(t *testing.T) {
	s := newSimulation(testPolicy, 200, 5*time.Second)
	s.extraWork = 3
	s.run(capacity/2, 5*time.Second)
	s.run(capacity/2, 10*time.Second)
	require.LessOrEqual(t, s.maxRunningCount, testPolicy.BaseLimit/expensiveRatio)
	require.Greater(t, s.answeredCount, 10*capacity/4*98/100)
}

// runBurstOnOneCore returns the greatest number of 200 first queries, which each compute for work, that run at a time.
func runBurstOnOneCore(t *testing.T, work time.Duration) (maxRunningCount int) {
	const queryCount = 200
	f, remainingWork := newQueueFixture(Policy{BaseLimit: 16, SlowDuration: testPolicy.SlowDuration, IsParallel: true}), map[*Ticket]time.Duration{}
	for range queryCount {
		ticket := f.createTicket()
		remainingWork[ticket] = work
		f.Admit(ticket, Request{ArrivedAt: f.now}, f.now)
	}
	for startedAt := f.now; len(remainingWork) > 0; {
		require.Less(t, f.now.Sub(startedAt), queryCount*work*21/20, "the core has been idle")
		running := slices.DeleteFunc(slices.Collect(maps.Keys(remainingWork)), func(ticket *Ticket) bool { return ticket.state == stateWaiting })
		f.now, maxRunningCount = f.now.Add(TickInterval), max(maxRunningCount, len(running))
		for _, ticket := range running {
			if remainingWork[ticket] -= TickInterval / time.Duration(len(running)); remainingWork[ticket] <= 0 {
				delete(remainingWork, ticket)
				f.Finish(ticket, f.now)
			}
		}
		f.Tick(f.now)
		for _, suspect := range f.TakeSuspects() {
			f.ObserveComputing(suspect, true, f.now)
		}
	}
	return maxRunningCount
}

func TestAFirstBurstOfExpensiveQueriesLeavesTheAgentAShareOfItsCore(t *testing.T) {
	require.LessOrEqual(t, runBurstOnOneCore(t, 150*time.Millisecond), 24)
	for _, work := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
		require.LessOrEqual(t, runBurstOnOneCore(t, work), 32, work)
	}
}

func TestKnownBugABurstOfLongQueriesStarvesAnAgentOfOrdinaryPriority(t *testing.T) {
	knownbug.Expect(t, "H127", runBurstOnOneCore(t, time.Second) > 40, "over 40 processes share the agent's core")
}
