package compat

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const pollInterval = 10 * time.Millisecond

// startSuccessor starts a second process of the proxy called name, and waits until it is serving.
func startSuccessor(t *testing.T, cluster *labtest.Lab, name string) int {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "proxy.log"))
	require.NoError(t, err)
	defer logFile.Close()
	successor := exec.Command(labtest.GetExecutable(t), "serve", "proxy", "--inventory", cluster.GetInventoryPath(), "--name", name)
	successor.Dir, successor.Stderr = "/", logFile
	cluster.GetAccount().PrepareCommand(successor)
	require.NoError(t, successor.Start())
	t.Cleanup(func() {
		_ = successor.Process.Kill()
		_ = successor.Wait()
	})
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(logFile.Name())
		return strings.Contains(string(output), "proxy is serving")
	}, labtest.Timeout, pollInterval)
	return successor.Process.Pid
}

func TestConnectionsSurviveARollingRestartOfTheProxyAndEveryAgent(t *testing.T) {
	cluster := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	idle, busy := labtest.ConnectPostgres(t, cluster.GetURL(databaseName, north)), labtest.ConnectPostgres(t, cluster.GetURL(databaseName, north))
	_, err := idle.Exec(t.Context(), "SET application_name = 'kept'; CREATE TABLE restarts (id bigint)")
	require.NoError(t, err)

	var insertCount atomic.Int64
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	stopWriter := func() {
		isStopped.Store(true)
		writer.Wait()
	}
	defer stopWriter()
	writer.Go(func() {
		for !isStopped.Load() {
			if _, err := busy.Exec(t.Context(), "INSERT INTO restarts VALUES ($1)", insertCount.Load()); err != nil {
				t.Error(err)
				return
			}
			insertCount.Add(1)
		}
	})
	requireProgress := func() {
		waitForProgress(t, func() int64 {
			require.False(t, t.Failed(), "the writer failed")
			return insertCount.Load()
		})
	}

	pid := cluster.GetProcess(t, "north-proxy-1").PID
	for range 2 {
		successorPID := startSuccessor(t, cluster, "north-proxy-1")
		require.NoError(t, syscall.Kill(pid, syscall.SIGTERM))
		require.Eventually(t, func() bool {
			// The command line is empty once the process has exited, even before it is reaped.
			commandLine, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline")
			return len(commandLine) == 0
		}, labtest.Timeout, pollInterval)
		requireProgress()
		pid = successorPID
	}
	for _, agent := range []string{"north-agent-1", "north-agent-2", "north-agent-3"} {
		require.NoError(t, cluster.StopProcess(t.Context(), agent))
		requireProgress()
		require.NoError(t, cluster.StartProcess(t.Context(), agent))
		cluster.RequireHealthy(t)
	}
	stopWriter()

	var applicationName string
	var rowCount, distinctCount int64
	require.NoError(t, idle.QueryRow(t.Context(), "SELECT current_setting('application_name'), count(*), count(DISTINCT id) FROM restarts").Scan(&applicationName, &rowCount, &distinctCount))
	require.Equal(t, []any{"kept", insertCount.Load(), insertCount.Load()}, []any{applicationName, rowCount, distinctCount})
}
