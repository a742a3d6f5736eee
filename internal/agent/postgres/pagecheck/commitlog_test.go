package pagecheck

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

func TestAPassFindsAZeroedCommitLog(t *testing.T) {
	t.Parallel()
	site := startSite(t, true)
	checkCommitLog := func(index int) error {
		return site[index].newChecker().checkCommitLog(t.Context(), func(int) error { return nil })
	}
	zeroCommitLog := func(index int) {
		require.NoError(t, os.WriteFile(filepath.Join(site[index].GetDataDirectory(), "pg_xact", "0000"), make([]byte, pgdata.PageSize), 0o600))
	}
	require.NoError(t, errors.Join(site[0].executeSQL(t.Context(), "CREATE TABLE orders AS SELECT 1"), site[0].RunCheckpoint(t.Context())))
	// The standbys' files lack this commit until their next restartpoint.
	require.NoError(t, site[0].executeSQL(t.Context(), "INSERT INTO orders VALUES (2)", "CHECKPOINT"))
	require.NoError(t, errors.Join(checkCommitLog(0), checkCommitLog(1), checkCommitLog(2)))

	zeroCommitLog(0)
	require.ErrorIs(t, site[0].runPass(t.Context()), ErrDamaged)
	require.NoError(t, errors.Join(checkCommitLog(1), checkCommitLog(2)))
	zeroCommitLog(1)
	require.NoError(t, checkCommitLog(2), "two damaged replicas do not outvote the intact one")
}

func TestOpenAndAbortedTransactionsAreNoDamageOfTheCommitLog(t *testing.T) {
	t.Parallel()
	site := startSite(t, true)
	require.NoError(t, site[0].executeSQL(t.Context(), "CREATE TABLE orders (id int)"))
	open, err := site[0].pool.Begin(t.Context())
	require.NoError(t, err)
	_, err = open.Exec(t.Context(), "SAVEPOINT first; INSERT INTO orders VALUES (1); RELEASE first")
	require.NoError(t, errors.Join(err, site[0].executeSQL(t.Context(), "BEGIN; INSERT INTO orders VALUES (2); ROLLBACK", "INSERT INTO orders VALUES (3)")))
	require.NoError(t, errors.Join(site[0].RunCheckpoint(t.Context()), open.Commit(t.Context())))
	// Only the third replica has no checkpoint after that commit.
	late := site[2]
	for _, replica := range site {
		replica.site = site[:2]
	}
	require.NoError(t, site[0].RunCheckpoint(t.Context()))
	late.site = site
	require.NoError(t, late.newChecker().checkCommitLog(t.Context(), func(int) error { return nil }))
}
