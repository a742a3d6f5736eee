package labtest

import (
	"fmt"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// cpuTimes holds seconds, summed over the cores that this process may use.
type cpuTimes struct{ total, idle, steal float64 }

func readCPUTimes(t testing.TB) (times cpuTimes) {
	t.Helper()
	var allowedCores unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowedCores))
	fileSystem, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	stat, err := fileSystem.Stat()
	require.NoError(t, err)
	for index, core := range stat.CPU {
		if allowedCores.IsSet(int(index)) {
			times.total += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Idle + core.Iowait + core.Steal
			times.idle += core.Idle
			times.steal += core.Steal
		}
	}
	return times
}

func (c cpuTimes) subtract(earlier cpuTimes) cpuTimes {
	return cpuTimes{total: c.total - earlier.total, idle: c.idle - earlier.idle, steal: c.steal - earlier.steal}
}

func (c cpuTimes) String() string {
	return fmt.Sprintf("the cores were %.0f%% idle, with %.0f%% steal time", 100*c.idle/c.total, 100*c.steal/c.total)
}
