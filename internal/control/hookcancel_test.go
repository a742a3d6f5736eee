package control_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func TestRollbackKillsARunningHookAndUndoesIt(t *testing.T) {
	logPath := writeFile(t, t.TempDir(), "log", "")
	c := startCluster(t, 1, inventory.Hook{
		Name: "scale-down", Stage: "after_100",
		Run:  inventory.Action{Command: []string{"sh", "-c", `echo started >> "$0"; sleep 50; echo scaled >> "$0"`, logPath}},
		Undo: &inventory.Action{Command: []string{"sh", "-c", `echo undone >> "$0"`, logPath}},
	})
	requireLog := func(t require.TestingT, expected string) {
		content, err := os.ReadFile(logPath)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	operator := c.newClient(bothSites...)
	requireAdvanceOutcome := c.startCommand(t.Context(), operator, buildAdvance(100))
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireLog(t, "started\n") }, waitTimeout, pollInterval)
	require.Empty(t, c.requireOutcome(api.CommandDone, operator, rollbackShop).Warnings)
	requireLog(t, "started\nundone\n")
	requireAdvanceOutcome(api.CommandAborted)
}
