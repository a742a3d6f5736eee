package serverconfig

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

func TestNoStandbyStreamsThroughATemporarySlot(t *testing.T) {
	c := &Configuration{Instance: instancetest.NewStopped(t.TempDir())}
	c.Management, c.Process = &engine.ManagementFile{}, engine.NewProcess(c.DataDirectory, "", nil)
	c.Resource.Settings = map[string]string{"wal_receiver_create_temp_slot": "on"}
	require.Contains(t, c.BuildServerArguments(), "wal_receiver_create_temp_slot=off")
}

func TestNoSegmentIsRecycledWhileABacklogLinksToIt(t *testing.T) {
	c := &Configuration{Instance: instancetest.NewStopped(t.TempDir())}
	c.Management, c.Process = &engine.ManagementFile{}, engine.NewProcess(c.DataDirectory, "", nil)
	require.NotContains(t, c.BuildServerArguments(), "wal_recycle=off")
	require.NoError(t, os.MkdirAll(filepath.Join(c.WALDirectory, pgdata.BacklogDirectoryName), 0o700))
	require.Contains(t, c.BuildServerArguments(), "wal_recycle=off")
}
