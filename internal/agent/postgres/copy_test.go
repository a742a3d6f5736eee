package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
)

func TestADataDirectoryOfAnUnsupportedVersionIsNotReplacedByACopy(t *testing.T) {
	e := &Engine{Instance: instancetest.NewStopped(t.TempDir())}
	instancetest.WriteFile(t, "19\n", e.DataDirectory, "PG_VERSION")
	require.ErrorContains(t, e.copyFromUpstream(t.Context(), nil, "its log is unreadable"), `the major version is "19"`)
	require.False(t, e.IsEmpty())
}

func TestAReplicaWithAFullWALOrTablespaceDiskIsNotReplacedByACopy(t *testing.T) {
	for _, name := range []string{"pg_wal", "pg_tblspc/16384"} {
		e := &Engine{Instance: instancetest.NewStopped(t.TempDir())}
		path := filepath.Join(e.DataDirectory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "absent"), path))
		require.NoError(t, e.checkFreeSpace(), "a lost disk")
		// This file system has no free block.
		require.NoError(t, errors.Join(os.Remove(path), os.Symlink("/proc", path)))
		require.ErrorContains(t, e.findStartBlocker(true), name+" has 0 bytes free")
	}
}
