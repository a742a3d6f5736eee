package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestASealFlushesARecordThatNoCommitFollows(t *testing.T) {
	t.Parallel()
	archive := labtest.CreateSharedDirectory(t)
	l := startLabWithInventory(t, func(inv *inventory.Inventory) {
		for index, resource := range inv.Resources {
			if resource.Name == database {
				// With this archive_mode the seal does not switch the segment, which would flush the log.
				resource.Settings["archive_mode"], resource.Settings["wal_writer_delay"] = "always", "1ms"
				resource.Settings["archive_command"] = fmt.Sprintf("cp %%p %[1]s/.$$ && mv %[1]s/.$$ %[1]s/%%f", archive)
				resource.Settings["restore_command"] = fmt.Sprintf("cp %s/%%f %%p", archive)
				inv.Resources[index].AllowedDirectClients = []inventory.DirectClient{{User: "postgres"}}
			}
		}
	})
	for _, site := range []domain.Site{lab.Ridge, lab.North} {
		writer := labtest.ConnectPostgres(t, l.WaitForPrimary(t, database).SocketURL)
		executeSQL(t, writer, "SET synchronous_commit = off")
		ended := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), `DO $$BEGIN LOOP
				PERFORM pg_logical_emit_message(true, 'test', ''); COMMIT; PERFORM pg_logical_emit_message(false, 'test', ''), pg_sleep(0.002);
				END LOOP; END$$`)
			ended <- err
		}()
		handOverDatabase(t, l, site).RequireExitCode(t, exitDone)
		require.Error(t, <-ended)
		l.RequireHealthy(t)
	}
}
