package mysql

import (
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

func TestKnownBugAStandbyUpdatesTheWrongRowOfATableThatCannotGetAKey(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect("shop"), `CREATE TABLE numbered (id bigint, name varchar(32), number int AUTO_INCREMENT, KEY (number));
		INSERT INTO numbered (id, name) VALUES `+collidingRows+`; UPDATE numbered SET number = 1; UPDATE numbered SET name = 'new' WHERE id = 53988`)
	second.awaitReplay(first)
	knownbug.Expect(t, "L103", second.readValue("SELECT id FROM shop.numbered WHERE name = 'new'") != "53988", "the standby has updated another row")
}
