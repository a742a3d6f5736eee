package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/platform/processors"
)

const killTimeout = 5 * time.Second

// Process is the server of one replica: a child of the agent, or an attached process. A child has its
// own session, so that a signal to the agent's process group does not reach it.
type Process struct {
	dataDirectory, logPath string
	onCrash                func()
	isOwned                atomic.Bool
	// logOffset is the size of the log at the last Start.
	logOffset atomic.Int64
	// environment is the argument of SetEnvironment.
	environment atomic.Pointer[[]string]

	mutex sync.Mutex
	child *child
}

type child struct {
	process        *os.Process
	exited         chan struct{}
	isExitExpected bool
}

// NewProcess returns a Process that appends its output to logPath, and calls onCrash when the
// server exits without Stop or Kill.
func NewProcess(dataDirectory, logPath string, onCrash func()) *Process {
	return &Process{dataDirectory: dataDirectory, logPath: logPath, onCrash: onCrash}
}

// SetEnvironment adds entries of the form NAME=VALUE to the agent's own environment, for each later start.
func (p *Process) SetEnvironment(entries []string) { p.environment.Store(&entries) }

// Start starts the server.
func (p *Process) Start(path string, arguments []string) error {
	if !p.isOwned.Load() {
		return errors.New("the replica is not adopted")
	}
	command := exec.Command(path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if info, err := os.Stat(p.logPath); err == nil {
		p.logOffset.Store(info.Size())
	}
	if err := p.startCommand(command, p.logPath); err != nil {
		return err
	}
	p.watchProcess(command.Process, func() { _ = command.Wait() })
	return nil
}

// ReadStartLog returns the first 64 KB that were logged after the last Start.
func (p *Process) ReadStartLog() (string, error) {
	file, err := os.Open(p.logPath)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, p.logOffset.Load(), 64<<10))
	return string(content), err
}

// GetLogPath returns the file that the server's output goes to.
func (p *Process) GetLogPath() string { return p.logPath }

func (p *Process) watchProcess(process *os.Process, waitForExit func()) {
	started := &child{process: process, exited: make(chan struct{})}
	p.mutex.Lock()
	p.child = started
	p.mutex.Unlock()
	go func() {
		waitForExit()
		p.mutex.Lock()
		crashed := !started.isExitExpected
		p.mutex.Unlock()
		// The crash is reported first, so that nobody restarts the server under the old incarnation.
		if crashed {
			p.onCrash()
		}
		close(started.exited)
	}()
}

// RunTool runs a program to its end, with its output in the server's log.
func (p *Process) RunTool(ctx context.Context, path string, arguments ...string) error {
	command := exec.CommandContext(ctx, path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := p.startCommand(command, p.logPath)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("%s: %w; see %s", filepath.Base(path), err, p.logPath)
	}
	return nil
}

func (p *Process) startCommand(command *exec.Cmd, logPath string) error {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr, command.Dir = logFile, logFile, p.dataDirectory
	if entries := p.environment.Load(); entries != nil {
		command.Env = append(command.Environ(), *entries...)
	}
	return processors.StartAtBasePriority(command.Start)
}

// GetPID returns the server's process id, or 0 if it is not running.
func (p *Process) GetPID() int {
	if running := p.getRunningChild(); running != nil {
		return running.process.Pid
	}
	return 0
}

func (p *Process) getRunningChild() *child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil {
		return nil
	}
	select {
	case <-p.child.exited:
		return nil
	default:
		return p.child
	}
}

// Signal sends a signal that the server survives.
func (p *Process) Signal(signal syscall.Signal) error {
	running := p.getRunningChild()
	if running == nil {
		return fmt.Errorf("the server is not running; see %s", p.logPath)
	}
	return running.process.Signal(signal)
}

// Stop sends a signal that makes the server exit, and waits for at most timeout. It reports
// whether the server has exited.
func (p *Process) Stop(signal syscall.Signal, timeout time.Duration) bool {
	running := p.getRunningChild()
	if running == nil || !p.isOwned.Load() {
		return running == nil
	}
	p.mutex.Lock()
	running.isExitExpected = true
	p.mutex.Unlock()
	_ = running.process.Signal(signal)
	select {
	case <-running.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// Kill kills the server, and every process called one of names that works in the data directory:
// the server's children, and what an earlier run of the agent left.
func (p *Process) Kill(names ...string) {
	if p.isOwned.Load() {
		p.Stop(syscall.SIGKILL, killTimeout)
		p.killOrphans(names, killTimeout)
	}
}

// KillSelected is Kill for a data directory that other servers may share, so that a name identifies nothing.
func (p *Process) KillSelected(isSelected func(pid int) bool) {
	if p.isOwned.Load() {
		p.Stop(syscall.SIGKILL, killTimeout)
		p.killSelected(func(pid int) (bool, error) { return isSelected(pid), nil }, killTimeout)
	}
}
