package budget

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedDisk serves its writes in order, at a fixed rate.
type simulatedDisk struct {
	bytesPerSecond float64

	mutex        sync.Mutex
	idleAt       time.Time
	slowestFlush time.Duration
}

func (d *simulatedDisk) queueWrite(byteCount int) (delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay = max(0, time.Until(d.idleAt)) + time.Duration(float64(byteCount)/d.bytesPerSecond*float64(time.Second))
	d.idleAt = time.Now().Add(delay)
	if byteCount == probeSize {
		d.slowestFlush = max(d.slowestFlush, delay)
	}
	return delay
}

// runWithBudget calls test in simulated time, with a budget whose flushes take what getLatency returns.
func runWithBudget(t *testing.T, directories []string, getLatency func() time.Duration, test func(*testing.T, *Budget)) {
	synctest.Test(t, func(t *testing.T) {
		b := New(func() []string { return directories })
		b.flush = func([]string) { time.Sleep(getLatency()) }
		test(t, b)
		// A probe that is still running after this fails the test.
		time.Sleep(time.Minute)
	})
}

// newCongestion returns latencies of which all but the first are slow.
func newCongestion() func() time.Duration {
	var isCongested atomic.Bool
	return func() time.Duration {
		if isCongested.Swap(true) {
			return time.Second
		}
		return time.Millisecond
	}
}

func TestWritersShareMostOfADiskAndKeepItsQueueShort(t *testing.T) {
	const chunkSize, duration = 256 << 10, 30 * time.Second
	for _, mebibytesPerSecond := range []float64{20, 125, 400} {
		disk := &simulatedDisk{bytesPerSecond: mebibytesPerSecond * (1 << 20)}
		getLatency := func() time.Duration { return time.Millisecond + disk.queueWrite(probeSize) }
		runWithBudget(t, []string{"log"}, getLatency, func(t *testing.T, b *Budget) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var writtenBytes atomic.Int64
			var writers sync.WaitGroup
			for range 3 {
				writers.Go(func() {
					for b.WaitForBytes(ctx, chunkSize) == nil {
						disk.queueWrite(chunkSize)
						writtenBytes.Add(chunkSize)
					}
				})
			}
			writers.Wait()
			require.Greater(t, float64(writtenBytes.Load()), disk.bytesPerSecond*duration.Seconds()/2)
		})
		require.Less(t, disk.slowestFlush, 100*time.Millisecond, mebibytesPerSecond)
	}
}

func TestBurstsWaitOnlyForAFreeSlotAndOccupyItForALimitedTime(t *testing.T) {
	const roundCount = 5
	for _, burstDuration := range []time.Duration{10 * time.Millisecond, time.Minute} {
		runWithBudget(t, nil, nil, func(t *testing.T, b *Budget) {
			startedAt := time.Now()
			var bursts sync.WaitGroup
			for range roundCount * burstsPerCore * runtime.NumCPU() {
				bursts.Go(func() {
					defer b.BeginBurst(t.Context())()
					time.Sleep(burstDuration)
				})
			}
			bursts.Wait()
			require.Equal(t, (roundCount-1)*min(burstDuration, maxBurstDuration)+burstDuration, time.Since(startedAt))
		})
	}
}

func TestStepsYieldOnlyToSlowCommitsOfTheirOwnHost(t *testing.T) {
	const stepCount, stepDuration = 100, 10 * time.Millisecond
	measureSteps := func(ctx context.Context, b *Budget) time.Duration {
		startedAt := time.Now()
		var steps sync.WaitGroup
		for range stepCount {
			steps.Go(func() {
				_ = b.RunStep(ctx, func() error {
					time.Sleep(stepDuration)
					return nil
				})
			})
		}
		steps.Wait()
		return time.Since(startedAt)
	}
	runWithBudget(t, []string{"log"}, newCongestion(), func(t *testing.T, b *Budget) {
		require.InEpsilon(t, stepCount*stepDuration.Seconds()/minLevel, measureSteps(t.Context(), b).Seconds(), 0.1)
		require.Equal(t, stepDuration, measureSteps(WithUrgency(t.Context()), b))
	})
	runWithBudget(t, []string{"log"}, func() time.Duration { return time.Millisecond }, func(t *testing.T, b *Budget) {
		require.Less(t, measureSteps(t.Context(), b), stepCount*stepDuration/2)
	})
	runWithBudget(t, nil, newCongestion(), func(t *testing.T, b *Budget) {
		require.Equal(t, stepDuration, measureSteps(t.Context(), b))
	})
}

func TestAThrottledProcessIsResumedAtTheEnd(t *testing.T) {
	for timeout := time.Second; timeout < 1300*time.Millisecond; timeout += 30 * time.Millisecond {
		runWithBudget(t, []string{"log"}, newCongestion(), func(t *testing.T, b *Budget) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			pauseCount, resumeCount := 0, 0
			b.ThrottleProcess(ctx, func() { pauseCount++ }, func() { resumeCount++ })
			require.Positive(t, pauseCount)
			require.Equal(t, pauseCount, resumeCount)
		})
	}
}

func TestTheProbeWritesOneFileOnEachFileSystem(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	flushProbeFiles([]string{filepath.Join(first, "missing"), first, second})
	require.FileExists(t, filepath.Join(first, probeFileName))
	entries, err := os.ReadDir(second)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestWorkIsNotPacedWhileAMajorityWaitsForIt(t *testing.T) {
	runWithBudget(t, []string{"wal"}, func() time.Duration { return time.Millisecond }, func(t *testing.T, host *Budget) {
		isAwaited := true
		replica := host.ExemptWhile(func() bool { return isAwaited })
		measureCopy := func(b *Budget) time.Duration {
			startedAt := time.Now()
			for range 32 {
				require.NoError(t, b.WaitForBytes(t.Context(), 1<<20))
			}
			return time.Since(startedAt)
		}
		require.Zero(t, measureCopy(replica))
		replica.ThrottleProcess(t.Context(), func() { require.Fail(t, "the recovery was paused") }, func() {})
		require.Positive(t, measureCopy(host))
		isAwaited = false
		require.Positive(t, measureCopy(replica))
	})
}
