package fault_test

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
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
	counts, fenceCounts := e.countCrashes(e.t), e.countFencedServers()
	for name, count := range counts {
		if count > e.allowedCrashCounts[name]+fenceCounts[name] {
			names = append(names, name)
		}
	}
	return names
}

// fenceLog is the output of an agent's watchdog from offset, which is its size when the agent was ended.
type fenceLog struct {
	agent  string
	file   *os.File
	offset int64
}

// watchFenceLog must precede a fault that ends agent. The open file outlives a wipe of the agent's directory.
func (e *experiment) watchFenceLog(agent lab.Process) {
	log := fenceLog{agent: agent.Name}
	var err error
	e.account.RunWithFileAccess(func() {
		log.file, err = os.OpenFile(filepath.Join(agent.DataDirectory, "fence.out"), os.O_RDONLY|os.O_CREATE, 0o600)
	})
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = log.file.Close() })
	log.offset, err = log.file.Seek(0, io.SeekEnd)
	require.NoError(e.t, err)
	e.fenceLogs = append(e.fenceLogs, log)
}

// countFencedServers returns, by server name, how often the watchdog of an ended agent has killed the server as a deposed primary.
// The agent's next run may just have attached to that server, and then logs a crash.
func (e *experiment) countFencedServers() map[string]int {
	counts := map[string]int{}
	for _, log := range e.fenceLogs {
		content, err := io.ReadAll(io.NewSectionReader(log.file, log.offset, math.MaxInt32))
		require.NoError(e.t, err)
		for _, server := range e.initialProcesses {
			if server.Agent == log.agent && strings.Contains(string(content), "stopping the deposed primary of a silent agent resource="+server.Resource+" ") {
				counts[server.Name]++
			}
		}
	}
	return counts
}

func (e *experiment) allowCrashes(a action, process lab.Process) {
	switch {
	case a == actionFillDisk:
		for _, affected := range e.initialProcesses {
			if affected.Name == process.Name || affected.Agent == process.Name {
				e.allowedCrashCounts[affected.Name] = unlimitedExitCount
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
// An earlier kill of its agent is no explanation, since the watchdog stops no standby.
func runUnexplainedCrash(e *experiment) {
	standby := e.listOwnerReplicas()[1]
	e.injectFault(e.buildProcessFault(actionKill, e.GetProcess(e.t, standby.Agent)))
	e.waitForRecovery()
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
