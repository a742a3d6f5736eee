package engine

import (
	"github.com/prometheus/procfs"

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
		switch status.State {
		case "R", "D":
			activity.IsWorking = true
			activity.IsWaitingForDisk = activity.IsWaitingForDisk || status.State == "D"
		case "T", "t":
			activity.IsStopped = pid == serverPID
		}
	}
	return activity
}
