package capacity

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/processors"
)

const cgroupRoot = "/sys/fs/cgroup"

// cpuLimits are the processors that a process may use.
type cpuLimits struct {
	cores unix.CPUSet
	// quota is in cores, and infinite if no cgroup has one. quotaPath is the cgroup that sets it.
	quota     float64
	quotaPath string
}

func (l cpuLimits) countCores() float64 { return min(float64(l.cores.Count()), l.quota) }

var getBootID = sync.OnceValue(func() string {
	bootID, _ := clock.ReadBootID() // Without it, hosts with equal limits count as one.
	return strings.TrimSpace(bootID)
})

func (l cpuLimits) getID() string {
	return fmt.Sprintf("%s %s %g%s", getBootID(), strings.TrimRight(fmt.Sprintf("%016x", l.cores), "0 ]"), l.quota, l.quotaPath)
}

func readLimits(pid int) (limits cpuLimits, err error) {
	if err := unix.SchedGetaffinity(pid, &limits.cores); err != nil {
		return limits, err
	}
	limits.quota, limits.quotaPath = readQuota(cgroupRoot, listCgroups(pid))
	return limits, nil
}

// listCgroups returns nothing for a process that has exited.
func listCgroups(pid int) (groups []procfs.Cgroup) {
	if process, err := procfs.NewProc(pid); err == nil {
		groups, _ = process.Cgroups()
	}
	return groups
}

// readQuota returns the lowest CPU quota of groups and their ancestors, in cores. It reads both versions of cgroups.
func readQuota(root string, groups []procfs.Cgroup) (quota float64, quotaPath string) {
	quota = math.Inf(1)
	for _, group := range groups {
		mount, names := root, []string{"cpu.max"}
		if slices.Contains(group.Controllers, "cpu") {
			mount, names = filepath.Join(root, "cpu"), []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if group.HierarchyID != 0 {
			continue
		}
		for path, isLast := filepath.Join("/", group.Path), false; !isLast; path, isLast = filepath.Dir(path), path == "/" {
			var text string
			for _, name := range names {
				content, _ := os.ReadFile(filepath.Join(mount, path, name)) // A container sees only part of the hierarchy.
				text += strings.TrimSpace(string(content)) + " "
			}
			var allowed, period float64
			if _, err := fmt.Sscan(text, &allowed, &period); err == nil && allowed > 0 && allowed/period < quota {
				quota, quotaPath = allowed/period, path
			}
		}
	}
	return quota, quotaPath
}

// processUsage is that of the agent, or of a server with its children.
type processUsage struct {
	limits  cpuLimits
	cpuTime time.Duration
}

// CPUReading holds the counters of a host's processors, of the agent and of its servers.
type CPUReading struct {
	takenAt   time.Time
	cores     map[int64]procfs.CPUStat
	processes map[int]processUsage
}

// ReadCPU leaves out what the kernel does not tell.
func ReadCPU(serverPIDs []int) CPUReading {
	reading := CPUReading{takenAt: time.Now(), processes: map[int]processUsage{}}
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := filesystem.Stat()
		reading.cores = stat.CPU
	}
	for _, pid := range append([]int{os.Getpid()}, serverPIDs...) {
		if limits, err := readLimits(pid); err == nil && pid == os.Getpid() {
			reading.processes[pid] = processUsage{limits, processors.ReadProcessTime(pid)}
		} else if err == nil {
			reading.processes[pid] = processUsage{limits, ReadServerTime(pid)}
		}
	}
	return reading
}

// ReadCPUID returns the api.CPUSample.ID that a reading would have, at a fraction of its cost.
func ReadCPUID(serverPIDs []int) string {
	reading := CPUReading{processes: map[int]processUsage{}}
	for _, pid := range append([]int{os.Getpid()}, serverPIDs...) {
		if limits, err := readLimits(pid); err == nil {
			reading.processes[pid] = processUsage{limits: limits}
		}
	}
	return reading.findLimits().getID()
}

// findLimits returns the tightest limits of any process, which count as the host's.
func (r CPUReading) findLimits() (tightest cpuLimits) {
	for index, pid := range slices.Sorted(maps.Keys(r.processes)) {
		if limits := r.processes[pid].limits; index == 0 || limits.countCores() < tightest.countCores() {
			tightest = limits
		}
	}
	return tightest
}

// GetUsedCoreCount returns the cores that process pid has kept busy since previous.
func (r CPUReading) GetUsedCoreCount(previous CPUReading, pid int) float64 {
	before, wasRunning := previous.processes[pid]
	if !wasRunning {
		return 0
	}
	return max(0, r.processes[pid].cpuTime-before.cpuTime).Seconds() / r.takenAt.Sub(previous.takenAt).Seconds()
}

// Summarize describes the time since previous. Its CoreCount is 0 if that is unknown.
func (r CPUReading) Summarize(previous CPUReading) (sample api.CPUSample) {
	limits := r.findLimits()
	sample.ID = limits.getID()
	var processTime, interruptTime, stolenTime, freeTime, coreCount float64
	for index, after := range r.cores {
		if before, found := previous.cores[index]; found && limits.cores.IsSet(int(index)) {
			coreCount++
			processTime += after.User + after.System - before.User - before.System
			interruptTime += after.IRQ + after.SoftIRQ - before.IRQ - before.SoftIRQ
			stolenTime += after.Steal - before.Steal
			// A process with a raised nice value yields to the server.
			freeTime += after.Idle + after.Iowait + after.Nice - before.Idle - before.Iowait - before.Nice
		}
	}
	totalTime := processTime + interruptTime + stolenTime + freeTime
	if totalTime <= 0 {
		return sample
	}
	var ownCount float64
	for pid, usage := range r.processes {
		if usage.limits == limits {
			ownCount += r.GetUsedCoreCount(previous, pid)
		}
	}
	// The interrupts of a data host come from its servers' traffic.
	scale := coreCount / totalTime
	sample.CoreCount = min(coreCount-scale*stolenTime, limits.quota)
	sample.AvailableCoreCount = min(scale*(freeTime+interruptTime)+min(ownCount, scale*processTime), limits.quota)
	sample.FreeCoreCount = max(0, min(scale*freeTime, limits.quota-ownCount))
	sample.StolenShare = stolenTime / cmp.Or(totalTime-freeTime, 1)
	return sample
}

// ReadServerTime returns the CPU time of the process serverPID and its children, including those that have exited.
func ReadServerTime(serverPID int) time.Duration {
	const tick = 10 * time.Millisecond
	process, err := procfs.NewProc(serverPID)
	if err != nil {
		return 0
	}
	// A process that has exited meanwhile counts as 0.
	stat, _ := process.Stat()
	children, _ := engine.ListChildren(serverPID)
	total := time.Duration(stat.CUTime+stat.CSTime) * tick
	for _, pid := range append(children, serverPID) {
		total += processors.ReadProcessTime(pid)
	}
	return total
}
