package mysql

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
)

// collidingRows are values of a bigint and a varchar column with the same CRC-32 in a standby's scan.
const collidingRows = "(4176, REVERSE(MD5(4176))), (53988, MD5(53988))"

// requireEqualTables compares the checksums.
func (r *testReplica) requireEqualTables(standby *testReplica, tables ...string) {
	r.t.Helper()
	r.requireEqualValue(standby, "SELECT 1")
	for _, table := range tables {
		var checksums [2]string
		for index, replica := range []*testReplica{r, standby} {
			require.NoError(r.t, replica.server.Load().admin.QueryRowContext(r.getContext(), "CHECKSUM TABLE shop."+table).Scan(new(string), &checksums[index]))
		}
		require.Equal(r.t, checksums[0], checksums[1], table)
	}
}

func TestAStandbyUpdatesTheRightRowOfATableWithoutAKey(t *testing.T) {
	first, second := startPair(t)
	const columns = "id bigint, name varchar(32)"
	client := first.connectDirectly()
	for index, format := range []string{
		"CREATE TABLE IF NOT EXISTS %s (" + columns + ")",
		"CREATE TABLE %s (" + columns + ") PARTITION BY KEY (id) PARTITIONS 2",
		"CREATE TEMPORARY TABLE draft (" + columns + "); CREATE TABLE %s SELECT * FROM draft",
		"CREATE TABLE %s LIKE draft",
		"CREATE TABLE %[1]s (" + columns + ", PRIMARY KEY (id)); INSERT INTO %[1]s (id) VALUES (1); ALTER TABLE %[1]s DROP PRIMARY KEY",
		"CREATE TABLE %[1]s (" + columns + ", number int PRIMARY KEY); ALTER TABLE %[1]s DROP `Number`",
		"CREATE TABLE %[1]s (id bigint NOT NULL UNIQUE, name varchar(32)); DROP INDEX id ON %[1]s",
		"CREATE TABLE %s (" + columns + ", item int DEFAULT 1, FOREIGN KEY (item) REFERENCES items (id))",
		"CREATE TABLE %s (" + columns + "); SET binlog_row_image = MINIMAL",
		"CREATE TABLE %s (" + columns + "); SET binlog_transaction_compression = ON",
		"CREATE TABLE %s (" + columns + "); SET binlog_row_value_options = PARTIAL_JSON",
		"CREATE TABLE %s (" + columns + ", document json)",
	} {
		table := fmt.Sprint("keyless", index)
		first.runStatements(client, fmt.Sprintf(format, table)+fmt.Sprintf("; INSERT INTO %[1]s (id, name) VALUES %[2]s; UPDATE %[1]s SET name = 'new' WHERE id = 53988", table, collidingRows))
		require.Equal(t, "53988", first.requireEqualValue(second, "SELECT GROUP_CONCAT(id) FROM shop."+table+" WHERE name = 'new'"), format)
	}
	first.runStatements(first.connect("shop"), `CREATE TABLE numbered (id bigint, name varchar(32), number int AUTO_INCREMENT, KEY (number));
		INSERT INTO numbered (id, name) VALUES `+collidingRows+`; UPDATE numbered SET number = 1; UPDATE numbered SET name = 'new' WHERE id = 53988`)
	require.Equal(t, "53988", first.requireEqualValue(second, "SELECT GROUP_CONCAT(id) FROM shop.numbered WHERE name = 'new'"))

	reader := first.connect("shop")
	first.runStatements(reader, "BEGIN; SELECT * FROM keyless0")
	first.runComparisons(second)
	first.runStatements(client, "CREATE TABLE IF NOT EXISTS keyless0 ("+columns+")")
	require.Zero(t, first.capture.Load().repairCount.Load(), "a table that exists is not locked")
	first.runStatements(reader, "COMMIT; CREATE TABLE copied SELECT * FROM keyless0; ALTER TABLE copied ADD PRIMARY KEY (id)")
	first.runComparisons(second)
	require.Zero(t, second.getCopyCount())
}

func TestATableWithoutAKeyHasOnlyTheColumnsOfItsApplication(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, `CREATE TABLE orders (id int AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 100; CREATE TABLE tags (order_id int);
		CREATE VIEW tag_view AS SELECT * FROM tags; CREATE TABLE copied SELECT * FROM tags;
		CREATE PROCEDURE add_order() BEGIN INSERT INTO orders VALUES (); INSERT INTO tags VALUES (LAST_INSERT_ID()); END; CALL add_order();
		INSERT INTO tag_view VALUES (LAST_INSERT_ID()); INSERT INTO copied VALUES (LAST_INSERT_ID())`)
	reader, err := client.PrepareContext(t.Context(), "SELECT CONCAT(LAST_INSERT_ID(), ' ', ROW_COUNT())")
	require.NoError(t, err)
	defer reader.Close()
	result, err := client.ExecContext(t.Context(), "INSERT INTO tags VALUES (LAST_INSERT_ID()), (LAST_INSERT_ID())")
	require.NoError(t, err)
	insertID, _ := result.LastInsertId()
	require.Zero(t, insertID)
	var answer string
	require.NoError(t, reader.QueryRowContext(t.Context()).Scan(&answer))
	require.Equal(t, "100 2", answer)
	require.Equal(t, "100,100,100,100,100", first.requireEqualValue(second, "SELECT GROUP_CONCAT(order_id) FROM (TABLE shop.tags UNION ALL TABLE shop.copied) found"))
	require.Equal(t, "order_id,order_id", first.requireEqualValue(second, "SELECT GROUP_CONCAT(COLUMN_NAME, COLUMN_KEY) FROM information_schema.COLUMNS WHERE TABLE_NAME IN ('tags', 'copied')"))
	require.NoError(t, first.CheckComparisons(first.getContext()))
}

func TestEachTypeOfColumnSurvivesAnUpdateOfATableWithoutAKey(t *testing.T) {
	first, second := startPair(t)
	var definitions, values []string
	for value, types := range map[string]string{
		"1":                            "tinyint;smallint;mediumint;int;bigint;year;float;double;bit(1);bit(8);bit(17);bit(64);enum('a');set('a','b','c','d','e','f','g','h','i')",
		"0.5":                          "decimal(1,1);decimal(10,2);decimal(18,9);decimal(20,7);decimal(65,30)",
		"'2024-01-02 03:04:05.678901'": "date;time;time(1);time(4);time(6);datetime;datetime(3);datetime(6);timestamp;timestamp(2);timestamp(5)",
		"'abc'":                        "char(3);char(64);char(128);char(255);binary(255);varbinary(255);varbinary(256);varchar(1000);tinytext;text;mediumblob;longblob",
		"''":                           "char(0);varchar(0);text",
		`'{"a": [1]}'`:                 "json",
		"POINT(1, 2)":                  "point;geometry",
	} {
		for columnType := range strings.SplitSeq(types, ";") {
			definitions, values = append(definitions, fmt.Sprintf("c%d %s", len(values), columnType)), append(values, value)
		}
	}
	client := first.connectDirectly()
	first.runStatements(client, fmt.Sprintf(`CREATE TABLE typed (%s, id bigint, doubled bigint AS (2 * id), tripled bigint AS (3 * id) STORED, KEY ((id + 1)));
		INSERT INTO typed VALUES (%[2]s, 1, DEFAULT, DEFAULT), (%[2]s, 1, DEFAULT, DEFAULT); INSERT INTO typed (id) VALUES (2), (NULL)`, strings.Join(definitions, ", "), strings.Join(values, ", ")))
	for _, image := range []string{"FULL", "NOBLOB", "MINIMAL"} {
		first.runStatements(client, "SET binlog_row_image = "+image+"; UPDATE typed SET id = COALESCE(id, 7) + 1; UPDATE typed SET id = NULL LIMIT 1")
		first.requireEqualValue(second, "SELECT GROUP_CONCAT(CONCAT_WS(' ', id, doubled, tripled) ORDER BY id) FROM shop.typed")
		first.runStatements(client, "SET sql_log_bin = 1") // It causes a comparison.
		first.runComparisons(second)
	}
	require.Equal(t, "0", second.readValue("SELECT COUNT_UPDATE FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = 'typed'"))
	first.runStatements(client, `CREATE TABLE documents (id int, body json); INSERT INTO documents VALUES (1, JSON_OBJECT('a', 'long', 'b', REPEAT('b', 99)));
		SET binlog_row_value_options = PARTIAL_JSON; UPDATE documents SET body = JSON_REPLACE(body, '$.a', 'x'); UPDATE documents SET id = 2`)
	require.Equal(t, "2x", first.requireEqualValue(second, "SELECT CONCAT(id, body->>'$.a') FROM shop.documents"))
	require.Zero(t, second.getCopyCount())
}

func TestAStandbyScansATableWithoutAKeyOnceForAStatement(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), `SET cte_max_recursion_depth = 5000; CREATE TABLE audit (id int AUTO_INCREMENT PRIMARY KEY); CREATE TABLE large
		WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 2000) SELECT id, REPEAT('a', 200) padding FROM ids;
		CREATE TRIGGER audit AFTER UPDATE ON large FOR EACH ROW INSERT INTO audit VALUES ();
		UPDATE large SET id = -id; DELETE FROM large WHERE id % 2 = 0`)
	second.awaitReplay(first)
	require.Equal(t, "1", second.readValue("SELECT COUNT_FETCH < 5000 FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = 'large'"))
	first.requireEqualTables(second, "large", "audit")
}

func TestAStandbyFindsARowWithoutAKeyBesideASpatialIndex(t *testing.T) {
	first, second := startPair(t)
	const columns = "name char(1), location point NOT NULL SRID 0"
	client := first.connectDirectly()
	for index, change := range []struct{ format, columnCount string }{
		{"CREATE TABLE %s (" + columns + ", KEY ((LENGTH(name))), SPATIAL KEY (location), KEY (name))", "3"},
		{"CREATE TABLE %[1]s (" + columns + "); CREATE INDEX located ON %[1]s (location)", "3"},
		{"CREATE TABLE %[1]s (" + columns + ", PRIMARY KEY (name), KEY (location)); ALTER TABLE %[1]s DROP PRIMARY KEY", "3"},
		{"CREATE TABLE %[1]s (" + columns + ", KEY (name), KEY (location)); ALTER TABLE %[1]s ALTER INDEX name INVISIBLE", "3"},
		{"CREATE TABLE %s (" + columns + ", KEY (name), KEY (location))", "2"},
		{"CREATE TABLE %s (" + columns + ", KEY (location), id int KEY INVISIBLE AUTO_INCREMENT)", "3"},
	} {
		table := fmt.Sprint("places", index)
		first.runStatements(client, fmt.Sprintf(change.format, table)+fmt.Sprintf(`; INSERT INTO %[1]s VALUES ('a', POINT(1, 1)), ('b', POINT(2, 2));
			DELETE FROM %[1]s WHERE name = 'a'; UPDATE %[1]s SET name = 'c'`, table))
		require.Equal(t, "c", first.requireEqualValue(second, "SELECT GROUP_CONCAT(name) FROM shop."+table))
		require.Equal(t, change.columnCount, second.readValue("SELECT COUNT(*) FROM information_schema.COLUMNS WHERE TABLE_NAME = '"+table+"'"), change.format)
		require.Zero(t, second.getCopyCount(), change.format)
	}
}

func TestABatchHasALimitedNumberOfEqualRowsWithoutAKey(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), "CREATE TABLE flags (n int); INSERT INTO flags VALUES (0)"+strings.Repeat("; INSERT INTO flags TABLE flags", 12))
	log := first.log.Load()
	reader, err := log.NewReader(log.GetProgress().Published)
	require.NoError(t, err)
	defer reader.Close()
	first.runStatements(first.connectDirectly(), "UPDATE flags SET n = 1")
	deletionCount := 0
	for end := log.GetProgress().Published; reader.LSN < end; {
		record, err := reader.ReadRecord()
		require.NoError(t, err)
		if record.GetKind() == txlog.KindEvent && binlog.Event(record.GetPayload()).GetType() == binlog.TypeDeleteRows {
			deletionCount++
		}
	}
	require.Equal(t, 1<<12/maxEqualRowCount, deletionCount)
	first.requireEqualTables(second, "flags")
}

func TestKnownBugAStandbySearchesATableWithoutAKeyByItsFirstIndex(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), `CREATE TABLE owned (tenant int, owner int, KEY (tenant), KEY (owner))
		WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 1000) SELECT 1 tenant, id owner FROM ids; DELETE FROM owned WHERE owner = 1000`)
	second.awaitReplay(first)
	const query = "SELECT COUNT_FETCH >= 1000 FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = 'owned'"
	require.Equal(t, "0", first.readValue(query))
	knownbug.Expect(t, "H198", second.readValue(query) == "1", "the standby has read every row to delete one")
}

func TestNoTransactionOvertakesOneThatScansATableWithoutAKey(t *testing.T) {
	first, _ := startPair(t)
	scanning, other := first.connectDirectly(), first.connectDirectly()
	first.runStatements(scanning, "CREATE TABLE names (name text); INSERT INTO names VALUES ('a')")
	first.runStatements(other, "BEGIN; INSERT INTO items (id) VALUES (2)")
	log := first.log.Load()
	reader, err := log.NewReader(log.GetProgress().Published)
	require.NoError(t, err)
	defer reader.Close()
	first.runStatements(scanning, "DELETE FROM names")
	first.runStatements(other, "COMMIT")
	var beginnings []binlog.Event
	for len(beginnings) < 2 {
		record, err := reader.ReadRecord()
		require.NoError(t, err)
		if record.GetKind() == txlog.KindBegin {
			beginnings = append(beginnings, slices.Clone(record.GetPayload()))
		}
	}
	scan, err := beginnings[0].DecodeTransaction()
	require.NoError(t, err)
	require.Equal(t, beginnings[1].WithDependency(scan.SequenceNumber), beginnings[1], "it has that dependency already")
}

func TestTheChangesOfATableWithoutAKeyKeepTheirOrderAndTheirCascades(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connectDirectly(), `CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3);
		CREATE TABLE children (parent int, n int, FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE);
		SET foreign_key_checks = 0; INSERT INTO children VALUES (1, 0), (2, 0), (2, 0), (3, 0), (9, 0); SET foreign_key_checks = 1;
		CREATE FUNCTION change_all() RETURNS int DETERMINISTIC BEGIN
			INSERT INTO parents VALUES (4); UPDATE children SET n = n + 1; UPDATE children SET n = n + 1; DELETE FROM parents WHERE id = 1;
			UPDATE children SET n = n + 1; UPDATE parents SET id = 5 WHERE id = 2; INSERT INTO children VALUES (4, 0); UPDATE children SET n = n + 1;
			DELETE FROM children WHERE parent = 3; RETURN 1; END;
		DO change_all();
		CREATE TABLE counts (name char(1) UNIQUE, n int); INSERT INTO counts VALUES ('a', 1), ('a', 1), ('b', 1), ('a', 1) ON DUPLICATE KEY UPDATE n = n + 1;
		REPLACE INTO counts VALUES ('b', 5), ('c', 1), ('c', 2);
		CREATE TABLE uses (id int PRIMARY KEY, name char(1), FOREIGN KEY (name) REFERENCES counts (name) ON DELETE CASCADE ON UPDATE CASCADE);
		INSERT INTO uses VALUES (1, 'a'), (2, 'b'), (3, 'c'); UPDATE counts SET name = 'd' WHERE name = 'a'; DELETE FROM counts WHERE name = 'b'`)
	require.Equal(t, "41,54,54,94", first.requireEqualValue(second, "SELECT GROUP_CONCAT(parent, n ORDER BY parent) FROM shop.children"))
	first.requireEqualTables(second, "parents", "counts", "uses")
	require.Zero(t, second.getCopyCount())
}

func TestEachReplicaNumbersTheRowsOfALargeTableAlike(t *testing.T) {
	first, second := startPair(t)
	gated, direct := first.connect("shop"), first.connectDirectly()
	// The server divides a table of several pages among its threads.
	first.runStatements(gated, `SET cte_max_recursion_depth = 10000; CREATE TABLE source (id int NOT NULL PRIMARY KEY, padding text)
		WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 5000) SELECT id, REPEAT('a', 200) padding FROM ids`)
	const filling = "CREATE TABLE %[1]s LIKE source; INSERT INTO %[1]s SELECT * FROM source; ALTER TABLE %[1]s "
	for index, change := range []struct {
		client *sql.Conn
		format string
	}{
		{gated, filling + "ADD my_row_id serial"},
		{gated, filling + "DROP PRIMARY KEY, ADD my_row_id int AUTO_INCREMENT PRIMARY KEY, ALGORITHM = INPLACE"},
		{direct, filling + "ADD my_row_id serial"},
		{direct, filling + "CHANGE padding filler text, ADD my_row_id serial"},
	} {
		table := fmt.Sprint("large", index)
		first.runStatements(change.client, fmt.Sprintf(change.format, table)+"; DO (SELECT COUNT(*) FROM "+table+")")
		first.requireEqualValue(second, "SELECT SUM(CRC32(CONCAT(id, ' ', my_row_id))) FROM shop."+table)
		// The threads can happen to run in order.
		isRewritten := first.readValue("SELECT COUNT_DELETE > 0 FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = '"+table+"'") == "1"
		require.Equal(t, change.client == direct, isRewritten, change.format)
	}
	first.runComparisons(second)
	require.Zero(t, second.getCopyCount())
}

func TestTheGateNumbersATableWithoutAKeyOnlyIfItsRowsCanBeRewritten(t *testing.T) {
	first, second := startPair(t)
	first.createUnorderedTable("unordered", second)
	client := first.connect(toolchain.MySQLSuperuser)
	const alteration = "ALTER TABLE unordered DROP old, ADD id int AUTO_INCREMENT"
	for _, refused := range []struct{ before, clauses, after string }{
		{"DO 0", ", ADD KEY (id)", "DO 0"},
		{"LOCK TABLES unordered WRITE", " PRIMARY KEY", "UNLOCK TABLES"},
		{"CREATE TRIGGER audit AFTER DELETE ON unordered FOR EACH ROW DELETE FROM items", " PRIMARY KEY", "DROP TRIGGER audit"},
	} {
		first.runStatements(client, refused.before)
		_, err := client.ExecContext(first.getContext(), alteration+refused.clauses)
		require.ErrorContains(t, err, "copy them into a new table", refused)
		first.runStatements(client, refused.after)
	}
	first.runStatements(client, alteration+" PRIMARY KEY; DO (SELECT COUNT(*) FROM unordered)")
	first.failOver(2, second)
	require.Equal(t, "1a,2b", second.readValue("SELECT GROUP_CONCAT(id, name ORDER BY id) FROM shop.unordered"))
}

func TestANumberingThatTheGateHasAllowedIsRewrittenWhateverItsSize(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	// The statistics stay those of the empty table.
	first.runStatements(client, "CREATE TABLE files (content mediumblob) STATS_AUTO_RECALC = 0"+strings.Repeat("; INSERT INTO files VALUES (REPEAT('a', 14 << 20))", 5))
	first.runStatements(client, "ALTER TABLE files ADD id serial; DO (SELECT COUNT(*) FROM files)")
	second.awaitReplay(first)
	require.Equal(t, "5", second.readValue("SELECT COUNT_DELETE FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = 'files'"))
}

func TestNeitherANewTableNorADroppedOneKeepsAComparisonPending(t *testing.T) {
	first, _ := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, "CREATE TABLE report SELECT 1 n; DO (SELECT COUNT(*) FROM report)")
	require.NoError(t, first.CheckComparisons(first.getContext()))
	first.runStatements(client, "ALTER TABLE items ADD number serial; RENAME TABLE items TO old, old TO older")
	require.Equal(t, "`shop`.`older`", first.capture.Load().describeComparisons())
	first.runStatements(client, "DROP TABLE IF EXISTS report, shop.older")
	require.NoError(t, first.CheckComparisons(first.getContext()))
}

func TestRepairsLeaveTheAgentItsConnections(t *testing.T) {
	first, _ := startPair(t)
	for range adminConnectionCount + 1 {
		scratch, err := first.server.Load().openScratchSession(first.getContext())
		require.NoError(t, err)
		t.Cleanup(scratch.discard)
	}
	first.runStatements(first.connectDirectly(), "ALTER TABLE items ADD number serial; DO (SELECT COUNT(*) FROM items)")
	require.Equal(t, "1", first.readValue("SELECT COUNT_DELETE FROM performance_schema.table_io_waits_summary_by_table WHERE OBJECT_NAME = 'items'"), "the row has been rewritten")
}

func TestKnownBugAStandbyUpdatesTheWrongRowOfAReferencedTableWithoutAKey(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect("shop"), `CREATE TABLE coded (id bigint, name varchar(32), code int UNIQUE);
		CREATE TABLE uses (code int PRIMARY KEY, FOREIGN KEY (code) REFERENCES coded (code) ON UPDATE CASCADE);
		INSERT INTO coded (id, name) VALUES `+collidingRows+`; UPDATE coded SET name = 'new' WHERE id = 53988`)
	second.awaitReplay(first)
	knownbug.Expect(t, "L103", second.readValue("SELECT id FROM shop.coded WHERE name = 'new'") != "53988", "the standby has updated another row")
}
