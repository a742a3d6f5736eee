package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWorkerCountFollowsTheLoad(t *testing.T) {
	p, now := policy{maxWorkerCount: 16, workerCount: 16}, time.Now()
	runSamples := func(count int, demandedCores float64, runnableCount int) int {
		for range count {
			now = now.Add(sampleInterval)
			p.observeLoad(now, min(demandedCores, float64(p.workerCount)), runnableCount)
		}
		return p.workerCount
	}
	require.Equal(t, 1, runSamples(30, 0.1, 0))
	require.Equal(t, 1, runSamples(5, 0.01, 100), "periodic tasks")
	require.Equal(t, 16, runSamples(6, 100, 0), "saturation")
	require.Equal(t, 6, runSamples(30, 5, 0))
	require.Equal(t, 6, runSamples(2, 6, 100), "the backlog after a pause")
	require.Equal(t, 16, runSamples(2, 0.5, 100), "a backlog on a contended host")

	p.raiseCount(p.maxWorkerCount, now.Add(burstHoldTime))
	runSamples(1, 100, 0)
	require.Equal(t, 16, runSamples(200, 0, 0), "an expected burst")
	require.Equal(t, 1, runSamples(200, 0, 0))

	p = policy{maxWorkerCount: 1, workerCount: 1}
	require.Equal(t, 1, runSamples(30, 1, 0))
}

func TestAProcessIsBusyFromIdleCoresOn(t *testing.T) {
	var meter ActivityMeter
	now := time.Now()
	require.False(t, meter.IsProcessBusy(now), "the first sample")
	for usedTime, expected := range map[time.Duration]bool{10 * time.Millisecond: false, 100 * time.Millisecond: true} {
		now = now.Add(time.Second)
		meter.observeSample(now, meter.cpuTime+usedTime)
		require.Equal(t, expected, meter.IsProcessBusy(now), usedTime)
	}
}
