package attached

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const exitDeclined = 3

func (f *fixture) startAttachedClients() (consumers, *applications) {
	consumers, poolerURL, applications := f.startConsumers(), f.startPooler(), f.newApplications()
	applications.startJobQueue()
	applications.startLoop("a pooled payment", 10*time.Millisecond, func() error { return applications.insertPayment(poolerURL, "") })
	applications.startLoop("a long transaction", time.Second, func() error { return applications.insertPayment(f.url, "SELECT pg_sleep(2)") })
	applications.startLoop("a schema change", 500*time.Millisecond, applications.changeCatalogs)
	applications.startLoop("pg_dump", 3*time.Second, applications.dumpDatabase)
	applications.startLockHolder()
	applications.startReader(lab.Ridge)
	return consumers, applications
}

func TestAttachedClientsFollowTheWholeMigration(t *testing.T) {
	labtest.RequireTool(t, "pgbouncer")
	labtest.RequireTool(t, "node-drivers")
	t.Parallel()
	f := startFixture(t)
	consumers, applications := f.startAttachedClients()
	f.executeSQL(f.url, createArchiveSQL)
	f.waitForReadReplica(lab.Ridge)
	finishDump := f.startDump(f.readOnlyURLs[lab.Ridge])
	runStep := func(name string, step func()) {
		t.Log(time.Now().Format(time.StampMilli), name)
		step()
		applications.waitForProgress()
		consumers.waitForAllPayments()
	}

	runStep("cutover", func() { f.handOver(lab.Ridge) })
	consumers.waitForCopies()
	runStep("killed primary", func() { applications.tolerateFailures(f.killPrimary) })
	runStep("rollback", func() { f.handOver(lab.North) })
	consumers.waitForCopies()
	finishDump()
	runStep("second cutover", func() { f.lab.MustRunCommand(t, "migrate", "--skip-analysis") })
	f.lab.RequireHealthy(t)
	runStep("finalize", func() { f.lab.MustRunCommand(t, "finalize", "--yes") })
	f.waitForReadReplica(lab.Ridge)
	applications.isDetaching.Store(true)
	for _, url := range []string{f.readOnlyURLs[lab.Ridge], f.url} {
		runStep("detach during a dump", func() {
			defer f.startDump(url)()
			result := f.lab.RunCommand(t, "detach", database, "--transaction-timeout", "1s").RequireExitCode(t, exitDeclined)
			require.Contains(t, result.Stderr, `application "pg_dump"`)
		})
	}
	runStep("detach", func() { f.lab.MustRunCommand(t, "detach", database) })
	_, err := queryColumn[any](t.Context(), f.readOnlyURLs[lab.Ridge], "INSERT INTO payments VALUES (1)")
	require.ErrorContains(t, err, "SQLSTATE 25006")
	originNames, err := queryColumn[string](t.Context(), f.url, "SELECT roname FROM pg_replication_origin")
	require.NoError(t, err)
	require.Empty(t, originNames)

	applications.stopAll()
	consumers.waitForAllPayments()
	stored, err := queryColumn[int64](t.Context(), f.url, listPaymentsSQL)
	require.NoError(t, err)
	require.Empty(t, subtractIDs(applications.acknowledgedIDs, stored))
	f.waitForRows(f.url, listSlotsSQL, "decoder", "subscriber")
	decoded := consumers.readDecodedIDs()
	t.Logf("%d payments, of which pg_recvlogical has received %d again", len(stored), len(decoded)-len(slices.Compact(decoded)))
}
