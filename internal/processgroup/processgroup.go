// Package processgroup runs a command in a process group of its own, so that the command and its
// descendants can be signalled together and end with their parent, even if that is killed.
package processgroup

import (
	"errors"
	"os/exec"
	"syscall"
)

// Group is a running command.
type Group struct {
	// Exited is closed once the command has ended. Its descendants may still run.
	Exited <-chan struct{}
	// watchdog leads the group, and kills it when its standard input closes.
	watchdog *exec.Cmd
	err      error
}

// Start starts command. The caller must call Kill or Release once.
func Start(command *exec.Cmd) (*Group, error) {
	exited := make(chan struct{})
	g := &Group{Exited: exited, watchdog: exec.Command("/bin/sh", "-c", `trap '' HUP INT TERM; read -r line; kill -s KILL 0`)}
	g.watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := g.watchdog.StdinPipe(); err != nil {
		return nil, err
	}
	if err := g.watchdog.Start(); err != nil {
		return nil, err
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.Process.Pid}
	if err := command.Start(); err != nil {
		g.stopWatchdog()
		return nil, err
	}
	go func() {
		defer close(exited)
		if err := command.Wait(); !errors.Is(err, exec.ErrWaitDelay) {
			g.err = err
		}
	}()
	return g, nil
}

// SendSignal signals every process of the group.
func (g *Group) SendSignal(signal syscall.Signal) {
	_ = syscall.Kill(-g.watchdog.Process.Pid, signal) // The unreaped watchdog keeps the group in existence.
}

// Kill ends every process of the group, and returns the command's error.
func (g *Group) Kill() error {
	g.SendSignal(syscall.SIGKILL)
	return g.Release()
}

// Release waits for the command and returns its error. Its descendants keep running.
func (g *Group) Release() error {
	<-g.Exited
	g.stopWatchdog()
	return g.err
}

func (g *Group) stopWatchdog() {
	_ = g.watchdog.Process.Kill()
	_ = g.watchdog.Wait() // It reports the kill.
}
