package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAnArchivedTimelineIsNotFoundWithoutARestoreCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	e := newTestEngine(t, testserver.StartPostgres(t, "archive_mode=on", "archive_command=cp %p "+directory+"/%f"))
	instancetest.OpenSession(t, e.Instance)
	instancetest.WriteFile(t, "1\t0/3000000\tdrill\n", pgdata.GetHistoryPath(directory, 2))
	timeline, err := e.FindArchivedTimeline(t.Context(), 0)
	require.NoError(t, err)
	knownbug.Expect(t, "L26", timeline == 0, "the next promotion takes timeline 2, which the archive has")
}
