package mysql

import (
	"database/sql"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/knownbug"
)

func TestAStandbyEvaluatesExpressionsInTheTimeZoneOfTheirSession(t *testing.T) {
	first, second := startPair(t)
	client := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(client, `CREATE TABLE payments (id int PRIMARY KEY, paid timestamp);
		CREATE TABLE indexed (id int PRIMARY KEY, seconds int, KEY days ((DATE(FROM_UNIXTIME(seconds)))));
		CREATE TABLE carts (id int PRIMARY KEY); CREATE TRIGGER pay AFTER INSERT ON carts FOR EACH ROW INSERT INTO payments (id, paid) VALUES (NEW.id, '2024-01-02 01:00');
		BEGIN; INSERT INTO items (id) VALUES (2); INSERT INTO payments VALUES (0, NULL); COMMIT;
		ALTER TABLE payments ADD day date AS (DATE(paid)) STORED; SET binlog_rows_query_log_events = ON`)
	// Each transaction has another zone than the one before, which its applier would keep.
	first.runStatements(client, `SET time_zone = '-09:00'; INSERT INTO carts VALUES (1);
		SET time_zone = '+09:00'; BEGIN; INSERT INTO items (id) VALUES (3); INSERT INTO carts VALUES (2); COMMIT`)
	first.runStatements(client, `SET time_zone = '+13:00'; XA START 'a'; INSERT INTO items (id) VALUES (4); INSERT INTO carts VALUES (3); XA END 'a'; XA COMMIT 'a' ONE PHASE;
		SET time_zone = '-11:00'; BEGIN; INSERT INTO items (id) VALUES (5); INSERT INTO indexed VALUES (1, 86400); COMMIT`)
	require.Equal(t, "2024-01-02,2024-01-02,2024-01-02", first.requireEqualValue(second, "SELECT GROUP_CONCAT(day ORDER BY id) FROM shop.payments"))
	require.Equal(t, "1", first.requireEqualValue(second, "SELECT COUNT(*) FROM shop.indexed FORCE INDEX (days) WHERE DATE(FROM_UNIXTIME(seconds)) = '1970-01-01'"))
}

func TestAWriteUnderASessionsOwnEncryptionModeReachesTheStandbyByACopy(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, `CREATE TABLE cards (id int PRIMARY KEY, secret blob AS (AES_ENCRYPT(id, 'key')) STORED); INSERT INTO cards (id) VALUES (1);
		SET block_encryption_mode = 'aes-256-ecb'; INSERT INTO items (id) VALUES (2)`)
	require.NoError(t, first.CheckComparisons(first.getContext()))
	first.runStatements(client, "INSERT INTO cards (id) VALUES (2)")
	require.ErrorContains(t, first.CheckComparisons(first.getContext()), "all tables")
	first.runComparisons(second)
	first.requireEqualValue(second, "SELECT HEX(secret) FROM shop.cards WHERE id = 2")
}

func TestKnownBugATransactionChangesItsTimeZoneAfterAWrite(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect("shop"), `CREATE TABLE payments (id int PRIMARY KEY, paid timestamp, day date AS (DATE(paid)) STORED);
		SET time_zone = '+09:00'; BEGIN; INSERT INTO items (id) VALUES (2); INSERT INTO payments (id, paid) VALUES (1, '2024-01-02 01:00'); SET time_zone = '+00:00'; COMMIT`)
	second.awaitReplay(first)
	knownbug.Expect(t, "L106", second.readValue("SELECT day FROM shop.payments") != "2024-01-02", "the standby has used the later zone")
}

func TestAWriteBesideAnAccountStatementHasAtMostItsOwnTableCompared(t *testing.T) {
	first, _ := startPair(t)
	admin, known, unknown := first.connectDirectly(), first.connectDirectly(), first.connectDirectly()
	first.runStatements(admin, "CREATE TABLE carts (id int PRIMARY KEY); CREATE USER first_clerk")
	first.runStatements(known, "INSERT INTO items (id) VALUES (2); CREATE USER second_clerk; BEGIN; INSERT INTO items (id) VALUES (3)")
	first.runStatements(unknown, "BEGIN; INSERT INTO carts VALUES (1); INSERT INTO carts VALUES (2)")
	c := first.capture.Load()
	// The capture reads all three transactions while the last one has the privilege cache locked.
	_, err := c.appendMarker(true)
	require.NoError(t, err)
	var commits errgroup.Group
	for index, client := range []*sql.Conn{known, unknown, admin} {
		previousEnd, _ := c.measureBinlog()
		commits.Go(func() error {
			_, err := client.ExecContext(first.getContext(), []string{"COMMIT", "COMMIT", "CREATE USER third_clerk"}[index])
			return err
		})
		first.waitUntil(func() error {
			if end, _ := c.measureBinlog(); end == previousEnd {
				return errors.New("the binary log lacks the commit")
			}
			return nil
		})
	}
	c.unseal()
	require.NoError(t, commits.Wait())
	require.ErrorContains(t, first.CheckComparisons(first.getContext()), "compared: `shop`.`carts`;")
}
