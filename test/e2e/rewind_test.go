package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/labtest"
)

// deposeWithUnsavedRow leaves the agent of oldPrimary paused.
func deposeWithUnsavedRow(t *testing.T, l *labtest.Lab, oldPrimary lab.Process) {
	// All replication passes through the agent, so this row stays on the old primary.
	runLabCommand(t, l, "pause", oldPrimary.Agent)
	executeSQL(t, labtest.ConnectPostgres(t, oldPrimary.SocketURL), "SET synchronous_commit = local; INSERT INTO entries VALUES (99)")
	labtest.WaitUntil(t, func() error {
		if primary, found := l.MustGetStatus(t).FindPrimary(database); !found || primary.Name == oldPrimary.Name {
			return fmt.Errorf("%s is not replaced", oldPrimary.Name)
		}
		return nil
	})
}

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

	executeSQL(t, direct, fmt.Sprintf("COPY entries TO '%s/dump.csv'", oldPrimary.DataDirectory))

	deposeWithUnsavedRow(t, l, oldPrimary)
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
	require.FileExists(t, filepath.Join(oldPrimary.DataDirectory, "dump.csv"))
}

// startStalledRewind returns a deposed primary whose rewind waits for its upstream. earlierLog is its agent's log before that.
func startStalledRewind(t *testing.T, l *labtest.Lab) (oldPrimary lab.Process, earlierLog []byte) {
	oldPrimary = l.WaitForPrimary(t, database)
	// pg_rewind fetches this file after those of the tables, and a primary then stops answering.
	executeSQL(t, labtest.ConnectPostgres(t, oldPrimary.DirectURL+"&dbname=postgres"), `
		ALTER FUNCTION pg_read_binary_file(text, bigint, bigint, boolean) RENAME TO read_original_file;
		CREATE FUNCTION pg_catalog.pg_read_binary_file(text, bigint, bigint, boolean) RETURNS bytea LANGUAGE sql AS $$
			SELECT pg_sleep(3600) WHERE $1 = 'pg_xact/0000' AND NOT pg_is_in_recovery();
			SELECT read_original_file($1, $2, $3, $4) $$`)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), insertSQL, 1)
	earlierLog, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	deposeWithUnsavedRow(t, l, oldPrimary)
	runLabCommand(t, l, "resume", oldPrimary.Agent)
	labtest.WaitUntil(t, func() error {
		primary, found := l.MustGetStatus(t).FindPrimary(database)
		if !found {
			return errors.New("there is no primary")
		}
		connection, err := pgx.Connect(t.Context(), primary.DirectURL)
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		return connection.QueryRow(t.Context(), "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").Scan()
	})
	return oldPrimary, earlierLog
}

func TestKnownBugARewindWhoseAgentRestartsBecomesACopy(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	oldPrimary, earlierLog := startStalledRewind(t, l)
	runLabCommand(t, l, "kill", oldPrimary.Agent)
	runLabCommand(t, l, "start", oldPrimary.Agent)
	var isCopied bool
	labtest.WaitUntil(t, func() error {
		log, err := os.ReadFile(oldPrimary.Log)
		require.NoError(t, err)
		laterLog := string(log[len(earlierLog):])
		if isCopied = strings.Contains(laterLog, "starting a copy"); !isCopied && !strings.Contains(laterLog, "resuming the rewind") {
			return errors.New("the replica is neither copied nor rewound")
		}
		return nil
	})
	knownbug.Expect(t, "H137", isCopied, "the replica is copied whole")
}

func TestARewindThatAHandoffInterruptsNeedsNoCopy(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	oldPrimary, earlierLog := startStalledRewind(t, l)
	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	l.RequireHealthy(t)
	log, err := os.ReadFile(oldPrimary.Log)
	require.NoError(t, err)
	require.NotContains(t, string(log[len(earlierLog):]), "starting a copy")
	require.Contains(t, string(log[len(earlierLog):]), "resuming the rewind")
	requireOnlySavedWrites(t, l, oldPrimary)
}

// divergeReplicaAtHandoff moves the database to ridge, and returns a stopped replica of north whose log has gone on as a primary's.
// earlierLog is its agent's log so far.
func divergeReplicaAtHandoff(t *testing.T, l *labtest.Lab) (_ lab.Process, earlierLog []byte) {
	oldPrimary, diverged := l.WaitForPrimary(t, database), l.GetProcess(t, "north-"+database+"-3")
	if diverged.Name == oldPrimary.Name {
		diverged = l.GetProcess(t, "north-"+database+"-2")
	}
	var oldTimeline string
	require.NoError(t,
		labtest.ConnectPostgres(t, oldPrimary.DirectURL).QueryRow(t.Context(), "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)").Scan(&oldTimeline))
	// Dirty buffers prolong the checkpoint after the promotion, so the last one stays on the old timeline.
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.North)), buildIncompressibleTableSQL("backlog", 10))
	require.NoError(t, l.StopProcess(t.Context(), diverged.Agent))
	// An agent that holds the primary of another resource leaves its standbys running.
	require.NoError(t, l.StopProcess(t.Context(), diverged.Name))
	earlierLog, err := os.ReadFile(diverged.Log)
	require.NoError(t, err)

	handOverDatabase(t, l, lab.Ridge).RequireExitCode(t, exitDone)
	// This leaves the data directory of a primary that has written past its seal.
	require.NoError(t, l.RunAsMember(exec.Command("sh", "-c", `cp "$0/pg_wal/$1"* "$2/pg_wal"`, oldPrimary.DataDirectory, oldTimeline, diverged.DataDirectory)))
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, errors.Join(err, os.Remove(filepath.Join(diverged.DataDirectory, "standby.signal"))))
	single := exec.Command(filepath.Join(binDirectory, "postgres"), "--single", "-D", diverged.DataDirectory,
		"-c", "wal_log_hints=on", "-c", "wal_keep_size=1GB", "postgres")
	var serverLog strings.Builder
	single.Stdin, single.Stderr = strings.NewReader("CREATE ROLE unsaved\n"), &serverLog
	require.NoError(t, l.RunAsMember(single), "%s", &serverLog)
	return diverged, earlierLog
}

func TestReplicaThatDivergedAtAHandoffIsRewoundFromAStandby(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	diverged, earlierLog := divergeReplicaAtHandoff(t, l)
	// Without the record of its promotion, or with a confirmed timeline, the server would be a standby that was started as a primary by hand.
	var err error
	l.GetAccount().RunWithFileAccess(func() {
		var management *engine.ManagementFile
		if management, err = engine.OpenManagementFile(domain.KindPostgres, inventory.Replica{DataDirectory: diverged.DataDirectory}); err == nil {
			err = management.Update(func(m *engine.Management) {
				m.Lineage.Promotion.Timeline, m.Lineage.ConfirmedStart = m.Lineage.GetHighestTimeline(), domain.Position{}
			})
		}
	})
	require.NoError(t, err)

	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge)), insertSQL, 1)
	runLabCommand(t, l, "start", diverged.Agent)
	l.RequireHealthy(t)
	log, err := os.ReadFile(diverged.Log)
	require.NoError(t, err)
	require.Contains(t, string(log[len(earlierLog):]), "rewinding the replica")
	require.NotContains(t, string(log[len(earlierLog):]), "starting a copy")
	requireOnlySavedWrites(t, l, diverged)
}

func TestStandbyThatRanAsAPrimaryAtAHandoffIsKeptUntilItsDirectoryIsEmptied(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	diverged, earlierLog := divergeReplicaAtHandoff(t, l)
	executeSQL(t, labtest.ConnectPostgres(t, l.GetURL(database, lab.Ridge)), insertSQL, 1)
	runLabCommand(t, l, "start", diverged.Agent)
	labtest.WaitUntil(t, func() error {
		if replica := l.GetProcess(t, diverged.Name); replica.Healthy || !strings.Contains(replica.Blocker, "may hold writes that no other replica has") {
			return fmt.Errorf("the blocker of %s is %q", replica.Name, replica.Blocker)
		}
		return nil
	})
	log, err := os.ReadFile(diverged.Log)
	require.NoError(t, err)
	require.NotRegexp(t, "rewinding the replica|starting a copy", string(log[len(earlierLog):]))
	runLabCommand(t, l, "wipe", diverged.Name)
	l.RequireHealthy(t)
	requireOnlySavedWrites(t, l, diverged)
}

func requireOnlySavedWrites(t *testing.T, l *labtest.Lab, diverged lab.Process) {
	rewound := labtest.ConnectPostgres(t, diverged.DirectURL)
	require.Equal(t, []int{1}, listEntries(t, rewound))
	var hasUnsavedRole bool
	require.NoError(t, rewound.QueryRow(t.Context(), "SELECT to_regrole('unsaved') IS NOT NULL").Scan(&hasUnsavedRole))
	require.False(t, hasUnsavedRole)
	l.MustRunCommand(t, "verify", database)
}
