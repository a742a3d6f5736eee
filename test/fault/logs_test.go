package fault_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

const (
	logPollInterval = 500 * time.Microsecond
	// releaseWindow bounds the time between a release and a fault that can still keep it unsettled.
	releaseWindow = time.Second
	// maxReleaseDelay bounds the time for which a source can act on a confirmation that preceded a fault.
	maxReleaseDelay = 250 * time.Millisecond
)

var (
	phaseLinePattern = regexp.MustCompile(`(?m)^time=(\S+) .*msg="handoff phase" resource=(\S+) phase=(\w+)$`)
	// heldPhases begin while requests are held. The target may serve before the source enters a later one.
	heldPhases = []string{"seal", "confirm", "release", "revoke", "verdict", "back_off", "reopen"}
)

// watchLogs follows the logs of processes from their current end. The function that it returns waits
// for a line that matches pattern, and returns the process that wrote it. It gives up once isOver
// returns true.
func (e *experiment) watchLogs(pattern string, processes ...lab.Process) func(isOver func() bool) (lab.Process, bool) {
	expression := regexp.MustCompile(pattern)
	files, contents := make([]*os.File, len(processes)), make([]bytes.Buffer, len(processes))
	for index, process := range processes {
		file, err := os.Open(process.Log)
		require.NoError(e.t, err)
		e.t.Cleanup(func() { _ = file.Close() })
		_, err = file.Seek(0, io.SeekEnd)
		require.NoError(e.t, err)
		files[index] = file
	}
	return func(isOver func() bool) (lab.Process, bool) {
		for deadline := time.Now().Add(labtest.Timeout); time.Now().Before(deadline); time.Sleep(logPollInterval) {
			isLastPoll := isOver != nil && isOver()
			for index, file := range files {
				if size, _ := contents[index].ReadFrom(file); size > 0 && expression.Match(contents[index].Bytes()) {
					return processes[index], true
				}
			}
			if isLastPoll {
				break
			}
		}
		return lab.Process{}, false
	}
}

// keepServerLogs moves the logs of PostgreSQL and Redis to the directory that outlives a failed test.
func (c *cluster) keepServerLogs(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(c.GetDirectory(), "disks", "*-agent-*", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, filepath.Join(c.GetDirectory(), "logs", filepath.Base(filepath.Dir(path))+"."+filepath.Base(path))))
	}
}

func formatPhasePattern(phase string) string {
	return `msg="handoff phase" resource=` + database + ` phase=` + phase + `\n`
}

// listLogTimes returns the times of the lines of a process's log that contain text.
func (e *experiment) listLogTimes(process lab.Process, text string) (times []time.Time) {
	content, err := os.ReadFile(process.Log)
	require.NoError(e.t, err)
	for line := range strings.Lines(string(content)) {
		if field, _, _ := strings.Cut(line, " "); strings.Contains(line, text) {
			if loggedAt, err := time.Parse("time="+time.RFC3339Nano, field); err == nil {
				times = append(times, loggedAt)
			}
		}
	}
	return times
}

// limitStallExemptions keeps the exemption of a cut link or a lost site store only for the resources whose
// release the agents' logs show around the start of the fault.
func (e *experiment) limitStallExemptions(recorded *history.History) {
	releaseTimes := map[string][]time.Time{}
	for _, agent := range e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleAgent }) {
		for _, resource := range resourceNames {
			releaseTimes[resource] = append(releaseTimes[resource], e.listLogTimes(agent, "resource="+resource+" phase=release")...)
		}
	}
	for index := range recorded.Faults {
		if fault := &recorded.Faults[index]; fault.ExemptsStall && fault.KeepsCaches {
			fault.ExemptResources = slices.DeleteFunc(slices.Clone(resourceNames), func(resource string) bool {
				return !slices.ContainsFunc(releaseTimes[resource], func(releasedAt time.Time) bool {
					delay := releasedAt.Sub(recorded.StartedAt.Add(fault.Start))
					return -releaseWindow < delay && delay < maxReleaseDelay
				})
			})
			fault.ExemptsStall = len(fault.ExemptResources) > 0
		}
	}
}

// addHolds adds the time from each phase "hold" in the agents' logs to the last of heldPhases that follows it.
// A paused agent logs its next phase late, so a long phase ends the hold. The checker counts long waits without one.
func (e *experiment) addHolds(recorded *history.History) {
	recorded.Holds = map[string][]history.Interval{}
	for _, agent := range e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleAgent }) {
		content, err := os.ReadFile(agent.Log)
		require.NoError(e.t, err)
		isHolding := map[string]bool{}
		for _, match := range phaseLinePattern.FindAllStringSubmatch(string(content), -1) {
			loggedAt, err := time.Parse(time.RFC3339Nano, match[1])
			require.NoError(e.t, err)
			offset, resource, phase := loggedAt.Sub(recorded.StartedAt), match[2], match[3]
			isHolding[resource] = phase == "hold" || isHolding[resource] && slices.Contains(heldPhases, phase)
			if holds := recorded.Holds[resource]; phase == "hold" {
				recorded.Holds[resource] = append(holds, history.Interval{Start: offset, End: offset})
			} else if isHolding[resource] && offset-holds[len(holds)-1].End <= history.MaxNormalLatency {
				holds[len(holds)-1].End = offset
			}
		}
	}
}
