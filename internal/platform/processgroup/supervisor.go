package processgroup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// supervisorName is argv[0] of a supervisor. Its other arguments are the descriptor of its socket, which that of
	// its timer follows, the command's process group, whether it is traced, and its path and argv.
	supervisorName = "process-supervisor"
	// releaseRequest makes a supervisor exit without killing its descendants.
	releaseRequest = 'R'
	// killTimeout limits the wait for descendants that SIGKILL does not end, such as those of another user.
	killTimeout  = 2 * time.Second
	killInterval = 10 * time.Millisecond
)

// startReport is a supervisor's first report. The second is the command's syscall.WaitStatus, and EOF follows
// the end of the last descendant.
type startReport struct {
	PID       int
	IsExpired bool
	Error     string
}

type supervisedCommand struct {
	groupID   int
	isTraced  bool
	path      string
	arguments []string
}

// init lets every executable that imports this package serve as its own supervisor. It runs on the main
// thread, whose end triggers the command's Pdeathsig, and which is the tracer.
func init() {
	if len(os.Args) < 6 || os.Args[0] != supervisorName {
		return
	}
	descriptor, err := strconv.Atoi(os.Args[1])
	groupID, groupError := strconv.Atoi(os.Args[2])
	if err != nil || groupError != nil {
		return
	}
	syscall.CloseOnExec(descriptor)
	syscall.CloseOnExec(descriptor + 1)
	command := supervisedCommand{groupID: groupID, isTraced: os.Args[3] == "true", path: os.Args[4], arguments: os.Args[5:]}
	superviseCommand(os.NewFile(uintptr(descriptor), "socket"), os.NewFile(uintptr(descriptor+1), "timerfd"), command)
	syscall.Exit(0)
}

func superviseCommand(socket, timer *os.File, command supervisedCommand) {
	// A service manager signals every process of a unit, and the supervisor must outlast the others.
	for _, caught := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM} {
		if !signal.Ignored(caught) {
			signal.Notify(make(chan os.Signal, 1), caught)
		}
	}
	report, err := startCommand(timer, command)
	if err != nil {
		sendReport(socket, startReport{IsExpired: errors.Is(err, os.ErrDeadlineExceeded), Error: err.Error()})
		return
	}
	sendReport(socket, report)
	commandReaped, allReaped := make(chan struct{}), make(chan struct{})
	go func() {
		if !waitForRelease(socket, timer) {
			killDescendants(command.groupID, allReaped)
			<-commandReaped
		}
		syscall.Exit(0)
	}()
	reapChildren(report.PID, func(status syscall.WaitStatus) {
		sendReport(socket, status)
		close(commandReaped)
	})
	_ = unix.Shutdown(int(socket.Fd()), unix.SHUT_WR) // This fails only if the parent has ended.
	close(allReaped)
	select {}
}

// killDescendants returns once allReaped is closed, or after killTimeout.
func killDescendants(groupID int, allReaped <-chan struct{}) {
	for deadline := time.Now().Add(killTimeout); time.Now().Before(deadline); {
		signalDescendants(os.Getpid(), groupID, syscall.SIGKILL)
		select {
		case <-allReaped:
			return
		case <-time.After(killInterval):
		}
	}
}

func sendReport(socket io.Writer, report any) {
	_ = json.NewEncoder(socket).Encode(report) // If the parent has ended, waitForRelease reads EOF.
}

// startCommand starts command in its process group, and makes this process the parent of its orphaned descendants.
func startCommand(timer *os.File, command supervisedCommand) (startReport, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return startReport{}, os.NewSyscallError("prctl", err)
	}
	if pollFiles(0, timer) != nil {
		return startReport{}, os.ErrDeadlineExceeded
	}
	process, err := os.StartProcess(command.path, command.arguments, &os.ProcAttr{
		Files: []*os.File{os.Stdin, os.Stdout, os.Stderr},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pgid: command.groupID, Pdeathsig: syscall.SIGKILL, Ptrace: command.isTraced},
	})
	if err == nil && command.isTraced {
		err = seizeProcess(process.Pid)
	}
	if command.isTraced && (errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.ENOSYS)) {
		err = fmt.Errorf("%w; allow ptrace of child processes, or see --untraced", err)
	}
	if err != nil {
		return startReport{}, err
	}
	return startReport{PID: process.Pid}, nil
}

// reapChildren returns once this process has no descendant. It calls reportExit when it reaps commandPID.
func reapChildren(commandPID int, reportExit func(syscall.WaitStatus)) {
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil); {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return
		case status.Stopped():
			resumeThread(pid, status)
		case pid == commandPID:
			commandPID = 0 // A later descendant may get the same ID.
			reportExit(status)
		}
	}
}

// waitForRelease reports whether a releaseRequest arrives on socket before its EOF and before timer expires.
func waitForRelease(socket, timer *os.File) bool {
	if pollFiles(-1, timer, socket) != socket {
		return false
	}
	request := make([]byte, 1)
	_, err := socket.Read(request)
	return err == nil && request[0] == releaseRequest
}

// pollFiles returns the first of files that is readable, or nil after an error or timeoutMilliseconds. A negative timeout is infinite.
func pollFiles(timeoutMilliseconds int, files ...*os.File) *os.File {
	var descriptors []unix.PollFd
	for _, file := range files {
		descriptors = append(descriptors, unix.PollFd{Fd: int32(file.Fd()), Events: unix.POLLIN})
	}
	for {
		if _, err := unix.Poll(descriptors, timeoutMilliseconds); !errors.Is(err, syscall.EINTR) {
			break
		}
	}
	for index, descriptor := range descriptors {
		if descriptor.Revents != 0 {
			return files[index]
		}
	}
	return nil
}
