package slots

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

func TestAStandbyWithoutACopyTakesAnOfferAndDeliversEveryChange(t *testing.T) {
	c := startCluster(t)
	c.primary.runSQL("INSERT INTO payments VALUES (1)")
	c.runRound()
	logEnd := c.waitForReplay()
	missingNames, err := c.standby.ListMissingNames(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"decoder"}, missingNames)

	offers, err := c.primary.ReadOffers([]string{"other"})
	require.NoError(t, err)
	require.Len(t, offers, 1)
	offer := offers[0]
	require.Equal(t, c.primary.runSQL("SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = 'decoder'"), []string{offer.Confirmed.LSN.String()})
	require.True(t, IsOfferInLog(offer, logEnd, nil))
	earlier := domain.Position{Timeline: 1, LSN: offer.Confirmed.LSN - 8}
	require.False(t, IsOfferInLog(offer, earlier, nil), "the slot is ahead of the log")
	require.False(t, IsOfferInLog(offer, domain.Position{Timeline: 2, LSN: logEnd.LSN}, pgdata.History{earlier}), "the slot is confirmed after the fork")

	stopped := c.standby.postgres
	require.NoError(t, syscall.Kill(stopped.PID, syscall.SIGINT))
	require.Eventually(t, func() bool { return pgdata.ReadPIDFile(stopped.GetDataDirectory()).PID == 0 }, testTimeout, pollInterval)
	require.ErrorContains(t, c.standby.InstallOffer(t.Context(), offer, 1, Host{}), "expected at least 2")
	require.NoError(t, c.standby.InstallOffer(t.Context(), offer, 2, Host{DownloadSegment: func(_ context.Context, name string, _ domain.LSN) ([]byte, error) {
		return os.ReadFile(filepath.Join(c.primary.DataDirectory, "pg_wal", name))
	}}))
	c.standby.attachServer(stopped.StartCopy(t, func(dataDirectory string) {
		require.NoError(t, toolchain.CopyDirectory(t.Context(), stopped.GetDataDirectory(), dataDirectory))
	}, settings...))
	c.promoteStandby()
	require.Equal(t, []string{"table public.payments: INSERT: id[integer]:1"}, c.standby.consumeInserts())
}

func TestARebuildEndsTheReinstallDelay(t *testing.T) {
	c := startCluster(t)
	c.standby.installedAt = map[string]time.Time{"decoder": time.Now()}
	require.ErrorContains(t, c.replicator.RunRound(t.Context()), "the last copy was unusable")
	c.standby.ForgetInstallations()
	c.installCopy()
}
