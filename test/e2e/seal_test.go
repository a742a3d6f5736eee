package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
)

func TestOldPrimaryFollowsWithoutAShutdownARewindOrACopy(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	oldPrimary := l.WaitForPrimary(t, database)
	earlierLog, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	const handoffCount = 6
	for index := range handoffCount {
		site := []domain.Site{lab.Ridge, lab.North}[index%2]
		runWhileWriting(t, l.GetURL(database, lab.North), func() { handOverDatabase(t, l, site).RequireExitCode(t, exitDone) })
		l.RequireHealthy(t)
	}
	log, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	log = log[len(earlierLog):]
	require.NotContains(t, string(log), "rewinding the replica")
	require.NotContains(t, string(log), "starting a copy")
	require.Less(t, strings.Count(string(log), "sealing by a shutdown"), handoffCount/2)
	histories, err := filepath.Glob(filepath.Join(oldPrimary.DataDirectory, "pg_wal", "*.history"))
	require.NoError(t, err)
	history, err := os.ReadFile(slices.Max(histories))
	require.NoError(t, err)
	require.Greater(t, strings.Count(string(history), "000000\t"), 0, "forks at a segment boundary in:\n%s", history)
}
