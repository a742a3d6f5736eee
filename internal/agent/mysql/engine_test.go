package mysql

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
)

const listItems = "SELECT COALESCE(GROUP_CONCAT(id ORDER BY id), '') FROM shop.items"

// startPair returns a primary with the table items, which has the row 1.
func startPair(t *testing.T) (primary, standby *testReplica) {
	t.Parallel()
	replicas := startReplicas(t, 2)
	primary, standby = replicas[0], replicas[1]
	primary.lead(1, standby)
	primary.runStatements(primary.connect("shop"), "CREATE TABLE items (id int PRIMARY KEY, content longblob); INSERT INTO items (id) VALUES (1)")
	return primary, standby
}

// startUnsavedInsert returns once the primary's log has the row 2, which no standby is given.
func startUnsavedInsert(primary, standby *testReplica) <-chan error {
	return startUnsavedInsertOf(primary, standby, 2)
}

func startUnsavedInsertOf(primary, standby *testReplica, id int) <-chan error {
	connection, result := primary.connect(toolchain.MySQLSuperuser), make(chan error, 1)
	standby.stopFollowing()
	previous := primary.log.Load().GetState().GTIDs
	go func() {
		_, err := connection.ExecContext(primary.t.Context(), fmt.Sprintf("INSERT INTO items (id) VALUES (%d)", id))
		result <- err
	}()
	primary.waitUntil(func() error {
		if previous.Covers(primary.log.Load().GetState().GTIDs) {
			return errors.New("the log lacks the insert")
		}
		return nil
	})
	return result
}

func TestEveryKindOfTransactionReachesTheStandbyAndReturns(t *testing.T) {
	first, second := startPair(t)
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(admin, `INSERT INTO items VALUES (2, REPEAT('x', 17000000));
		FLUSH BINARY LOGS;
		SET gtid_next = 'AUTOMATIC:batch'; INSERT INTO items (id) VALUES (3);
		SET gtid_next = '3e11fa47-71ca-11e1-9e33-c80aa9429562:300'; BEGIN; COMMIT; SET gtid_next = AUTOMATIC;
		XA START 'a'; INSERT INTO items (id) VALUES (4); XA END 'a'; XA PREPARE 'a';
		SET binlog_transaction_compression = ON; INSERT INTO items VALUES (5, REPEAT('y', 100000));
		FLUSH BINARY LOGS; FLUSH BINARY LOGS;
		CREATE TABLE copies (PRIMARY KEY (id)) SELECT id FROM items WHERE id = 1; ANALYZE TABLE items`)
	end, err := first.Seal(first.getContext())
	require.NoError(t, err)
	second.awaitReplay(first)
	pid := first.Process.GetPID()
	second.lead(2, first)
	second.runStatements(second.connect(toolchain.MySQLSuperuser), "XA COMMIT 'a'; INSERT INTO items (id) VALUES (6)")
	first.awaitReplay(second)
	require.Equal(t, end.LSN, second.log.Load().GetState().GetLastEpoch().Start)
	require.Equal(t, pid, first.Process.GetPID(), "a sealed primary follows without a restart")
	require.Equal(t, "1,2,3,4,5,6", first.readValue(listItems))
	require.Equal(t, "17000000", second.readValue("SELECT LENGTH(content) FROM shop.items WHERE id = 2"))
	executed, err := first.server.Load().readExecuted(t.Context())
	require.NoError(t, err)
	require.Equal(t, executed, first.log.Load().GetState().GTIDs)
}

func TestADeposedPrimaryRollsBackItsUnsavedCommitWithoutACopy(t *testing.T) {
	first, second := startPair(t)
	result := startUnsavedInsert(first, second)
	require.Equal(t, "1", first.readValue(listItems), "an unsaved commit is invisible")
	require.NoError(t, first.awaitBarrier(first.getContext()), "and so delays no other reply")
	second.lead(2, first)
	require.Error(t, <-result)
	second.runStatements(second.connect("shop"), "INSERT INTO items (id) VALUES (3)")
	first.awaitReplay(second)
	require.Equal(t, "1,3", first.readValue(listItems))
	require.Zero(t, first.getCopyCount())
}

func TestACrashedPrimaryThatWinsAppliesItsRolledBackCommitAgain(t *testing.T) {
	first, second := startPair(t)
	result := startUnsavedInsert(first, second)
	first.Reset()
	require.Error(t, <-result)
	_, defect := first.freeze()
	require.NoError(t, defect)
	require.Equal(t, "1", first.readValue(listItems))
	first.lead(2, second)
	second.awaitReplay(first)
	require.Equal(t, []string{"1,2", "1,2"}, []string{first.readValue(listItems), second.readValue(listItems)})
}

func TestWithoutTheSemisynchronousWaitNoReplyPassesAndTheReplicaIsCopied(t *testing.T) {
	first, second := startPair(t)
	reader := first.connect("shop")
	result := startUnsavedInsert(first, second)
	first.waitUntil(func() error {
		if first.readValue("SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Rpl_semi_sync_source_wait_sessions'") == "0" {
			return errors.New("the insert does not wait yet")
		}
		return nil
	})
	// No barrier runs between the two.
	require.NoError(t, first.server.Load().runStatements(t.Context(), "SET GLOBAL rpl_semi_sync_source_enabled = OFF", "SET GLOBAL rpl_semi_sync_source_enabled = ON"))
	first.waitUntil(func() error {
		if first.readValue(listItems) != "1,2" {
			return errors.New("the server has not committed the insert")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
	defer cancel()
	_, err := reader.ExecContext(ctx, "INSERT IGNORE INTO items (id) VALUES (2)")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, os.WriteFile(second.getPath(optionFileName), []byte("[mysqld]\nwait_timeout = 1234\n"), 0o600))
	second.lead(2, first)
	require.Error(t, <-result)
	first.awaitReplay(second)
	require.Equal(t, "1", first.readValue(listItems))
	require.Equal(t, "1234", first.readValue("SELECT @@global.wait_timeout"), "a copy takes the upstream's option file")
	require.Positive(t, first.getCopyCount())
}

func TestAWriteAfterTheSealWaitsUntilTheSealIsUndone(t *testing.T) {
	first, second := startPair(t)
	connection, result := first.connect("shop"), make(chan error, 1)
	end, err := first.Seal(first.getContext())
	require.NoError(t, err)
	go func() {
		_, err := connection.ExecContext(t.Context(), "INSERT INTO items (id) VALUES (2)")
		result <- err
	}()
	first.waitUntil(func() error {
		if _, isSaved := first.capture.Load().measureBinlog(); isSaved {
			return errors.New("the binary log lacks the insert")
		}
		return nil
	})
	marker, err := first.WriteMarker(first.getContext())
	require.NoError(t, err)
	require.Equal(t, end, marker)
	require.Empty(t, result)
	first.lead(1, second)
	require.NoError(t, <-result)
}

func TestAReplicaWithWritesOfItsOwnIsLeftToTheOperator(t *testing.T) {
	first, second := startPair(t)
	second.awaitReplay(first)
	second.stopFollowing()
	connection, err := second.server.Load().admin.Conn(t.Context())
	require.NoError(t, err)
	for _, statement := range []string{"SET GLOBAL read_only = OFF", "SET sql_log_bin = 1", "INSERT INTO shop.items (id) VALUES (9)"} {
		second.runStatements(connection, statement)
	}
	require.NoError(t, connection.Close())
	_, defect := second.freeze()
	require.ErrorContains(t, defect, "errant transactions")
	require.ErrorIs(t, second.Follow(second.getContext(), testUpstream{source: first, receiver: second}), engine.ErrNeedsOperator)
	require.Equal(t, "1,9", second.readValue(listItems))

	second.Reset()
	require.NoError(t, os.WriteFile(second.getPath(identityFileName), []byte("[auto]\nserver-uuid="+newUUID()+"\n"), 0o600))
	_, defect = second.freeze()
	require.ErrorIs(t, defect, errUnsupervisedRun)
}

func TestAWriteThatWouldNotBeReplicatedIsRefused(t *testing.T) {
	first, second := startPair(t)
	for statement, expected := range map[string]string{
		"CREATE TABLE other (id int) ENGINE = MyISAM": "disabled",
		"CREATE TABLE other (id int) ENGINE = MEMORY": "disabled",
		"/*!80000 SET @@SESSION.SQL_LOG_BIN= 0 */":    "--set-gtid-purged=OFF",
		"ALTER TABLE items ENGINE = MEMORY":           "disabled",
		"SET binlog_format = STATEMENT":               "leave binlog_format = ROW",
	} {
		_, err := first.connect(toolchain.MySQLSuperuser).ExecContext(first.getContext(), statement)
		require.ErrorContains(t, err, expected, statement)
	}
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(admin, "SET SESSION time_zone = '+01:00', div_precision_increment = 4, innodb_ft_enable_stopword = 1, innodb_ft_user_stopword_table = NULL; SET PERSIST time_zone = '+02:00'")
	require.ErrorContains(t, first.CheckFindings(first.getContext()), "this server only: time_zone;")
	require.ErrorContains(t, first.checkPersistedSettings(), persistedFileName)
	first.runStatements(admin, "SET GLOBAL time_zone = SYSTEM; RESET PERSIST")
	require.NoError(t, errors.Join(first.CheckFindings(first.getContext()), first.checkPersistedSettings()))
	first.runStatements(first.connect("shop"), "CREATE EVENT cleanup ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 DAY DO DELETE FROM items")
	require.ErrorContains(t, first.CheckFindings(first.getContext()), "shop.cleanup")

	second.stopFollowing()
	second.Reset()
	require.NoError(t, os.WriteFile(second.getPath(optionFileName), []byte("[mysqld]\nreplicate-ignore-db = shop\n"), 0o600))
	_, defect := second.freeze()
	require.ErrorContains(t, defect, "replicate_ignore_db")
}

func TestTheProbeOfTheDiskLeavesAnEmptyReplicaEmpty(t *testing.T) {
	e := &Engine{}
	e.Replica.DataDirectory = t.TempDir()
	_ = os.WriteFile(filepath.Join(e.GetTraits().CommitDirectory, "probe"), nil, 0o600) // A missing directory is not probed.
	require.NoError(t, e.checkForeignFiles())
}

func TestAServerThatHasLostItsGTIDsIsNotGivenTheLogAgain(t *testing.T) {
	first, _ := startPair(t)
	require.NoError(t, first.server.Load().runStatements(first.getContext(), "RESET BINARY LOGS AND GTIDS"))
	first.Reset()
	_, defect := first.freeze()
	require.ErrorIs(t, defect, errDiverged)
}

func TestTheGTIDsOfAPrimaryAreNeitherResetNorExtended(t *testing.T) {
	first, _ := startPair(t)
	client := first.connect(toolchain.MySQLSuperuser)
	for _, text := range []string{
		"RESET BINARY LOGS AND GTIDS", "RESET REPLICA, BINARY LOGS AND GTIDS", "CREATE PROCEDURE clear_logs() RESET BINARY LOGS AND GTIDS",
		"SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ '" + newUUID() + ":1-7'",
	} {
		_, err := client.ExecContext(first.getContext(), text)
		require.ErrorContains(t, err, "the replicas must keep the same GTIDs", text)
	}
	first.runStatements(first.connectDirectly(), "RESET BINARY LOGS AND GTIDS")
	require.ErrorContains(t, first.WatchCommits(first.getContext(), testTimeout), "binary log")
}

func TestTheGTIDsThatADirectClientHasPurgedMakeNoReplicaErrant(t *testing.T) {
	first, second := startPair(t)
	source := newUUID()
	first.runStatements(first.connectDirectly(), "SET GLOBAL gtid_purged = '+"+source+":1-7'; SET sql_log_bin = 0; INSERT INTO items (id) VALUES (2)")
	first.runComparisons(second)
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems), "a copy has those GTIDs too")

	first.runStatements(first.connectDirectly(), "SET GLOBAL gtid_purged = '+"+source+":8'")
	_, err := first.Seal(first.getContext())
	require.NoError(t, err)
	_, defect := first.freeze()
	require.NoError(t, defect)
	second.lead(2, first)
	second.runStatements(second.connectDirectly(), fmt.Sprintf(`SET gtid_next = '%[1]s:8'; INSERT INTO items (id) VALUES (8);
		SET gtid_next = '%[1]s:9'; INSERT INTO items (id) VALUES (9); SET gtid_next = AUTOMATIC; SET sql_log_bin = 1`, source))
	require.Equal(t, "1,2,9", second.requireEqualValue(first, listItems))
	second.runComparisons(first)
	require.Zero(t, first.getCopyCount())
}

func TestAStandbyThatFailsAtEachStartIsCopiedOnlyIfItsDataIsTheCause(t *testing.T) {
	first, second := startPair(t)
	second.stopFollowing()
	second.Reset()
	upstream := testUpstream{source: first, receiver: second}
	require.NoError(t, os.WriteFile(second.getPath(optionFileName), []byte("[mysqld]\nsql-mode = UNKNOWN\n"), 0o600))
	for range maxFailedStartCount + 1 {
		require.ErrorContains(t, second.Follow(second.getContext(), upstream), "the server has exited")
	}
	require.False(t, second.IsEmpty())

	require.NoError(t, errors.Join(os.Remove(second.getPath(optionFileName)), os.Truncate(second.getPath(dataMarkerName), 100)))
	second.follow(first)
	first.runStatements(first.connect("shop"), "INSERT INTO items (id) VALUES (2)")
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems))
	require.Equal(t, 1, second.getCopyCount())
}

func TestANewKeyNumbersTheRowsAlikeOnEachReplica(t *testing.T) {
	first, second := startPair(t)
	early, late := first.connect("shop"), first.connect(toolchain.MySQLSuperuser)
	// The trigger leaves the numbering of this table to the comparison.
	first.runStatements(first.connectDirectly(), `CREATE TABLE unordered (name text, old int INVISIBLE AUTO_INCREMENT, KEY (old));
		CREATE TRIGGER audit AFTER DELETE ON unordered FOR EACH ROW DELETE FROM items`)
	first.runStatements(early, "CREATE TABLE names (name text)")
	first.runStatements(early, "BEGIN; INSERT INTO names VALUES ('a'); INSERT INTO unordered VALUES ('a')")
	first.runStatements(late, "INSERT INTO names VALUES ('b'); INSERT INTO unordered VALUES ('b')")
	first.runStatements(early, "COMMIT")
	first.runStatements(early, "ALTER TABLE names ADD id int AUTO_INCREMENT PRIMARY KEY; DO (SELECT COUNT(*) FROM names)")
	require.Equal(t, "1a,2b", first.requireEqualValue(second, "SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop.names"))
	first.runComparisons(second)
	require.Zero(t, second.getCopyCount())

	require.ErrorContains(t, first.server.Load().checkTables(first.getContext()), "shop.unordered; add a primary key")
	require.NoError(t, first.CheckFindings(first.getContext()))
	const addition = "ALTER TABLE unordered DROP old, ADD id int AUTO_INCREMENT PRIMARY KEY"
	_, err := early.ExecContext(first.getContext(), addition)
	require.ErrorContains(t, err, "copy them into a new table")
	first.runStatements(first.connectDirectly(), addition)
	first.runComparisons(second)
	require.Equal(t, "1a,2b", first.requireEqualValue(second, "SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop.unordered"))
}

func TestAPrimaryThatCrashesAfterAClientHasDisabledItsFlushesLacksNoRow(t *testing.T) {
	first, second := startPair(t)
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(admin, "SET GLOBAL innodb_flush_log_at_timeout = 2700, GLOBAL innodb_log_writer_threads = OFF")
	for id := 2; id <= 4; id++ {
		first.runStatements(admin, fmt.Sprintf("SET GLOBAL innodb_flush_log_at_trx_commit = 0, GLOBAL sync_binlog = 0; INSERT INTO items (id) VALUES (%d)", id))
	}
	require.Equal(t, "1 1", first.readValue("SELECT CONCAT_WS(' ', @@innodb_flush_log_at_trx_commit, @@sync_binlog)"))
	first.Reset()
	second.lead(2, first)
	first.awaitReplay(second)
	require.Equal(t, "1,2,3,4", first.readValue(listItems))
}

func TestAStandbyThatCannotRepeatAStatementPromisesAsAnEmptyOneAndIsCopied(t *testing.T) {
	first, second := startPair(t)
	columns := make([]string, 40)
	for index := range columns {
		columns[index] = fmt.Sprintf("c%d char(255) CHARSET latin1", index)
	}
	first.runStatements(first.connect(toolchain.MySQLSuperuser), "SET innodb_strict_mode = OFF; CREATE TABLE wide ("+strings.Join(columns, ", ")+")")
	second.awaitReplay(first)
	require.Zero(t, second.getCopyCount())
	require.Equal(t, "1", first.readValue("SELECT @@global.innodb_strict_mode"))

	second.isRebuildBlocked.Store(true)
	// The gate refuses this variable.
	client := first.connectDirectly()
	first.runStatements(client, `CREATE TABLE days (day date PRIMARY KEY); INSERT INTO days VALUES ('2021-01-01');
		SET sql_log_bin = 0; DELETE FROM days; SET sql_log_bin = 1; ALTER TABLE days ADD CHECK (YEAR(day) = 2020)`)
	second.waitUntil(func() error {
		if second.server.Load().replay.Load().getApplierDefect() == nil {
			return errors.New("the applier has not failed repeatedly")
		}
		return nil
	})
	first.runStatements(client, "INSERT INTO items (id) VALUES (2)")
	require.ErrorContains(t, second.checkDonor(second.getContext(), second.server.Load(), 0), "keeps failing", "its own downstreams wait for its repair")
	_, defect := second.freeze()
	require.ErrorContains(t, defect, "keeps failing with error 3819")
	data, _ := second.GetDataState()
	require.Equal(t, ownership.DataState{DiscardedPosition: second.log.Load().GetState().GetEnd(), HasIntactLog: true}, data)
	second.isRebuildBlocked.Store(false)
	second.follow(first)
	second.awaitReplay(first)
	require.Equal(t, "1,2", second.readValue(listItems))
}

func TestUUIDShortFitsASignedIntegerAndDiffersOnEachReplica(t *testing.T) {
	e := &Engine{}
	e.Resource.Replicas, e.Agent.Name = []inventory.Replica{{Agent: "first"}, {Agent: "second"}}, "second"
	require.EqualValues(t, 2, e.newServerID()&0xFF)
}

func TestOnlyAPrimaryRunsScheduledEvents(t *testing.T) {
	first, second := startPair(t)
	const query = "SELECT @@global.event_scheduler"
	require.Equal(t, []string{"ON", "OFF"}, []string{first.readValue(query), second.readValue(query)})
	require.NoError(t, os.WriteFile(second.getPath(optionFileName), []byte("[mysqld]\nevent_scheduler=DISABLED\n"), 0o600))
	require.False(t, second.hasEventScheduler())
}
