package fault_test

import (
	"math"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
)

// unlimitedExitCount is allowed to a process whose disk is full or is replaced, since each restart can fail.
const unlimitedExitCount = math.MaxInt32

var nodeCrashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// countCrashes returns, by process name, the Go panics in each node's log and the exits of each server that its agent did not order.
func (c *cluster) countCrashes(t *testing.T) map[string]int {
	counts := map[string]int{}
	for _, process := range c.initialProcesses {
		content, err := os.ReadFile(process.Log)
		require.NoError(t, err)
		pattern := nodeCrashPattern
		if isServer(process) {
			pattern = regexp.MustCompile(`resource=` + process.Resource + ` error="the server exited`)
		}
		counts[process.Name] = len(pattern.FindAllIndex(content, -1))
	}
	return counts
}

// listUnexplainedCrashes names the processes that have crashed more often than the scenario's faults explain.
func (e *experiment) listUnexplainedCrashes() (names []string) {
	for name, count := range e.countCrashes(e.t) {
		if count > e.allowedCrashCounts[name] {
			names = append(names, name)
		}
	}
	return names
}

func (e *experiment) allowCrashes(a action, process lab.Process) {
	switch {
	case a == actionFillDisk:
		for _, affected := range e.initialProcesses {
			if affected.Name == process.Name || affected.Agent == process.Name {
				e.allowedCrashCounts[affected.Name] = unlimitedExitCount
			}
		}
	case process.Role == lab.RoleAgent && a != actionPause:
		// The watchdog kills the deposed PostgreSQL of a dead agent, whose successor may just have attached to it.
		for _, server := range e.initialProcesses {
			if server.Agent == process.Name && server.Role == lab.RolePostgres {
				e.allowedCrashCounts[server.Name]++
			}
		}
	case !isServer(process) || a == actionPause:
	case a == actionWipe || a == actionRestoreDisk:
		e.allowedCrashCounts[process.Name] = unlimitedExitCount
	default:
		e.allowedCrashCounts[process.Name]++
	}
}

// runUnexplainedCrash kills a standby without a fault that explains it. The check must report it after its restart.
func runUnexplainedCrash(e *experiment) {
	standby := e.listOwnerReplicas()[1]
	require.NoError(e.t, e.KillProcess(e.t.Context(), standby.Name))
	e.waitForRecovery()
	require.Equal(e.t, []string{standby.Name}, e.listUnexplainedCrashes())
	e.allowCrashes(actionKill, standby)
}
