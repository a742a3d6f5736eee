package attached

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const countBlockedReplaySQL = "SELECT count(*)::text FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup' AND wait_event_type = 'Lock'"

// blockReplay returns once the replay of site's read replica has queued for a lock on payments.
func (f *fixture) blockReplay(site domain.Site) {
	f.executeSQL(f.url, "BEGIN; LOCK TABLE payments; INSERT INTO payments VALUES (txid_current()); COMMIT")
	for _, process := range f.lab.MustGetStatus(f).Processes {
		if process.Resource == database && process.Agent == getReadReplicaAgent(site) {
			f.waitForRows(process.DirectURL, countBlockedReplaySQL, "1")
			return
		}
	}
	f.Fatalf("site %s has no read replica", site)
}

func TestReaderDoesNotWaitBehindBlockedReplay(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL(f.url, createPaymentsSQL, createArchiveSQL)
	f.waitForReadReplica(lab.North)
	f.waitForReadReplica(lab.Ridge)
	connectReader := func(site domain.Site) (read func() error) {
		connection := labtest.ConnectPostgres(t, f.readOnlyURLs[site])
		return func() error {
			ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
			defer cancel()
			return readReport(ctx, connection, site)
		}
	}

	t.Log("a reader keeps its connection during a dump")
	read := connectReader(lab.North)
	finishDump := f.startDump(f.readOnlyURLs[lab.North])
	f.blockReplay(lab.North)
	require.NoError(t, read())
	finishDump()

	t.Log("behind another long transaction, a reader is closed at the lag limit, and that transaction continues")
	read = connectReader(lab.Ridge)
	report := labtest.ConnectPostgres(t, f.readOnlyURLs[lab.Ridge])
	for _, statement := range []string{"BEGIN ISOLATION LEVEL REPEATABLE READ", listPaymentsSQL} {
		require.NoError(t, report.PgConn().Exec(t.Context(), statement).Close())
	}
	f.blockReplay(lab.Ridge)
	require.NotErrorIs(t, read(), context.DeadlineExceeded)
	require.NoError(t, connectReader(lab.Ridge)())
	require.NoError(t, report.PgConn().Exec(t.Context(), listPaymentsSQL).Close())
}

func TestReaderIsClosedWhileItsStandbyIsPaused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL(f.url, createPaymentsSQL, createArchiveSQL)
	f.waitForReadReplica(lab.North)
	reader := labtest.ConnectPostgres(t, f.readOnlyURLs[lab.North])
	var agent string
	require.NoError(t, reader.PgConn().Exec(t.Context(), "BEGIN").Close())
	require.NoError(t, reader.QueryRow(t.Context(), "SHOW cluster_name").Scan(&agent))
	processes := f.lab.MustGetStatus(t).Processes
	server := processes[slices.IndexFunc(processes, func(process lab.Process) bool { return process.Resource == database && process.Agent == agent })]
	require.NoError(t, f.lab.PauseProcess(t.Context(), server.Name))
	defer func() { require.NoError(t, f.lab.ResumeProcess(t.Context(), server.Name)) }()
	ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
	defer cancel()
	require.Error(t, readReport(ctx, reader, lab.North))
	require.NoError(t, ctx.Err())
}
