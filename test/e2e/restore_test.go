package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestRestoreOfBothStoresKeepsALaterRollback(t *testing.T) {
	t.Parallel()
	l, directory := startLabWithTable(t), labtest.CreateSharedDirectory(t)
	l.MustRunCommand(t, "batch", "advance", "orders", "--to", "20", "--skip-analysis")
	for _, site := range []string{string(lab.North), string(lab.Ridge)} {
		l.MustRunCommand(t, "control", "backup", "--site", site, "--output", filepath.Join(directory, site))
		require.NoError(t, os.Chmod(filepath.Join(directory, site), 0o644))
	}
	l.MustRunCommand(t, "batch", "rollback", "orders", "--to", "5")
	controls := slices.DeleteFunc(l.MustGetStatus(t).Processes, func(process lab.Process) bool { return process.Role != lab.RoleControl })
	for _, control := range controls {
		require.NoError(t, l.KillProcess(t.Context(), control.Name))
	}
	for _, control := range controls {
		restore := exec.CommandContext(t.Context(), labtest.GetExecutable(t),
			"control", "restore", filepath.Join(directory, string(control.Site)), "--inventory", l.GetInventoryPath(), "--name", control.Name)
		restore.Stderr = t.Output()
		require.NoError(t, l.RunAsMember(restore))
	}
	for _, control := range controls {
		require.NoError(t, l.StartProcess(t.Context(), control.Name))
	}
	// Only a verified home site accepts this command.
	labtest.WaitUntil(t, func() error {
		if result := l.RunCommand(t, "migrate", "resume"); result.ExitCode != exitDone {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
	waitForStatus(t, l, func(status api.Status) bool { return len(status.Batches) == 1 && status.Batches[0].Weight == 5 })
	declined := l.RunCommand(t, "batch", "advance", "orders", "--skip-analysis").RequireExitCode(t, exitDeclined)
	require.Contains(t, declined.Stderr, "siteshift control confirm orders=5")
	require.NotContains(t, l.RunCommand(t, "control", "confirm", "orders=5").RequireExitCode(t, exitDone).Stderr, "not acknowledged")
	l.MustRunCommand(t, "batch", "advance", "orders", "--skip-analysis")
}
