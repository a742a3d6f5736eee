package control_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func requireLog(t require.TestingT, path, expected string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestRollbackKillsARunningHookAndUndoesIt(t *testing.T) {
	logPath := writeFile(t, t.TempDir(), "log", "")
	c := startCluster(t, 1, inventory.Hook{
		Name: "scale-down", Stage: "after_100",
		Run:  inventory.Action{Command: []string{"sh", "-c", `echo started >> "$0"; sleep 50; echo scaled >> "$0"`, logPath}},
		Undo: &inventory.Action{Command: []string{"sh", "-c", `echo undone >> "$0"`, logPath}},
	})
	operator := c.newClient(bothSites...)
	requireAdvanceOutcome := c.startCommand(t.Context(), operator, buildAdvance(100))
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireLog(t, logPath, "started\n") }, waitTimeout, pollInterval)
	require.Empty(t, c.requireOutcome(api.CommandDone, operator, rollbackShop).Warnings)
	requireLog(t, logPath, "started\nundone\n")
	requireAdvanceOutcome(api.CommandAborted)
}

func TestControlMoveLetsARunningUndoFinish(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	logPath := writeFile(t, directory, "log", "")
	c := startCluster(t, 1, inventory.Hook{
		Name: "scale-down", Stage: "after_5", Timeout: time.Hour, Run: inventory.Action{Command: []string{"true"}},
		Undo: &inventory.Action{Command: []string{"sh", "-c", `until [ -e "$0.moved" ]; do sleep 0.1; done; echo undone >> "$0"`, logPath}},
	})
	for _, command := range []api.Command{buildAdvance(5), rollbackShop, {Kind: api.CommandMoveControl, Site: ridge}} {
		c.requireOutcome(api.CommandDone, c.newClient(bothSites...), command)
	}
	writeFile(t, directory, "log.moved", "")
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireLog(t, logPath, "undone\n") }, waitTimeout, pollInterval)
}
