package instance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"siteshift.example/siteshift/internal/platform/files"
)

// A server's processes notice the postmaster's exit by the end of a pipe that only the postmaster can write to. That ends a commit's
// wait for a standby, and a subscription's worker then confirms the commit to its publisher. While another process holds the
// pipe open, the worker keeps waiting until an agent kills it.

// pipeHolderCommand writes nothing, and exits once its standard output has no reader.
var pipeHolderCommand = []string{"tail", "-f", os.DevNull}

func (i *Instance) getPipeHolderPath() string {
	return filepath.Join(i.Agent.StateDirectory, i.Resource.Name+".pipe-holder")
}

// findPipeHolder returns the pid of the running process that HoldPostmasterPipe has started last, and its pipe.
func (i *Instance) findPipeHolder() (pid int, pipe string) {
	record, _ := files.ReadIfPresent(i.getPipeHolderPath())
	if _, err := fmt.Sscan(record, &pid, &pipe); err != nil || readDescriptorTarget(pid, "1") != pipe {
		return 0, ""
	}
	return pid, pipe
}

// HoldPostmasterPipe starts a process that holds that pipe of the running server, unless there is one. It outlives the agent.
func (i *Instance) HoldPostmasterPipe() error {
	serverPID := i.Process.GetPID()
	if serverPID == 0 {
		return nil
	}
	descriptor, err := findPostmasterPipe(serverPID)
	pipe := readDescriptorTarget(serverPID, descriptor)
	if _, heldPipe := i.findPipeHolder(); err != nil || heldPipe == pipe {
		return err
	}
	output, err := os.OpenFile(getDescriptorPath(serverPID, descriptor), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	holder := exec.Command(pipeHolderCommand[0], pipeHolderCommand[1:]...)
	holder.Dir, holder.Stdout, holder.SysProcAttr = "/", output, &syscall.SysProcAttr{Setsid: true}
	if err := holder.Start(); err != nil {
		return err
	}
	go func() { _ = holder.Wait() }()
	if err := os.WriteFile(i.getPipeHolderPath(), fmt.Appendln(nil, holder.Process.Pid, pipe), 0o600); err != nil {
		return errors.Join(err, holder.Process.Kill())
	}
	return nil
}

// ReleasePostmasterPipe undoes HoldPostmasterPipe.
func (i *Instance) ReleasePostmasterPipe() error {
	if pid, _ := i.findPipeHolder(); pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have exited just now.
	}
	return files.RemoveIfPresent(i.getPipeHolderPath())
}

// findPostmasterPipe returns the descriptor by which the postmaster pid writes to a pipe that it also reads. That
// of the logging collector, the only other such pipe, is its standard output.
func findPostmasterPipe(pid int) (descriptor string, err error) {
	entries, err := os.ReadDir(getDescriptorPath(pid, ""))
	writers, isRead := map[string]string{}, map[string]bool{}
	for _, entry := range entries {
		target := readDescriptorTarget(pid, entry.Name())
		switch info, err := entry.Info(); {
		case err != nil || !strings.HasPrefix(target, "pipe:") || target == readDescriptorTarget(pid, "1"):
		case info.Mode()&ownerWrite != 0:
			writers[target] = entry.Name()
		default:
			isRead[target] = true
		}
	}
	for target, descriptor := range writers {
		if isRead[target] {
			return descriptor, nil
		}
	}
	return "", errors.Join(fmt.Errorf("the postmaster with pid %d has no pipe to its processes", pid), err)
}

func getDescriptorPath(pid int, descriptor string) string {
	return filepath.Join("/proc", strconv.Itoa(pid), "fd", descriptor)
}

// readDescriptorTarget returns "" if the descriptor is closed.
func readDescriptorTarget(pid int, descriptor string) string {
	target, _ := os.Readlink(getDescriptorPath(pid, descriptor))
	return target
}
