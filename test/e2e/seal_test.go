package e2e

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
)

func TestOldPrimaryFollowsWithoutAShutdownARewindOrACopy(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	oldPrimary := l.WaitForPrimary(t, database)
	earlierLog, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	const handoffCount = 6
	for index := range handoffCount {
		site := []domain.Site{lab.Ridge, lab.North}[index%2]
		runWhileWriting(t, l.GetURL(database, lab.North), func() { handOverDatabase(t, l, site).RequireExitCode(t, exitDone) })
		l.RequireHealthy(t)
	}
	log, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	log = log[len(earlierLog):]
	require.NotContains(t, string(log), "rewinding the replica")
	require.NotContains(t, string(log), "starting a copy")
	require.Less(t, strings.Count(string(log), "sealing by a shutdown"), handoffCount/2)
	histories, err := filepath.Glob(filepath.Join(oldPrimary.DataDirectory, "pg_wal", "*.history"))
	require.NoError(t, err)
	history, err := os.ReadFile(slices.Max(histories))
	require.NoError(t, err)
	require.Greater(t, strings.Count(string(history), "000000\t"), 0, "forks at a segment boundary in:\n%s", history)
}

func TestWritersThatReconnectAtOnceDoNotForceASealByShutdown(t *testing.T) {
	t.Parallel()
	l := startLabWithInventory(t, func(inv *inventory.Inventory) {
		resource := &inv.Resources[slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Name == database })]
		// Without a segment switch, nothing interrupts the direct client's records at the seal.
		maps.Copy(resource.Settings, map[string]string{"archive_mode": "always", "archive_command": "true", "wal_keep_size": "1GB"})
		resource.AllowedDirectClients = append(resource.AllowedDirectClients, inventory.DirectClient{User: "postgres"})
	})
	oldPrimary := l.WaitForPrimary(t, database)
	ctx, stopWriter := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriter()
	writer.Go(func() {
		const loop = "DO $$ BEGIN SET synchronous_commit = local; LOOP PERFORM pg_logical_emit_message(true, 'test', ''); COMMIT; END LOOP; END $$"
		for ctx.Err() == nil {
			if connection, err := pgx.Connect(ctx, oldPrimary.DirectURL); err == nil {
				_, _ = connection.Exec(ctx, loop)
				_ = connection.Close(ctx)
			}
		}
	})
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	stopWriter()
	l.RequireHealthy(t)
	log, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	require.NotContains(t, string(log), "sealing by a shutdown")
}
