package adoption

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/labtest"
)

// backupTool holds the scripts of one way to back up. N is the index of the primary, and PORT its port.
type backupTool struct {
	// archive and fetch run in the data directory, with the estate's directory in ROOT, and a file's path and name as arguments.
	setup, archive, fetch string
	// firstBackup precedes the adoption, and laterBackup follows each change of the primary.
	firstBackup, laterBackup string
	// Each of restores creates the directory restored, ready to recover to the end of the archive.
	restores []string
}

func (e *estate) getMajorVersion() int {
	version, err := strconv.Atoi(e.runScript("postgres -V | grep -oE '[0-9]+' | head -1"))
	require.NoError(e, err)
	return version
}

// requireSystemTool skips the scenario unless the distribution has installed both the tool and the PostgreSQL under test.
func (e *estate) requireSystemTool(name string) {
	labtest.RequireTool(e, name)
	if e.runScript("readlink -f $BIN | cut -d/ -f2-4") != "usr/lib/postgresql" {
		e.Skipf("%s is built for the distribution's PostgreSQL", name)
	}
}

func testBaseBackupsRestore(e *estate) {
	const prepareRecovery = `; touch restored/recovery.signal; echo "restore_command='cp $PWD/archive/%f %p'" > restored/postgresql.auto.conf`
	tool := backupTool{
		setup: "mkdir archive; touch conflicts",
		archive: `if [ -e $ROOT/archive/$2 ]; then cmp $1 $ROOT/archive/$2 >> $ROOT/conflicts
			else cp $1 $ROOT/archive/.$$; mv $ROOT/archive/.$$ $ROOT/archive/$2; fi`,
		fetch:       "cp $ROOT/archive/$2 $1",
		firstBackup: "pg_basebackup -h $PWD -p $PORT -c fast -N -D full; echo full > chain",
		restores:    []string{"! grep . conflicts || exit; cp -a full restored" + prepareRecovery},
	}
	if e.getMajorVersion() >= 17 {
		tool.setup += "; echo summarize_wal=on >> data0/postgresql.conf"
		tool.laterBackup = `NAME=incremental$(wc -l < chain)
			pg_basebackup -h $PWD -p $PORT -c fast -N -D $NAME -i $(tail -1 chain)/backup_manifest; echo $NAME >> chain`
		tool.restores = append(tool.restores, "pg_combinebackup -N -o restored $(cat chain)"+prepareRecovery)
	}
	e.restoreAcrossPromotions(tool)
}

// The copies at the other site have data checksums, and pg_combinebackup takes the last backup's control file.
func testAnIncrementalBackupOfACopyWithNewChecksums(e *estate) {
	if e.getMajorVersion() < 17 {
		e.Skip("incremental backups need PostgreSQL 17")
	}
	e.runScript(setupFunctions + `create_primary; pg_checksums -D data0 --disable || true; configure_address 0 data0/postgresql.conf
		echo summarize_wal=on >> data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0; pg_basebackup -h $PWD -p $PORT0 -c fast -N -D full`)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	// A standby refuses the backup before its next restartpoint. template0 does not change, so its files show whether a backup is whole.
	e.runScriptOn(e.waitUntilHealthy(), `pg_basebackup -h $PWD -p $PORT -c fast -N -D later
		until [[ -e standby/base/4/1259 && -e standby/backup_manifest ]]; do
			rm -rf standby; sleep 0.5; psql -h $PWD -p $PORT -qc CHECKPOINT; psql -h $PWD -p $PORT3 -qc CHECKPOINT
			pg_basebackup -h $PWD -p $PORT3 -c fast -N -D standby -i later/backup_manifest || true
		done`)
	e.runCommand(0, "resource handoff", "--to", "ridge")
	e.runScriptOn(e.waitUntilHealthy(), "pg_basebackup -h $PWD -p $PORT -c fast -N -D incremental -i full/backup_manifest")
	// The former primary has no checksums, and its backup is later than the promotion.
	e.runScriptOn(e.waitUntilHealthy(), `until [[ -e former/backup_manifest ]] && pg_controldata former | grep -q "checkpoint's TimeLineID: *$(
			psql -h $PWD -p $PORT -Atqc CHECKPOINT -c 'SELECT timeline_id FROM pg_control_checkpoint()')$"; do
			rm -rf former; sleep 0.5; psql -h $PWD -p $PORT -qc CHECKPOINT; psql -h $PWD -p $PORT0 -qc CHECKPOINT
			pg_basebackup -h $PWD -p $PORT0 -c fast -N -D former || true
		done
		pg_basebackup -h $PWD -p $PORT -c fast -N -D whole -i former/backup_manifest; test -e whole/base/4/1259
		pg_basebackup -h $PWD -p $PORT -c fast -N -D partial -i whole/backup_manifest; test -e partial/base/4/INCREMENTAL.1259`)
	output := e.runScript(`pg_combinebackup -N -o restored full incremental; : > restored/postgresql.auto.conf
		if pg_ctl -s -D restored -l restored.log -o "-h '' -k $PWD -p 1234" start; then
			psql -h $PWD -p 1234 -Atc 'SELECT count(*) FROM entries' || true; pg_ctl -s -D restored stop -m immediate
		fi; cat restored.log`)
	require.Regexp(e, `(?m)^0$`, output)
	require.NotContains(e, output, "page verification failed")
	e.runCommand(0, "detach")
}

func testArchivingContinuesAfterRestoresIntoTheSameArchive(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; mkdir archive
		echo "ROOT=$PWD;" 'test -e $ROOT/archive/$2 && exec cmp $1 $ROOT/archive/$2; cp $1 $ROOT/archive/.$$; mv $ROOT/archive/.$$ $ROOT/archive/$2' > push
		printf '%s\n' archive_mode=on "archive_command='sh -e $PWD/push %p %f'" "restore_command='cp $PWD/archive/%f %p'" >> data0/postgresql.conf
		pg_ctl -D data0 -l log0 start; create_schema $PORT0; pg_basebackup -h $PWD -p $PORT0 -c fast -N -D full`)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.runScript(`for timeline in 2 3; do
		cp -a full restored; touch restored/recovery.signal; pg_ctl -D restored -l restored.log -o "-h '' -k $PWD -p 1234" start
		until [[ -e archive/0000000$timeline.history ]]; do sleep 0.1; done; pg_ctl -D restored stop; rm -r restored
	done`)
	e.runCommand(0, "resource handoff", "--to", "ridge")
	primary, proxied := e.waitUntilHealthy(), formatURL("postgres", e.getProxyAddress())
	require.Greater(e, uint64(e.getStatus().Epoch), uint64(3))
	e.mustQuery(proxied, "INSERT INTO entries VALUES (1)")
	e.waitUntilArchived(primary, e.mustQuery(proxied, "SELECT pg_switch_wal()"))
	e.runCommand(0, "detach")
}

func testPgBackRestRestores(e *estate) {
	e.requireSystemTool("pgbackrest")
	const program = "pgbackrest --config=$PWD/pgbackrest.conf --stanza=main "
	const onPrimary = program + "--pg1-path=$PWD/data$N --pg1-socket-path=$PWD --pg1-port=$PORT "
	e.restoreAcrossPromotions(backupTool{
		setup:       `printf '%s\n' [global] repo1-path=$PWD/repository {lock,spool}-path=$PWD log-level-file=off compress-type=none start-fast=y > pgbackrest.conf`,
		archive:     "pgbackrest --config=$ROOT/pgbackrest.conf --stanza=main --pg1-path=$PWD archive-push $1",
		fetch:       "pgbackrest --config=$ROOT/pgbackrest.conf --stanza=main --pg1-path=$PWD archive-get $2 $1",
		firstBackup: onPrimary + "stanza-create; " + onPrimary + "backup",
		// After any promotion, pgBackRest requires a checkpoint on the new timeline.
		laterBackup: "psql -h $PWD -p $PORT -c CHECKPOINT; " + onPrimary + "backup --type=incr",
		restores: []string{
			program + "--pg1-path=$PWD/restored restore --set=$(basename repository/backup/main/*F)",
			program + "--pg1-path=$PWD/restored restore",
		},
	})
}

func testBarmanRestores(e *estate) {
	e.requireSystemTool("barman")
	const configure = `printf '%s\n' [barman] barman_user=$(id -un) barman_home=$PWD/barman log_file=$PWD/barman.log [main] backup_method=postgres archiver=on \
		immediate_checkpoint=true "conninfo=host=$PWD port=$PORT user=postgres dbname=postgres" > .barman.conf; `
	const backUp = configure + "barman switch-wal --force --archive main; barman backup --wait main; barman show-backup main first"
	const restore = "barman archive-wal main; barman recover --target-tli latest main %s $PWD/restored"
	e.restoreAcrossPromotions(backupTool{
		setup:       "mkdir -p barman/main/incoming",
		archive:     "cp $1 $ROOT/barman/.$$; mv $ROOT/barman/.$$ $ROOT/barman/main/incoming/$2",
		fetch:       "cp $ROOT/barman/main/incoming/$2 $1 || cp $(find $ROOT/barman/main/wals -name $2) $1",
		firstBackup: backUp,
		laterBackup: backUp,
		restores:    []string{fmt.Sprintf(restore, "first"), fmt.Sprintf(restore, "last")},
	})
}

func (e *estate) runScriptOn(index int, script string) {
	e.Helper()
	e.runScript(fmt.Sprintf("N=%[1]d PORT=$PORT%[1]d\n%s", index, script))
}

// restoreAcrossPromotions requires each restore to hold the rows from before and after a handoff, a failover and a rollback.
func (e *estate) restoreAcrossPromotions(tool backupTool) {
	e.runScriptOn(0, setupFunctions+`initdb -D data0 -U postgres --locale C --wal-segsize 1 --data-checksums --no-sync; accept_loopback data0
		configure_address 0 data0/postgresql.conf; `+tool.setup+`
		echo "ROOT=$PWD;" '`+tool.archive+`' > push; printf '%s\n' archive_mode=on "archive_command='sh -e $PWD/push %p %f'" >> data0/postgresql.conf
		echo "ROOT=$PWD;" '`+tool.fetch+`' > fetch; echo "restore_command='sh -e $PWD/fetch %p %f'" >> data0/postgresql.conf
		pg_ctl -D data0 -l log0 start; create_schema $PORT0; `+tool.firstBackup)
	// The copies then begin after the backup.
	e.mustQuery(e.getURL("postgres", 0), "CREATE TABLE later (); SELECT pg_switch_wal(); CHECKPOINT")
	e.runCommand(0, "adopt", "--wait-for-seeding")
	proxied, primary := formatURL("postgres", e.getProxyAddress()), 0
	insertRows := func() { e.mustQuery(proxied, "INSERT INTO entries SELECT generate_series(1, 1000)") }
	killPrimary := func() {
		pid, _ := strconv.Atoi(e.readPID(primary))
		require.NoError(e, syscall.Kill(pid, syscall.SIGKILL))
	}
	for _, changePrimary := range []func(){func() { e.handOffInRecycledSegment("ridge") }, killPrimary, func() { e.handOffInRecycledSegment("north") }} {
		insertRows()
		timeline := e.mustQuery(proxied, "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)")
		changePrimary()
		e.waitForValue(proxied, "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) > '"+timeline+"'", "t")
		primary = e.waitUntilHealthy()
		insertRows()
		e.runScriptOn(primary, tool.laterBackup)
	}
	insertRows()
	e.waitUntilArchived(primary, e.mustQuery(proxied, "SELECT pg_switch_wal()"))
	for _, restore := range tool.restores {
		require.Equal(e, "7000", e.runScript(`(`+restore+`) > restore.log 2>&1 || { cat restore.log; exit 1; }
			pg_ctl -s -D restored -l restored.log -o "-h '' -k $PWD -p 1234 -c archive_mode=off" start || { cat restored.log; exit 1; }
			until [[ $(psql -h $PWD -p 1234 -Atc 'SELECT pg_is_in_recovery()') != t ]]; do sleep 0.1; done
			psql -h $PWD -p 1234 -Atc 'SELECT count(*) FROM entries'; pg_ctl -s -D restored stop; rm -r restored`), restore)
	}
	e.runCommand(0, "detach")
}

// waitUntilArchived waits until the agent of the primary knows all WAL before lsn as archived, inherited files included.
func (e *estate) waitUntilArchived(primary int, lsn string) {
	expected, err := domain.ParseLSN(lsn)
	require.NoError(e, err)
	labtest.WaitUntil(e, func() error {
		var stored struct{ Position domain.Position }
		content, _ := os.ReadFile(filepath.Join(e.inv.Agents[primary].StateDirectory, e.resource.Name+".archived"))
		if err := json.Unmarshal(content, &stored); err != nil || stored.Position.LSN < expected {
			return fmt.Errorf("the archive ends at %s, expected %s: %w", stored.Position, expected, err)
		}
		return nil
	})
}

// handOffInRecycledSegment seals a segment whose file held other bytes before, and requires six equal copies of it.
func (e *estate) handOffInRecycledSegment(site string) {
	proxied := formatURL("postgres", e.getProxyAddress())
	name := e.mustQuery(proxied, "SELECT pg_walfile_name(pg_current_wal_lsn() + 2 * 1024 * 1024)")
	e.runScript(`for wal in data?/pg_wal; do yes | head -c 1M > $wal/recycled; mv $wal/recycled $wal/` + name + `; done`)
	for e.mustQuery(proxied, "SELECT pg_walfile_name(pg_logical_emit_message(true, 'test', ''))") < name {
		e.mustQuery(proxied, "SELECT pg_switch_wal()")
	}
	e.runCommand(0, "resource handoff", "--to", site)
	e.waitUntilHealthy()
	e.runScript(fmt.Sprintf("for n in 1 2 3 4 5; do cmp data0/pg_wal/%[1]s data$n/pg_wal/%[1]s; done", name))
}
