package pagecheck

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestAStandbyReturnsNoValueThatItsDiskHasChanged(t *testing.T) {
	t.Parallel()
	runInBothModes(t, func(t *testing.T, site []*testReplica) {
		ctx, primary, standby := t.Context(), site[0], site[1]
		var path, value string
		var hasChecksums bool
		require.NoError(t, primary.executeSQL(ctx, "CREATE TABLE orders AS SELECT 'saved' AS state FROM generate_series(1, 50000)"))
		require.NoError(t, primary.pool.QueryRow(ctx, "SELECT pg_relation_filepath('orders'), current_setting('data_checksums')::bool").Scan(&path, &hasChecksums))
		// The table exceeds shared_buffers, so the replay of its end has evicted its first page.
		require.NoError(t, primary.RunCheckpoint(ctx))
		path = filepath.Join(standby.GetDataDirectory(), path)
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, []byte("saved"), []byte("paved")), 0o600)))

		err = standby.pool.QueryRow(ctx, "SELECT min(state) FROM orders").Scan(&value)
		if hasChecksums {
			require.ErrorContains(t, err, "SQLSTATE XX001")
		} else {
			knownbug.Expect(t, "L10", value == "paved", "before its next pass, a replica without data checksums returns a changed value")
		}
	})
}
