package processors

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minSampleTime is the processor time of one sample, in seconds. The kernel reports multiples of 10 ms.
const minSampleTime = 0.08

// IdleMeter measures the cores that this process may use. It does not see a cgroup's quota. The zero value is ready for use.
type IdleMeter struct {
	idleTime, totalTime float64
}

// MeasureIdleShare returns the share of the time since the last result in which those cores were idle. There is no result
// at the first call, or before enough time has passed. If the kernel does not tell, the cores count as idle.
func (m *IdleMeter) MeasureIdleShare() (share float64, hasResult bool) {
	var allowed unix.CPUSet
	var stat procfs.Stat
	filesystem, err := procfs.NewDefaultFS()
	if err == nil {
		stat, err = filesystem.Stat()
	}
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 1, true
	}
	var next IdleMeter
	for index, times := range stat.CPU {
		if allowed.IsSet(int(index)) {
			next.idleTime += times.Idle + times.Iowait
			next.totalTime += times.Idle + times.Iowait + times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	previous, elapsed := *m, next.totalTime-m.totalTime
	switch {
	case next.totalTime == 0:
		return 1, true
	case elapsed >= 0 && elapsed < minSampleTime:
		return 0, false
	}
	*m = next
	return (next.idleTime - previous.idleTime) / elapsed, previous.totalTime > 0 && elapsed > 0
}
