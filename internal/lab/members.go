package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/clock"
)

// Every process that the lab starts has a memfd with the lab's name as descriptor 3, and all its
// descendants inherit that. It identifies PostgreSQL and Redis processes even after they have lost
// their parent, changed their session and overwritten their environment.
const markerDescriptor = 3

const pollInterval = 10 * time.Millisecond

// processID identifies a process even after its pid has been reused.
type processID struct {
	PID       int    `json:"pid"`
	StartTime uint64 `json:"start_time"`
}

// member is a running process of the lab.
type member struct {
	processID
	workingDirectory string
	isPostgres       bool
}

func (l *Lab) getMarkerName() string { return "siteshift-lab-" + l.state.ID }

func (l *Lab) createMarker() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(l.getMarkerName(), unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), l.getMarkerName()), nil
}

func (l *Lab) hasMarker(pid int) bool {
	target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, markerDescriptor))
	return strings.HasPrefix(target, "/memfd:"+l.getMarkerName())
}

// listMembers returns every running process of the lab.
func (l *Lab) listMembers() (members []member, err error) {
	processes, err := procfs.AllProcs()
	l.state.Account.RunWithFileAccess(func() {
		for _, process := range processes {
			if !l.hasMarker(process.PID) {
				continue
			}
			// The second check proves that stat does not describe a process that has reused the pid.
			if stat, err := process.Stat(); err == nil && l.hasMarker(process.PID) {
				workingDirectory, _ := process.Cwd()
				members = append(members, member{processID{PID: process.PID, StartTime: stat.Starttime}, workingDirectory, stat.Comm == "postgres"})
			}
		}
	})
	return members, err
}

// selectMembersIn returns the members that work in directory. For a server's data directory those
// are the server and its children.
func selectMembersIn(members []member, directory string) []member {
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.workingDirectory != directory })
}

func readStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// readState returns the process's state letter, or "" if it has exited.
func (p processID) readState() string {
	stat, err := readStat(p.PID)
	if err != nil || stat.Starttime != p.StartTime || hasExited(stat) {
		return ""
	}
	return stat.State
}

// hasExited never turns false again. A process holds its sockets until its last thread has exited, and has the state X while it is reaped.
func hasExited(stat procfs.ProcStat) bool {
	return stat.State == "X" || stat.State == "Z" && stat.NumThreads <= 1
}

func (p processID) isRunning() bool { return p.readState() != "" }

func (p processID) isPaused() bool { return p.readState() == "T" }

// sendSignals does nothing if the process has exited.
func (p processID) sendSignals(signals ...syscall.Signal) error {
	// The handle is a pidfd, so the pid cannot be reused between the check and the signal.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Release() }()
	if !p.isRunning() {
		return nil
	}
	for _, signal := range signals {
		if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("signal process %d: %w", p.PID, err)
		}
	}
	return nil
}

func signalMembers(members []member, signals ...syscall.Signal) (err error) {
	for _, m := range members {
		err = errors.Join(err, m.sendSignals(signals...))
	}
	return err
}

func waitForExit(ctx context.Context, members ...member) error {
	return clock.WaitUntil(ctx, pollInterval, func() error {
		if index := slices.IndexFunc(members, member.isRunning); index >= 0 {
			return fmt.Errorf("process %d is still running", members[index].PID)
		}
		return nil
	})
}
