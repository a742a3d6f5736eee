package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

const unsavedWriteSQL = "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'test', 'unsaved')"

// ownerSite is north's part of the database before a fault.
type ownerSite struct {
	*labtest.Lab
	primary  lab.Process
	standbys []lab.Process
	direct   *pgx.Conn
	// saveRow commits a row that must survive.
	saveRow func()
}

// restartHosts kills the agents and then the servers, and starts them again after damageDisk. The primary has the longest log.
func (s ownerSite) restartHosts(t *testing.T, damageDisk func()) {
	servers := append(slices.Clone(s.standbys), s.primary)
	for _, server := range servers {
		runLabCommand(t, s.Lab, "kill", server.Agent)
	}
	executeSQL(t, s.direct, unsavedWriteSQL)
	for _, server := range servers {
		runLabCommand(t, s.Lab, "kill", server.Name)
	}
	damageDisk()
	for _, server := range servers {
		runLabCommand(t, s.Lab, "start", server.Agent)
	}
}

func crashInsideARecordAtASegmentBoundary(t *testing.T, s ownerSite) {
	const segmentSize = 16 << 20
	const emitMessage = "SELECT pg_logical_emit_message(true, '', repeat('x', $1::int))"
	readLSN := func(function string) int {
		return queryValue[int](t, s.direct, "SELECT ("+function+"() - '0/0')::int8")
	}
	s.saveRow()
	executeSQL(t, s.direct, "BEGIN")
	// The WAL writer flushes whole pages, unless the server has logged something else meanwhile.
	for boundary := 0; readLSN("pg_current_wal_flush_lsn") != boundary; {
		boundary = (readLSN("pg_current_wal_insert_lsn")/segmentSize + 1) * segmentSize
		getRemainder := func() int { return boundary - readLSN("pg_current_wal_insert_lsn") }
		for remainder := getRemainder(); remainder > 6000; remainder = getRemainder() {
			executeSQL(t, s.direct, emitMessage, remainder*99/100-3000)
		}
		executeSQL(t, s.direct, emitMessage, 7000)
		labtest.WaitUntil(t, func() error {
			if flushedLSN := readLSN("pg_current_wal_flush_lsn"); flushedLSN < boundary {
				return fmt.Errorf("the flush LSN is %d, expected %d", flushedLSN, boundary)
			}
			return nil
		})
	}
	runLabCommand(t, s.Lab, "kill", s.primary.Name)
	waitForStatement(t, s.GetURL(database, lab.North), "SELECT")
	for _, standby := range s.standbys {
		log, err := os.ReadFile(standby.Log)
		require.NoError(t, err)
		require.NotContains(t, string(log), "the server exited")
	}
}

func crashAfterAManualPromotion(t *testing.T, s ownerSite) {
	stray := s.standbys[0]
	executeSQL(t, labtest.ConnectPostgres(t, stray.DirectURL), "SELECT pg_promote(false)")
	labtest.WaitUntil(t, func() error {
		if s.GetProcess(t, stray.Name).PID == stray.PID {
			return errors.New("the promoted standby is still running")
		}
		return nil
	})
	s.saveRow()
	runLabCommand(t, s.Lab, "kill", s.primary.Name)
}

func suspendReplay(t *testing.T, standby lab.Process) (pid int) {
	connection := labtest.ConnectPostgres(t, standby.DirectURL)
	pid = queryValue[int](t, connection, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
	require.NoError(t, errors.Join(connection.Close(t.Context()), syscall.Kill(pid, syscall.SIGSTOP)))
	return pid
}

func crashWhileEachReplayIsStalled(t *testing.T, s ownerSite) {
	for _, standby := range s.standbys {
		suspendReplay(t, standby)
	}
	s.saveRow()
	labtest.WaitUntil(t, func() error {
		if standby := s.GetProcess(t, s.standbys[0].Name); standby.Healthy || !strings.Contains(standby.Blocker, "suspended") {
			return fmt.Errorf("the blocker of %s is %q", standby.Name, standby.Blocker)
		}
		return nil
	})
	runLabCommand(t, s.Lab, "kill", s.primary.Name)
}

// saveRowInClosedSegment returns a function that zeroes the row's records on the primary's disk.
func (s ownerSite) saveRowInClosedSegment(t *testing.T) (damageDisk func()) {
	executeSQL(t, s.direct, "SELECT pg_switch_wal(); CHECKPOINT")
	damageDisk = s.locateNextSector(t)
	s.saveRow()
	executeSQL(t, s.direct, "SELECT pg_switch_wal()")
	s.saveRow()
	lsn := queryValue[string](t, s.direct, "SELECT pg_logical_emit_message(true, '', '')::text")
	for _, server := range listServers(t, s.Lab, lab.Ridge) {
		waitForStatement(t, server.DirectURL, fmt.Sprintf("DO $$ BEGIN ASSERT pg_last_wal_replay_lsn() >= '%s'; END $$", lsn))
	}
	return damageDisk
}

// locateNextSector returns a function that zeroes the next 512 bytes of WAL on the primary's disk.
func (s ownerSite) locateNextSector(t *testing.T) (damageDisk func()) {
	var name string
	var offset int64
	require.NoError(t, s.direct.QueryRow(t.Context(), "SELECT * FROM pg_walfile_name_offset(pg_current_wal_insert_lsn())").Scan(&name, &offset))
	return func() {
		segment, err := os.OpenFile(filepath.Join(s.primary.DataDirectory, "pg_wal", name), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = segment.WriteAt(make([]byte, 512), offset)
		require.NoError(t, errors.Join(err, segment.Close()))
	}
}

func restartWithADamagedSector(t *testing.T, s ownerSite) {
	s.restartHosts(t, s.saveRowInClosedSegment(t))
}

func sendADamagedSector(t *testing.T, s ownerSite) {
	runLabCommand(t, s.Lab, "kill", s.standbys[0].Agent)
	s.saveRowInClosedSegment(t)()
	executeSQL(t, s.direct, "CHECKPOINT")
	runLabCommand(t, s.Lab, "start", s.standbys[0].Agent)
}

// sendADamagedSectorInARunningStream delays the replays, which would otherwise end the streams soon after the acknowledgement.
func sendADamagedSectorInARunningStream(t *testing.T, s ownerSite) {
	executeSQL(t, s.direct, "SELECT pg_switch_wal(); CHECKPOINT")
	s.saveRow()
	pids := queryValue[[]int](t, s.direct, "SELECT array_agg(pid) FROM pg_stat_replication")
	signalSenders := func(signal syscall.Signal) {
		for _, pid := range pids {
			require.NoError(t, syscall.Kill(pid, signal))
		}
	}
	for _, standby := range s.standbys {
		pid := suspendReplay(t, standby)
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	}
	signalSenders(syscall.SIGSTOP)
	damageDisk := s.locateNextSector(t)
	executeSQL(t, s.direct, "SET synchronous_commit = local")
	lsn := queryValue[string](t, s.direct, "SELECT pg_logical_emit_message(true, '', repeat('x', 1000))::text")
	damageDisk()
	signalSenders(syscall.SIGCONT)
	labtest.WaitUntil(t, func() error {
		const query = `SELECT count(*) FILTER (WHERE sync_priority > 0), count(*) FILTER (WHERE flush_lsn >= $1::text::pg_lsn)
			FROM pg_stat_replication WHERE pid = ANY ($2)`
		var streamCount, acknowledgementCount int
		require.NoError(t, s.direct.QueryRow(t.Context(), query, lsn, pids).Scan(&streamCount, &acknowledgementCount))
		require.Zero(t, acknowledgementCount)
		if streamCount > 0 {
			return fmt.Errorf("%d streams have not ended at the damaged record", streamCount)
		}
		return nil
	})
}

func restartWithAnEmptyWALDisk(t *testing.T, s ownerSite) {
	s.saveRow()
	s.restartHosts(t, func() { require.NoError(t, os.RemoveAll(filepath.Join(s.standbys[0].DataDirectory, "pg_wal"))) })
}

func loseATablespace(t *testing.T, s ownerSite) {
	executeSQL(t, s.direct, "CREATE TABLESPACE archive LOCATION ''")
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
		for _, url := range []string{s.GetURL(database, lab.North), s.primary.DirectURL} {
			err := labtest.ConnectPostgres(t, url).QueryRow(t.Context(), "CREATE TABLESPACE shared LOCATION '/absent'", mode).Scan()
			require.ErrorContains(t, err, "replicas of this resource share a host")
		}
	}
	executeSQL(t, s.direct, "CREATE TABLE archived TABLESPACE archive AS SELECT 1 AS id")
	const check = "DO $$ BEGIN ASSERT (SELECT count(*) FROM archived) = 1; END $$"
	standby := s.standbys[0]
	waitForStatement(t, standby.DirectURL, check)
	path := filepath.Join(standby.DataDirectory, queryValue[string](t, s.direct, "SELECT pg_relation_filepath('archived')"))
	require.NoError(t, os.RemoveAll(filepath.Dir(filepath.Dir(path))))
	labtest.WaitUntil(t, func() error {
		_, err := os.Stat(path)
		return err
	})
	waitForStatement(t, standby.DirectURL, check)
}

func restartOnASnapshotThatHasRun(t *testing.T, s ownerSite) {
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	runScript := func(script string) {
		require.NoError(t, s.RunAsMember(exec.Command("sh", "-ec", script, s.primary.DataDirectory, binDirectory)))
	}
	// A file of the running server may disappear during the copy.
	runScript(`cp -a "$0" "$0.snapshot" || true`)
	s.saveRow()
	s.restartHosts(t, func() {
		runScript(`rm -r "$0"; mv "$0.snapshot" "$0"; rm "$0/postmaster.pid"; echo 'SELECT pg_switch_wal()' | "$1/postgres" --single -F -D "$0" postgres`)
	})
}

// restartWithoutARelationFile removes a file from the replica with the longest log, whose recovery then creates it again.
func restartWithoutARelationFile(t *testing.T, s ownerSite) {
	executeSQL(t, s.direct, "CREATE TABLE numbers AS SELECT generate_series(1, 1000) AS id; GRANT SELECT ON numbers TO PUBLIC")
	executeSQL(t, s.direct, "CHECKPOINT")
	path := queryValue[string](t, s.direct, "SELECT pg_relation_filepath('numbers')")
	labtest.WaitUntil(t, func() error {
		if listing, err := os.ReadFile(pgdata.GetNotePath(s.primary.DataDirectory, "files")); !strings.Contains(string(listing), path) {
			return errors.Join(fmt.Errorf("%s is not listed", path), err)
		}
		return nil
	})
	executeSQL(t, s.direct, "INSERT INTO numbers VALUES (1001)")
	s.restartHosts(t, func() { require.NoError(t, os.Remove(filepath.Join(s.primary.DataDirectory, path))) })
	for _, url := range []string{s.GetURL(database, lab.North), s.primary.DirectURL} {
		waitForStatement(t, url, "DO $$ BEGIN ASSERT (SELECT count(*) FROM numbers) = 1001; END $$")
	}
}

// createTemplate creates the database staging before the last checkpoint of server, so that no replay there restores it.
func (s ownerSite) createTemplate(t *testing.T, server lab.Process) {
	executeSQL(t, s.direct, "CREATE DATABASE staging")
	waitForStatement(t, s.primary.DirectURL+"&dbname=staging", "CREATE TABLE copied AS SELECT 1 AS id")
	executeSQL(t, s.direct, "CHECKPOINT")
	lsn := queryValue[string](t, s.direct, "SELECT pg_logical_emit_message(true, '', '')::text")
	waitForStatement(t, server.DirectURL, fmt.Sprintf("DO $$ BEGIN ASSERT NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= '%s'; END $$; CHECKPOINT", lsn))
	s.saveRow()
}

func copyAndDropTemplate(t *testing.T, primary lab.Process, name string) {
	direct := labtest.ConnectPostgres(t, primary.DirectURL)
	executeSQL(t, direct, "CREATE DATABASE "+name+" TEMPLATE staging STRATEGY FILE_COPY")
	executeSQL(t, direct, "DROP DATABASE staging")
}

func crashAStandbyAfterAFileCopy(t *testing.T, s ownerSite) {
	standby := s.standbys[0]
	s.createTemplate(t, standby)
	copyAndDropTemplate(t, s.primary, "before_crash")
	waitForStatement(t, standby.DirectURL, "DO $$ BEGIN ASSERT NOT EXISTS (SELECT FROM pg_database WHERE datname = 'staging'); END $$")
	runLabCommand(t, s.Lab, "kill", standby.Name)
	waitForStatement(t, standby.DirectURL+"&dbname=before_crash", "TABLE copied")
}

func rewindAfterAFileCopy(t *testing.T, s ownerSite) {
	s.createTemplate(t, s.primary)
	runLabCommand(t, s.Lab, "kill", s.primary.Agent)
	executeSQL(t, s.direct, unsavedWriteSQL)
	runLabCommand(t, s.Lab, "kill", s.primary.Name)
	waitForStatement(t, s.GetURL(database, lab.North), "SELECT")
	copyAndDropTemplate(t, s.WaitForPrimary(t, database), "before_rewind")
	// The running standbys make a repetition unnecessary.
	redo := queryValue[string](t, connectToPrimary(t, s.Lab, lab.North), "SELECT redo_lsn::text FROM pg_control_checkpoint()")
	for _, server := range listServers(t, s.Lab, lab.Ridge) {
		waitForStatement(t, server.DirectURL, fmt.Sprintf("DO $$ BEGIN ASSERT (pg_control_checkpoint()).redo_lsn >= '%s'; END $$", redo))
	}
	runLabCommand(t, s.Lab, "start", s.primary.Agent)
	s.RequireHealthy(t)
	waitForStatement(t, s.primary.DirectURL+"&dbname=before_rewind", "TABLE copied")
}

// copyAZeroedPage replaces a standby's disk while the primary has lost a page, which only the other standby has.
func copyAZeroedPage(t *testing.T, s ownerSite) {
	executeSQL(t, s.direct, "CREATE TABLE zeroed AS SELECT 1 AS id")
	executeSQL(t, s.direct, "CHECKPOINT")
	path := queryValue[string](t, s.direct, "SELECT pg_relation_filepath('zeroed')")
	waitForStatement(t, s.standbys[1].DirectURL, "CHECKPOINT; DO $$ BEGIN ASSERT ltrim(pg_read_binary_file('"+path+"'), '\\x00') <> ''; END $$")
	require.NoError(t, os.WriteFile(filepath.Join(s.primary.DataDirectory, path), make([]byte, pgdata.PageSize), 0o600))
	runLabCommand(t, s.Lab, "kill", s.standbys[0].Agent)
	runLabCommand(t, s.Lab, "kill", s.standbys[0].Name)
	require.NoError(t, os.RemoveAll(s.standbys[0].DataDirectory))
	runLabCommand(t, s.Lab, "start", s.standbys[0].Agent)
	for _, server := range append(s.standbys, s.primary) {
		waitForStatement(t, server.DirectURL, "DO $$ BEGIN ASSERT (SELECT count(*) FROM zeroed) = 1 AND ltrim(pg_read_binary_file('"+path+"'), '\\x00') <> ''; END $$")
	}
}

func rewindWithoutChecksums(t *testing.T, s ownerSite) {
	runLabCommand(t, s.Lab, "kill", s.primary.Agent)
	executeSQL(t, s.direct, "CHECKPOINT")
	runLabCommand(t, s.Lab, "kill", s.primary.Name)
	control, err := pgdata.ReadControlFile(s.primary.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.primary.DataDirectory, pgdata.ControlFilePath), control.WithChecksums(false).BuildFile(), 0o600))
	waitForStatement(t, s.GetURL(database, lab.North), "SELECT")
	runLabCommand(t, s.Lab, "start", s.primary.Agent)
	waitForStatement(t, s.primary.DirectURL, "DO $$ BEGIN ASSERT NOT current_setting('data_checksums')::bool; END $$")
}

func TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog(t *testing.T) {
	t.Parallel()
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) {
		resource.Settings["allow_in_place_tablespaces"] = "on"
	})
	url, expected := l.GetURL(database, lab.North), []int{}
	executeSQL(t, labtest.ConnectPostgres(t, url), createTableSQL)
	for _, fault := range []struct {
		name   string
		inject func(*testing.T, ownerSite)
	}{
		{"segment boundary", crashInsideARecordAtASegmentBoundary},
		{"manual promotion", crashAfterAManualPromotion},
		{"stalled replay", crashWhileEachReplayIsStalled},
		{"damaged sector", restartWithADamagedSector},
		{"damaged backlog", sendADamagedSector},
		{"damaged stream", sendADamagedSectorInARunningStream},
		{"empty WAL disk", restartWithAnEmptyWALDisk},
		{"forked log", restartOnASnapshotThatHasRun},
		// The next case creates a tablespace in place, at which pg_rewind 15 fails.
		{"rewind without checksums", rewindWithoutChecksums},
		{"lost tablespace", loseATablespace},
		{"lost relation file", restartWithoutARelationFile},
		{"zeroed page", copyAZeroedPage},
		{"crash after a file copy", crashAStandbyAfterAFileCopy},
		{"rewind after a file copy", rewindAfterAFileCopy},
	} {
		require.True(t, t.Run(fault.name, func(t *testing.T) {
			site := ownerSite{Lab: l, primary: l.WaitForPrimary(t, database)}
			site.standbys = slices.DeleteFunc(listServers(t, l, lab.North), func(server lab.Process) bool { return server.Name == site.primary.Name })
			site.direct = labtest.ConnectPostgres(t, site.primary.SocketURL)
			site.saveRow = func() {
				executeSQL(t, labtest.ConnectPostgres(t, url), insertSQL, len(expected))
				expected = append(expected, len(expected))
			}
			fault.inject(t, site)
			waitForStatement(t, url, "UPDATE entries SET id = id")
			require.Equal(t, expected, listEntries(t, labtest.ConnectPostgres(t, url)))
			l.RequireHealthy(t)
		}))
	}
}
