package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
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

func TestAReplicaWhoseStartsFailOnADiskQuotaIsNotReplacedByACopy(t *testing.T) {
	for cause, isBlocker := range map[string]bool{"Disk quota exceeded": true, "No space left on device": true, "No such file or directory": false} {
		e := &Engine{Instance: instancetest.NewStopped(t.TempDir())}
		require.NoError(t, os.Mkdir(e.DataDirectory, 0o700))
		e.Replica.Address, e.Process = "127.0.0.1:0", engine.NewProcess(e.DataDirectory, filepath.Join(t.TempDir(), "server.log"), func() {})
		e.Process.SetOwned(true)
		require.NoError(t, e.Process.Start("echo", []string{"LOG:  database system was interrupted\nFATAL:  could not extend file:", cause}))
		require.Eventually(t, func() bool { return e.Process.GetPID() == 0 }, time.Minute, time.Millisecond)
		if err := e.findStartBlocker(false); isBlocker {
			require.ErrorContains(t, err, cause)
		} else {
			require.NoError(t, err)
		}
	}
}
