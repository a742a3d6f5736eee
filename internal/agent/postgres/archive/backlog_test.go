package archive

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

func TestASegmentBeforeTheForkStillAwaitsTheArchiverAfterARewind(t *testing.T) {
	const size = 16 << 20
	const retained, discarded = "000000010000000000000002", "000000010000000000000003"
	tracker := &Tracker{WALDirectory: t.TempDir()}
	resetStatusFiles := func(names ...string) {
		require.NoError(t, errors.Join(os.RemoveAll(tracker.getStatusPath("")), os.Mkdir(tracker.getStatusPath(""), 0o700)))
		for _, name := range names {
			require.NoError(t, os.WriteFile(tracker.getStatusPath(name), nil, 0o600))
		}
	}
	resetStatusFiles(retained+readySuffix, discarded+readySuffix)
	restore := tracker.PreserveReadyFiles([]pgdata.Segment{{Timeline: 1, Start: size}, {Timeline: 1, Start: 2 * size}}, size)
	resetStatusFiles(retained + doneSuffix)
	restore()
	names, err := tracker.listReadyFiles()
	require.NoError(t, err)
	require.Equal(t, []string{retained}, names)
	require.NoFileExists(t, tracker.getStatusPath(retained+doneSuffix))
}
