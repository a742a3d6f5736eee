package slots

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

func TestAStandbyWithoutACopyTakesAnOfferAndDeliversEveryChange(t *testing.T) {
	c := startCluster(t)
	c.primary.runSQL("INSERT INTO payments VALUES (1)")
	c.runRound()
	logEnd := c.waitForReplay()
	missingNames, err := c.standby.ReadMissingIncarnations(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"decoder"}, slices.Collect(maps.Keys(missingNames)))

	offers, err := c.primary.ReadOffers([]string{"other"})
	require.NoError(t, err)
	require.Len(t, offers, 1)
	offer := offers[0]
	require.Equal(t, c.primary.runSQL("SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = 'decoder'"), []string{offer.Confirmed.LSN.String()})
	require.True(t, IsOfferInLog(offer, logEnd, nil))
	earlier := domain.Position{Timeline: 1, LSN: offer.Confirmed.LSN - 8}
	require.False(t, IsOfferInLog(offer, earlier, nil), "the slot is ahead of the log")
	require.False(t, IsOfferInLog(offer, domain.Position{Timeline: 2, LSN: logEnd.LSN}, pgdata.History{earlier}), "the slot is confirmed after the fork")

	c.promoteWithOffer(offer, func(_ context.Context, name string, _ domain.LSN) ([]byte, error) {
		return os.ReadFile(filepath.Join(c.primary.DataDirectory, "pg_wal", name))
	})
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:1"}, c.standby.consumeInserts())
}

func (c *cluster) promoteWithOffer(offer api.SlotOffer, downloadSegment func(context.Context, string, domain.LSN) ([]byte, error)) {
	t, stopped := c.t, c.standby.postgres
	require.NoError(t, syscall.Kill(stopped.PID, syscall.SIGINT))
	require.Eventually(t, func() bool { return pgdata.ReadPIDFile(stopped.GetDataDirectory()).PID == 0 }, testTimeout, pollInterval)
	require.ErrorContains(t, c.standby.InstallOffer(t.Context(), offer, 1, Host{}), "expected at least 2")
	require.NoError(t, c.standby.InstallOffer(t.Context(), offer, 2, Host{DownloadSegment: downloadSegment}))
	c.standby.attachServer(stopped.StartCopy(t, func(dataDirectory string) {
		require.NoError(t, toolchain.CopyDirectory(t.Context(), stopped.GetDataDirectory(), dataDirectory))
	}, settings...))
	c.promoteStandby()
}

// formerPrimary is a cluster after a failover. Its standby is the former primary, which reports the slot and applies no order.
type formerPrimary struct {
	*cluster
	lastOrder api.SlotOrder
}

func (f *formerPrimary) BroadcastOrder(_ context.Context, order api.SlotOrder) map[string]*api.SlotReport {
	f.lastOrder = order
	return map[string]*api.SlotReport{"standby": {Names: []string{"decoder"}}}
}

func (c *cluster) swapRoles() *formerPrimary {
	swapped := &formerPrimary{cluster: &cluster{t: c.t, primary: c.standby, standby: c.primary}}
	swapped.replicator = &Replicator{Server: swapped.primary.Server, Standbys: swapped}
	return swapped
}

func TestASlotWhoseWALComesAfterThePromotionDeliversEveryChange(t *testing.T) {
	c := startCluster(t, "wal_keep_size=0")
	c.runRound()
	c.primary.runSQL("INSERT INTO payments VALUES (1)", "SELECT pg_switch_wal()", "INSERT INTO payments VALUES (2)", "SELECT pg_switch_wal()", "CHECKPOINT")
	c.waitForReplay()
	c.standby.runSQL("CHECKPOINT")
	offers, err := c.primary.ReadOffers(nil)
	require.NoError(t, err)
	c.promoteWithOffer(offers[0], func(context.Context, string, domain.LSN) ([]byte, error) { return nil, context.DeadlineExceeded })
	_, err = c.standby.Pool.Exec(t.Context(), "SELECT pg_logical_slot_get_changes('decoder', NULL, NULL)")
	require.ErrorContains(t, err, codeUndefinedFile)

	swapped := c.swapRoles()
	require.ErrorContains(t, swapped.replicator.RunRound(t.Context()), "is fetching the WAL")
	swapped.runRound()
	// The server may run as another user than the test.
	require.NoError(t, c.standby.postgres.GetAccount().GrantOwnership(filepath.Join(c.standby.DataDirectory, "pg_wal")))
	c.standby.runSQL("CHECKPOINT")
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:1", "table public.payments: INSERT: id[integer]:2"}, c.standby.consumeInserts())
}

func TestAConsumerCannotCreateASlotThatAPromotionHasLost(t *testing.T) {
	c := startCluster(t)
	c.runRound()
	c.promoteStandby()
	swapped := c.swapRoles()
	swapped.runRound()
	require.Equal(t, []string{"decoder"}, swapped.lastOrder.LostNames)
	const originsSQL = "SELECT roname FROM pg_replication_origin"
	require.Len(t, swapped.primary.runSQL(originsSQL), 1, "the next primary would have no placeholder")
	_, err := swapped.primary.Pool.Exec(t.Context(), createSlotSQL)
	require.ErrorContains(t, err, "already exists")
	offers, err := swapped.primary.ReadOffers(nil)
	require.NoError(t, err)
	require.Empty(t, offers)

	swapped.primary.runSQL("SELECT pg_drop_replication_slot('decoder')")
	require.NoError(t, swapped.primary.SaveDrops(t.Context(), swapped))
	require.Empty(t, swapped.primary.runSQL(originsSQL))
	swapped.primary.runSQL(createSlotSQL)
}

func TestAConsumerCannotCreateAnInvalidatedSlotAfterAPromotion(t *testing.T) {
	t.Parallel()
	for name, hasCopy := range map[string]bool{"copied": true, "never recorded": false} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSettings(t, []string{"wal_keep_size=0", "max_slot_wal_keep_size=16MB"}, nil)
			if hasCopy {
				c.installCopy()
			}
			require.Eventually(t, func() bool {
				c.primary.runSQL("SELECT pg_logical_emit_message(true, '', '')::text", "SELECT pg_switch_wal()::text")
				c.waitForReplay()
				return slices.Equal(c.primary.runSQL("CHECKPOINT", "SELECT wal_status FROM pg_replication_slots WHERE slot_name = 'decoder'"), []string{"lost"})
			}, testTimeout, pollInterval)
			c.runRound()
			c.promoteStandby()
			_, err := c.standby.Pool.Exec(t.Context(), createSlotSQL)
			require.ErrorContains(t, err, "already exists")
		})
	}
}

func TestAStandbyKeepsNeitherAPlaceholderNorACopyOfALostSlotAndStillMissesIt(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	for range 2 {
		_, err := c.SendOrder(t.Context(), "standby", api.SlotOrder{Position: c.GetSavedPosition(), LostNames: []string{"decoder"}})
		require.NoError(t, err)
		require.Empty(t, c.standby.runSQL("SELECT slot_name FROM pg_replication_slots"))
		require.NoError(t, c.standby.CreatePlaceholders(t.Context()))
		require.Equal(t, []string{"physical"}, c.standby.runSQL("SELECT slot_type FROM pg_replication_slots"))
	}
}

func TestARebuildEndsTheReinstallDelay(t *testing.T) {
	c := startCluster(t)
	c.standby.installedAt = map[string]time.Time{"decoder": time.Now()}
	require.ErrorContains(t, c.replicator.RunRound(t.Context()), "the last copy was unusable")
	c.standby.ForgetInstallations()
	c.installCopy()
}

func TestAFormerPrimaryDropsTheLogicalSlotsThatItHasNeverReplicated(t *testing.T) {
	c := startCluster(t)
	c.runRound()
	c.primary.runSQL("SELECT pg_create_logical_replication_slot('late', 'test_decoding')", "SELECT pg_create_physical_replication_slot('backup')")
	require.NoError(t, c.primary.AbandonUnmarkedSlots())
	offers, err := c.primary.ReadOffers([]string{"decoder"})
	require.NoError(t, err)
	require.Empty(t, offers)
	require.NoError(t, c.primary.DropUnrecordedSlots(t.Context()))
	require.ElementsMatch(t, []string{"backup", "decoder", HorizonSlotName}, c.primary.runSQL("SELECT slot_name FROM pg_replication_slots"))
}

func TestAPromotionReplacesTheCopyOfAnEarlierSlotOfThatName(t *testing.T) {
	c := startCluster(t)
	c.installCopy()
	c.isUnreachable = true
	c.primary.runSQL("INSERT INTO payments VALUES (1)", "SELECT pg_drop_replication_slot('decoder')", createSlotSQL, "INSERT INTO payments VALUES (2)")
	c.runRound()
	c.primary.runSQL("INSERT INTO payments VALUES (3)")
	c.waitForReplay()
	offers, err := c.primary.ReadOffers(nil)
	require.NoError(t, err)
	missing, err := c.standby.ReadMissingIncarnations(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]string{"decoder": offers[0].Files.Incarnation}, missing)
	c.promoteWithOffer(offers[0], nil)
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:2", "table public.payments: INSERT: id[integer]:3"}, c.standby.consumeInserts())
}
