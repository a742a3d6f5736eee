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
		e.runCommand(0, "verify")
		e.runCommand(0, "resource handoff", "--to", "ridge")
	})
	require.Equal(e, "pending", e.mustQuery(proxied, "SELECT gid FROM pg_prepared_xacts"))
	primary := e.waitUntilHealthy()
	e.runCommand(0, "detach")
	e.mustQuery(e.getURL("app", primary), "INSERT INTO entries VALUES (-1)")
}
