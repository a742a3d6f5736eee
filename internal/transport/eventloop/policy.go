package eventloop

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/processors"
)

const (
	// A loop gets its first workers after a sample with more than maxLoopUtilization, and further ones after one in
	// which they have more than maxWorkerUtilization. Beyond that, requests queue behind the slow wake-ups of others.
	maxLoopUtilization   = 0.7
	maxWorkerUtilization = 0.4
	firstWorkerCount     = 2
	// After each shrinkWindow, the loop keeps the workers that its load would fill to shrunkUtilization.
	shrinkWindow      = time.Second
	shrunkUtilization = 0.3
	// Below minThreadUtilization, the last worker ends, and then the loop returns to the shared thread.
	minThreadUtilization = 0.4
	// A round with this many messages and this duration has kept most of them waiting, and counts backlogWeight times. A proxy and
	// a gate can pass one such batch back and forth, so that neither is busy for much more than half of the time.
	minBacklogMessageCount = 8
	minBacklogDuration     = 200 * time.Microsecond
	backlogWeight          = 3
	// processorsPerWorker leaves most processors to the clients or the servers.
	processorsPerWorker = 4
)

var (
	initialProcessorCount = runtime.GOMAXPROCS(0)
	// totalWorkerCount counts the workers of all loops.
	totalWorkerCount atomic.Int32
)

// getMaxWorkerCount limits totalWorkerCount. An agent with a proxy has the shares of both.
func getMaxWorkerCount() int {
	if isLocalDeliveryEnabled.Load() {
		return 2 * (initialProcessorCount / processorsPerWorker)
	}
	return initialProcessorCount / processorsPerWorker
}

// roundMeter measures one round of a loop.
type roundMeter struct {
	loop         *Loop
	startTime    time.Duration
	initialCount int64
}

func (l *Loop) beginRound() roundMeter { return roundMeter{l, getUptime(), l.messageCount.Load()} }

// measureLoad leaves out the time for which the thread has waited for a CPU, since further threads would wait too, and wake each other.
func (p *poller) measureLoad(round roundMeter) time.Duration {
	duration, previousTime := getUptime()-round.startTime, p.threadTime
	// The difference includes the wait for the events, and is arbitrary if the goroutine has changed its thread.
	if p.threadTime = processors.ReadThreadTime(); p.threadTime > previousTime {
		duration = min(duration, p.threadTime-previousTime)
	}
	processors.ChargeReservedTime(duration)
	return computeLoad(duration, round.loop.messageCount.Load()-round.initialCount)
}

// computeLoad returns the busy time that a round counts for.
func computeLoad(duration time.Duration, messageCount int64) time.Duration {
	if duration >= minBacklogDuration && messageCount >= minBacklogMessageCount {
		return backlogWeight * duration
	}
	return duration
}

// overloadMeter sums the load of the shared thread beyond maxSharedUtilization, and subtracts its spare time.
type overloadMeter struct{ excessTime time.Duration }

// observeLoad reports an overload once, and then starts again.
func (m *overloadMeter) observeLoad(duration, busyTime time.Duration) (isOverloaded bool) {
	m.excessTime = max(0, m.excessTime+busyTime-time.Duration(maxSharedUtilization*float64(duration)))
	if isOverloaded = m.excessTime > maxExcessTime; isOverloaded {
		m.excessTime = 0
	}
	return isOverloaded
}

// loadSample is the time for which a loop's thread, and all of its workers together, were busy within duration.
type loadSample struct{ duration, loopTime, workerTime time.Duration }

func (s loadSample) computeUtilization(busyTime time.Duration) float64 {
	return busyTime.Seconds() / s.duration.Seconds()
}

// threadPolicy decides how many workers a loop with a dedicated thread has. It adds them quickly, and removes them slowly.
type threadPolicy struct {
	// window sums the samples since the last decision.
	window loadSample
}

// observeLoad returns the next number of workers. It raises that only up to limit.
func (p *threadPolicy) observeLoad(sample loadSample, workerCount, limit int) (nextCount int, isIdle bool) {
	isSaturated := sample.computeUtilization(sample.workerTime) > maxWorkerUtilization*float64(workerCount)
	if workerCount == 0 {
		isSaturated = sample.computeUtilization(sample.loopTime) > maxLoopUtilization
	}
	if isSaturated && workerCount < limit {
		p.window = loadSample{}
		return min(max(firstWorkerCount, workerCount+(workerCount+1)/2), limit), false
	}
	window := loadSample{p.window.duration + sample.duration, p.window.loopTime + sample.loopTime, p.window.workerTime + sample.workerTime}
	if p.window = window; window.duration < shrinkWindow {
		return workerCount, false
	}
	p.window = loadSample{}
	if busyCount := window.computeUtilization(window.workerTime); workerCount > 0 && busyCount >= minThreadUtilization {
		return min(workerCount, int(math.Ceil(busyCount/shrunkUtilization))), false
	}
	return 0, workerCount == 0 && window.computeUtilization(window.loopTime) < minThreadUtilization
}
