package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

func TestATimelineIsStrayUnlessTheAgentBeganItAtThePromisedPosition(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	require.NoError(t, e.recordPromotion(domain.Position{Timeline: 2, LSN: 0x2000}))
	instancetest.WriteFile(t, "1\t0/1000\n", pgdata.GetHistoryPath(e.WALDirectory, 2))
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline)
	instancetest.WriteFile(t, "1\t0/2000\n", pgdata.GetHistoryPath(e.WALDirectory, 2))
	require.NoError(t, e.checkTimeline())
	instancetest.WriteFile(t, "1\t0/2000\n2\t0/3000\n", pgdata.GetHistoryPath(e.WALDirectory, 3))
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline, "a restored and promoted backup")
	require.NoError(t, e.WriteStandbySignal())
	require.NoError(t, e.checkTimeline(), "a copy of a standby")
}

type unreachableUpstream struct{ engine.Upstream }

func (unreachableUpstream) GetSealedPosition() domain.Position { return domain.Position{} }

func (unreachableUpstream) IsRemote() bool { return false }

func (unreachableUpstream) Dial(context.Context, bool) (net.Conn, engine.Description, error) {
	return nil, engine.Description{}, net.ErrClosed
}

func TestAReplicaWithoutATablespaceDoesNotReplayBeforeItHasAnUpstream(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(e.DataDirectory, "pg_tblspc", "16384")))
	require.ErrorContains(t, e.Follow(t.Context(), unreachableUpstream{}), "the files of [pg_tblspc/16384] are missing")
	require.NoFileExists(t, e.GetStandbySignalPath())
}

// startRestoredBackup starts a base backup of source on a host whose management file has lineage.
func startRestoredBackup(t *testing.T, source *testserver.Postgres, lineage engine.Lineage, options ...string) (*Engine, func(...string) *pgx.Conn) {
	e := newTestEngine(t, source.StartCopy(t, func(directory string) { copyBaseBackup(t, source, directory, options...) }))
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Lineage = lineage }))
	return e, instancetest.OpenSession(t, e.Instance)
}

func TestATimelineThatTheManagementFileLacksIsStrayUnlessItHasAnEpochMarker(t *testing.T) {
	t.Parallel()
	e, runSQL := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{StandbyTimeline: 1}, "-R")
	e.streams.OnStart()
	require.NoError(t, e.checkTimeline())
	runSQL("SELECT pg_promote()", "SELECT pg_logical_emit_message(true, 'siteshift', 'other')")
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline)
	require.NoError(t, e.WriteStandbySignal())
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline, "standby.signal was put back")

	_, err := e.barrier.WriteMarker(t.Context())
	require.NoError(t, err)
	require.NoError(t, e.checkTimeline(), "a copy of another replica")
	require.NoError(t, os.Remove(e.GetStandbySignalPath()))
	require.NoError(t, e.checkTimeline(), "a former primary with an old management file")

	oldFile := e.Management.Get()
	require.NoError(t, errors.Join(e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }), e.recordRunningPrimary()))
	require.NoError(t, runWatched(t.Context(), func(context.Context) error {
		require.Eventually(t, func() bool {
			hasNote, err := e.hasTimelineNote(2)
			return hasNote && err == nil
		}, time.Minute, 10*time.Millisecond)
		return nil
	}, func(ctx context.Context) error { return e.watchTablespaces(ctx, true) }))
	require.NoError(t, e.Management.Update(func(m *engine.Management) { *m = oldFile }))
	runSQL("SELECT pg_switch_wal()", "CHECKPOINT")
	require.NoError(t, e.checkTimeline(), "the WAL with the marker is removed")
	require.NoError(t, os.Remove(e.getTimelineNotePath()))
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline)
}

func TestARecordedPromotionIsNotStrayAfterARestartOfTheAgent(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	e.recordStandby(0, 1)
	instancetest.WriteFile(t, "1\t0/2000\n", pgdata.GetHistoryPath(e.WALDirectory, 2))
	require.ErrorIs(t, newTestEngine(t, server).checkTimeline(), errStrayTimeline)
	require.NoError(t, e.recordPromotion(domain.Position{Timeline: 2, LSN: 0x2000}))
	require.NoError(t, newTestEngine(t, server).checkTimeline(), "the timeline has no epoch marker")
}

func TestAStandbyOrABackupThatHasContinuedItsTimelineAsAPrimaryPromisesNothing(t *testing.T) {
	t.Parallel()
	source := testserver.StartPostgres(t)
	adopted, _ := startRestoredBackup(t, source, engine.Lineage{})
	adopted.AssumeEpoch(2)
	require.NoError(t, adopted.Promote(t.Context(), ownership.Goal{Epoch: 2}))
	require.NoError(t, adopted.checkTimeline(), "a primary that was restored before its adoption")
	adoptedLineage := adopted.Management.Get().Lineage
	require.EqualValues(t, 1, adoptedLineage.GetHighestTimeline(), "a promoted backup would have timeline 2")
	for _, lineage := range []engine.Lineage{{StandbyTimeline: 1}, {Promotion: domain.Position{Timeline: 1, LSN: 1}}, adoptedLineage} {
		e, _ := startRestoredBackup(t, source, lineage)
		position, err := e.Freeze(t.Context())
		require.NoError(t, err)
		require.Zero(t, position)
		require.ErrorContains(t, e.defect, "has run as a second primary of timeline 1")
	}
}

func TestAStrayLogDemandsNoPositionIfTheAgentFailsAsItsCopyBegins(t *testing.T) {
	t.Parallel()
	e, runSQL := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{StandbyTimeline: 1}, "-R")
	runSQL("SELECT pg_promote()")
	instancetest.WriteFile(t, "0 0/0\n", e.GetRebuildFlagPath())
	_, err := e.Freeze(t.Context())
	require.NoError(t, err)
	require.Zero(t, e.dataState.DiscardedPosition)
}

func TestAnotherForkOfTheAdoptedTimelineIsStray(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	instancetest.WriteFile(t, "1\t0/2000\n", pgdata.GetHistoryPath(e.WALDirectory, 2))
	require.NoError(t, errors.Join(e.recordRunningPrimary(), e.checkTimeline()))
	instancetest.WriteFile(t, "1\t0/1000\n", pgdata.GetHistoryPath(e.WALDirectory, 2))
	require.ErrorIs(t, e.checkTimeline(), errStrayTimeline)
}
