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
)

type rebuildUpstream struct{ engine.Upstream }

func (rebuildUpstream) ReportRebuild() {}

func TestARewindOrACopyOfAFormerPrimaryRetainsItsUnarchivedSegments(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t, "archive_mode=on", "archive_command=false"))
	e.Archive.StatePath = filepath.Join(t.TempDir(), "state")
	var name string
	runSQL := instancetest.OpenSession(t, e.Instance)
	require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_walfile_name(pg_logical_emit_message(false, 'test', ''))").Scan(&name))
	runSQL("SELECT pg_switch_wal()", "CHECKPOINT")
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	_, err := e.Archive.MergePosition(domain.Position{Timeline: 1, LSN: 1})
	require.NoError(t, errors.Join(controlErr, err))
	e.upstreamSystemID = control.SystemID

	require.NoError(t, e.beginRebuild(t.Context(), rebuildUpstream{}))
	require.FileExists(t, filepath.Join(e.WALDirectory, pgdata.BacklogDirectoryName, name))
}
