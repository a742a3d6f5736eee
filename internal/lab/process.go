package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// processTimeout bounds the wait for a process to exit, or for an agent to restart a server.
	processTimeout = time.Minute
	// controlListenTimeout is short, because a control node serves only once it has a quorum.
	controlListenTimeout = time.Second
	logTailLineCount     = 10
)

var serverPIDFiles = map[Role]string{RolePostgres: "postmaster.pid", RoleRedis: "redis.pid", RoleMySQL: "mysqld.pid"}

// target is a named process as it was at one moment.
type target struct {
	processSpec
	// main is zero if the process is not running.
	main member
	// tree holds main and, for a server, its children and any that a killed predecessor has left.
	tree []member
}

func (l *Lab) findTarget(name string) (target, error) {
	spec, err := l.findSpec(name)
	if err != nil {
		return target{}, err
	}
	var members []member
	if spec.isServer() {
		members, err = l.listMembers()
	}
	return l.resolveTarget(spec, members), err
}

// resolveTarget needs members only for a server. A missing or invalid pid file means that the
// process is not running.
func (l *Lab) resolveTarget(spec processSpec, members []member) target {
	t := target{processSpec: spec}
	if !spec.isServer() {
		var id processID
		if content, err := os.ReadFile(l.getPath(pidsEntry, spec.Name)); err == nil && json.Unmarshal(content, &id) == nil && id.isRunning() {
			t.main = member{processID: id}
			t.tree = []member{t.main}
		}
		return t
	}
	t.tree = selectMembersIn(members, spec.DataDirectory)
	content, _ := os.ReadFile(filepath.Join(spec.DataDirectory, serverPIDFiles[spec.Role]))
	var pid int
	_, _ = fmt.Sscan(string(content), &pid)
	if index := slices.IndexFunc(t.tree, func(m member) bool { return m.PID == pid }); index >= 0 {
		t.main = t.tree[index]
	}
	return t
}

// KillProcess sends SIGKILL to one process and waits for its exit. An agent restarts its servers.
func (l *Lab) KillProcess(ctx context.Context, name string) error {
	return l.endProcess(ctx, name, syscall.SIGKILL)
}

// StopProcess shuts one process down gracefully and waits for its exit.
func (l *Lab) StopProcess(ctx context.Context, name string) error {
	if spec, _ := l.findSpec(name); spec.Role == RolePostgres {
		// On SIGTERM, PostgreSQL would wait for every client to disconnect.
		return l.endProcess(ctx, name, syscall.SIGINT)
	}
	return l.endProcess(ctx, name, syscall.SIGTERM)
}

func (l *Lab) endProcess(ctx context.Context, name string, signal syscall.Signal) error {
	t, err := l.findTarget(name)
	if err != nil || t.main.PID == 0 {
		return err
	}
	// Paused children have to run to notice the exit of their parent.
	if err := errors.Join(t.main.sendSignals(signal), signalMembers(t.tree, syscall.SIGCONT)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return waitForExit(ctx, t.main)
}

// PauseProcess stops one process, and a server's children too, with SIGSTOP.
func (l *Lab) PauseProcess(ctx context.Context, name string) error {
	t, err := l.findTarget(name)
	if err != nil {
		return err
	}
	if t.main.PID == 0 {
		return fmt.Errorf("%s is not running", name)
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	// A server forks until it has stopped, so its children are listed again after that.
	for range 2 {
		if err := signalMembers(t.tree, syscall.SIGSTOP); err != nil {
			return err
		}
		if err := clock.WaitUntil(ctx, time.Millisecond, func() error {
			if slices.ContainsFunc(t.tree, func(m member) bool { return !m.isPaused() && m.isRunning() }) {
				return fmt.Errorf("%s has not stopped", name)
			}
			return nil
		}); err != nil {
			return err
		}
		if t, err = l.findTarget(name); err != nil {
			return err
		}
	}
	return nil
}

// ResumeProcess undoes PauseProcess.
func (l *Lab) ResumeProcess(_ context.Context, name string) error {
	t, err := l.findTarget(name)
	return errors.Join(err, signalMembers(t.tree, syscall.SIGCONT))
}

// StartProcess starts a process unless it runs. For a server it waits until the agent has done so.
func (l *Lab) StartProcess(ctx context.Context, name string) error {
	t, err := l.findTarget(name)
	if err != nil || t.main.PID != 0 {
		return err
	}
	// Another process may have taken the lab down since this handle was opened.
	if current, err := Open(l.directory); err != nil || !current.state.IsReady || current.state.ID != l.state.ID {
		return errors.Join(err, fmt.Errorf("the lab in %s is down: run `siteshift lab up`", l.directory))
	}
	if t.isServer() {
		return l.waitForServer(ctx, t.processSpec)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := l.spawnProcess(t.processSpec, nil, fail); err != nil {
		return err
	}
	timeout := processTimeout
	if t.Role == RoleControl {
		timeout = controlListenTimeout
	}
	listenCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := l.waitForListeners(listenCtx, t.processSpec); ctx.Err() == nil && t.Role != RoleControl {
		return err
	}
	return context.Cause(ctx)
}

// WaitForStoreReadOrExit returns once the control node called name has exited, or has answered a read of its site store that
// began after this call. etcd answers none between a failed write and its exit.
func (l *Lab) WaitForStoreReadOrExit(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, pollInterval, func() error {
		t, err := l.findTarget(name)
		if err != nil || t.main.PID == 0 {
			return err
		}
		return l.checkControl(ctx, t.Address)
	})
}

func (l *Lab) waitForServer(ctx context.Context, spec processSpec) error {
	if agent, err := l.findTarget(spec.Agent); err != nil || agent.main.PID == 0 || agent.main.isPaused() {
		return errors.Join(err, fmt.Errorf("%s is started by %s, which is dead or paused", spec.Name, spec.Agent))
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, 5*pollInterval, func() error {
		if t, err := l.findTarget(spec.Name); err != nil || t.main.PID != 0 {
			return err
		}
		return fmt.Errorf("%s has not started %s; see %s", spec.Agent, spec.Name, l.getLogPath(spec.Agent))
	})
}

// spawnProcess starts spec in its own session, and calls reportExit if it exits. The link emulator
// inherits claim if that is not nil.
func (l *Lab) spawnProcess(spec processSpec, claim *os.File, reportExit func(error)) error {
	logFile, err := os.OpenFile(l.getLogPath(spec.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	marker, err := l.createMarker()
	if err != nil {
		return err
	}
	defer marker.Close()
	profile := getRuntimeProfile(spec.Role)
	command := exec.Command(l.state.Executable, spec.Arguments...)
	command.Dir, command.Stdout, command.Stderr, command.ExtraFiles = "/", logFile, logFile, []*os.File{marker}
	// The caller's libpq variables and home directory must not reach the nodes' connections.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "PG") })
	command.Env = slices.Concat(command.Env, []string{"HOME=" + l.getPath(disksEntry)}, profile.environment, l.state.Environment, spec.Environment)
	if claim != nil {
		command.ExtraFiles = append(command.ExtraFiles, claim)
		command.Env = append(command.Env, inheritedClaimVariable+"=1")
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	l.state.Account.PrepareCommand(command)
	if err := startWithTimerSlack(command, profile.timerSlack); err != nil {
		return fmt.Errorf("start %s: %w", spec.Name, err)
	}
	stat, err := readStat(command.Process.Pid)
	go func() {
		_ = command.Wait()
		reportExit(fmt.Errorf("%s ended with %s; %s", spec.Name, command.ProcessState, l.describeLog(spec.Name)))
	}()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(processID{PID: stat.PID, StartTime: stat.Starttime})
	return errors.Join(err, os.WriteFile(l.getPath(pidsEntry, spec.Name), encoded, 0o644))
}

func (l *Lab) waitForListeners(ctx context.Context, specs ...processSpec) error {
	for _, spec := range specs {
		if err := clock.WaitUntil(ctx, pollInterval, func() error {
			if spec.Role == RoleControl {
				return l.checkControl(ctx, spec.Address)
			}
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", spec.Address)
			if err != nil {
				return fmt.Errorf("%s is not listening; see %s: %w", spec.Name, l.getLogPath(spec.Name), err)
			}
			return connection.Close()
		}); err != nil {
			return err
		}
	}
	return nil
}

// describeLog returns the path and the last lines of a process's log.
func (l *Lab) describeLog(name string) string {
	content, _ := os.ReadFile(l.getLogPath(name))
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Sprintf("%s ends with:\n  %s", l.getLogPath(name), strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n  "))
}
