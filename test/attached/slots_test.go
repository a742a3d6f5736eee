package attached

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const dropCopiesSQL = "SELECT pg_drop_replication_slot(slot_name)::text FROM pg_replication_slots WHERE slot_type = 'logical' AND pg_is_in_recovery()"

func TestSlotsFollowThePrimaryWithinASite(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	consumers := f.startConsumers()
	consumers.waitForCopies()

	t.Log("an evacuation")
	f.executeSQL(f.url, "INSERT INTO payments VALUES (1)")
	f.lab.MustRunCommand(t, "evacuate", f.lab.WaitForPrimary(t, database).Agent)
	f.executeSQL(f.url, "INSERT INTO payments SELECT generate_series(1000, 101000)")
	consumers.waitForAllPayments()
	consumers.waitForCopies()

	t.Log("a commit is withheld while only the primary has it, although the read replica could acknowledge it")
	primary := f.lab.WaitForPrimary(t, database)
	direct := labtest.ConnectPostgres(t, primary.SocketURL)
	signalStandbys := func(signal func(context.Context, string) error) {
		for _, server := range f.listServers(lab.North) {
			if server.Name != primary.Name {
				require.NoError(t, signal(t.Context(), server.Name))
			}
		}
	}
	f.executeSQL(f.url, createArchiveSQL)
	f.waitForReadReplica(lab.North)
	signalStandbys(f.lab.PauseProcess)
	_, err := direct.Exec(t.Context(), "SET synchronous_commit = local; INSERT INTO payments VALUES (-1)")
	require.NoError(t, err)
	require.Never(t, func() bool {
		unsaved, _ := queryColumn[int64](t.Context(), consumers.subscriberURL, "SELECT id FROM payments WHERE id < 0")
		replayed, _ := queryColumn[int64](t.Context(), f.readOnlyURLs[lab.North], "SELECT id FROM payments WHERE id < 0")
		return len(unsaved)+len(replayed) > 0
	}, 500*time.Millisecond, 20*time.Millisecond)
	require.Positive(t, consumers.readDecodedIDs()[0])
	signalStandbys(f.lab.ResumeProcess)
	require.NoError(t, direct.Close(t.Context()))
	consumers.waitForAllPayments()

	t.Log("a failover to a replica that has lost its copies, as in a rewind")
	consumers.waitForCopies()
	primary = f.lab.WaitForPrimary(t, database)
	standbys := slices.DeleteFunc(f.listServers(lab.North), func(server lab.Process) bool { return server.Name == primary.Name })
	require.NoError(t, f.lab.PauseProcess(t.Context(), primary.Agent))
	for _, standby := range standbys {
		// A slot is in use until the last order has advanced it.
		labtest.WaitUntil(t, func() error {
			_, err := queryColumn[string](t.Context(), standby.SocketURL, dropCopiesSQL)
			return err
		})
	}
	labtest.WaitUntil(t, func() error {
		_, err := queryColumn[any](t.Context(), f.url, "INSERT INTO payments VALUES (2) ON CONFLICT DO NOTHING")
		return err
	})
	require.NoError(t, f.lab.ResumeProcess(t.Context(), primary.Agent))
	consumers.waitForAllPayments()
	consumers.waitForCopies()

	t.Log("the copies of a dropped slot are dropped")
	f.executeSQL(consumers.subscriberURL, "DROP SUBSCRIPTION subscriber")
	for _, server := range f.listServers(lab.North, lab.Ridge) {
		f.waitForRows(server.DirectURL, listSlotsSQL, "decoder", "siteshift_catalog_horizon", "siteshift_wal_retention")
	}
}
