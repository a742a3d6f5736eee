package fault_test

import (
	"errors"
	"io"
	"math"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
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

// runDelayedExitAfterFullDisk heals the disk of a control node between its failed write and its exit. etcd logs the failure
// before it exits, so a full pipe as the log keeps it there. The heal must restart the node, and must excuse no later exit.
func runDelayedExitAfterFullDisk(e *experiment) {
	leader := e.findControlLeader(lab.Ridge)
	node := e.selectProcesses(func(p lab.Process) bool {
		return p.Role == lab.RoleControl && p.Site == lab.Ridge && p.Name != leader.Name
	})[0]
	logPipe := e.restartWithLogPipe(node)
	fillDisk := e.buildProcessFault(actionFillDisk, e.GetProcess(e.t, node.Name))
	e.injectFault(fillDisk)
	e.startCommand(buildBatchCommand(lab.North))
	labtest.WaitUntil(e.t, func() error {
		if e.checkStoreMember(node.Address, time.Second) == nil {
			return errors.New(node.Name + " still answers")
		}
		return nil
	})
	time.AfterFunc(silenceDuration, func() { _, _ = io.Copy(io.Discard, logPipe) })
	e.waitForRecovery()

	require.NoError(e.t, e.KillProcess(e.t.Context(), node.Name))
	require.ErrorContains(e.t, e.checkProcessesRunning(), node.Name+" has exited")
	require.NoError(e.t, e.StartProcess(e.t.Context(), node.Name))
}

// restartWithLogPipe restarts node with a full pipe as its log, so that its next log line blocks until the result is read.
func (e *experiment) restartWithLogPipe(node lab.Process) *os.File {
	e.injectFault(e.buildProcessFault(actionKill, node))
	savedPath := node.Log + ".saved"
	require.NoError(e.t, errors.Join(os.Rename(node.Log, savedPath), unix.Mkfifo(node.Log, 0o600)))
	pipe, err := os.OpenFile(node.Log, os.O_RDWR, 0)
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = pipe.Close() })
	e.healLatestFault()
	require.NoError(e.t, os.Rename(savedPath, node.Log))
	e.waitForRecovery()
	// The write exceeds the pipe's capacity, and ends when the pipe is read or closed.
	go func() { _, _ = pipe.Write(make([]byte, 4<<20)) }()
	return pipe
}
