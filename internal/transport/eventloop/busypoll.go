package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Waking a thread takes longer than a short query, and a chain of sequential calls pays that twice for each call and process.
// During such a chain, the thread therefore polls instead of sleeping. See journal/database-path.md.
const (
	// A turn is a change of the direction of a stream's data. It is quick if it follows the previous data within quickTurnTime.
	quickTurnTime = time.Millisecond
	// A quick turn adds 1 to a stream's score, and a slow one subtracts slowTurnPenalty. A single call has one of each.
	slowTurnPenalty = 2
	minChainScore   = 4
	maxChainScore   = 12
	// busyPollTime is how long the thread polls after a turn in a chain. It covers a commit.
	busyPollTime = 2500 * time.Microsecond
	// Polling saves at least wakeUpTime for each event. It loses the time of a yield over maxYieldTime, in which other work has had the
	// CPU, since a sleeping thread would have preempted that. It is suspended whenever the losses exceed the savings.
	wakeUpTime   = 10 * time.Microsecond
	maxYieldTime = time.Millisecond
	maxSavedTime = 10 * time.Millisecond
	// A suspension after fewer than minUsefulEventCount events is four times as long as the previous one.
	minUsefulEventCount = 100
	minSuspensionTime   = time.Second
	maxSuspensionTime   = 16 * time.Second
)

// minBusyPollProcessorCount keeps polling from using up a small CPU quota.
const minBusyPollProcessorCount = 4

var (
	hasSpareProcessors = runtime.GOMAXPROCS(0) >= minBusyPollProcessorCount
	isBusyPollDisabled atomic.Bool
	processStartTime   = time.Now()
)

// DisableBusyPolling makes the threads of this process sleep whenever they have no event.
func DisableBusyPolling() { isBusyPollDisabled.Store(true) }

func getUptime() time.Duration { return time.Since(processStartTime) }

// chainDetector recognizes a stream on which both sides mostly answer at once.
type chainDetector struct {
	wasInput bool
	lastTime time.Duration
	score    int
}

// observeData reports whether the data is a turn in a chain.
func (d *chainDetector) observeData(now time.Duration, isInput bool) (isChainTurn bool) {
	isTurn, isQuick := isInput != d.wasInput, now-d.lastTime <= quickTurnTime
	d.wasInput, d.lastTime = isInput, now
	switch {
	case !isTurn:
		return false
	case isQuick:
		d.score = min(d.score+1, maxChainScore)
	default:
		d.score = max(d.score-slowTurnPenalty, 0)
	}
	return d.score >= minChainScore
}

func (s *stream) observeData(isInput bool) {
	s.conn.loop.Load().messageCount.Add(1)
	if now := getUptime(); s.chain.observeData(now, isInput) && hasSpareProcessors && !isBusyPollDisabled.Load() {
		s.conn.loop.Load().extendBusyPoll(now)
		if s.localPeer == nil {
			s.multiplexer.socket.loop.Load().extendBusyPoll(now)
		}
	}
}

// extendBusyPoll skips small extensions, since several threads may call it for each message.
func (l *Loop) extendBusyPoll(now time.Duration) {
	if end := int64(now + busyPollTime); end-l.busyPollEnd.Load() > int64(busyPollTime/32) {
		l.busyPollEnd.Store(end)
	}
}

type busyPollState struct {
	// end and suspensionEnd are uptimes.
	end, suspensionEnd time.Duration
	suspensionTime     time.Duration
	// These count from the last suspension.
	savedTime  time.Duration
	eventCount int
}

func (b *busyPollState) isActive(now time.Duration) bool {
	return now < b.end && now >= b.suspensionEnd
}

func (b *busyPollState) observeYield(startTime, endTime time.Duration) {
	if elapsed := endTime - startTime; elapsed > maxYieldTime {
		b.savedTime -= elapsed
	}
	if b.savedTime < 0 {
		b.suspendPolling(endTime)
	}
}

func (b *busyPollState) suspendPolling(now time.Duration) {
	if b.eventCount >= minUsefulEventCount {
		b.suspensionTime = 0
	}
	b.suspensionTime = min(max(4*b.suspensionTime, minSuspensionTime), maxSuspensionTime)
	b.suspensionEnd = now + b.suspensionTime
	b.savedTime, b.eventCount = 0, 0
}

// finishPoll yields after a poll without events, so that the kernel can run a process that it has woken on this CPU.
func (b *busyPollState) finishPoll(hasEvents bool) {
	if hasEvents {
		b.eventCount++
		b.savedTime = min(b.savedTime+wakeUpTime, maxSavedTime)
		return
	}
	startTime := getUptime()
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	b.observeYield(startTime, getUptime())
}
