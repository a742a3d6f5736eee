package mysql

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

// collidingRows are values of a bigint and a varchar column with the same CRC-32 in a standby's scan.
const collidingRows = "(4176, REVERSE(MD5(4176))), (53988, MD5(53988))"

func TestAStandbyUpdatesTheRightRowOfATableThatWasLeftWithoutAKey(t *testing.T) {
	first, second := startPair(t)
	const columns = "id bigint, name varchar(32)"
	client := first.connectDirectly()
	for index, format := range []string{
		"CREATE TABLE IF NOT EXISTS %s (" + columns + ")",
		"CREATE TABLE %s (" + columns + ") PARTITION BY KEY (id) PARTITIONS 2",
		"CREATE TEMPORARY TABLE draft (" + columns + "); CREATE TABLE %s SELECT * FROM draft",
		"CREATE TABLE %s LIKE draft",
		"CREATE TABLE %[1]s (" + columns + ", PRIMARY KEY (id)); ALTER TABLE %[1]s DROP PRIMARY KEY",
		"CREATE TABLE %[1]s (" + columns + ", number int PRIMARY KEY); ALTER TABLE %[1]s DROP `Number`",
		"CREATE TABLE %[1]s (id bigint NOT NULL UNIQUE, name varchar(32)); DROP INDEX id ON %[1]s",
	} {
		table := fmt.Sprint("keyless", index)
		first.runStatements(client, fmt.Sprintf(format, table)+fmt.Sprintf("; INSERT INTO %[1]s VALUES %[2]s; UPDATE %[1]s SET name = 'new' WHERE id = 53988", table, collidingRows))
		require.Equal(t, "53988 2", first.requireEqualValue(second, "SELECT CONCAT(id, ' ', my_row_id) FROM shop."+table+" WHERE name = 'new'"), format)
	}
	reader := first.connect("shop")
	first.runStatements(reader, "BEGIN; SELECT * FROM keyless0")
	first.runComparisons(second)
	first.runStatements(client, "CREATE TABLE IF NOT EXISTS keyless0 ("+columns+")")
	require.Zero(t, first.capture.Load().repairCount.Load(), "a table that exists is not locked")
	first.runStatements(reader, "COMMIT; CREATE TABLE copied SELECT * FROM keyless0; ALTER TABLE copied ADD PRIMARY KEY (id)")
	first.runComparisons(second)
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
		{gated, "CREATE TABLE %s SELECT * FROM source"},
		{gated, filling + "DROP PRIMARY KEY"},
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

func TestATableThatLosesItsAutoIncrementColumnOrHasPartitionsGetsAUniqueKey(t *testing.T) {
	first, second := startPair(t)
	first.createUnorderedTable("unordered", second)
	first.runStatements(first.connectDirectly(), `ALTER TABLE unordered DROP old; DO (SELECT COUNT(*) FROM unordered);
		CREATE TABLE visits (Day date NOT NULL, shop int NOT NULL, name text) PARTITION BY RANGE (YEAR(day)) SUBPARTITION BY KEY (shop) SUBPARTITIONS 2
			(PARTITION every VALUES LESS THAN MAXVALUE); DO (SELECT COUNT(*) FROM visits)`)
	require.Equal(t, "1a,2b", first.requireEqualValue(second, "SELECT GROUP_CONCAT(my_row_id, name ORDER BY name) FROM shop.unordered"))
	require.Equal(t, "Day,shop,my_row_id", first.requireEqualValue(second,
		"SELECT GROUP_CONCAT(COLUMN_NAME ORDER BY ORDINAL_POSITION) FROM information_schema.COLUMNS WHERE TABLE_NAME = 'visits' AND COLUMN_KEY = 'PRI'"))
}

func TestTheNextPrimaryAddsAKeyWhoseRepairWasInterrupted(t *testing.T) {
	first, second := startPair(t)
	// The repair waits for this lock.
	first.runStatements(first.connectDirectly(), "CREATE TABLE names (id int PRIMARY KEY, name text); LOCK TABLES names WRITE; ALTER TABLE names DROP id; INSERT INTO names VALUES ('a'), ('b')")
	first.failOver(2, second)
	second.waitUntil(func() error { return second.AddMissingKeys(second.getContext()) })
	require.Equal(t, "1a,2b", second.requireEqualValue(first, "SELECT GROUP_CONCAT(my_row_id, name ORDER BY name) FROM shop.names"))
}

func TestNeitherAnAddedKeyNorADroppedTableKeepsAComparisonPending(t *testing.T) {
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
	first.runStatements(first.connectDirectly(), "CREATE TABLE keyless (id int); DO (SELECT COUNT(*) FROM keyless)")
	require.Equal(t, "0", first.readValue("SELECT COUNT(my_row_id) FROM shop.keyless"))
}

func TestKnownBugAStandbyUpdatesTheWrongRowOfATableThatCannotGetAKey(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect("shop"), `CREATE TABLE numbered (id bigint, name varchar(32), number int AUTO_INCREMENT, KEY (number));
		INSERT INTO numbered (id, name) VALUES `+collidingRows+`; UPDATE numbered SET number = 1; UPDATE numbered SET name = 'new' WHERE id = 53988`)
	second.awaitReplay(first)
	knownbug.Expect(t, "L103", second.readValue("SELECT id FROM shop.numbered WHERE name = 'new'") != "53988", "the standby has updated another row")
}
