package fault_test

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	cpuSampleInterval = 250 * time.Millisecond
	// Below minIdleShare of the CPU time, the lab's processes queue for a core.
	minIdleShare = 0.1
)

// recordOverloads records the times in which the test's cores are saturated, until ctx ends.
func (e *experiment) recordOverloads(ctx context.Context) error {
	for {
		start := e.recorder.GetTime()
		idleBefore, totalBefore, firstError := readCPUSeconds()
		hasEnded := clock.Sleep(ctx, cpuSampleInterval) != nil
		idle, total, err := readCPUSeconds()
		if err = errors.Join(firstError, err); err != nil || hasEnded {
			return err
		}
		if idle-idleBefore < minIdleShare*(total-totalBefore) {
			e.recorder.AddOverload(history.Interval{Start: start, End: e.recorder.GetTime()})
		}
	}
}

// readCPUSeconds sums over the cores on which this process may run.
func readCPUSeconds() (idle, total float64, err error) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, 0, err
	}
	stat, err := filesystem.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += times.Idle + times.Iowait
			total += times.Idle + times.Iowait + times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	return idle, total, err
}
