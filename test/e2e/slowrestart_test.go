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
	"siteshift.example/siteshift/test/mutant"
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

// The overlay imitates a kernel without CONFIG_PROC_CHILDREN, the only host on which a seal is a shutdown.
func TestASealByShutdownLosesNoWriteInAnAbortOrAHandoff(t *testing.T) {
	t.Parallel()
	overlay := mutant.WriteOverlay(t, mutant.Edit{File: "internal/agent/engine/pause.go", Old: `/children"`, New: `/missing"`})
	l := startLabWithOptions(t, lab.Options{Size: lab.SizeMinimal, Executable: labtest.BuildWithOverlay(t, overlay)})
	primary, url := l.WaitForPrimary(t, database), l.GetURL(database, lab.North)
	executeSQL(t, labtest.ConnectPostgres(t, url), insertSQL, 1)
	var suspendedPIDs []int
	for _, server := range listServers(t, l, lab.North) {
		if !server.Primary {
			suspendedPIDs = append(suspendedPIDs, suspendReplay(t, server))
		}
	}
	require.Contains(t, l.RunCommand(t, "evacuate", primary.Agent).Stdout, "the primary has reopened")
	for _, pid := range suspendedPIDs {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
	l.RequireHealthy(t)
	executeSQL(t, labtest.ConnectPostgres(t, url), insertSQL, 2)
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	require.Equal(t, []int{1, 2}, listEntries(t, labtest.ConnectPostgres(t, url)))
	l.RequireHealthy(t)
	log, err := os.ReadFile(primary.Log)
	require.NoError(t, err)
	require.Contains(t, string(log), `msg="sealing by a shutdown" resource=`+database)
}
