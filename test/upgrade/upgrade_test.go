// Package upgrade tests the upgrade of a running cluster from the last two releases, by the steps of
// docs/operations/deployment.md. It guards the stored formats and the messages between nodes of different versions.
package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/labtest"
)

const (
	maxRequestRate = 60
	warmUpDuration = 2 * time.Second
	// maxIdleCloseCount is one request for each ingress and egress listener of the two proxies that one load sees restart.
	maxIdleCloseCount = 4
)

// idleClosePattern matches the errors of net/http for a request that has got no byte of a response, at the generator or in a service's call.
var idleClosePattern = regexp.MustCompile(`(^|: call [\w-]+: )(net/http: HTTP/1.x transport connection broken: )?` +
	`(EOF|http: server closed idle connection|(read|write) tcp \S+ (read|write): (connection reset by peer|broken pipe))$`)

func TestMain(m *testing.M) { labtest.RunTests(m) }

type cluster struct {
	*labtest.Lab
	// executablePath is the file that the nodes run.
	executablePath string
	// releasedDrains holds the periods in which a proxy of the release has drained.
	releasedDrains *[]period
}

type period struct{ start, end time.Time }

// upgradeNodes restarts the selected nodes one at a time: control nodes, then agents, then proxies.
func (c cluster) upgradeNodes(t *testing.T, isSelected func(lab.Process) bool) {
	for _, role := range []lab.Role{lab.RoleControl, lab.RoleAgent, lab.RoleProxy} {
		for _, node := range c.MustGetStatus(t).Processes {
			if node.Role != role || !isSelected(node) {
				continue
			}
			t.Log("upgrading", node.Name)
			if role == lab.RoleProxy {
				c.restartProxy(t, node)
			} else {
				c.restartNode(t, node, syscall.SIGTERM)
			}
			c.RequireHealthy(t)
		}
	}
}

func (c cluster) restartNode(t *testing.T, node lab.Process, signal syscall.Signal) {
	descriptor, err := unix.PidfdOpen(node.PID, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, unix.PidfdSendSignal(descriptor, signal, nil, 0))
	labtest.WaitUntil(t, func() error {
		if exitedCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 1000); exitedCount <= 0 {
			return fmt.Errorf("%s is still running", node.Name)
		}
		return nil
	})
	require.NoError(t, c.StartProcess(t.Context(), node.Name))
}

// restartProxy lets a second process keep the connections while the first restarts.
func (c cluster) restartProxy(t *testing.T, proxy lab.Process) {
	successor := c.StartProxySuccessor(t, proxy.Name)
	start := time.Now()
	c.restartNode(t, proxy, syscall.SIGTERM)
	*c.releasedDrains = append(*c.releasedDrains, period{start, time.Now()})
	labtest.WaitForProxyStarts(t, proxy.Log, 2)
	require.NoError(t, successor.Process.Signal(syscall.SIGTERM))
	require.NoError(t, successor.Wait())
}

func (c cluster) readStatus(t *testing.T) (status api.Status) {
	c.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
	return status
}

// listMovedResources returns the resources that ridge owns.
func (c cluster) listMovedResources(t *testing.T) (names []string) {
	c.RequireHealthy(t)
	for _, resource := range c.readStatus(t).Resources {
		if resource.Owner == lab.Ridge {
			names = append(names, resource.Name)
		}
	}
	return names
}

// moveBatches moves batches in order until ridge owns a database and a cache, and returns their names.
func (c cluster) moveBatches(t *testing.T) (names []string) {
	for _, batch := range c.readStatus(t).Batches {
		c.MustRunCommand(t, "batch", "advance", batch.Name, "--to", "100", "--skip-analysis")
		names = append(names, batch.Name)
		if moved := c.listMovedResources(t); slices.Contains(moved, estate.CatalogDatabase) && slices.Contains(moved, estate.CatalogCache) {
			return names
		}
	}
	require.FailNow(t, "no batch has moved the catalog's database and cache")
	return nil
}

func (c cluster) rollBackBatches(t *testing.T, names []string) {
	for _, name := range slices.Backward(names) {
		c.MustRunCommand(t, "batch", "rollback", name)
	}
	require.Empty(t, c.listMovedResources(t))
}

// countCopies returns how often an agent has begun to copy a database.
func (c cluster) countCopies(t *testing.T) (count int) {
	paths, err := filepath.Glob(filepath.Join(c.GetDirectory(), "logs", "*-agent-*"))
	require.NoError(t, err)
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		count += strings.Count(string(log), "starting a copy") + strings.Count(string(log), "replacing the data by a copy")
	}
	return count
}

func (c cluster) startLoad(t *testing.T) (load.Target, *load.Generator) {
	target, err := c.GetLoadTarget()
	require.NoError(t, err)
	options := load.GetDefaultOptions()
	options.Rate = min(options.Rate, maxRequestRate)
	options.LimitProbes()
	generator, err := load.Start(t.Context(), target, options)
	require.NoError(t, err)
	return target, generator
}

// warmUpPools lets the shop open its connections. On a starved host, their backlog can outlast the clients' timeout (C33).
func (c cluster) warmUpPools(t *testing.T) {
	_, generator := c.startLoad(t)
	time.Sleep(warmUpDuration)
	generator.Stop()
}

// hasMetIdleClose reports whether operation is an HTTP request that failed as its connection was closed by a draining proxy of the release.
// The manual names this failure. Those proxies close their idle connections after 500 ms, even while a client still uses them.
func (c cluster) hasMetIdleClose(history *load.History, operation load.Operation) bool {
	end := history.StartTime.Add(operation.End)
	return operation.Kind != load.KindProbe && idleClosePattern.MatchString(operation.Error) &&
		slices.ContainsFunc(*c.releasedDrains, func(drain period) bool {
			return end.After(drain.start) && history.StartTime.Add(operation.Start).Before(drain.end)
		})
}

// runUnderLoad checks the history of the requests that overlap steps, none of which may fail, except by hasMetIdleClose.
// checkHistory compares that history with the databases again.
func (c cluster) runUnderLoad(t *testing.T, steps func()) (checkHistory func()) {
	target, generator := c.startLoad(t)
	steps()
	history := generator.Stop()
	checkHistory = func() {
		report, err := load.Check(t.Context(), target, history, c.GetDirectory(), true)
		require.NoError(t, err)
		report.WriteLatencies(t.Output())
		report.WriteVerdict(t.Output())
		require.NoError(t, report.GetError())
		require.Empty(t, slices.DeleteFunc(slices.Clone(history.Operations), func(operation load.Operation) bool {
			return operation.Outcome == load.OutcomeOK || c.hasMetIdleClose(history, operation)
		}), "failed operations")
		require.LessOrEqual(t, report.ErrorCount, maxIdleCloseCount)
		require.Positive(t, report.AcknowledgedWriteCount)
		require.Less(t, report.Latencies[load.KindProbe].Max, float64(ownership.StallLimit.Milliseconds()))
	}
	checkHistory()
	return checkHistory
}

func TestOnlyAnUnansweredHTTPRequestCountsAsAnIdleClose(t *testing.T) {
	const reset = "read tcp 127.1.1.1:4000->127.1.1.2:5000: read: connection reset by peer"
	for message, expected := range map[string]bool{
		"EOF": true, reset: true, "status 502: gateway at ridge: call account: EOF": true, "status 502: gateway at ridge: call order-history: " + reset: true,
		"unexpected EOF": false, "status 500: account at ridge: EOF": false, "status 502: gateway at ridge: status 500: account at ridge: " + reset: false,
	} {
		require.Equal(t, expected, idleClosePattern.MatchString(message), message)
	}
}

func TestAClusterIsUpgradedFromTheReleasedVersionUnderLoad(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{secondRelease, latestRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			testRollingUpgrade(t, startReleasedLab(t, commit, lab.SizeSmall))
		})
	}
}

func testRollingUpgrade(t *testing.T, c cluster) {
	seedingCount := c.countCopies(t)
	require.Positive(t, seedingCount)
	c.warmUpPools(t)

	var batches, moved []string
	c.runUnderLoad(t, func() {
		batches = c.moveBatches(t)
		t.Log("the released version has moved", batches)
		moved = c.listMovedResources(t)
		installExecutable(t, labtest.GetExecutable(t), c.executablePath)
		c.upgradeNodes(t, func(node lab.Process) bool { return node.Site == lab.North || node.Role == lab.RoleControl })
		require.Equal(t, moved, c.listMovedResources(t))

		t.Log("sites of different versions hand over in both directions:", moved)
		c.rollBackBatches(t, batches)
		c.moveBatches(t)
	})

	t.Log("a restart keeps the primaries at ridge and their sessions")
	c.runUnderLoad(t, func() { c.upgradeAgentsInPlace(t, lab.Ridge) })

	c.runUnderLoad(t, func() {
		c.upgradeNodes(t, func(node lab.Process) bool { return node.Site == lab.Ridge && node.Role == lab.RoleProxy })
		require.Equal(t, moved, c.listMovedResources(t))

		t.Log("the upgraded cluster rolls back, moves and rolls back")
		c.rollBackBatches(t, batches)
		c.moveBatches(t)
		c.rollBackBatches(t, batches)
	})
	require.Equal(t, seedingCount, c.countCopies(t), "no replica is copied again")
}
