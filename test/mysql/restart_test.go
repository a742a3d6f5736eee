package mysql_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func (f *fixture) testAgentRestart(t *testing.T) {
	f.RequireHealthy(t)
	load := labtest.NewCheckedLoad(t)
	startWriter(load, "restart", f.openPool(t))
	load.WaitForSuccesses(t, "restart")
	agent := f.WaitForPrimary(t, lab.MySQLDatabase).Agent
	f.stopProcess(t, agent, syscall.SIGUSR2)
	require.NoError(t, f.StartProcess(t.Context(), agent))
	f.requireStored(t, load, "restart")
	// A saturated host can start the agent so late that its peers fail over.
	t.Logf("the primary is on %s after the restart of %s; failures: %v", f.WaitForPrimary(t, lab.MySQLDatabase).Agent, agent, load.GetFailures("restart"))
}
