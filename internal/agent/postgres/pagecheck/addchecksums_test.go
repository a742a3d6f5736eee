package pagecheck

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

func TestAStandbyReturnsNoValueThatItsDiskHasChanged(t *testing.T) {
	t.Parallel()
	ctx, primary := t.Context(), startSite(t, false)[0]
	var path string
	require.NoError(t, primary.executeSQL(ctx, "CREATE TABLE orders AS SELECT 'saved' AS state FROM generate_series(1, 50000)", "VACUUM FREEZE orders",
		"CREATE UNLOGGED TABLE carts (id int PRIMARY KEY)"))
	require.NoError(t, primary.pool.QueryRow(ctx, "SELECT pg_relation_filepath('orders')").Scan(&path))
	standby := primary.StartCopy(t, func(directory string) {
		runTool := func(name string, arguments ...string) {
			output, err := exec.Command(filepath.Join(primary.BinDirectory, name), arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		runTool("pg_basebackup", "-d", primary.SocketURL, "-D", directory, "-NR", "-c", "fast")
		readCount := 0
		require.ErrorIs(t, pgdata.AddChecksums(directory, func(int) error {
			if readCount++; readCount > 20 {
				return context.Canceled
			}
			return nil
		}), context.Canceled)
		control, err := pgdata.ReadControlFile(directory)
		require.NoError(t, err)
		require.False(t, control.HasChecksums(), "after an interruption")
		require.NoError(t, pgdata.AddChecksums(directory, func(int) error { return nil }))
	})
	// A base backup verifies every page of every fork.
	output, err := exec.Command(filepath.Join(primary.BinDirectory, "pg_basebackup"), "-d", standby.SocketURL, "-D", t.TempDir(), "-N", "-c", "fast", "-X", "none").CombinedOutput()
	require.NoError(t, err, "%s", output)

	path = filepath.Join(standby.GetDataDirectory(), path)
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.WriteFile(path, bytes.Replace(content, []byte("saved"), []byte("paved"), 1), 0o600)))
	connection, err := pgx.Connect(ctx, standby.SocketURL)
	require.NoError(t, err)
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, "SELECT min(state) FROM orders")
	require.ErrorContains(t, err, "SQLSTATE XX001")
}
