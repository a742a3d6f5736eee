package engine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ProcessID identifies a process even after its pid has been reused.
type ProcessID struct {
	PID       int    `json:"pid"`
	StartTime uint64 `json:"start_time"`
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// Identify returns the identity of the process pid. It returns an error that wraps os.ErrNotExist
// unless that process runs in the data directory.
func (p *Process) Identify(pid int) (ProcessID, error) {
	stat, err := readProcessStat(pid)
	if err != nil {
		return ProcessID{}, err
	}
	workingDirectory, err := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	if errors.Is(err, os.ErrPermission) {
		return ProcessID{}, fmt.Errorf("process %d belongs to another user or cannot be traced; run the agent as the server's user: %w", pid, err)
	}
	dataDirectory, statErr := os.Stat(p.dataDirectory)
	if errors.Join(err, statErr) != nil || !os.SameFile(workingDirectory, dataDirectory) {
		return ProcessID{}, fmt.Errorf("process %d does not run in %s: %w", pid, p.dataDirectory, os.ErrNotExist)
	}
	return ProcessID{PID: pid, StartTime: stat.Starttime}, nil
}

// GetID returns the identity of the running server, or the zero value.
func (p *Process) GetID() ProcessID {
	id, _ := p.Identify(p.GetPID())
	return id
}

// Attach makes the running process id the server, although it is not a child of the agent.
func (p *Process) Attach(id ProcessID) error {
	if p.GetPID() == id.PID {
		return nil
	}
	descriptor, err := unix.PidfdOpen(id.PID, 0)
	if err != nil {
		return fmt.Errorf("pidfd_open of process %d: %w", id.PID, err)
	}
	process, err := os.FindProcess(id.PID)
	// Both handles are pidfds, so this check covers every later use of them.
	if current, identifyErr := p.Identify(id.PID); err != nil || current != id {
		return errors.Join(fmt.Errorf("process %d has exited", id.PID), err, identifyErr, unix.Close(descriptor))
	}
	p.watchProcess(process, func() {
		defer unix.Close(descriptor)
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
		}
	})
	return nil
}

// SetOwned allows or forbids Start, Stop and Kill. A new Process is not owned.
func (p *Process) SetOwned(isOwned bool) { p.isOwned.Store(isOwned) }

// Forget stops tracking the server, which keeps running.
func (p *Process) Forget() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil {
		p.child.isExitExpected, p.child = true, nil
	}
}

// StartUntracked starts a server that the agent does not supervise. Its output goes to logPath, or
// to the usual log if that is empty. The returned channel is closed when the server exits.
func (p *Process) StartUntracked(path string, arguments []string, logPath string) (<-chan struct{}, error) {
	if logPath == "" {
		logPath = p.logPath
	}
	command := exec.Command(path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := p.startCommand(command, logPath); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	return exited, nil
}
