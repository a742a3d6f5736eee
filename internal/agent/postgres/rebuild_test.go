package postgres

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/test/knownbug"
)

type rebuildUpstream struct{ engine.Upstream }

func (rebuildUpstream) ReportRebuild() {}

// beginRebuildWithBacklog returns the path at which an unarchived segment must be retained.
func beginRebuildWithBacklog(t *testing.T, archiveMode string, archived domain.Position) string {
	e := newTestEngine(t, testserver.StartPostgres(t, "archive_mode="+archiveMode, "archive_command=false"))
	e.Archive.StatePath = filepath.Join(t.TempDir(), "state")
	var name string
	runSQL := instancetest.OpenSession(t, e.Instance)
	require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_walfile_name(pg_logical_emit_message(false, 'test', ''))").Scan(&name))
	runSQL("SELECT pg_switch_wal()", "CHECKPOINT")
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	_, err := e.Archive.MergePosition(archived)
	require.NoError(t, errors.Join(controlErr, err))
	e.upstreamSystemID = control.SystemID

	require.NoError(t, e.beginRebuild(t.Context(), rebuildUpstream{}))
	return filepath.Join(e.WALDirectory, pgdata.BacklogDirectoryName, name)
}

func TestARewindOrACopyOfAFormerPrimaryRetainsItsUnarchivedSegments(t *testing.T) {
	t.Parallel()
	require.FileExists(t, beginRebuildWithBacklog(t, "on", domain.Position{Timeline: 1, LSN: 1}))
}

func TestKnownBugACopyDiscardsTheBacklogIfArchiveModeIsAlways(t *testing.T) {
	t.Parallel()
	// No primary tracks the archive's position in that mode.
	knownbug.Expect(t, "L65", !files.IsPresent(beginRebuildWithBacklog(t, "always", domain.Position{})), "an unarchived segment is not retained before a copy")
}
