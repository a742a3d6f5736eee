package fault_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
)

// busyLoopCount is the number of processes with which a slow host shares its one core.
const busyLoopCount = 3

// buildSlowHostFault confines the agent of server, and all its servers, to one core that also runs busy loops.
func (e *experiment) buildSlowHostFault(server lab.Process) fault {
	processes := e.listHostProcesses(server)
	var allCores, oneCore unix.CPUSet
	require.NoError(e.t, unix.SchedGetaffinity(0, &allCores))
	for core := 0; oneCore.Count() == 0; core++ {
		if allCores.IsSet(core) {
			oneCore.Set(core)
		}
	}
	// A thread that is created during the first pass inherits the old set, so there is a second.
	setHostCores := func(processes []lab.Process, cores *unix.CPUSet) (err error) {
		for _, process := range slices.Repeat(processes, 2) {
			if e.isCurrentProcess(process) {
				err = errors.Join(err, setCores(process.PID, cores))
			}
		}
		return err
	}
	var busyLoops []*exec.Cmd
	return fault{
		Fault: history.Fault{Description: "slow down " + processes[0].Name}, processes: processes,
		inject: func(ctx context.Context) error {
			for range busyLoopCount {
				command := exec.CommandContext(ctx, "/bin/sh", "-c", "while :; do :; done")
				command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
				if err := command.Start(); err != nil {
					return err
				}
				busyLoops = append(busyLoops, command)
				if err := unix.SchedSetaffinity(command.Process.Pid, &oneCore); err != nil {
					return err
				}
			}
			return setHostCores(processes, &oneCore)
		},
		heal: func(context.Context) error {
			for _, command := range busyLoops {
				_ = command.Process.Kill()
				_ = command.Wait()
			}
			return setHostCores(e.listHostProcesses(server), &allCores)
		},
	}
}

// setCores sets the affinity of each thread of a process and its descendants, any of which may exit meanwhile.
func setCores(pid int, cores *unix.CPUSet) error {
	for _, each := range append([]int{pid}, listDescendants(pid)...) {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", each))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the affinity of thread %d: %w", id, err)
			}
		}
	}
	return nil
}
