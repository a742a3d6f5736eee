package pgdata

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOldSpareSegmentsAreRemoved(t *testing.T) {
	log, maxTime := Log{Directory: t.TempDir()}, time.Now().Add(-time.Hour)
	segment, oldSpare, newSpare := filepath.Join(log.Directory, "000000010000000000000001"), log.getSparePath(3), log.getSparePath(0)
	for path, modifiedAt := range map[string]time.Time{segment: maxTime.Add(-time.Minute), oldSpare: maxTime.Add(-time.Minute), newSpare: time.Now()} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
	}
	require.NoError(t, log.RemoveSpareSegments(maxTime))
	remaining, err := filepath.Glob(filepath.Join(log.Directory, "*"))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{segment, newSpare}, remaining)
}
