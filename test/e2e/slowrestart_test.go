package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

// createBinDirectory returns links to PostgreSQL's programs. After delayStart, the server takes 4 s longer to start.
func createBinDirectory(t *testing.T) (directory string, delayStart func()) {
	directory = labtest.CreateSharedDirectory(t)
	original, err := toolchain.FindPostgres()
	require.NoError(t, err)
	programs, err := os.ReadDir(original)
	require.NoError(t, err)
	for _, program := range programs {
		require.NoError(t, os.Symlink(filepath.Join(original, program.Name()), filepath.Join(directory, program.Name())))
	}
	wrapperPath := filepath.Join(directory, "wrapper")
	require.NoError(t, os.WriteFile(wrapperPath, fmt.Appendf(nil, "#!/bin/sh\ntest \"$1\" = -D && sleep 4\nexec %q \"$@\"\n", filepath.Join(original, "postgres")), 0o755))
	return directory, func() { require.NoError(t, os.Rename(wrapperPath, filepath.Join(directory, "postgres"))) }
}

func TestAnAbortAfterASealByShutdownStaysWithinTheStallLimitOnASlowHost(t *testing.T) {
	t.Parallel()
	binDirectory, delayStart := createBinDirectory(t)
	l := startLabWithInventory(t, func(inv *inventory.Inventory) {
		for index := range inv.Agents {
			inv.Agents[index].PostgresBinDirectory = binDirectory
		}
	})
	primary, client := l.WaitForPrimary(t, database), labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	// No standby replays the sealed log, so the evacuation is aborted.
	for _, server := range listServers(t, l, lab.North) {
		if !server.Primary {
			pid := suspendReplay(t, server)
			defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
		}
	}
	results := make(chan labtest.Result, 1)
	go func() { results <- l.RunCommand(t, "evacuate", primary.Agent) }()
	// The seal creates this file. The checks before it need the real executable.
	labtest.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(primary.DataDirectory, "standby.signal"))
		return err
	})
	delayStart()
	startedAt := time.Now()
	_, err := client.Exec(t.Context(), insertSQL, 1)
	require.NoError(t, err)
	require.Less(t, time.Since(startedAt), stallLimit)
	require.Contains(t, (<-results).Stdout, "the primary has reopened")
}
