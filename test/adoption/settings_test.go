package adoption

import (
	"github.com/stretchr/testify/require"
)

func testAServerWithRestrictiveDefaultsIsMovedAndVerified(e *estate) {
	e.runScript(setupFunctions + `initdb -D data0 -U postgres --locale C --encoding LATIN1 --wal-segsize 2 --allow-group-access --data-checksums --no-sync
		accept_loopback data0; configure_address 0 data0/postgresql.conf
		printf '%s\r\n' "lock_timeout='20ms'" "idle_in_transaction_session_timeout='50ms'" "default_transaction_isolation=serializable" "DateStyle='German'" \
			bytea_output=escape standard_conforming_strings=off row_security=off quote_all_identifiers=on logging_collector=on wal_level=logical \
			track_commit_timestamp=on max_prepared_transactions=2 temp_file_limit=0 >> data0/postgresql.conf
		echo notes | tee data0/$'\351' data0/$'\352'
		pg_ctl -D data0 -l log0 start; create_schema $PORT0
		psql -h $PWD -p $PORT0 -v ON_ERROR_STOP=1 -c 'CREATE DATABASE "Shop=1 '\''a\b"' -c 'CREATE DATABASE closed ALLOW_CONNECTIONS off' \
			-c "CREATE TABLE $(printf 'caf\351') AS SELECT 1 AS id" -c "BEGIN; CREATE SEQUENCE pending; PREPARE TRANSACTION 'pending'" \
			-c "ALTER ROLE postgres SET statement_timeout = '1s'; ALTER ROLE postgres SET default_transaction_read_only = on; ALTER ROLE postgres SET search_path = ''"`)
	proxied := formatURL("app", e.getProxyAddress())
	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.runWhileWriting(proxied, func() {
		require.Contains(e, e.runCommand(5, "verify"), "skipped closed.*")
		e.runScript(`psql -h $PWD -p $PORT0 -v ON_ERROR_STOP=1 -c 'SET default_transaction_read_only = off' -c 'ALTER DATABASE closed ALLOW_CONNECTIONS on'`)
		e.runCommand(0, "verify")
		e.runScript(`psql -h $PWD -p $PORT0 -v ON_ERROR_STOP=1 -c 'SET default_transaction_read_only = off' -c 'ALTER DATABASE closed ALLOW_CONNECTIONS off'`)
		e.runCommand(0, "resource handoff", "--to", "ridge")
	})
	require.Equal(e, "pending", e.mustQuery(proxied, "SELECT gid FROM pg_prepared_xacts"))
	primary := e.waitUntilHealthy()
	e.runWhileWriting(proxied, func() {
		require.Contains(e, e.runCommand(0, "detach"), "after one restart")
		agent := e.resource.Replicas[primary].Agent
		require.NoError(e, e.lab.StopProcess(e.Context(), agent))
		require.NoError(e, e.lab.StartProcess(e.Context(), agent))
	})
	e.mustQuery(proxied, "INSERT INTO entries VALUES (-2)")
	e.mustQuery(e.getURL("app", primary), "INSERT INTO entries VALUES (-1)")
}

func testTheMovedServerBehavesLikeTheAdoptedOne(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf; touch trigger
		printf '%s\n' "listen_addresses='localhost, $HOST0'" "recovery_target_time='2020-01-01'" recovery_target_action=promote \
			{archive_cleanup,recovery_end}_command="'touch $PWD/command_has_run'" > data0/postgresql.auto.conf
		[[ $(cat data0/PG_VERSION) != 15 ]] || echo "promote_trigger_file='$PWD/trigger'" >> data0/postgresql.conf
		echo autovacuum_naptime=1d >> data0/postgresql.conf
		pg_ctl -D data0 -l log0 start; create_schema $PORT0`)
	require.Regexp(e, `recovery_target_time +'2020-01-01' -> ''`, e.runCommand(0, "adopt", "--dry-run"))
	if e.resource.Name == "restored-stopped" {
		// Its copies get its files as they are.
		e.runScript("pg_ctl -D data0 stop")
	}
	e.runCommand(0, "adopt", "--wait-for-seeding")
	proxied := formatURL("postgres", e.getProxyAddress())
	e.mustQuery(proxied, "INSERT INTO entries SELECT generate_series(1, 50000); UPDATE entries SET id = -id")
	e.runCommand(0, "resource handoff", "--to", "ridge")

	e.runScriptOn(e.waitUntilHealthy(), `test ! -e command_has_run; test $(psql -h localhost -p $PORT -Atc 'SHOW data_directory') -ef data$N
		psql -h $PWD -p $PORT -v ON_ERROR_STOP=1 -c 'ALTER SYSTEM SET autovacuum_naptime = 1' -c 'SELECT pg_reload_conf()'`)
	require.Regexp(e, `^127\.255\.[\d.]+$`, e.mustQuery(proxied, "SHOW listen_addresses"), "localhost must be a listener of the agent")
	e.waitForValue(proxied, `SELECT CASE WHEN autovacuum_count > 0 THEN 'vacuumed' ELSE current_setting('autovacuum_naptime') || to_json(counters)::text END
		FROM pg_stat_user_tables AS counters WHERE relname = 'entries'`, "vacuumed")
	e.runCommand(0, "detach")
}

func testJobsAndVariablesThatACopyWouldLoseAreDeclined(e *estate) {
	e.requireSystemTool("pg_cron")
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.conf
		printf '%s\n' shared_preload_libraries=pg_cron archive_mode=on "archive_command='test \${BUCKET} \$UNSET'" >> data0/postgresql.conf
		BUCKET=wal WALG_FILE_PREFIX=wal UNUSED=1 pg_ctl -D data0 -l log0 start; create_schema $PORT0
		psql -h $PWD -p $PORT0 -c "CREATE EXTENSION pg_cron; SELECT cron.schedule('0 0 1 1 *', 'SELECT 1')"`)
	output := e.runCommand(exitDeclined, "adopt")
	for _, expected := range []string{
		`add {user: "postgres", application: pg_cron}`, "give every replica the same port", "variable BUCKET", "variable WALG_FILE_PREFIX",
	} {
		require.Contains(e, output, expected)
	}
	require.NotRegexp(e, "UNSET|UNUSED", output)
	e.runScript("pg_ctl -D data0 stop")
}

func testADetachedCopyListensOnItsOwnAddress(e *estate) {
	e.runScript(setupFunctions + `create_primary; configure_address 0 data0/postgresql.auto.conf; pg_ctl -D data0 -l log0 start; create_schema $PORT0`)
	e.runCommand(0, "adopt", "--wait-for-seeding")
	e.runCommand(0, "resource handoff", "--to", "ridge")
	primary := e.waitUntilHealthy()
	// The first attempt fails at the restart.
	e.runScriptOn(primary, "echo 'work_mem = invalid' >> data$N/postgresql.conf")
	e.runCommand(exitIncomplete, "detach")
	e.runScriptOn(primary, "sed -i '/= invalid/d' data$N/postgresql.conf")
	e.runCommand(0, "detach")
	e.mustQuery(e.getURL("app", primary), "INSERT INTO entries VALUES (1)")
	e.mustQuery(formatURL("app", e.getProxyAddress()), "INSERT INTO entries VALUES (2)")
}
