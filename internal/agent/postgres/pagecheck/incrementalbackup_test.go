package pagecheck

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/files"
)

func TestAnIncrementalBackupOfAConvertedStandbyCombinesWithOneOfAnyReplica(t *testing.T) {
	t.Parallel()
	origin := testserver.StartPostgres(t)
	if _, err := os.Stat(filepath.Join(origin.BinDirectory, "pg_combinebackup")); err != nil {
		t.Skip("incremental backups need PostgreSQL 17")
	}
	runTool := func(name string, arguments ...string) error {
		output, err := exec.Command(filepath.Join(origin.BinDirectory, name), arguments...).CombinedOutput()
		t.Logf("%s: %s", name, output)
		return err
	}
	backUp := func(source *testserver.Postgres, directory string, arguments ...string) error {
		return runTool("pg_basebackup", append(arguments, "-d", source.SocketURL, "-D", directory, "-N", "-c", "fast")...)
	}
	settings := []string{"summarize_wal=on", "wal_keep_size=1GB"}
	primary := origin.StartCopy(t, func(directory string) {
		require.NoError(t, backUp(origin, directory))
		control, err := pgdata.ReadControlFile(directory)
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, pgdata.ControlFilePath), control.WithChecksums(false).BuildFile(), 0o600)))
	}, settings...)
	runSQL := func(server *testserver.Postgres, statement string) string {
		output, err := exec.Command(filepath.Join(origin.BinDirectory, "psql"), "-XAt", "-d", server.SocketURL, "-c", statement).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.TrimSpace(string(output))
	}
	standby := primary.StartCopy(t, func(directory string) {
		require.NoError(t, errors.Join(backUp(primary, directory, "-R"), pgdata.AddChecksums(directory, func(int) error { return nil })))
	}, settings...)
	unconverted := primary.StartCopy(t, func(directory string) { require.NoError(t, backUp(primary, directory, "-R")) }, settings...)
	runSQL(primary, "CREATE TABLE orders AS SELECT generate_series(1, 10000)")
	path := runSQL(primary, "SELECT pg_relation_filepath('orders')")
	log, err := pgdata.OpenLog(standby.GetDataDirectory())
	require.NoError(t, err)

	runCheckpoint := func() {
		runSQL(primary, "CHECKPOINT")
		end := runSQL(primary, "SELECT pg_logical_emit_message(true, '', '')")
		for _, server := range []*testserver.Postgres{standby, unconverted} {
			for deadline := time.Now().Add(2 * time.Minute); runSQL(server, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'") != "t"; time.Sleep(10 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline), "the standby has not replayed %s", end)
			}
			runSQL(server, "CHECKPOINT")
		}
	}
	// prepareBackup is the agent's step before a backup of the standby. manifest is that of the earlier backup, or "".
	prepareBackup := func(manifest string) {
		require.NoError(t, pgdata.SetChecksumMarker(standby.GetDataDirectory(), true))
		if manifest != "" && !strings.Contains(manifest, pgdata.ChecksumMarkerPath) {
			lsn, err := domain.ParseLSN(runSQL(standby, "SELECT pg_last_wal_replay_lsn()"))
			require.NoError(t, errors.Join(err, log.WriteRewriteSummary(standby.GetDataDirectory(), domain.Position{Timeline: 1, LSN: lsn})))
		}
		// The server may run as another user than the test.
		require.NoError(t, standby.GetAccount().GrantOwnership(filepath.Join(standby.GetDataDirectory(), "pg_logical")))
		paths, err := files.Glob(log.Directory, pgdata.SummaryDirectoryName+"/*.summary")
		for _, path := range paths {
			err = errors.Join(err, os.Chmod(filepath.Join(log.Directory, path), 0o644))
		}
		require.NoError(t, err)
	}
	// runChain takes a full backup of source, and an incremental one of the standby.
	runChain := func(source *testserver.Postgres) (isRestorable, isWhole bool) {
		full, incremental, restored := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "restored")
		// The second checkpoint begins after the end of every summary that prepareBackup has written.
		runCheckpoint()
		runCheckpoint()
		prepareBackup("")
		require.NoError(t, backUp(source, full))
		runCheckpoint()
		manifest, err := os.ReadFile(filepath.Join(full, "backup_manifest"))
		require.NoError(t, err)
		prepareBackup(string(manifest))
		require.NoError(t, backUp(standby, incremental, "-i", filepath.Join(full, "backup_manifest")))
		require.NoError(t, runTool("pg_combinebackup", "-N", "-o", restored, full, incremental))
		control, controlErr := pgdata.ReadControlFile(restored)
		content, err := os.ReadFile(filepath.Join(restored, path))
		require.NoError(t, errors.Join(controlErr, err))
		return !control.HasChecksums() || pgdata.Page(content[:pgdata.PageSize]).HasValidChecksum(0), files.IsPresent(filepath.Join(incremental, path))
	}

	isRestorable, _ := runChain(primary)
	require.True(t, isRestorable, "the restored server rejects the pages of the primary's backup")
	isRestorable, isWhole := runChain(standby)
	require.True(t, isRestorable)
	require.False(t, isWhole, "a chain of the standby's own backups stays incremental")
	isRestorable, _ = runChain(unconverted)
	require.True(t, isRestorable, "the restored server rejects the pages of another standby's backup")
}
