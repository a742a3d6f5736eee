package engine

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/platform/files"
)

// ReadActivity returns the activity of the process serverPID and its children. A process that cannot be
// read, for example because it has just exited, contributes nothing. It counts as working if the agent lacks the descriptors to tell.
func ReadActivity(serverPID int) (activity liveness.Activity) {
	children, err := ListChildren(serverPID)
	activity.IsWorking = files.IsExhaustion(err)
	for _, pid := range append(children, serverPID) {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		status, err := process.Stat()
		activity.IsWorking = activity.IsWorking || files.IsExhaustion(err)
		transfers, _ := process.IO()
		activity.WorkCount += uint64(status.UTime+status.STime+status.MajFlt) + transfers.ReadBytes + transfers.WriteBytes
		switch {
		case status.State == "D", status.State == "S" && isFlushing(pid):
			activity.IsWorking, activity.IsWaitingForDisk = true, true
		case status.State == "R":
			activity.IsWorking = true
		case status.State == "T", status.State == "t":
			activity.IsStopped = pid == serverPID
		}
	}
	return activity
}

// isFlushing finds the flushes of a file system that sleeps interruptibly in them, such as FUSE. It is false if the agent may not trace pid.
func isFlushing(pid int) bool {
	var number int
	if line, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)); err == nil {
		_, _ = fmt.Sscan(string(line), &number) // The line of a process that has just woken has no number.
	}
	return number == unix.SYS_FSYNC || number == unix.SYS_FDATASYNC
}
