package adoption

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

// testARestartedAgentKeepsItsStandbys uses the lab's own resources, whose servers the agents have started.
func testARestartedAgentKeepsItsStandbys(t *testing.T, l *labtest.Lab) {
	const agent = "ridge-agent-2"
	listServerPIDs := func() map[string]int {
		l.RequireHealthy(t)
		pids := map[string]int{}
		for _, process := range l.MustGetStatus(t).Processes {
			if process.Agent == agent {
				pids[process.Name] = process.PID
			}
		}
		return pids
	}
	expected := listServerPIDs()
	for _, signal := range []syscall.Signal{syscall.SIGUSR2, syscall.SIGKILL} {
		require.NoError(t, syscall.Kill(l.GetProcess(t, agent).PID, signal))
		labtest.WaitUntil(t, func() error {
			if pid := l.GetProcess(t, agent).PID; pid != 0 {
				return fmt.Errorf("process %d is still running", pid)
			}
			return nil
		})
		require.NoError(t, l.StartProcess(t.Context(), agent))
		require.Equal(t, expected, listServerPIDs(), "after %s", signal)
	}

	// A standby that hangs is replaced.
	const standby = "ridge-orders-db-2"
	require.NoError(t, errors.Join(l.KillProcess(t.Context(), agent), l.PauseProcess(t.Context(), standby), l.StartProcess(t.Context(), agent)))
	require.NotEqual(t, expected[standby], listServerPIDs()[standby])
}
