package handoffbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

var (
	armPattern    = regexp.MustCompile(`handoff phase.*phase=(arm|hold)\b`)
	reopenPattern = regexp.MustCompile(`handoff phase.*phase=reopen\b`)
	endPattern    = regexp.MustCompile(`handoff ended`)
)

// errAbortMissed reports that the pause came too early or too late, so that there is nothing to measure.
var errAbortMissed = errors.New("the handoff was not aborted after the seal")

// abortHandoff pauses the servers at site once they have caught up, just before the hold. The source then seals,
// gets no confirmation and aborts. The servers stay paused until the source is writable again.
func (s siteshiftSystem) abortHandoff(ctx context.Context, site domain.Site) (report handoffReport, err error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return report, err
	}
	primary, isFound := status.FindPrimary(s.databases[0])
	if !isFound {
		return report, fmt.Errorf("%s has no primary", s.databases[0])
	}
	// Lab.PauseProcess scans all processes, which can take longer than the hold and the seal.
	pids, err := listServerProcesses(status, s.databases[0], site)
	if err != nil {
		return report, err
	}
	agentLog, err := os.Open(primary.Log)
	if err != nil {
		return report, err
	}
	defer agentLog.Close()
	if _, err := agentLog.Seek(0, io.SeekEnd); err != nil {
		return report, err
	}

	watchContext, stopWatching := context.WithCancelCause(ctx)
	results := make(chan api.CommandResult, 1)
	go func() {
		result, err := s.moveDatabase(ctx, site)
		results <- result
		stopWatching(errors.Join(errors.New("the command has ended"), err))
	}()
	var logged []byte
	waitForLine := func(pattern *regexp.Regexp) error {
		return waitUntil(watchContext, fastPollInterval, func(context.Context) error {
			appended, err := io.ReadAll(agentLog)
			logged = append(logged, appended...)
			if err == nil && (len(logged) == 0 || !pattern.Match(logged)) {
				err = fmt.Errorf("no new line of %s matches %q", primary.Log, pattern)
			}
			return err
		})
	}
	if err := waitForLine(armPattern); err != nil {
		return report, err
	}
	sendSignal(pids, syscall.SIGSTOP)
	err = waitForLine(reopenPattern)
	if err == nil {
		report.abortedAt = time.Now()
		err = waitForLine(endPattern)
	}
	sendSignal(pids, syscall.SIGCONT)
	// A retry by the command is not part of the abort.
	result := <-results
	attempts := result.Handoffs
	report.phases = collectPhases(attempts[:min(1, len(attempts))])
	if _, hasSealed := report.phases["seal"]; report.abortedAt.IsZero() || !hasSealed {
		err = fmt.Errorf("%w: outcome %q, reason %q, phases %v", errAbortMissed, result.Outcome, result.Reason, report.phases)
	}
	return report, err
}

// listServerProcesses returns the pids of the resource's postmasters at site, and of their children.
func listServerProcesses(status *lab.Status, resource string, site domain.Site) (pids []int, err error) {
	for _, process := range status.Processes {
		if process.Resource == resource && process.Site == site && process.PID != 0 {
			pids = append(pids, process.PID)
		}
	}
	postmasters := slices.Clone(pids)
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && slices.Contains(postmasters, stat.PPID) {
			pids = append(pids, process.PID)
		}
	}
	return pids, err
}

func sendSignal(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // A backend may have exited.
	}
}
