package capacity

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/health"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The load is the median of maxSampleCount intervals, so that the preparation of a handoff is not part of it.
const (
	sampleInterval = 2 * time.Second
	maxSampleCount = 5
)

// Monitor follows the use of a host's processors. The zero value is ready to use.
type Monitor struct {
	mutex   sync.Mutex
	samples []api.HostLoad
}

// Run samples until ctx ends.
func (m *Monitor) Run(ctx context.Context, listServerPIDs func() []int) {
	previous := ReadCPU(listServerPIDs())
	for clock.Sleep(ctx, clock.UntilTick(sampleInterval)) == nil {
		current := ReadCPU(listServerPIDs())
		sample := current.Summarize(previous)
		load := api.HostLoad{BootID: sample.ID, CoreCount: sample.CoreCount, BusyCoreCount: sample.CoreCount - sample.FreeCoreCount}
		m.mutex.Lock()
		m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], load)
		m.mutex.Unlock()
		previous = current
	}
}

func compareFreeCores(a, b api.HostLoad) int {
	return cmp.Compare(a.CoreCount-a.BusyCoreCount, b.CoreCount-b.BusyCoreCount)
}

// DescribeHost leaves FlushLatency to the caller.
func (m *Monitor) DescribeHost() (load api.HostLoad) {
	m.mutex.Lock()
	if count := len(m.samples); count > 0 {
		median := slices.SortedFunc(slices.Values(m.samples), compareFreeCores)[count/2]
		// A primary may just have left.
		load = slices.MaxFunc([]api.HostLoad{median, m.samples[count-1]}, compareFreeCores)
	}
	m.mutex.Unlock()
	load.WorkDuration = measureWork()
	return load
}

// IsSaturated reports whether the last sample has found next to no free processor.
func (m *Monitor) IsSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return false
	}
	last := m.samples[len(m.samples)-1]
	return last.BusyCoreCount > health.SaturatedShare*last.CoreCount
}

// measureWork returns the least CPU time of a fixed computation.
var measureWork = sync.OnceValue(func() time.Duration {
	const runCount, elementCount = 10, 4096
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readThreadTime := func() time.Duration {
		var reading unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // A duration of zero counts as unknown.
		return time.Duration(reading.Nano())
	}
	var durations []time.Duration
	for seed := range uint64(runCount) {
		elements, start := rand.New(rand.NewPCG(seed, 0)).Perm(elementCount), readThreadTime()
		slices.Sort(elements)
		durations = append(durations, readThreadTime()-start)
	}
	return slices.Min(durations)
})
