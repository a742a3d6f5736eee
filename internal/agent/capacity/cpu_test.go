package capacity

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func newLimits(quota float64, cores ...int) cpuLimits {
	limits := cpuLimits{quota: quota}
	for _, core := range cores {
		limits.cores.Set(core)
	}
	return limits
}

// summarizeSecond describes one second of cores, in which processes have used their cpuTime.
func summarizeSecond(cores []procfs.CPUStat, processes ...processUsage) api.CPUSample {
	previous := CPUReading{cores: map[int64]procfs.CPUStat{}, processes: map[int]processUsage{}}
	current := CPUReading{takenAt: previous.takenAt.Add(time.Second), cores: map[int64]procfs.CPUStat{}, processes: map[int]processUsage{}}
	for index, core := range cores {
		previous.cores[int64(index)], current.cores[int64(index)] = procfs.CPUStat{}, core
	}
	for pid, usage := range processes {
		previous.processes[pid], current.processes[pid] = processUsage{}, usage
	}
	sample := current.Summarize(previous)
	sample.ID = ""
	return sample
}

func TestASampleCoversOnlyWhatTheServersMayUse(t *testing.T) {
	busy, idle := procfs.CPUStat{User: 1}, procfs.CPUStat{Idle: 1}
	whole, pinned, capped := newLimits(math.Inf(1), 0, 1, 2, 3), newLimits(math.Inf(1), 0), newLimits(0.5, 0, 1, 2, 3)
	for name, test := range map[string]struct {
		cores     []procfs.CPUStat
		processes []processUsage
		expected  api.CPUSample
	}{
		"their own load": {[]procfs.CPUStat{busy, busy, busy, busy}, []processUsage{{whole, 4 * time.Second}}, api.CPUSample{CoreCount: 4, AvailableCoreCount: 4}},
		"other programs": {[]procfs.CPUStat{busy, busy, busy, idle}, []processUsage{{whole, time.Second}}, api.CPUSample{CoreCount: 4, AvailableCoreCount: 2, FreeCoreCount: 1}},
		"the cpuset of one server": {
			[]procfs.CPUStat{busy, busy, idle, idle}, []processUsage{{whole, time.Second}, {pinned, time.Second / 4}}, api.CPUSample{CoreCount: 1, AvailableCoreCount: 0.25},
		},
		"a quota": {
			[]procfs.CPUStat{{User: 0.25, Idle: 0.75}, idle, idle, idle}, []processUsage{{capped, time.Second / 4}},
			api.CPUSample{CoreCount: 0.5, AvailableCoreCount: 0.5, FreeCoreCount: 0.25},
		},
		"stolen time": {
			[]procfs.CPUStat{{System: 1}, {Steal: 1}, {Steal: 1}, {User: 0.5, Idle: 0.5}}, []processUsage{{whole, 3 * time.Second / 2}},
			api.CPUSample{CoreCount: 2, AvailableCoreCount: 2, FreeCoreCount: 0.5, StolenShare: 2 / 3.5},
		},
		"no counters": {nil, []processUsage{{whole, time.Second}}, api.CPUSample{}},
	} {
		require.Equal(t, test.expected, summarizeSecond(test.cores, test.processes...), name)
	}
}

func TestAgentsOfOneMachineDifferOnlyByTheirLimits(t *testing.T) {
	ids := map[string]bool{}
	for _, limits := range []cpuLimits{newLimits(1, 0), newLimits(1, 0), newLimits(1, 4), newLimits(1, 64), newLimits(1, 0, 4), newLimits(2, 0, 4)} {
		ids[limits.getID()] = true
	}
	require.Len(t, ids, 5)
}

func TestTheLowestQuotaOfACgroupAndItsAncestorsCounts(t *testing.T) {
	root := t.TempDir()
	for path, content := range map[string]string{
		"slice/cpu.max": "150000 100000\n", "slice/unit/cpu.max": "max 100000\n", "slice/small/cpu.max": "50000 100000\n",
		"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n", "cpu/pod/cpu.cfs_quota_us": "200000\n", "cpu/pod/cpu.cfs_period_us": "100000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o600))
	}
	for expected, group := range map[float64]procfs.Cgroup{
		1.5:         {Path: "/slice/unit"},
		0.5:         {Path: "/slice/small"},
		2:           {HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/pod/hidden"},
		math.Inf(1): {HierarchyID: 2, Controllers: []string{"memory"}, Path: "/slice"},
	} {
		quota, _ := readQuota(root, []procfs.Cgroup{group})
		require.Equal(t, expected, quota, group.Path)
	}
}

func TestTheMonitorMeasuresThisHost(t *testing.T) {
	var monitor Monitor
	go monitor.Run(t.Context(), func() []int { return nil })
	require.Eventually(t, func() bool { return ReadServerTime(os.Getpid()) > 0 && monitor.DescribeHost().CoreCount > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, ReadCPUID(nil), monitor.DescribeHost().BootID)
}
