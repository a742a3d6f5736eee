package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
)

// connectDirectly bypasses the gate, as a client of an adopted server or dynamic SQL does.
func (r *testReplica) connectDirectly() *sql.Conn {
	return r.connectTo(r.GetServerAddress(), toolchain.MySQLSuperuser)
}

// runComparisons returns once none is pending.
func (r *testReplica) runComparisons(standby *testReplica) {
	var servers sync.WaitGroup
	defer servers.Wait()
	findStandbys := func(context.Context) engine.StandbyDialers {
		return engine.StandbyDialers{"standby": func(context.Context) (net.Conn, error) {
			client, server := net.Pipe()
			servers.Go(func() { _ = errors.Join(standby.ServeQueries(r.t.Context(), server), server.Close()) })
			return client, nil
		}}
	}
	r.waitUntil(func() error {
		return errors.Join(r.RunComparisons(r.t.Context(), findStandbys), r.CheckComparisons(r.t.Context()))
	})
}

// requireEqualValue returns the result of query once standby has the same.
func (r *testReplica) requireEqualValue(standby *testReplica, query string) string {
	r.t.Helper()
	require.NoError(r.t, r.awaitBarrier(r.getContext()))
	standby.awaitReplay(r)
	expected := r.readValue(query)
	require.Equal(r.t, expected, standby.readValue(query), query)
	return expected
}

// failOver kills the primary, which has no time to log anything more.
func (r *testReplica) failOver(epoch domain.Epoch, standby *testReplica) {
	r.Downstreams.Reset()
	r.Reset()
	standby.lead(epoch, r)
}

func TestANewAutoIncrementColumnHasThePrimarysNumbersOnAStandby(t *testing.T) {
	first, second := startPair(t)
	const addition = "CHANGE id old int NULL, DROP PRIMARY KEY, ADD id bigint AUTO_INCREMENT PRIMARY KEY"
	gated, direct := first.connect("shop"), first.connectDirectly()
	for index, change := range []struct {
		client           *sql.Conn
		format, expected string
	}{
		{gated, "ALTER TABLE %s " + addition, "4a,5b"},
		{gated, "ALTER TABLE %s CHANGE id old int, DROP PRIMARY KEY, CHANGE partial id int AUTO_INCREMENT PRIMARY KEY", "1a,4b"},
		{gated, "ALTER TABLE %s DROP id, CHANGE partial id int AUTO_INCREMENT PRIMARY KEY", "1a,2b"},
		{direct, "ALTER TABLE %s " + addition + ", ALGORITHM = COPY", "4a,5b"},
		{direct, "ALTER TABLE %[1]s CHANGE id old int, ADD (id serial), RENAME TO renamed; ALTER TABLE renamed RENAME TO %[1]s", "4a,5b"},
		{gated, "SET @text = 'ALTER TABLE %s " + addition + "'; PREPARE alteration FROM @text; EXECUTE alteration", "4a,5b"},
	} {
		table := fmt.Sprint("numbered", index)
		first.runStatements(change.client, fmt.Sprintf(`CREATE TABLE %[1]s (id int AUTO_INCREMENT PRIMARY KEY, name text, partial int);
			INSERT INTO %[1]s VALUES (1, 'a', 1), (2, 'b', NULL); BEGIN; INSERT INTO %[1]s () VALUES (); ROLLBACK`, table))
		first.runStatements(change.client, fmt.Sprintf(change.format, table))
		require.Equal(t, change.expected, first.requireEqualValue(second, "SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop."+table), change.format)
	}
	_, err := first.Seal(first.getContext())
	require.ErrorContains(t, err, "has not yet compared: `shop`.`numbered0`")
	first.runComparisons(second)
	_, err = first.Seal(first.getContext())
	require.NoError(t, err)
	require.Zero(t, second.getCopyCount())
}

func TestAStandbyRepeatsASchemaChangeWithTheVariablesAndPluginsOfItsSession(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect(toolchain.MySQLSuperuser), `CREATE TABLE cards (day date PRIMARY KEY, number text); INSERT INTO cards VALUES ('2021-01-01', 'the number');
		SET default_week_format = 3; ALTER TABLE cards ADD week int AS (WEEK(day)) STORED; SET default_week_format = DEFAULT;
		CREATE PROCEDURE migrate() BEGIN
			SET block_encryption_mode = 'aes-256-cbc', div_precision_increment = 12, innodb_ft_enable_stopword = OFF;
			ALTER TABLE cards ADD secret blob AS (AES_ENCRYPT(number, 'key', '0123456789abcdef')) STORED, ADD third text AS (DAY(day) / 3) STORED;
			CREATE FULLTEXT INDEX words ON cards (number);
			SET block_encryption_mode = DEFAULT, div_precision_increment = DEFAULT;
			ALTER TABLE items ADD third text AS (id / 3) STORED;
		END;
		CALL migrate();
		SET GLOBAL log_bin_trust_function_creators = ON; CREATE FUNCTION get_one() RETURNS int RETURN 1;
		INSTALL PLUGIN mysql_no_login SONAME 'mysql_no_login.so'; CREATE USER owner IDENTIFIED WITH mysql_no_login`)
	require.Regexp(t, `^\w{32} 0.3{18} 53$`, first.requireEqualValue(second, "SELECT CONCAT_WS(' ', HEX(secret), third, week) FROM shop.cards"))
	require.Equal(t, "1", first.requireEqualValue(second, "SELECT COUNT(*) FROM shop.cards WHERE MATCH (number) AGAINST ('the' IN BOOLEAN MODE)"))
	require.Equal(t, "0.333333333", first.requireEqualValue(second, "SELECT third FROM shop.items"))
	require.Equal(t, "mysql_no_login", first.requireEqualValue(second, "SELECT plugin FROM mysql.user WHERE User = 'owner'"))
	require.Equal(t, "1", second.readValue("SELECT @@global.super_read_only"))
	require.Zero(t, second.getCopyCount())
}

func TestAWriteWithoutTheBinaryLogIsRefusedBeforeItRuns(t *testing.T) {
	first, second := startPair(t)
	const insert = "INSERT INTO items (id) VALUES (2)"
	first.runStatements(first.connectDirectly(), "CREATE PROCEDURE insert_unlogged() BEGIN SET session_track_system_variables = '', sql_log_bin = 0; "+insert+"; END;"+
		"CREATE PROCEDURE wrap() CALL shop.Insert_Unlogged()")
	require.NoError(t, first.CheckComparisons(first.getContext()))
	admin := first.connect(toolchain.MySQLSuperuser)
	for _, text := range []string{
		"CALL insert_unlogged()", "CALL wrap", "SET sql_log_bin = 0; " + insert + "; SET sql_log_bin = 1", "SELECT 1; SET binlog_format = STATEMENT; " + insert,
		"PREPARE change_log FROM 'SET sql_log_bin = 0'; EXECUTE change_log; " + insert, "CREATE PROCEDURE other() BEGIN DO 1; SET sql_log_bin = 0; END",
	} {
		_, err := admin.ExecContext(first.getContext(), text)
		require.ErrorContains(t, err, "siteshift: ", text)
	}
	require.Equal(t, "1", first.requireEqualValue(second, listItems))
	require.NoError(t, first.CheckComparisons(first.getContext()))
}

func TestAWriteThatHasBypassedTheGateAndTheBinaryLogReachesTheStandbyByACopy(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect(toolchain.MySQLSuperuser), "CALL sys.ps_setup_save(0); CALL sys.ps_setup_reload_saved()")
	require.ErrorContains(t, first.CheckComparisons(first.getContext()), "all tables")
	first.runComparisons(second)
	require.Zero(t, second.getCopyCount(), "no table has changed")

	direct := first.connectDirectly()
	first.runStatements(direct, "SET sql_log_bin = 0; INSERT INTO items (id) VALUES (2)")
	_, err := first.Seal(first.getContext())
	require.ErrorContains(t, err, "all tables")
	first.runComparisons(second)
	require.Error(t, direct.PingContext(first.getContext()), "the session could write again")
	require.Equal(t, "1,2", first.requireEqualValue(second, listItems))
	first.failOver(2, second)
	require.Equal(t, "1,2", second.requireEqualValue(first, listItems))
	require.Zero(t, first.getCopyCount())
}

func TestANewPrimaryHasTheUnloggedStateOfTheLastOne(t *testing.T) {
	first, second := startPair(t)
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(admin, `CREATE TABLE numbers (id int AUTO_INCREMENT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2; CREATE TABLE tickets (id serial);
		INSTALL COMPONENT 'file://component_validate_password'; SET GLOBAL validate_password.special_char_count = 9;
		CREATE RESOURCE GROUP reports TYPE = USER; SET PERSIST time_zone = '+09:00'`)
	// An event is enabled on a standby that has been copied after its creation.
	const creation = "CREATE EVENT shop.bonus ON SCHEDULE AT NOW() + INTERVAL %d SECOND ON COMPLETION PRESERVE DO INSERT INTO shop.items (id) SELECT MAX(id) + 1 FROM shop.items"
	first.runStatements(admin, fmt.Sprintf(creation, 2))
	require.NoError(t, first.CheckComparisons(first.getContext()))
	second.awaitReplay(first)
	standby := second.server.Load()
	require.NoError(t, errors.Join(standby.allowAdminWrites(t.Context()), standby.runUnlogged(t.Context(), "DROP EVENT shop.bonus", fmt.Sprintf(creation, 0))))
	first.waitUntil(func() error {
		if first.readValue(listItems) != "1,2" {
			return errors.New("the event has not run")
		}
		return nil
	})
	first.runStatements(first.connect("shop"), "SET sql_mode = ANSI_QUOTES; CREATE EVENT cleanup ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 DAY DO DELETE FROM items")
	first.runStatements(admin, "BEGIN; SAVEPOINT draw; INSERT INTO numbers VALUES (), (), (); INSERT INTO tickets VALUES (); ROLLBACK TO draw; UPDATE items SET content = 'drawn'; COMMIT")

	first.failOver(2, second)
	const query = `SELECT CONCAT_WS(' ', (SELECT AUTO_INCREMENT FROM information_schema.TABLES WHERE TABLE_NAME = 'numbers'), @@global.time_zone,
		(SELECT COUNT(*) FROM mysql.component), (SELECT COUNT(*) FROM information_schema.RESOURCE_GROUPS WHERE RESOURCE_GROUP_NAME = 'reports'))`
	require.Equal(t, "4 +09:00 1 1", second.readValue(query))
	require.Equal(t, "9 DISABLED", second.readValue("SELECT CONCAT_WS(' ', @@global.validate_password.special_char_count, STATUS) FROM information_schema.EVENTS WHERE EVENT_NAME = 'bonus'"))
	require.Equal(t, "ENABLED shop@% ANSI_QUOTES", second.readValue("SELECT CONCAT_WS(' ', STATUS, DEFINER, SQL_MODE) FROM information_schema.EVENTS WHERE EVENT_NAME = 'cleanup'"))
	require.Equal(t, "2", second.readValue("SELECT AUTO_INCREMENT FROM information_schema.TABLES WHERE TABLE_NAME = 'tickets'"))
	require.NoError(t, second.CheckComparisons(second.getContext()))

	second.runStatements(second.connectDirectly(), `BEGIN; INSERT INTO numbers VALUES (); ROLLBACK;
		UNINSTALL COMPONENT 'file://component_validate_password'; DROP RESOURCE GROUP reports; SET GLOBAL time_zone = '-03:00'`)
	_, err := second.Seal(second.getContext())
	require.NoError(t, err)
	first.awaitReplay(second)
	first.lead(3, second)
	require.Equal(t, "5 -03:00 0 0", first.readValue(query))
	require.Equal(t, "1,2", first.readValue(listItems))

	first.runStatements(first.connect(toolchain.MySQLSuperuser), "SET GLOBAL time_zone = SYSTEM")
	first.runStatements(first.connect("shop"), "TRUNCATE tickets")
	first.failOver(4, second)
	require.Equal(t, "5 SYSTEM 0 0", second.readValue(query), "its own earlier change does not return")
	second.runStatements(second.connect("shop"), "INSERT INTO tickets VALUES ()")
	require.Equal(t, "1", second.readValue("SELECT id FROM shop.tickets"))
}

func TestATableThatHasBypassedTheGateWithAnotherEngineIsConverted(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, `CREATE PROCEDURE create_log() CREATE TABLE logs (id int PRIMARY KEY) ENGINE = MyISAM; CALL create_log(); INSERT INTO logs VALUES (1);
		CREATE TEMPORARY TABLE totals (cents int) ENGINE = MEMORY; CREATE TABLE carts LIKE totals; INSERT INTO carts VALUES (2)`)
	require.NoError(t, first.ConvertTables(first.getContext()))
	first.runStatements(client, "SET sql_mode = ''; CREATE TABLE dumped (id int PRIMARY KEY) ENGINE = MyISAM")
	require.Equal(t, "InnoDB", first.requireEqualValue(second, "SELECT GROUP_CONCAT(DISTINCT ENGINE) FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'shop'"))
	require.Equal(t, "1 2", first.requireEqualValue(second, "SELECT CONCAT_WS(' ', id, cents) FROM shop.logs, shop.carts"))
}

func TestAFormerPrimaryRestartsIfItsSettingsHaveChanged(t *testing.T) {
	first, second := startPair(t)
	require.NoError(t, os.WriteFile(first.getPath(optionFileName), []byte("[mysqld]\ndefault-time-zone = +09:00\n"), 0o600))
	_, err := first.Seal(first.getContext())
	require.NoError(t, err)
	second.lead(2, first)
	require.Equal(t, "+09:00", first.readValue("SELECT @@global.time_zone"))
}

func TestKnownBugAFailoverBeforeTheComparisonLosesADirectUnloggedWrite(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), "SET sql_log_bin = 0; INSERT INTO items (id) VALUES (2)")
	first.failOver(2, second)
	knownbug.Expect(t, "L76", second.readValue(listItems) != "1,2", "a confirmed write that has bypassed the gate and the binary log is lost")
}

func TestTheGateJudgesEachStatementOfARequestAndNoHarmlessOneBlocksAMove(t *testing.T) {
	first, _ := startPair(t)
	admin := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(first.connectDirectly(), "CREATE TABLE unordered (name text, old int INVISIBLE AUTO_INCREMENT, KEY (old))")
	first.runStatements(admin, "INSERT INTO unordered VALUES ('a'), ('b'); USE mysql")
	for text, expected := range map[string]string{
		"USE shop; ALTER TABLE unordered DROP old, ADD id int AUTO_INCREMENT, ADD KEY (id)": "copy them into a new table",
		"SET default_storage_engine = MyISAM":                                               "leave default_storage_engine",
	} {
		_, err := admin.ExecContext(first.getContext(), text)
		require.ErrorContains(t, err, expected)
	}
	first.runStatements(admin, "SET SESSION sql_log_bin = 1")
	first.runStatements(admin, "CREATE PROCEDURE shop.large() DO '"+strings.Repeat("slbr ", 600_000)+"'")
	require.NoError(t, first.CheckComparisons(first.getContext()))
}

func TestTheCaptureDoesNotWaitForAnAccountStatementThatWaitsForIt(t *testing.T) {
	first, second := startPair(t)
	admin, result := first.connect(toolchain.MySQLSuperuser), make(chan error, 1)
	second.stopFollowing()
	go func() {
		_, err := admin.ExecContext(t.Context(), "CREATE USER waiting")
		result <- err
	}()
	c := first.capture.Load()
	first.waitUntil(func() error {
		_, err := c.readUnlessLocked(c.server.Inspector, func(ctx context.Context, pool *sql.DB) (map[string]string, error) {
			return readPairs(ctx, pool, buildVariablesQuery("global_variables", replayedSessionNames))
		})
		if !errors.Is(err, errPrivilegeLock) {
			return errors.Join(errors.New("the read has not been abandoned"), err)
		}
		return nil
	})
	second.follow(first)
	require.NoError(t, <-result)
}

func TestASchemaChangeWithDefaultVariablesNeedsNoRestartOfTheApplier(t *testing.T) {
	first, second := startPair(t)
	second.awaitReplay(first)
	variables, err := readPairs(first.getContext(), first.server.Load().admin, buildVariablesQuery("session_variables", replayedSessionNames))
	require.NoError(t, err)
	require.NoError(t, selectGlobals(first.getContext(), first.server.Load().admin, replayedGlobalNames, variables))
	change, err := second.server.Load().replay.Load().compareEnvironment(second.getContext(), annotation{Variables: variables})
	require.NoError(t, err)
	require.Empty(t, change.values)
}

func TestARenamedTableKeepsItsCounterAndADetachKeepsGlobalValues(t *testing.T) {
	first, second := startPair(t)
	client := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(client, `CREATE TABLE a (id serial); CREATE TABLE b (id serial); BEGIN; INSERT INTO a VALUES (), (); INSERT INTO b VALUES (); ROLLBACK;
		RENAME TABLE a TO c, c TO d; ALTER TABLE b RENAME TO e`)
	first.runStatements(client, "SET PERSIST time_zone = '+09:00', sql_mode = 'ANSI_QUOTES', event_scheduler = OFF; SET GLOBAL wait_timeout = 777")
	first.runStatements(client, "SET GLOBAL character_set_server = latin1; SET GLOBAL innodb_io_capacity_max = 40000; SET GLOBAL innodb_io_capacity = 30000")
	_, err := first.Seal(first.getContext())
	require.NoError(t, err)
	second.lead(2, first)
	require.Equal(t, "3,2", second.readValue("SELECT GROUP_CONCAT(AUTO_INCREMENT ORDER BY TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_NAME IN ('d', 'e')"))

	second.runStatements(second.connect(toolchain.MySQLSuperuser), "SET PERSIST max_join_size = 5; SET GLOBAL max_join_size = DEFAULT")
	require.NoError(t, os.WriteFile(second.getPath(optionFileName), []byte("[mysqld]\ncollation-server = "+second.server.Load().Defaults["collation_server"]+"\n"), 0o600))
	second.release(true)
	require.Equal(t, "latin1 latin1_swedish_ci", second.readValue("SELECT CONCAT_WS(' ', @@global.character_set_server, @@global.collation_server)"))
	require.Equal(t, "30000", second.readValue("SELECT @@global.innodb_io_capacity"))
	require.Equal(t, "+09:00 ANSI_QUOTES OFF 777 1", second.readValue(
		"SELECT CONCAT_WS(' ', @@global.time_zone, @@global.sql_mode, @@global.event_scheduler, @@global.wait_timeout, @@global.max_join_size > 5)"))
}
