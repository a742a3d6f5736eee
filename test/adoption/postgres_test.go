package adoption

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

// setupFunctions are the steps of an administrator who sets PostgreSQL up by hand.
const setupFunctions = `
accept_loopback() { printf 'local all all trust\nlocal replication all trust\nhost all all 127.0.0.0/8 scram-sha-256\nhost replication all 127.0.0.0/8 scram-sha-256\n' > $1/pg_hba.conf; }
create_primary() { initdb -D data0 -U postgres --locale C --no-sync >/dev/null; accept_loopback data0; }
configure_address() { eval "echo \"listen_addresses='\$HOST$1'
port=\$PORT$1
unix_socket_directories='$PWD'
shared_buffers=16MB\"" >> $2; }
create_schema() { psql -h $PWD -p $1 -qc "ALTER ROLE postgres PASSWORD '$PGPASSWORD'; CREATE ROLE app LOGIN PASSWORD '$PGPASSWORD';
  CREATE ROLE monitor LOGIN PASSWORD '$PGPASSWORD'; CREATE TABLE entries (id int); ALTER TABLE entries OWNER TO app"; }
`

// createDebianCluster uses Debian's own tool if the selected PostgreSQL is Debian's, and imitates it otherwise.
const createDebianCluster = setupFunctions + `
VERSION=$(postgres -V | grep -oE '[0-9]+' | head -1); CONF=$PWD/etc/$VERSION/main; mkdir -p etc wal1 space
if [[ $BIN == /usr/lib/postgresql/* && $(id -un) ]] && command -v pg_createcluster; then
  export PG_CLUSTER_CONF_ROOT=$PWD/etc
  pg_createcluster $VERSION main -d $PWD/data1 -l $PWD/log -s $PWD -p $PORT1 --locale C -o ssl=off -- -U postgres --no-sync --waldir $PWD/wal1
  start() { pg_ctlcluster $VERSION main start; }
else
  initdb -D data1 -U postgres --locale C --no-sync --waldir $PWD/wal1; mkdir -p $CONF/conf.d; mv data1/{postgresql,pg_hba,pg_ident}.conf $CONF; echo auto > $CONF/start.conf
  echo "data_directory='$PWD/data1'
hba_file='$CONF/pg_hba.conf'
ident_file='$CONF/pg_ident.conf'
include_dir='conf.d'" >> $CONF/postgresql.conf
  start() { pg_ctl -D data1 -l log -o "-c config_file=$CONF/postgresql.conf" start; }
fi
accept_loopback $CONF; configure_address 1 $CONF/postgresql.conf
printf "max_connections=123\napp.region='it''s north'\n" > $CONF/conf.d/local.conf
# Two earlier failovers have left the server on timeline 3.
for failover in 1 2; do touch data1/standby.signal; start; pg_ctl -D data1 promote; pg_ctl -D data1 stop; done
start; create_schema $PORT1
psql -h $PWD -p $PORT1 -c "CREATE TABLESPACE fast LOCATION '$PWD/space'" -c "ALTER TABLE entries SET TABLESPACE fast"
`

func testDebianLayoutIsAdoptedUnderLoadAndMoved(e *estate) {
	e.runScript(createDebianCluster)
	const listFiles = "cat etc/*/main/*.conf data1/postgresql.auto.conf; ls . data1"
	pid, admin, proxied := e.readPID(1), e.getURL("postgres", 1), formatURL("app", e.getProxyAddress())

	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "change auto to manual")
	e.runScript("echo manual | tee etc/*/main/start.conf")
	files := e.runScript(listFiles)
	require.Regexp(e, `synchronous_standby_names +'' -> 'ANY 1 .* at once`, e.runCommand(0, "adopt", "--dry-run"))
	require.Contains(e, e.getStatus().Replicas[1].Blocker, "not adopted; found a running primary")
	require.Equal(e, files, e.runScript(listFiles))

	e.runWhileWriting(e.getURL("app", 1)+"&application_name=billing", func() {
		e.runCommand(0, "adopt", "--wait-for-seeding")
		require.Contains(e, e.runCommand(exitDeclined, "resource handoff", "--to", "ridge"), `user "app", application "billing", at 127.0.0.1`)
		require.Regexp(e, `127.0.0.1 +"app" +"billing" +1 .* blocking`, e.runCommand(exitDeclined, "onboard"))
	})
	require.Equal(e, pid, e.readPID(1))
	require.Equal(e, "00000003", e.mustQuery(admin, "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"))

	quorum := e.mustQuery(admin, "SHOW synchronous_standby_names")
	e.mustQuery(admin, "ALTER SYSTEM SET synchronous_standby_names = ''")
	e.mustQuery(admin, "SELECT pg_reload_conf()")
	e.waitForValue(admin, "SELECT setting FROM pg_file_settings WHERE applied AND name = 'synchronous_standby_names'", quorum)
	e.waitForValue(admin, "SHOW synchronous_standby_names", quorum)

	exporter := labtest.ConnectPostgres(e, e.getURL("monitor", 1)+"&application_name=exporter")
	const describeRules = "stat -c '%i %y' etc/*/main/pg_hba.conf"
	rules := e.runScript(describeRules)
	e.runWhileWriting(proxied, func() { require.Contains(e, e.runCommand(0, "onboard"), "direct access to debian is closed") })
	require.Error(e, exporter.Ping(e.Context()), "the adopted primary's own listener is open")
	require.Regexp(e, `^127\.255\.`, e.mustQuery(admin, "SHOW listen_addresses"))
	require.Equal(e, rules, e.runScript(describeRules), "the agent has edited pg_hba.conf")
	exporter = labtest.ConnectPostgres(e, e.getURL("monitor", 1)+"&application_name=exporter")
	labtest.WaitUntil(e, func() error { return requireRejection(e.connectFromAnotherHost(e.getURL("app", 1))) })
	require.NoError(e, e.connectFromAnotherHost(e.getURL("monitor", 1)+"&application_name=exporter"))
	require.NoError(e, e.connectFromAnotherHost(proxied))
	_, err := e.query(e.getURL("app", 1), "SELECT pg_sleep(5)")
	require.ErrorContains(e, err, "terminating connection", "a client on the gate's own host")
	require.NoError(e, exporter.Ping(e.Context()))

	e.runWhileWriting(proxied, func() {
		e.runCommand(0, "resource handoff", "--to", "ridge")
		require.Equal(e, "123 it's north", e.mustQuery(proxied, "SELECT current_setting('max_connections') || ' ' || current_setting('app.region')"))
		e.waitUntilHealthy()
		e.runCommand(0, "resource handoff", "--to", "north")
	})
	e.runScript("for n in 0 2 3 4 5; do test $(readlink data$n/pg_wal) = $PWD/wal$n; " +
		"[[ $(readlink data$n/pg_tblspc/*) == $PWD/spaces$n/* ]]; done; test ! -e data1/postgresql.conf")

	// Each site's primary is rewound once.
	for _, site := range []string{"ridge", ""} {
		rowCount := e.mustQuery(proxied, "SELECT count(*) FROM entries")
		rewound := e.divergePrimary()
		e.waitForValue(e.getURL("postgres", rewound), "SELECT count(*) FROM entries", rowCount)
		log, err := os.ReadFile(e.lab.GetProcess(e.T, e.resource.Replicas[rewound].Agent).Log)
		require.NoError(e, err)
		require.Contains(e, string(log), `"rewinding the replica to its upstream" resource=debian`)
		e.waitUntilHealthy()
		if site != "" {
			e.runCommand(0, "resource handoff", "--to", site)
		}
	}

	primary := e.waitUntilHealthy()
	rowCount, host, port := e.mustQuery(proxied, "SELECT count(*) FROM entries"), "$HOST"+strconv.Itoa(primary), "$PORT"+strconv.Itoa(primary)
	output := e.runCommand(0, "detach", "--standby-upstream", e.runScript("echo host="+host+" port="+port+" user=postgres password=$PGPASSWORD"))
	require.Regexp(e, `north-agent-2: .* is stopped`, output)
	require.NoError(e, e.connectFromAnotherHost(e.getURL("app", primary)))
	e.mustQuery(e.getURL("app", primary), "INSERT INTO entries VALUES (-1)")
	e.waitForValue(e.getURL("postgres", primary), "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND client_addr IS NOT NULL", "2")
	// Plain tools can restart the server, copy it and promote the copy.
	require.Equal(e, rowCount, e.runScript(fmt.Sprintf(`pg_ctl -s -D data%[1]d stop; pg_ctl -s -D data%[1]d -l plain.log start
		pg_basebackup -h %[2]s -p %[3]s -c fast -R -D backup -T $(readlink data%[1]d/pg_tblspc/*)=$PWD/backup-space
		pg_ctl -s -D backup -l backup.log -o "-h '' -k $PWD -p 1234" start; pg_ctl -s -D backup promote
		psql -h $PWD -p 1234 -Atc "SELECT count(*) FROM entries WHERE id >= 0"; pg_ctl -s -D backup stop`, primary, host, port)))
}

// divergePrimary makes the primary write WAL that no standby gets, and has another replica elected.
func (e *estate) divergePrimary() (index int) {
	index = e.waitUntilHealthy()
	socketParameters := e.runScript(fmt.Sprintf(`echo "&host=$(sed -n 5p data%d/postmaster.pid)&port=$PORT%[1]d"`, index))
	connection := labtest.ConnectPostgres(e, e.getURL("postgres", index)+socketParameters)
	agent := e.resource.Replicas[index].Agent
	require.NoError(e, e.lab.KillProcess(e.Context(), agent))
	_, err := connection.Exec(e.Context(), "SET synchronous_commit = local; INSERT INTO entries SELECT generate_series(-1000, -1)")
	require.NoError(e, err)
	labtest.WaitUntil(e, func() error {
		if status := e.getStatus(); status.Primary == agent || status.Primary == "" {
			return errors.New("no other replica is the primary")
		}
		return nil
	})
	require.NoError(e, e.lab.StartProcess(e.Context(), agent))
	return index
}

func (e *estate) connectFromAnotherHost(url string) error {
	config, err := pgx.ParseConfig(url)
	require.NoError(e, err)
	config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 77)}}).DialContext
	connection, err := pgx.ConnectConfig(e.Context(), config)
	if err != nil {
		return err
	}
	return connection.Close(e.Context())
}

func requireRejection(err error) error {
	if refusal, found := errors.AsType[interface {
		error
		SQLState() string
	}](err); found && refusal.SQLState() == "28000" {
		return nil
	}
	return fmt.Errorf("expected a rejection by pg_hba.conf: %w", err)
}

func testDetachRestoresThePrimaryAndItsStandby(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf
		pg_ctl -D data0 -l log0 -o "-c max_connections=150" start; create_schema $PORT0
		pg_basebackup -d "host=$HOST0 port=$PORT0 application_name=old" -D data1 -c fast -R -C -S old_slot; configure_address 1 data1/postgresql.conf
		pg_ctl -D data1 -l log1 -o "-c max_connections=150" start
		psql -h $PWD -p $PORT0 -c "ALTER SYSTEM SET synchronous_standby_names = 'old'" -c "SELECT pg_reload_conf()"`)
	const describeServers = "for n in 0 1; do head -1 data$n/postmaster.pid; sort data$n/postgresql.auto.conf; cat data$n/pg_hba.conf; ls data$n; done"
	const standbyQuery = "SELECT string_agg(slot_name || ' ' || sync_state, ',') " +
		"FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid WHERE application_name = 'old'"
	admin := e.getURL("postgres", 0)
	e.waitForValue(admin, standbyQuery, "old_slot sync")
	before := e.runScript(describeServers)

	var firstEpoch uint64
	e.runWhileWriting(e.getURL("app", 0), func() {
		require.Contains(e, e.runCommand(0, "adopt", "--wait-for-seeding"), "its slot old_slot is dropped")
		require.Equal(e, "0", e.mustQuery(admin, "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'old_slot'"))
		firstEpoch = uint64(e.getStatus().Epoch)
		require.Regexp(e, `north-agent-2: .* original primary_conninfo, with no restart`, e.runCommand(0, "detach"))
		e.runCommand(0, "detach")
	})
	require.Equal(e, before, e.runScript(describeServers))
	e.waitForValue(admin, standbyQuery, "old_slot sync")

	e.runWhileWriting(e.getURL("app", 0), func() { e.runCommand(0, "adopt", "--wait-for-seeding") })
	require.Greater(e, uint64(e.getStatus().Epoch), firstEpoch)
	// The attached primary crashes, and the attached standby or a copy takes over with every row.
	proxied := formatURL("app", e.getProxyAddress())
	rowCount := e.mustQuery(proxied, "SELECT count(*) FROM entries")
	pid, _ := strconv.Atoi(e.readPID(0))
	require.NoError(e, syscall.Kill(pid, syscall.SIGKILL))
	e.waitForValue(proxied, "SELECT count(*) FROM entries WHERE left(pg_walfile_name(pg_current_wal_lsn()), 8) > '00000001'", rowCount)
	primary := e.waitUntilHealthy()
	e.runCommand(0, "detach")
	e.mustQuery(e.getURL("app", primary), "INSERT INTO entries VALUES (-1)")
	require.Equal(e, "150", e.mustQuery(e.getURL("app", primary), "SHOW max_connections"))
}

func testARestartNeedsTheFlag(e *estate) {
	e.runScript(setupFunctions +
		`create_primary; configure_address 0 data0/postgresql.conf; printf 'wal_level=minimal\nmax_wal_senders=0\n' >> data0/postgresql.conf
		pg_ctl -D data0 -l log0 -o "-c fsync=off" start; create_schema $PORT0`)
	pid := e.readPID(0)
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "fsync, max_wal_senders, wal_level must change by a restart")
	require.Equal(e, pid, e.readPID(0))

	e.runCommand(0, "adopt", "--allow-restart", "--wait-for-seeding")
	proxied := formatURL("app", e.getProxyAddress())
	require.Equal(e, "on", e.mustQuery(proxied, "SHOW fsync"))
	e.runWhileWriting(proxied, func() {
		e.runCommand(0, "resource handoff", "--to", "ridge")
		e.waitUntilHealthy()
		e.runCommand(0, "resource handoff", "--to", "north")
	})
	e.runCommand(0, "detach")
}

func testAStoppedServerIsStartedAndAReplacedHostJoins(e *estate) {
	e.runScript(setupFunctions +
		`create_primary; configure_address 0 data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0; pg_ctl -D data0 stop
		initdb -D data1 -U postgres --no-sync; cp -a data1 data2`)
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "no replica has a running primary")
	e.runScript("rm -r data1 data2")
	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.mustQuery(formatURL("app", e.getProxyAddress()), "INSERT INTO entries VALUES (1)")

	agent := e.resource.Replicas[5].Agent
	require.NoError(e, e.lab.StopProcess(e.Context(), agent))
	e.runScript("rm -r data5*")
	require.NoError(e, e.lab.StartProcess(e.Context(), agent))
	e.waitForValue(e.getURL("postgres", 5), "SELECT count(*) FROM entries", "1")
	e.waitUntilHealthy()

	// The next replacement of that host follows the onboarding, and first holds a standby of another database.
	e.onboardAfterDirectClients()
	require.NoError(e, e.lab.StopProcess(e.Context(), agent))
	e.runScript("rm -r data5*; initdb -D data5 -U postgres --no-sync; touch data5/standby.signal")
	require.NoError(e, e.lab.StartProcess(e.Context(), agent))
	labtest.WaitUntil(e, func() error {
		if status := e.getStatus(); len(status.Replicas) < 6 || !strings.Contains(status.Replicas[5].Blocker, "stopped server") {
			return fmt.Errorf("the blockers are %v", status.Blockers)
		}
		return nil
	})
	require.Contains(e, e.runCommand(exitDeclined, "adopt", "--dry-run"), "has system identifier")
	e.runScript("mv data5 foreign")
	e.waitUntilHealthy()
	labtest.WaitUntil(e, func() error { return requireRejection(e.connectFromAnotherHost(e.getURL("app", 5))) })

	// The exit of this session drops its table, in a commit that follows the end of the standbys' streams.
	session := labtest.ConnectPostgres(e, formatURL("app", e.getProxyAddress()))
	_, err := session.Exec(e.Context(), "CREATE TEMPORARY TABLE scratch AS SELECT 1")
	require.NoError(e, err)
	e.runCommand(0, "detach")
}

func testAStaleRebuildFlagAndAStoppedCloneAreDeclined(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0
		pg_basebackup -h $HOST0 -p $PORT0 -D clone -c fast --no-sync; touch data0.rebuilding`)
	pid := e.readPID(0)
	e.mustQuery(e.getURL("app", 0), "INSERT INTO entries VALUES (1)")
	// With the flag, the agent would take the primary for an interrupted copy, and empty it.
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "data0.rebuilding marks the data in")

	const describeClone = "find data1 -type f | sort | xargs cksum | cksum"
	expected := e.runScript("rm data0.rebuilding; mv -T clone data1; " + describeClone)
	require.Contains(e, e.runCommand(exitDeclined, "adopt"), "data1 has no standby.signal")
	require.Equal(e, expected, e.runScript(describeClone))

	e.runScript("touch data1/standby.signal data1/not_copied")
	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.waitForValue(e.getURL("postgres", 1), "SELECT count(*) FROM entries", "1")
	e.runScript("test -e data1/not_copied")
	require.Equal(e, pid, e.readPID(0))
	e.runCommand(0, "detach")
}

func testAnUnfinishedAdoptionNeverStopsThePrimary(e *estate) {
	// All replicas share one host, so the copies find the tablespace's location occupied.
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0
		mkdir space; psql -h $PWD -p $PORT0 -c "CREATE TABLESPACE fast LOCATION '$PWD/space'"`)
	pid, agent := e.readPID(0), e.resource.Replicas[0].Agent
	waitForBlockedCopy := func() {
		labtest.WaitUntil(e, func() error {
			status := e.getStatus()
			if len(status.Replicas) < 2 || status.Replicas[0].PID == 0 || !strings.Contains(status.Replicas[1].Blocker, "set tablespace_directory") {
				return fmt.Errorf("the blockers are %v", status.Blockers)
			}
			return nil
		})
	}
	e.runWhileWriting(e.getURL("app", 0), func() {
		adopt := e.lab.BuildCommand(e.Context(), "adopt", e.resource.Name)
		require.NoError(e, adopt.Start())
		waitForBlockedCopy()
		require.NoError(e, adopt.Process.Signal(syscall.SIGINT))
		require.ErrorContains(e, adopt.Wait(), "exit status 5")
		for _, endAgent := range []func() error{func() error {
			return e.lab.KillProcess(e.Context(), agent)
		}, func() error { return e.lab.StopProcess(e.Context(), agent) }} {
			require.NoError(e, errors.Join(endAgent(), e.lab.StartProcess(e.Context(), agent)))
			waitForBlockedCopy()
		}
		require.Empty(e, e.mustQuery(e.getURL("app", 0), "SHOW synchronous_standby_names"))
		e.runCommand(0, "detach")
	})
	require.Equal(e, pid, e.readPID(0))
}

func testAnAdoptionAtTheOtherSiteRaisesTheEpoch(e *estate) {
	// The archive's timelines give north an epoch that ridge has never used.
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; mkdir archive; touch archive/0000000{2..7}.history
		printf '%s\n' archive_mode=on archive_command=true "restore_command='cp $PWD/archive/%f %p'" >> data0/postgresql.conf
		cp -a data0 initial; pg_ctl -D data0 -l log0 start`)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	require.EqualValues(e, 7, e.getStatus().Epoch)
	// Ridge's record does not learn of this election.
	e.runScript("kill -KILL " + e.readPID(0))
	labtest.WaitUntil(e, func() error {
		if epoch := e.getStatus().Epoch; epoch <= 7 {
			return fmt.Errorf("the epoch is %d", epoch)
		}
		return nil
	})
	primary, lastEpoch := e.waitUntilHealthy(), e.getStatus().Epoch
	e.runCommand(0, "detach")
	e.runScriptOn(primary, setupFunctions+`pg_ctl -D data$N stop; rm -r data[0-5]; mv initial data3; configure_address 3 data3/postgresql.conf
		rm -r archive; pg_ctl -D data3 -l log3 start; create_schema $PORT3`)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	require.Greater(e, e.getStatus().Epoch, lastEpoch)
	e.mustQuery(formatURL("app", e.getProxyAddress()), "INSERT INTO entries VALUES (1)")

	archiveTimelines := func(last int) {
		e.runScript(fmt.Sprintf(`mkdir -p archive; printf '1\t0/3000000\trestore\n' | tee $(printf 'archive/%%08X.history ' {2..%d})`, last))
	}
	archiveTimelines(16)
	e.runCommand(0, "resource handoff", "--to", "north")
	primary = e.waitUntilHealthy()
	require.Greater(e, uint64(e.getStatus().Epoch), uint64(16))

	e.Log("a copy has restore_command too, and a failover asks it")
	archiveTimelines(24)
	e.runScript("kill -KILL " + e.readPID(primary))
	e.waitForValue(formatURL("postgres", e.getProxyAddress()), "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) > '00000018'", "t")
	e.waitUntilHealthy()

	// Each step adds few timelines, since a handoff limits the duration of its search.
	archiveTimelines(32)
	e.runCommand(0, "resource handoff", "--to", "ridge")
	e.waitUntilHealthy()
	require.Greater(e, uint64(e.getStatus().Epoch), uint64(32))
	e.runCommand(0, "detach")
}

func testAutoAdoptWaitsUntilADivergedCloneIsRemoved(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; mkdir archive; printf '1\t0/3000000\trestore\n' | tee archive/0000000{2..5}.history
		printf '%s\n' archive_mode=on archive_command=true "restore_command='cp $PWD/archive/%f %p'" wal_keep_size=128 >> data0/postgresql.conf; cp -a data0 data1
		for n in 0 1; do
			pg_ctl -D data$n -l log$n start; psql -h $PWD -p $PORT0 -c "CREATE TABLE origin AS SELECT $n FROM generate_series(0, $n * 1000)"; pg_ctl -D data$n stop
		done`)
	// This makes the agents read the inventory again.
	e.lab.RunCommand(e, "adopt", e.resource.Name, "--dry-run")
	labtest.WaitUntil(e, func() error {
		if replicas := e.getStatus().Replicas; len(replicas) < 2 || strings.Count(replicas[0].Blocker+replicas[1].Blocker, "its log has diverged") < 2 {
			return fmt.Errorf("the replicas are %+v", replicas)
		}
		return nil
	})
	e.runScript("mv data1 clone")
	require.Equal(e, "0", e.runScript(fmt.Sprintf("psql -h $PWD -p $PORT%d -Atc 'TABLE origin'", e.waitUntilHealthy())))
	require.Greater(e, uint64(e.getStatus().Epoch), uint64(5), "the archive's timelines are skipped for a stopped server too")
	e.runCommand(0, "detach")
}
