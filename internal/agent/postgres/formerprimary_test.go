package postgres

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/direct"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestATimelineWithOnlyMarkersDemandsOnlyItsFork(t *testing.T) {
	t.Parallel()
	e, runSQL := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{}, "-R")
	runSQL("SELECT pg_promote()")
	_, err := e.barrier.WriteMarker(t.Context())
	require.NoError(t, err)
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, 2)
	require.NoError(t, err)
	end, err := e.FindLogEnd()
	require.NoError(t, err)
	require.Equal(t, ancestors[0], e.findLastWritePosition(end))
	unreadable := domain.Position{Timeline: end.Timeline, LSN: end.LSN + 1<<20}
	require.Equal(t, unreadable, e.findLastWritePosition(unreadable))

	runSQL("SELECT pg_logical_emit_message(true, 'outbox', 'order')")
	end, err = e.FindLogEnd()
	require.NoError(t, err)
	require.Equal(t, end, e.findLastWritePosition(end))
}

func TestAFormerPrimaryAnswersNoDirectClientBeforeAnUpstreamHasAcceptedItsLog(t *testing.T) {
	t.Parallel()
	promoted := domain.Position{Timeline: 1, LSN: 1}
	e, _ := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{Promotion: promoted, ConfirmedStart: domain.Position{Timeline: 1}}, "-R")
	e.Direct.Hooks = direct.Hooks{MayShowUnsavedWrites: e.MayShowUnsavedWrites, IsDetached: func() bool { return false }}
	e.StandbyPID.Store(int64(e.Process.GetPID()))
	e.savedLogPID.Store(-1)
	awaitRelease := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		return e.Direct.AwaitRelease(ctx, e.Process.GetPID(), false)
	}
	require.ErrorContains(t, awaitRelease(), "has not compared its log")
	e.noteSavedLog()
	require.NoError(t, awaitRelease())

	e.savedLogPID.Store(-1)
	require.Error(t, awaitRelease(), "after a restart")
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Lineage.ConfirmedStart = domain.Position{Timeline: 2, LSN: 1} }))
	require.NoError(t, awaitRelease(), "after a stream of a later timeline")
}
