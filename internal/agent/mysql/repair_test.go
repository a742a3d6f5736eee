package mysql

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
)

// createUnorderedTable leaves the rows a and b in that order on the primary, and in the other one on a standby.
func (r *testReplica) createUnorderedTable(name string, standby *testReplica) {
	early, late := r.connectDirectly(), r.connectDirectly()
	r.runStatements(early, fmt.Sprintf(`CREATE TABLE %[1]s (name text, shout text AS (UPPER(name)) STORED, added timestamp(6) DEFAULT NOW(6) INVISIBLE, ratio float DEFAULT (PI()),
		old int AUTO_INCREMENT, KEY (old));
		BEGIN; INSERT INTO %[1]s (name) VALUES ('a')`, name))
	r.runStatements(late, "INSERT INTO "+name+" (name) VALUES ('b')")
	standby.awaitReplay(r) // Its workers could otherwise insert both rows at once.
	r.runStatements(early, "COMMIT")
}

func TestRowsWithoutAKeyKeepTheirNumbersAtAnImmediateFailover(t *testing.T) {
	first, second := startPair(t)
	const columns = "GROUP_CONCAT(CONCAT_WS(' ', name, shout, added, ratio + 0e0) ORDER BY name)"
	var contents []string
	for _, table := range []string{"direct", "dynamic"} {
		first.createUnorderedTable(table, second)
		contents = append(contents, first.readValue("SELECT "+columns+" FROM shop."+table))
	}
	first.runStatements(first.connectDirectly(), "ALTER TABLE direct DROP old, ADD id serial, RENAME TO renamed; DO (SELECT COUNT(*) FROM renamed)")
	first.runStatements(first.connect("shop"), `SET @text = CONCAT('ALTER TABLE dynamic DROP old, ADD id int AUTO_INCREMENT', ' PRIMARY KEY'); PREPARE alteration FROM @text; EXECUTE alteration;
		UPDATE dynamic SET name = name WHERE id = 1`)
	first.failOver(2, second)
	for index, table := range []string{"renamed", "dynamic"} {
		require.Equal(t, "1a,2b", second.readValue("SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop."+table))
		require.Equal(t, contents[index], second.readValue("SELECT "+columns+" FROM shop."+table))
	}
	second.runComparisons(first)
	require.Zero(t, first.getCopyCount())
}

func TestKnownBugAFailoverBeforeTheComparisonRenumbersRowsWithATrigger(t *testing.T) {
	first, second := startPair(t)
	first.createUnorderedTable("audited", second)
	first.runStatements(first.connectDirectly(), `CREATE TRIGGER audit AFTER DELETE ON audited FOR EACH ROW DELETE FROM items;
		ALTER TABLE audited DROP old, ADD id serial; DO (SELECT COUNT(*) FROM audited)`)
	first.failOver(2, second)
	require.Equal(t, "1", second.readValue(listItems), "the trigger has not run")
	knownbug.Expect(t, "L101", second.readValue("SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop.audited") != "1a,2b", "the rows have other numbers")
}

func TestATableOfAnotherEngineThatInnoDBRefusesStopsNoStandby(t *testing.T) {
	first, second := startPair(t)
	const definition = "(customer int, number int AUTO_INCREMENT, PRIMARY KEY (customer, number))"
	first.runStatements(first.connect("shop"), "CREATE PROCEDURE create_invoices() BEGIN CREATE TABLE invoices "+definition+" ENGINE = MyISAM; INSERT INTO invoices (customer) VALUES (1); END")
	_, err := first.connect("shop").ExecContext(first.getContext(), "CALL create_invoices()")
	require.Error(t, err)
	_, err = first.connectDirectly().ExecContext(first.getContext(), "SET default_storage_engine = MyISAM; CREATE TABLE IF NOT EXISTS receipts "+definition)
	require.Error(t, err)

	first.runStatements(first.connectDirectly(), `CREATE TABLE IF NOT EXISTS items `+definition+` ENGINE = MyISAM;
		CREATE TABLE orders (id int PRIMARY KEY, item int, shop int, region int, FOREIGN KEY (id) REFERENCES missing (id),
			CONSTRAINT ordered FOREIGN KEY (item) REFERENCES items (id) ON DELETE CASCADE, FOREIGN KEY (shop) REFERENCES missing (id),
			FOREIGN KEY located (shop, region) REFERENCES missing (id, region)) ENGINE = MyISAM ROW_FORMAT = FIXED;
		INSERT INTO orders VALUES (1, 7, 1, 1)`)
	first.waitUntil(func() error {
		if first.capture.Load().repairCount.Load() > 0 {
			return errors.New("a table has not been dropped yet")
		}
		return nil
	})
	require.NoError(t, first.ConvertTables(first.getContext()))
	require.Equal(t, "items InnoDB,orders InnoDB", first.requireEqualValue(second,
		"SELECT GROUP_CONCAT(TABLE_NAME, ' ', ENGINE ORDER BY TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'shop'"))
	require.Equal(t, "located,located,ordered,PRIMARY", first.requireEqualValue(second,
		"SELECT GROUP_CONCAT(INDEX_NAME ORDER BY LOWER(INDEX_NAME)) FROM information_schema.STATISTICS WHERE TABLE_NAME = 'orders'"))
	require.Equal(t, "1 7", first.requireEqualValue(second, "SELECT CONCAT(items.id, ' ', item) FROM shop.items, shop.orders"))
	require.Zero(t, second.getCopyCount())
}

func TestKnownBugAnAlterationThatInnoDBRefusesStopsTheStandbys(t *testing.T) {
	first, second := startPair(t)
	second.isRebuildBlocked.Store(true)
	first.runStatements(first.connectDirectly(), "ALTER TABLE items ADD number int AUTO_INCREMENT, ADD UNIQUE (id, number), ENGINE = MyISAM")
	replay, end := second.server.Load().replay.Load(), first.log.Load().GetProgress().Published
	second.waitUntil(func() error {
		if appliedLSN, err := replay.readAppliedLSN(t.Context()); replay.getApplierDefect() == nil && appliedLSN < end {
			return errors.Join(errors.New("the applier has neither failed nor finished"), err)
		}
		return nil
	})
	knownbug.Expect(t, "H169", replay.getApplierDefect() != nil, "the standby cannot repeat the statement")
}

func TestDynamicSQLThatSetsTheBinaryLogBackConfirmsNothing(t *testing.T) {
	first, _ := startPair(t)
	first.runStatements(first.connect(toolchain.MySQLSuperuser), `CREATE PROCEDURE run_text(body text) BEGIN SET @text = body; PREPARE dynamic FROM @text; EXECUTE dynamic; END;
		CREATE PROCEDURE insert_unlogged() BEGIN
			CALL run_text(CONCAT('SET sql_log', '_bin = 0')); INSERT INTO items (id) VALUES (2); CALL run_text(CONCAT('SET sql_log', '_bin = 1'));
		END`)
	client := first.connect("shop")
	first.runStatements(client, "CALL run_text('INSERT INTO items (id) VALUES (3)')")
	_, err := client.ExecContext(first.getContext(), "CALL insert_unlogged()")
	require.ErrorContains(t, err, "dynamic SQL has set sql_log_bin")
}

func TestNoSessionOpensATableWithADivisionUnderItsOwnPrecision(t *testing.T) {
	first, second := startPair(t)
	const report, hint = "CALL report()", "SELECT /*+ SET_VAR(div_precision_increment = 12) */ id / 3 FROM "
	client := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(client, "CREATE PROCEDURE report() BEGIN SET div_precision_increment = 12; SELECT id / 3 FROM items; SET div_precision_increment = DEFAULT; END")
	first.runStatements(client, report+"; "+hint+"items")

	first.runStatements(client, "CREATE TABLE thirds (id int PRIMARY KEY, third text AS (id / 3) STORED); CREATE PROCEDURE wrap() "+report)
	for _, text := range []string{
		report, "CALL wrap", hint + "thirds", "SET GLOBAL div_precision_increment = 12",
		"SET div_precision_increment = 12; INSERT INTO thirds (id) VALUES (1); SET div_precision_increment = DEFAULT",
	} {
		_, err := client.ExecContext(first.getContext(), text)
		require.ErrorContains(t, err, "leave div_precision_increment unchanged", text)
	}

	// A schema change leaves its table open on both servers.
	first.runStatements(first.connectDirectly(), `SET div_precision_increment = 12; ALTER TABLE thirds ADD name text, ALGORITHM = COPY;
		SET div_precision_increment = DEFAULT; INSERT INTO thirds (id) VALUES (1)`)
	require.Equal(t, "0.333333333", first.requireEqualValue(second, "SELECT third FROM shop.thirds"))

	first.runStatements(client, `CREATE PROCEDURE read_dynamically() BEGIN
		SET @text = CONCAT('SET div_precision', '_increment = 12'); PREPARE dynamic FROM @text; EXECUTE dynamic; DO (SELECT COUNT(*) FROM thirds);
		SET @text = CONCAT('SET div_precision', '_increment = 4'); PREPARE dynamic FROM @text; EXECUTE dynamic; END`)
	_, err := client.ExecContext(first.getContext(), "FLUSH TABLES; CALL read_dynamically()")
	require.ErrorContains(t, err, "dynamic SQL has set div_precision_increment")
	require.ErrorContains(t, first.CheckComparisons(first.getContext()), "thirds")
	for id := range 16 { // Each connection has one of 16 table caches.
		first.runStatements(first.connect("shop"), fmt.Sprintf("INSERT INTO thirds (id) VALUES (%d)", 3*id+2))
	}
	first.requireEqualValue(second, "SELECT GROUP_CONCAT(third ORDER BY id) FROM shop.thirds")
}

func TestKnownBugADirectClientWritesADivisionUnderItsOwnPrecision(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), `CREATE TABLE thirds (id int PRIMARY KEY, third text AS (id / 3) STORED); FLUSH TABLES;
		SET div_precision_increment = 12; INSERT INTO thirds (id) VALUES (1)`)
	second.awaitReplay(first)
	const query = "SELECT third FROM shop.thirds"
	knownbug.Expect(t, "L100", first.readValue(query) != second.readValue(query), "the standby has another value")
}

func TestKnownBugATableKeepsTheLocaleOfTheSessionThatHasOpenedIt(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect(toolchain.MySQLSuperuser), `CREATE TABLE days (day date PRIMARY KEY, name text AS (DAYNAME(day)) STORED); FLUSH TABLES;
		SET lc_time_names = de_DE; DO (SELECT COUNT(*) FROM days); SET lc_time_names = DEFAULT; INSERT INTO days (day) VALUES ('2024-01-05')`)
	second.awaitReplay(first)
	const query = "SELECT name FROM shop.days"
	knownbug.Expect(t, "L100", first.readValue(query) != second.readValue(query), "the standby has another value")
}
