package toolchain

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverrideWithUnsupportedPostgresNamesTheVersion(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"postgres", "initdb", "pg_basebackup", "pg_rewind"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 14.9'\n"), 0o700))
	}
	t.Setenv(PostgresVariable, directory)
	_, err := FindPostgres()
	require.ErrorContains(t, err, "version is 14, expected 15 to 18")
}

func TestMissingRedisSaysWhatToInstall(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("PATH", "")
	t.Setenv(RedisVariable, "")
	_, err := FindRedis()
	require.ErrorContains(t, err, "apt-get install redis-server")
}

func TestInitdbRunsUnderPrivateDirectory(t *testing.T) {
	binDirectory, err := FindPostgres()
	require.NoError(t, err)
	privateDirectory := t.TempDir()
	require.NoError(t, os.Chmod(privateDirectory, 0o700))
	directory := filepath.Join(privateDirectory, "lab")
	require.NoError(t, os.Mkdir(directory, 0o700))
	account, err := SelectAccount(directory, filepath.Join(binDirectory, "initdb"))
	require.NoError(t, err)
	require.NoError(t, account.GrantOwnership(directory))
	require.NoError(t, RunInitdb(t.Context(), account, binDirectory, filepath.Join(directory, "data"), "password"))
	require.FileExists(t, filepath.Join(directory, "data", "PG_VERSION"))
}

func TestClaimedLoopbackRangeCannotBeClaimedAgain(t *testing.T) {
	loopback, claim, err := ClaimLoopbackRange()
	require.NoError(t, err)
	defer claim.Close()
	_, err = loopback.Claim()
	require.Error(t, err)
}
