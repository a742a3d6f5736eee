package mysql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
)

func TestAPromotionAltersOnlyTheTablesWhoseCounterNoInsertCanRaise(t *testing.T) {
	first, second := startPair(t)
	client := first.connect(toolchain.MySQLSuperuser)
	const key = "id int AUTO_INCREMENT PRIMARY KEY, amount int NOT NULL"
	definitions := []string{
		"(" + key + ")",
		"(" + key + ", code int NOT NULL UNIQUE DEFAULT 0)",
		"(" + key + ", item int NOT NULL DEFAULT 7, words text, FULLTEXT (words))",
		"(" + key + ", FOREIGN KEY (amount) REFERENCES items (id))",
		"(" + key + ") PARTITION BY HASH (id) PARTITIONS 2",
		"(amount int, id bigint unsigned AUTO_INCREMENT, PRIMARY KEY (amount, id), KEY (id))",
		"(" + key + " CHECK (amount > 0))",
		"(" + key + "); CREATE TRIGGER audit BEFORE INSERT ON counted7 FOR EACH ROW INSERT INTO counted0 (amount) VALUES (1)",
	}
	for index, definition := range definitions {
		first.runStatements(client, fmt.Sprintf(`CREATE TABLE counted%d %s; INSERT INTO counted%[1]d (amount) VALUES (1);
			BEGIN; INSERT IGNORE INTO counted%[1]d (id, amount) SELECT 40 + %[1]d, 1; ROLLBACK`, index, definition))
	}
	const counters = "SELECT GROUP_CONCAT(AUTO_INCREMENT ORDER BY TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'shop'"
	const alterations = "SELECT COUNT_STAR FROM performance_schema.events_statements_summary_global_by_event_name WHERE EVENT_NAME = 'statement/sql/alter_table'"
	expected := first.readValue(counters)
	require.Equal(t, "43,42,43,44,45,46,47,48", expected)
	require.NoError(t, first.CheckComparisons(first.getContext()))
	require.Equal(t, "0", first.requireEqualValue(second, alterations))

	first.failOver(2, second)
	require.Equal(t, expected, second.readValue(counters))
	alterationCount := second.readValue(alterations)
	require.Contains(t, []string{"0", "1", "2"}, alterationCount)
	knownbug.Expect(t, "T63", alterationCount == "2", "the tables with a CHECK and with a trigger take an ALTER TABLE")
	for index := 1; index < len(definitions); index++ {
		require.Equal(t, "1", second.readValue(fmt.Sprint("SELECT COUNT(*) FROM shop.counted", index)))
	}
	require.Nil(t, second.server.Load().restoreFailure.Load())
	require.NoError(t, second.CheckComparisons(second.getContext()))
}
