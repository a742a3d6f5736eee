package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type queueFixture struct {
	*Queue
	now        time.Time
	isNotified map[*Ticket]bool
}

func newQueueFixture(policy Policy) *queueFixture {
	return &queueFixture{Queue: NewQueue(policy), now: time.Unix(1e9, 0), isNotified: map[*Ticket]bool{}}
}

// startFullRecovery returns a queue that has admitted running, each after a second.
func startFullRecovery(t *testing.T) (f *queueFixture, running []*Ticket) {
	f = newQueueFixture(testPolicy)
	f.BeginRecovery(f.now)
	for range testPolicy.BaseLimit / 4 {
		running = append(running, f.requireDecision(t, Start, time.Second))
	}
	return f, running
}

func (f *queueFixture) createTicket() (created *Ticket) {
	created = &Ticket{Notify: func() { f.isNotified[created] = true }}
	return created
}

func (f *queueFixture) requireDecision(t *testing.T, expected Decision, age time.Duration) *Ticket {
	ticket := f.createTicket()
	require.Equal(t, expected, f.Admit(ticket, Request{ArrivedAt: f.now.Add(-age)}, f.now))
	return ticket
}

func (f *queueFixture) advanceTime(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(TickInterval)
		if f.NeedsTicks() {
			f.Tick(f.now)
			for _, suspect := range f.TakeSuspects() {
				f.ObserveComputing(suspect, false, f.now)
			}
		}
	}
}

func TestTheOldestRequestsRunFirstAndNeverWaitForSlowOnes(t *testing.T) {
	f, running := startFullRecovery(t)
	const waitingCount, replyCount = 50, 5
	oldestFirst := make([]*Ticket, waitingCount)
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(waitingCount) {
		oldestFirst[index] = f.requireDecision(t, Wait, time.Duration(waitingCount-index)*time.Millisecond)
	}
	requireAdmitted := func(expectedCount int, reason string) {
		for index, ticket := range oldestFirst {
			require.Equal(t, index < expectedCount, f.isNotified[ticket], reason)
		}
	}
	for index, answered := range running[:replyCount] {
		f.Finish(answered, f.now)
		requireAdmitted(2*(index+1), "a reply frees one slot and adds one")
		require.Equal(t, Start, f.Admit(oldestFirst[2*index], Request{}, f.now))
	}
	f.ObserveIdleShare(minIdleShare, f.now)
	requireAdmitted(2*replyCount+len(running)+replyCount, "idle cores must double the limit")
	f.advanceTime(testPolicy.SlowDuration)
	requireAdmitted(waitingCount, "unanswered requests must make room")
	f.advanceTime(window)
	require.False(t, f.IsRecovering())
}

func TestTheConcurrencyIsBoundedForAsLongAsTheServerIsCongested(t *testing.T) {
	f, running := startFullRecovery(t)
	const latency, roundCount = 200 * time.Millisecond, 100
	for range roundCount {
		f.advanceTime(latency)
		for _, answered := range running {
			f.Finish(answered, f.now)
		}
		expectedCount := min(2*len(running), testPolicy.BaseLimit)
		for running = nil; len(running) < expectedCount; {
			running = append(running, f.requireDecision(t, Start, 0))
		}
	}
	f.advanceTime(latency)
	f.requireDecision(t, Wait, 0)
}

func TestAFollowUpRequestDoesNotWaitThroughTheBacklogAgain(t *testing.T) {
	for interval, expected := range map[time.Duration]Decision{time.Second: Start, 100 * time.Millisecond: Start, 0: Wait} {
		f, running := startFullRecovery(t)
		for range 10 {
			f.requireDecision(t, Wait, time.Second/2)
		}
		f.Finish(running[0], f.now)
		f.now = f.now.Add(30 * time.Millisecond)
		require.Equal(t, Wait, f.Admit(running[0], Request{ArrivedAt: f.now, FollowUpInterval: interval}, f.now))
		f.Finish(running[1], f.now)
		require.Equal(t, expected, f.Admit(running[0], Request{}, f.now))
	}
}

func TestBackgroundWorkYieldsOnlyToTheRequestsWithinItsDelay(t *testing.T) {
	f := newQueueFixture(Policy{BaseLimit: 1, SlowDuration: time.Hour})
	running, background := f.requireDecision(t, Start, 0), f.requireDecision(t, Wait, -time.Second)
	early := f.requireDecision(t, Wait, 0)
	f.advanceTime(2 * time.Second)
	late := f.requireDecision(t, Wait, 0)
	for _, next := range []*Ticket{early, background, late} {
		clear(f.isNotified)
		f.Remove(running, f.now)
		require.Equal(t, map[*Ticket]bool{next: true}, f.isNotified)
		running = next
	}
}

func TestEveryRequestStartsAlthoughNoOtherIsEverAnswered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newQueueFixture(Policy{IsParallel: true, BaseLimit: 4, SlowDuration: testPolicy.SlowDuration})
		var tickets []*Ticket
		for range 20 {
			tickets = append(tickets, f.createTicket())
		}
		drawTicket := func(t *rapid.T) *Ticket { return rapid.SampledFrom(tickets).Draw(t, "ticket") }
		t.Repeat(map[string]func(*rapid.T){
			"admit":   func(t *rapid.T) { f.Admit(drawTicket(t), Request{ArrivedAt: f.now, Deadline: f.now}, f.now) },
			"track":   func(t *rapid.T) { f.Track(drawTicket(t), f.now) },
			"finish":  func(t *rapid.T) { f.Finish(drawTicket(t), f.now) },
			"remove":  func(t *rapid.T) { f.Remove(drawTicket(t), f.now) },
			"recover": func(*rapid.T) { f.BeginRecovery(f.now) },
			"compute": func(t *rapid.T) { f.ObserveComputing(drawTicket(t), rapid.Bool().Draw(t, "computes"), f.now) },
			"idle":    func(t *rapid.T) { f.ObserveIdleShare(rapid.Float64Range(0, 1).Draw(t, "share"), f.now) },
			"wait":    func(t *rapid.T) { f.advanceTime(time.Duration(rapid.IntRange(1, 60).Draw(t, "ticks")) * TickInterval) },
			"": func(t *rapid.T) {
				for index, running := range f.running {
					require.Equal(t, [2]any{stateRunning, index}, [2]any{running.state, running.runningIndex})
				}
				require.True(t, f.GetStatus(f.now).WaitingCount == 0 || f.NeedsTicks())
			},
		})
		f.advanceTime(time.Duration(len(tickets)+1) * testPolicy.SlowDuration)
		require.Zero(t, f.GetStatus(f.now).WaitingCount)
	})
}

func TestAQuickSessionPassesTheQueueOfCostlyOnesButNotForLong(t *testing.T) {
	for age, isQuickFirst := range map[time.Duration]bool{300 * time.Millisecond: true, maxCostDelay + time.Millisecond: false} {
		f := newQueueFixture(Policy{BaseLimit: 1, SlowDuration: time.Hour})
		quick, costly := f.createTicket(), f.createTicket()
		for range 20 {
			for ticket, duration := range map[*Ticket]time.Duration{quick: 10 * time.Millisecond, costly: 200 * time.Millisecond} {
				require.Equal(t, Start, f.Admit(ticket, Request{ArrivedAt: f.now}, f.now))
				f.now = f.now.Add(duration)
				f.Finish(ticket, f.now)
			}
		}
		running := f.requireDecision(t, Start, 0)
		require.Equal(t, Wait, f.Admit(costly, Request{ArrivedAt: f.now.Add(-age)}, f.now))
		require.Equal(t, Wait, f.Admit(quick, Request{ArrivedAt: f.now}, f.now))
		f.Finish(running, f.now)
		require.Equal(t, [2]bool{isQuickFirst, !isQuickFirst}, [2]bool{f.isNotified[quick], f.isNotified[costly]})
	}
}
