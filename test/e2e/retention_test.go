package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/files"
	"siteshift.example/siteshift/test/labtest"
)

// overrunWAL writes five segments with a checkpoint each, needs no standby for that, and returns the name of the second.
func overrunWAL(t *testing.T, primary lab.Process) string {
	direct := labtest.ConnectPostgres(t, primary.SocketURL)
	executeSQL(t, direct, "SET synchronous_commit = local")
	var names []string
	for range 5 {
		names = append(names, queryValue[string](t, direct, "SELECT pg_walfile_name(pg_logical_emit_message(false, '', ''))"))
		executeSQL(t, direct, "SELECT pg_switch_wal(); CHECKPOINT")
	}
	return names[1]
}

func countCopies(t *testing.T, l *labtest.Lab) (count int) {
	for _, server := range append(listServers(t, l, lab.North), listServers(t, l, lab.Ridge)...) {
		log, err := os.ReadFile(server.Log)
		require.NoError(t, err)
		count += strings.Count(string(log), "starting a copy")
	}
	return count
}

func TestWALIsRetainedByNeedAndStandbysAreCopiedOneAtATime(t *testing.T) {
	t.Parallel()
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) { resource.Settings["wal_keep_size"] = "0" })
	copyCount := countCopies(t, l)
	findServers := func() (primary lab.Process, standbys []lab.Process) {
		l.RequireHealthy(t)
		primary = l.WaitForPrimary(t, database)
		for _, server := range listServers(t, l, lab.North) {
			waitForStatement(t, server.SocketURL, "DO $$ BEGIN ASSERT EXISTS (SELECT FROM pg_replication_slots); END $$")
		}
		return primary, slices.DeleteFunc(listServers(t, l, lab.North), func(server lab.Process) bool { return server.Name == primary.Name })
	}
	waitForReplay := func(table string) {
		waitForStatement(t, l.GetURL(database, lab.North), "CREATE TABLE IF NOT EXISTS "+table+" ()")
		for _, server := range append(listServers(t, l, lab.North), listServers(t, l, lab.Ridge)...) {
			waitForStatement(t, server.SocketURL, "TABLE "+table)
		}
	}

	t.Log("a standby keeps the other site's WAL across a failover")
	primary, standbys := findServers()
	runLabCommand(t, l, "link", "cut")
	overrunWAL(t, primary)
	overrunWAL(t, primary)
	waitForStatement(t, l.GetURL(database, lab.North), "CREATE TABLE during_cut ()")
	for _, standby := range standbys {
		waitForStatement(t, standby.SocketURL, "TABLE during_cut; CHECKPOINT")
	}
	labtest.WaitUntil(t, func() error {
		for _, replica := range getResourceStatus(t, l, database).Replicas {
			if wal := replica.WALRetention; replica.Writable && wal != nil && wal.Reader == "the other site" && wal.RetainedBytes > 128<<20 {
				return nil
			}
		}
		return errors.New("the primary reports no WAL for the other site")
	})
	runLabCommand(t, l, "kill", primary.Name)
	runLabCommand(t, l, "link", "heal")
	waitForReplay("after_failover")
	require.Equal(t, copyCount, countCopies(t, l))

	t.Log("a segment that the primary has lost comes from the other standby")
	primary, standbys = findServers()
	require.NoError(t, errors.Join(l.StopProcess(t.Context(), standbys[0].Agent), l.StopProcess(t.Context(), standbys[0].Name)))
	name := overrunWAL(t, primary)
	waitForStatement(t, l.GetURL(database, lab.North), "CREATE TABLE on_other_standby ()")
	require.NoError(t, os.Remove(filepath.Join(primary.DataDirectory, "pg_wal", name)))
	runLabCommand(t, l, "start", standbys[0].Agent)
	waitForReplay("after_fetch")
	require.Equal(t, copyCount, countCopies(t, l))

	t.Log("standbys whose WAL no replica has are copied one at a time")
	primary, standbys = findServers()
	for _, standby := range standbys {
		runLabCommand(t, l, "pause", standby.Name)
	}
	overrunWAL(t, primary)
	require.NoError(t, os.Remove(filepath.Join(primary.DataDirectory, "pg_wal", overrunWAL(t, primary))))
	for _, standby := range standbys {
		runLabCommand(t, l, "resume", standby.Name)
	}
	labtest.WaitUntil(t, func() error {
		isFirstErased, isSecondErased := files.IsPresent(standbys[0].DataDirectory+".rebuilding"), files.IsPresent(standbys[1].DataDirectory+".rebuilding")
		require.False(t, isFirstErased && isSecondErased && files.IsPresent(standbys[0].DataDirectory+".rebuilding"))
		if count := countCopies(t, l) - copyCount; count < 5 || isFirstErased || isSecondErased {
			return fmt.Errorf("%d copies have begun, expected 5 complete ones", count)
		}
		return nil
	})
	waitForReplay("after_copies")

	t.Log("the only longest log is passed on by a replica that cannot open")
	primary, standbys = findServers()
	for _, standby := range standbys {
		runLabCommand(t, l, "pause", standby.Name)
	}
	overrunWAL(t, primary)
	direct := labtest.ConnectPostgres(t, primary.SocketURL)
	executeSQL(t, direct, "SET synchronous_commit = local; CREATE TABLE in_longest_log (); GRANT INSERT ON in_longest_log TO PUBLIC")
	executeSQL(t, direct, "COPY (SELECT 'work_mem = invalid') TO PROGRAM 'cat >> postgresql.conf'")
	for _, server := range append([]lab.Process{primary}, standbys...) {
		runLabCommand(t, l, "kill", server.Name)
	}
	waitForStatement(t, l.GetURL(database, lab.North), "INSERT INTO in_longest_log DEFAULT VALUES")
}
