package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestAFailoverToAReplacedHostKeepsAnIdleSlotAndNotADroppedOne(t *testing.T) {
	t.Parallel()
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) { resource.Settings["wal_level"] = "logical" })
	primary, client := l.WaitForPrimary(t, database), labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	direct := labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, "ALTER ROLE "+queryValue[string](t, client, "SELECT current_user::text")+" REPLICATION")
	executeSQL(t, client, createTableSQL)
	executeSQL(t, client, "SELECT pg_create_logical_replication_slot(name, 'test_decoding') FROM unnest('{idle, dropped}'::name[]) AS name")
	for id := range 2 {
		executeSQL(t, client, insertSQL, id)
		executeSQL(t, direct, "SELECT pg_switch_wal(); CHECKPOINT")
	}
	for _, standby := range l.MustGetStatus(t).Processes {
		if standby.Resource == database && standby.Site == lab.North && standby.Agent != primary.Agent {
			runLabCommand(t, l, "wipe", standby.Name)
			l.RequireHealthy(t)
			waitForStatement(t, standby.DirectURL, "DO $$ BEGIN ASSERT (SELECT count(plugin) FROM pg_replication_slots) = 2; END $$")
		}
	}
	l.RequireHealthy(t)

	executeSQL(t, client, "SELECT pg_drop_replication_slot('dropped')")
	require.NoError(t, l.KillProcess(t.Context(), primary.Agent))
	waitForSuccessor(t, l, primary.Agent)
	client = connectToPrimary(t, l, lab.North)
	require.Equal(t, "idle", queryValue[string](t, client, "SELECT string_agg(slot_name, ',') FROM pg_replication_slots WHERE plugin IS NOT NULL"))
	require.Equal(t, 2, queryValue[int](t, client, "SELECT count(*) FROM pg_logical_slot_get_changes('idle', NULL, NULL) WHERE data LIKE '%INSERT%'"))
}
