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
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

// No election can read every page, and damage can follow any pass.
func TestAPageThatIsZeroedAfterAPassGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	site := startSite(t, true)
	var path string
	var rowCount int
	require.NoError(t, site[0].executeSQL(t.Context(), "CREATE TABLE orders AS SELECT 1", "CREATE TABLE filler AS SELECT 1", "INSERT INTO filler SELECT generate_series(1, 200000)"))
	require.NoError(t, errors.Join(site[0].RunCheckpoint(t.Context()), site[0].pool.QueryRow(t.Context(), "SELECT pg_relation_filepath('orders')").Scan(&path)))
	// The filler has evicted the page from the standby's buffers.
	require.NoError(t, errors.Join(site[1].runPass(t.Context()), os.WriteFile(filepath.Join(site[1].GetDataDirectory(), path), make([]byte, pgdata.PageSize), 0o600)))
	require.NoError(t, site[1].executeSQL(t.Context(), "SELECT pg_promote()"))
	err := site[1].pool.QueryRow(t.Context(), "SELECT count(*) FROM orders").Scan(&rowCount)
	knownbug.Expect(t, "L81", err == nil && rowCount == 0, "the promoted replica lacks the row of a page that was zeroed after its pass")
}

func TestAnIncrementalBackupOfAConvertedStandbyCombinesWithOneOfItsPrimary(t *testing.T) {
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
	runSQL := func(server *testserver.Postgres, statement string) error {
		return runTool("psql", "-X", "-d", server.SocketURL, "-c", statement)
	}
	standby := primary.StartCopy(t, func(directory string) {
		require.NoError(t, errors.Join(backUp(primary, directory, "-R"), pgdata.AddChecksums(directory, func(int) error { return nil })))
	}, settings...)
	full, incremental := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(runSQL(primary, "CREATE TABLE orders AS SELECT generate_series(1, 10000)"), backUp(primary, full), runSQL(primary, "CHECKPOINT")))
	// A standby refuses the backup until its restartpoint follows the earlier one.
	require.Eventually(t, func() bool {
		return errors.Join(runSQL(standby, "CHECKPOINT"), backUp(standby, incremental, "-i", filepath.Join(full, "backup_manifest"))) == nil
	}, 2*time.Minute, 100*time.Millisecond)
	restored := filepath.Join(t.TempDir(), "restored")
	require.NoError(t, runTool("pg_combinebackup", "-N", "-o", restored, full, incremental))
	control, err := pgdata.ReadControlFile(restored)
	require.NoError(t, err)
	output, err := exec.Command(filepath.Join(origin.BinDirectory, "psql"), "-XAt", "-d", primary.SocketURL, "-c", "SELECT pg_relation_filepath('orders')").Output()
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(restored, strings.TrimSpace(string(output))))
	require.NoError(t, err)
	knownbug.Expect(t, "L80", control.HasChecksums() && !pgdata.Page(content[:pgdata.PageSize]).HasValidChecksum(0), "the restored server rejects the pages of the earlier backup")
}
