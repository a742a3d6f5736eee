package eventloop

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/processors"
)

// simulatePolicy returns the last decision for a constant load, which is given in threads.
func simulatePolicy(workerCount, limit int, load float64, duration time.Duration) (_ int, isIdle bool) {
	var policy threadPolicy
	for ; duration > 0 && !isIdle; duration -= sharedWindow {
		sample := loadSample{duration: sharedWindow, workerTime: time.Duration(min(load, float64(workerCount)) * float64(sharedWindow))}
		if workerCount == 0 {
			sample.loopTime = time.Duration(min(load, 1) * float64(sharedWindow))
		}
		workerCount, isIdle = policy.observeLoad(sample, workerCount, limit)
	}
	return workerCount, isIdle
}

func TestTheNumberOfWorkersFollowsTheLoad(t *testing.T) {
	for name, c := range map[string]struct {
		initialCount, limit, expectedCount int
		load                               float64
		duration                           time.Duration
		expectsIdle                        bool
	}{
		"one thread suffices":        {limit: 8, load: 0.6, duration: time.Minute},
		"saturation adds workers":    {limit: 8, load: 3, duration: 4 * sharedWindow, expectedCount: 8},
		"the limit holds":            {limit: 3, load: 6, duration: time.Minute, expectedCount: 3},
		"a small host has none":      {load: 6, duration: time.Minute},
		"a short lull removes none":  {initialCount: 8, limit: 8, duration: shrinkWindow / 2, expectedCount: 8},
		"a lower load removes some":  {initialCount: 8, limit: 8, load: 0.8, duration: time.Minute, expectedCount: 3},
		"an idle loop has no thread": {initialCount: 8, limit: 8, load: 0.1, duration: 2 * shrinkWindow, expectsIdle: true},
	} {
		workerCount, isIdle := simulatePolicy(c.initialCount, c.limit, c.load, c.duration)
		require.Equal(t, c.expectedCount, workerCount, name)
		require.Equal(t, c.expectsIdle, isIdle, name)
	}
}

func TestAConstantLoadReachesAConstantNumberOfWorkers(t *testing.T) {
	for load := 0.3; load < 8; load += 0.1 {
		expectedCount, _ := simulatePolicy(0, 8, load, time.Minute)
		for duration := sharedWindow; duration < 3*shrinkWindow; duration += sharedWindow {
			workerCount, _ := simulatePolicy(expectedCount, 8, load, duration)
			require.Equal(t, expectedCount, workerCount, "load %g", load)
		}
	}
}

func TestALoopThatHandlesLargeBatchesGetsWorkersAtAThirdOfAThread(t *testing.T) {
	for messageCount, expectedCount := range map[int64]int{2: 0, 32: firstWorkerCount} {
		const roundDuration = time.Millisecond
		sample := loadSample{duration: 3 * roundDuration, loopTime: computeLoad(roundDuration, messageCount)}
		workerCount, _ := new(threadPolicy).observeLoad(sample, 0, 8)
		require.Equal(t, expectedCount, workerCount, "%d messages", messageCount)
	}
}

func TestARoundCountsOnlyItsCPUTime(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p := &poller{threadTime: processors.ReadThreadTime()}
	startTime, round := p.threadTime, new(Loop).beginRound()
	time.Sleep(sharedWindow)
	load := p.measureLoad(round)
	require.Positive(t, load)
	require.LessOrEqual(t, load, processors.ReadThreadTime()-startTime)
}

func TestOnlyALastingOrHeavyOverloadDetachesALoop(t *testing.T) {
	for name, c := range map[string]struct {
		utilizations    []float64
		expectsOverload bool
	}{
		"backlogs after pauses": {utilizations: slices.Repeat([]float64{0.5, 0.5, 0.5, 0.5, 0, 2}, 100)},
		"a lasting overload":    {utilizations: slices.Repeat([]float64{0.8}, 25), expectsOverload: true},
		"saturation":            {utilizations: []float64{0, 0, backlogWeight}, expectsOverload: true},
	} {
		var meter overloadMeter
		isOverloaded := slices.ContainsFunc(c.utilizations, func(utilization float64) bool {
			return meter.observeLoad(sharedWindow, time.Duration(utilization*float64(sharedWindow)))
		})
		require.Equal(t, c.expectsOverload, isOverloaded, name)
	}
}
