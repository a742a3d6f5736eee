package instance

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/platform/clock"
)

const replaySampleInterval = 250 * time.Millisecond

var receiverTitlePattern = regexp.MustCompile(`^postgres: (.*: )?walreceiver `)

// WatchReplay returns engine.ErrReplayStalled once the server's startup process has done no work for timeout, or
// else the error of ctx. It counts samples, so a pause of the agent is not taken for one of the server.
func (i *Instance) WatchReplay(ctx context.Context, timeout time.Duration) error {
	var previousWorkCount uint64
	for idleDuration := time.Duration(0); idleDuration < timeout; {
		if err := clock.Sleep(ctx, replaySampleInterval); err != nil {
			return err
		}
		idleDuration += replaySampleInterval
		if workCount, isIdle := i.sampleReplay(); !isIdle || workCount != previousWorkCount {
			idleDuration, previousWorkCount = 0, workCount
		}
	}
	return fmt.Errorf("%w: the startup process has been idle for %s", engine.ErrReplayStalled, timeout)
}

// sampleReplay reports as idle a startup process that neither runs, nor waits for a command or for another process's disk.
func (i *Instance) sampleReplay() (workCount uint64, isIdle bool) {
	startup := i.findStartupProcess()
	if startup == nil {
		return 0, false
	}
	defer func() { _ = startup.Release() }()
	activity := engine.ReadActivity(startup.Pid)
	commands, _ := engine.ListChildren(startup.Pid)
	isIdle = activity.IsStopped || !activity.IsWorking && len(commands) == 0 && !engine.ReadActivity(i.Process.GetPID()).IsWaitingForDisk
	return activity.WorkCount, isIdle
}

// IsStartupProcessStopped reports whether a signal has suspended the replay.
func (i *Instance) IsStartupProcessStopped() bool {
	startup := i.findStartupProcess()
	if startup == nil {
		return false
	}
	defer func() { _ = startup.Release() }()
	return engine.ReadActivity(startup.Pid).IsStopped
}

// SampleDiskWait implements a part of engine.ReplayMonitor.
func (i *Instance) SampleDiskWait() liveness.Activity {
	children, _ := engine.ListChildren(i.Process.GetPID())
	for _, pid := range children {
		if title := engine.ReadCommandLine(pid); startupTitlePattern.MatchString(title) || receiverTitlePattern.MatchString(title) {
			if activity := engine.ReadActivity(pid); activity.IsWaitingForDisk {
				return activity
			}
		}
	}
	return liveness.Activity{}
}
