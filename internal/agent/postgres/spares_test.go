package postgres

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAnAgentRemovesTheSpareSegmentsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	predecessor := newTestEngine(t, server)
	t.Cleanup(predecessor.Pool.Close)
	log, err := predecessor.OpenLog()
	require.NoError(t, err)
	require.NoError(t, log.CreateSpareSegments(uint64(log.SegmentSize)))
	listSpares := func() []string {
		paths, err := filepath.Glob(filepath.Join(log.Directory, "*spare*"))
		require.NoError(t, err)
		return paths
	}
	require.NotEmpty(t, listSpares())
	t.Cleanup(newTestEngine(t, server).Pool.Close)
	require.Empty(t, listSpares())
}
