package engine

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// processTable lets the replicas of a host share their scans of /proc. A scan takes time in proportion
// to the number of servers, and the cutover of a batch kills many of them at once.
var processTable struct {
	mutex     sync.Mutex
	scannedAt time.Time
	// pids is keyed by working directory.
	pids map[string][]int
}

func readWorkingDirectory(pid int) string {
	directory, _ := os.Readlink("/proc/" + strconv.Itoa(pid) + "/cwd") // It is empty once the process has exited.
	return directory
}

// listProcessesIn returns the processes that work in directory, from a scan that began after the call.
func listProcessesIn(directory string) []int {
	calledAt := time.Now()
	processTable.mutex.Lock()
	defer processTable.mutex.Unlock()
	if !processTable.scannedAt.After(calledAt) {
		processTable.scannedAt, processTable.pids = time.Now(), map[string][]int{}
		entries, _ := os.ReadDir("/proc")
		for _, entry := range entries {
			if pid, err := strconv.Atoi(entry.Name()); err == nil {
				workingDirectory := readWorkingDirectory(pid)
				processTable.pids[workingDirectory] = append(processTable.pids[workingDirectory], pid)
			}
		}
	}
	return slices.Clone(processTable.pids[directory])
}

// maxExitingCount leaves cores for the gates of the host. An exit takes milliseconds of kernel time, and
// the old primary is killed while its sessions are being redirected.
var maxExitingCount = max(2, runtime.NumCPU()/4)

// killLeftovers kills the processes called one of names that work in the data directory, and waits until
// none is left or timeout has passed.
func (p *Process) killLeftovers(names []string, timeout time.Duration) {
	directory, err := filepath.EvalSymlinks(p.dataDirectory)
	for deadline := time.Now().Add(timeout); err == nil && time.Now().Before(deadline); {
		var killed []int
		awaitExit := func(pid int) {
			for readWorkingDirectory(pid) == directory && time.Now().Before(deadline) {
				time.Sleep(time.Millisecond)
			}
		}
		for _, pid := range listProcessesIn(directory) {
			if len(killed) >= maxExitingCount {
				awaitExit(killed[len(killed)-maxExitingCount])
			}
			commandName, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/comm")
			// The PID may have been reused since the scan.
			if slices.Contains(names, strings.TrimSpace(string(commandName))) && readWorkingDirectory(pid) == directory && syscall.Kill(pid, syscall.SIGKILL) == nil {
				killed = append(killed, pid)
			}
		}
		if len(killed) == 0 {
			return
		}
		for _, pid := range killed {
			awaitExit(pid)
		}
	}
}
