package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

func TestRewindKeepsRetainedWALWithoutCopyingIt(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	oldPrimary := l.WaitForPrimary(t, database)
	direct := labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	var retainedSegment string
	require.NoError(t, direct.QueryRow(t.Context(), "SELECT pg_walfile_name(pg_current_wal_lsn())").Scan(&retainedSegment))
	for id := 1; id <= 2; id++ {
		executeSQL(t, direct, insertSQL, id)
		executeSQL(t, direct, "SELECT pg_switch_wal(); CHECKPOINT")
	}
	retainedPath := filepath.Join(oldPrimary.DataDirectory, "pg_wal", retainedSegment)
	before, err := os.Stat(retainedPath)
	require.NoError(t, err)

	// All replication passes through the agent, so this row stays on the old primary.
	runLabCommand(t, l, "pause", oldPrimary.Agent)
	executeSQL(t, direct, "SET synchronous_commit = local; INSERT INTO entries VALUES (99)")
	labtest.WaitUntil(t, func() error {
		if primary, found := l.MustGetStatus(t).FindPrimary(database); !found || primary.Name == oldPrimary.Name {
			return fmt.Errorf("%s is not replaced", oldPrimary.Name)
		}
		return nil
	})
	runLabCommand(t, l, "resume", oldPrimary.Agent)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), insertSQL, 3)
	l.RequireHealthy(t)

	rewound := labtest.ConnectPostgres(t, oldPrimary.DirectURL)
	labtest.WaitUntil(t, func() error {
		if ids := listEntries(t, rewound); !slices.Equal(ids, []int{1, 2, 3}) {
			return fmt.Errorf("the rewound replica holds %v, expected 1, 2 and 3", ids)
		}
		return nil
	})
	after, err := os.Stat(retainedPath)
	require.NoError(t, err)
	require.Equal(t, before.ModTime(), after.ModTime())
}
