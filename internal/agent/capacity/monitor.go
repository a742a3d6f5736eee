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
	// The processor's speed is measured with each of the first workSampleCount samples.
	workSampleCount = 64
)

// Monitor follows the use of a host's processors. The zero value is ready to use.
type Monitor struct {
	mutex        sync.Mutex
	samples      []api.HostLoad
	workDuration time.Duration
	// nominalCoreCount, stolenShare and availableCoreCount are those of the last sample.
	nominalCoreCount, stolenShare, availableCoreCount float64
}

// Run samples until ctx ends.
func (m *Monitor) Run(ctx context.Context, listServerPIDs func() []int) {
	previous := ReadCPU(listServerPIDs())
	for count := 0; clock.Sleep(ctx, clock.UntilTick(sampleInterval)) == nil; count++ {
		if count < workSampleCount {
			m.measureWork()
		}
		current := ReadCPU(listServerPIDs())
		sample := current.Summarize(previous)
		load := api.HostLoad{BootID: sample.ID, CoreCount: sample.CoreCount, BusyCoreCount: sample.CoreCount - sample.FreeCoreCount}
		m.mutex.Lock()
		m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], load)
		m.nominalCoreCount, m.stolenShare, m.availableCoreCount = current.findLimits().countCores(), sample.StolenShare, sample.AvailableCoreCount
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
	load.WorkDuration = m.workDuration
	m.mutex.Unlock()
	return load
}

// GetCapacity returns the cores that the host would offer under load, or 0 before the first sample. A slow host has at most
// slowHostShare of its cores, whatever its slow component. Only then do other programs count, since those may be the site's other agents.
func (m *Monitor) GetCapacity(isSlow bool) float64 {
	const slowHostShare = 0.5
	m.mutex.Lock()
	defer m.mutex.Unlock()
	coreCount := (1 - m.stolenShare) * m.nominalCoreCount
	if isSlow {
		return min(coreCount, slowHostShare*m.nominalCoreCount, m.availableCoreCount)
	}
	return coreCount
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

// measureWork lowers workDuration to the CPU time of a fixed computation. Other work on the same physical core lengthens a run,
// so only runs at many times find the processor's speed.
func (m *Monitor) measureWork() {
	const runCount, elementCount = 2, 4096
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readThreadTime := func() time.Duration {
		var reading unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // A duration of zero counts as unknown.
		return time.Duration(reading.Nano())
	}
	for seed := range uint64(runCount) {
		elements, start := rand.New(rand.NewPCG(seed, 0)).Perm(elementCount), readThreadTime()
		slices.Sort(elements)
		duration := readThreadTime() - start
		m.mutex.Lock()
		m.workDuration = min(cmp.Or(m.workDuration, duration), duration)
		m.mutex.Unlock()
	}
}
