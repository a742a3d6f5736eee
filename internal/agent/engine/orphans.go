package engine

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

// processTable lets the replicas of a host share their scans of /proc. A scan takes time in proportion
// to the number of servers, and the cutover of a batch kills many of them at once.
var processTable struct {
	mutex     sync.Mutex
	scannedAt time.Time
	// pids is keyed by working directory.
	pids map[string][]int
	err  error
}

func readWorkingDirectory(pid int) string {
	directory, _ := os.Readlink("/proc/" + strconv.Itoa(pid) + "/cwd") // It is empty once the process has exited.
	return directory
}

// listProcessesIn is scanProcessesIn with no process after an error.
func listProcessesIn(directory string) []int {
	pids, _ := scanProcessesIn(directory)
	return pids
}

// scanProcessesIn returns the processes that work in directory, from a scan that began after the call.
func scanProcessesIn(directory string) ([]int, error) {
	calledAt := time.Now()
	processTable.mutex.Lock()
	defer processTable.mutex.Unlock()
	if !processTable.scannedAt.After(calledAt) {
		processTable.scannedAt, processTable.pids = time.Now(), map[string][]int{}
		entries, err := os.ReadDir("/proc")
		processTable.err = err
		for _, entry := range entries {
			if pid, err := strconv.Atoi(entry.Name()); err == nil {
				workingDirectory := readWorkingDirectory(pid)
				processTable.pids[workingDirectory] = append(processTable.pids[workingDirectory], pid)
			}
		}
	}
	return slices.Clone(processTable.pids[directory]), processTable.err
}

// sortParentsFirst moves the processes whose parent is not among pids to the front. A postmaster that saw a
// child being killed would send SIGQUIT to a running archive_command.
func sortParentsFirst(pids []int) []int {
	var parents, children []int
	for _, pid := range pids {
		if stat, _ := readProcessStat(pid); slices.Contains(pids, stat.PPID) {
			children = append(children, pid)
		} else {
			parents = append(parents, pid)
		}
	}
	return append(parents, children...)
}

// ReadCommandLine returns the arguments or the title of process pid, or "" once it has exited.
func ReadCommandLine(pid int) string {
	commandLine, _ := LoadCommandLine(pid)
	return commandLine
}

// LoadCommandLine is ReadCommandLine for a caller that must tell an exit from a failed read.
func LoadCommandLine(pid int) (string, error) {
	content, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline")
	return strings.ReplaceAll(string(content), "\x00", " "), err
}

// AwaitCommands returns once no process with text in its command line works in the data directory.
func (p *Process) AwaitCommands(ctx context.Context, text string) error {
	const scanInterval = 100 * time.Millisecond
	directory, _ := filepath.EvalSymlinks(p.dataDirectory)
	if directory == "" {
		return nil
	}
	return clock.WaitUntil(ctx, scanInterval, func() error {
		pids, err := scanProcessesIn(directory)
		for _, pid := range pids {
			if commandLine, readErr := LoadCommandLine(pid); files.IsExhaustion(readErr) {
				return readErr
			} else if strings.Contains(commandLine, text) {
				return fmt.Errorf("process %d still runs in %s", pid, directory)
			}
		}
		return err
	})
}

// maxExitingCount leaves cores for the gates of the host. An exit takes milliseconds of kernel time, and
// the old primary is killed while its sessions are being redirected.
var maxExitingCount = max(2, runtime.NumCPU()/4)

func readCommandName(pid int) string {
	name, _ := loadCommandName(pid)
	return name
}

func loadCommandName(pid int) (string, error) {
	name, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/comm")
	return strings.TrimSpace(string(name)), err
}

// killOrphans is killSelected for the processes called one of names.
func (p *Process) killOrphans(names []string, timeout time.Duration) {
	p.killSelected(func(pid int) (bool, error) {
		name, err := loadCommandName(pid)
		return slices.Contains(names, name), err
	}, timeout)
}

// killSelected kills the selected processes that work in the data directory, and waits until none is left or
// timeout has passed. A search that lacks descriptors is repeated.
func (p *Process) killSelected(selectProcess func(pid int) (bool, error), timeout time.Duration) {
	const retryInterval = 10 * time.Millisecond
	directory, err := filepath.EvalSymlinks(p.dataDirectory)
	for deadline := time.Now().Add(timeout); err == nil && time.Now().Before(deadline); {
		var killed []int
		awaitExit := func(pid int) {
			for readWorkingDirectory(pid) == directory && time.Now().Before(deadline) {
				time.Sleep(time.Millisecond)
			}
		}
		pids, scanErr := scanProcessesIn(directory)
		isIncomplete := files.IsExhaustion(scanErr)
		for _, pid := range sortParentsFirst(pids) {
			if len(killed) >= maxExitingCount {
				awaitExit(killed[len(killed)-maxExitingCount])
			}
			isSelected, selectErr := selectProcess(pid)
			isIncomplete = isIncomplete || files.IsExhaustion(selectErr)
			// The PID may have been reused since the scan.
			if isSelected && readWorkingDirectory(pid) == directory && syscall.Kill(pid, syscall.SIGKILL) == nil {
				killed = append(killed, pid)
			}
		}
		if isIncomplete {
			time.Sleep(retryInterval)
		} else if len(killed) == 0 {
			return
		}
		for _, pid := range killed {
			awaitExit(pid)
		}
	}
}
