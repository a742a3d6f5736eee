package postgres

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugATruncatedModificationTimeCountsAsAManualStart(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	optionsPath := filepath.Join(e.DataDirectory, "postmaster.opts")
	require.NoError(t, os.Chtimes(optionsPath, time.Time{}, time.Unix(1, 5e8)))
	require.NoError(t, e.recordRunningPrimary())
	require.NoError(t, os.Chtimes(optionsPath, time.Time{}, time.Unix(1, 0)))
	knownbug.Expect(t, "H100", e.hasUnrecordedStart(), "a replica that tar has moved counts as started by hand")
}
