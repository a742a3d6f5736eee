// Package processgroup runs a command under a supervisor process, so that the command and its
// descendants can be signalled together, whichever process group or session they are in. They end with
// the caller's process, even if that is killed, and at a deadline, even if it is paused.
package processgroup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// firstExtraDescriptor is the descriptor of exec.Cmd.ExtraFiles[0] in the child.
const firstExtraDescriptor = 3

// Group is a running command.
type Group struct {
	// Exited is closed once the command has ended. Its descendants may still run.
	Exited <-chan struct{}
	// AllExited is closed once its descendants have ended too, or the supervisor has.
	AllExited <-chan struct{}
	// PID is the command's process ID.
	PID        int
	id         int
	supervisor *exec.Cmd
	// leader has the process ID id, and reserves it until it is reaped. The command must not lead the group, or its setsid would fail.
	leader *exec.Cmd
	// socket carries the supervisor's reports. The supervisor kills its descendants when it reads EOF there.
	socket *os.File
	// timer is a timerfd, which becomes readable at the deadline.
	timer *os.File
	err   error
}

// ExitError reports a command that did not exit with code 0.
type ExitError struct{ Status syscall.WaitStatus }

func (e ExitError) Error() string {
	if e.Status.Signaled() {
		return "signal: " + e.Status.Signal().String()
	}
	return fmt.Sprint("exit status ", e.Status.ExitStatus())
}

// Start starts command, and has it killed at deadline. The caller must call Kill or Release once, and must not
// use command again. Start replaces its ExtraFiles and SysProcAttr.
func Start(command *exec.Cmd, deadline time.Time) (*Group, error) {
	return startGroup(command, deadline, false)
}

// StartTraced is Start for a command of which no descendant may remain, so the caller must call Kill. The supervisor
// traces them, which makes the kernel kill them when it ends, even by SIGKILL. Unless the caller is root, set-user-ID
// programs then gain no privileges, so no descendant can evade a signal.
func StartTraced(command *exec.Cmd, deadline time.Time) (*Group, error) {
	return startGroup(command, deadline, true)
}

func startGroup(command *exec.Cmd, deadline time.Time, isTraced bool) (*Group, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	exited, allExited := make(chan struct{}), make(chan struct{})
	g := &Group{Exited: exited, AllExited: allExited, timer: os.NewFile(uintptr(descriptor), "timerfd")}
	g.SetDeadline(deadline)
	g.leader = exec.Command("/bin/sh", "-c", ":")
	g.leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err = g.leader.Start(); err == nil {
		g.id = g.leader.Process.Pid
		err = g.startSupervisor(command, isTraced)
	}
	if err != nil {
		g.freeResources()
		return nil, err
	}
	reports := json.NewDecoder(g.socket)
	if err := g.readStartReport(reports); err != nil {
		close(allExited)
		g.stopSupervisor()
		return nil, err
	}
	go func() {
		g.err = g.readExitReport(reports)
		close(exited)
		_, _ = io.Copy(io.Discard, g.socket) // Any end of the reports has the same meaning.
		close(allExited)
	}()
	return g, nil
}

// startSupervisor runs this executable in place of command, with the same streams, directory and environment.
func (g *Group) startSupervisor(command *exec.Cmd, isTraced bool) error {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	g.socket, g.supervisor = os.NewFile(uintptr(sockets[0]), "socket"), command
	inherited := duplicateInheritedFiles()
	files := slices.Concat(inherited, []*os.File{os.NewFile(uintptr(sockets[1]), "socket")})
	defer closeFiles(files...)
	command.ExtraFiles = slices.Concat(files, []*os.File{g.timer})
	command.Args = append([]string{
		supervisorName, strconv.Itoa(firstExtraDescriptor + len(inherited)), strconv.Itoa(g.id), strconv.FormatBool(isTraced), command.Path,
	}, command.Args...)
	command.Path = "/proc/self/exe"
	// A signal to the caller's process group must not reach the supervisor.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Start()
}

// duplicateInheritedFiles returns, as exec.Cmd.ExtraFiles, the descriptors that a child inherits, such as that of a
// shell's `4<file`. The entries between them are nil, and other extra files must follow them.
func duplicateInheritedFiles() (files []*os.File) {
	entries, _ := os.ReadDir("/proc/self/fd") // Without /proc, the supervisor's start fails.
	for _, entry := range entries {
		descriptor, err := strconv.Atoi(entry.Name())
		if err != nil || descriptor < firstExtraDescriptor {
			continue
		}
		if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
			continue
		}
		if duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			index := descriptor - firstExtraDescriptor
			files = append(files, make([]*os.File, max(0, index+1-len(files)))...)
			files[index] = os.NewFile(uintptr(duplicate), "inherited")
		}
	}
	return files
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

func (g *Group) readStartReport(reports *json.Decoder) error {
	var report startReport
	switch err := reports.Decode(&report); {
	case err != nil:
		return fmt.Errorf("the supervisor process ended before it reported the command's start: %w", err)
	case report.IsExpired:
		return os.ErrDeadlineExceeded
	case report.Error != "":
		return errors.New(report.Error)
	}
	g.PID = report.PID
	return nil
}

func (g *Group) readExitReport(reports *json.Decoder) error {
	var status syscall.WaitStatus
	if err := reports.Decode(&status); err != nil {
		g.SendSignal(syscall.SIGKILL)
		_ = syscall.Kill(-g.PID, syscall.SIGKILL) // This fails unless the command has started a group of its own.
		return fmt.Errorf("the supervisor process ended before the command: %w", err)
	}
	if status != 0 {
		return ExitError{status}
	}
	return nil
}

// SetDeadline replaces the deadline, unless that has passed.
func (g *Group) SetDeadline(deadline time.Time) {
	// The clock is read first and the expiry is absolute, so a pause in this method cannot postpone it.
	// Both calls fail only for invalid arguments.
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	expiry := unix.NsecToTimespec(now.Nano() + max(time.Until(deadline), 0).Nanoseconds())
	_ = unix.TimerfdSettime(int(g.timer.Fd()), unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: expiry}, nil)
}

// SendSignal signals the command and all its descendants.
func (g *Group) SendSignal(signal syscall.Signal) {
	signalDescendants(g.supervisor.Process.Pid, g.id, signal)
}

// Kill ends the command and all its descendants, and returns the command's error.
func (g *Group) Kill() error {
	g.stopSupervisor()
	return g.err
}

// Release waits for the command and returns its error. Its descendants keep running, unless the deadline has passed.
func (g *Group) Release() error {
	<-g.Exited
	// A supervisor that has ended needs no request.
	_ = unix.Sendto(int(g.socket.Fd()), []byte{releaseRequest}, unix.MSG_NOSIGNAL, nil)
	g.stopSupervisor()
	return g.err
}

// stopSupervisor kills the descendants, unless a releaseRequest has preceded it.
func (g *Group) stopSupervisor() {
	// Both calls fail only if the supervisor has ended.
	_ = unix.Shutdown(int(g.socket.Fd()), unix.SHUT_WR)
	_ = g.supervisor.Process.Signal(syscall.SIGCONT)
	<-g.AllExited
	_ = g.supervisor.Wait() // The reports have the command's result.
	g.freeResources()
}

func (g *Group) freeResources() {
	_ = g.leader.Wait() // A signal to the group may have ended it.
	closeFiles(g.socket, g.timer)
}
