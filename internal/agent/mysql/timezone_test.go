package mysql

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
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

const createPayments = "CREATE TABLE payments (id int PRIMARY KEY, paid timestamp NULL, hour int AS (HOUR(paid)) STORED)"

func TestAStandbyFollowsTheVariablesThatATransactionChangesAfterAWrite(t *testing.T) {
	first, second := startPair(t)
	client := first.connect(toolchain.MySQLSuperuser)
	first.runStatements(client, createPayments+`; CREATE TEMPORARY TABLE draft (id int);
		CREATE TABLE days (id int PRIMARY KEY, name text AS (DATE_FORMAT(DATE('2024-01-04') + INTERVAL id DAY, '%W')) STORED, code char(5) DEFAULT 'a', rest int AS (LENGTH(code)) STORED)`)
	const item, payment = "INSERT INTO items (id) SELECT MAX(id) + 1 FROM items; ", "INSERT INTO payments (id, paid) SELECT COUNT(*), '2024-01-02 12:00' FROM payments; "
	const east, west = "SET time_zone = '+09:00'; ", "/*!40103 SET TIME_ZONE = '-07:00' */; "
	for _, compression := range []string{"OFF", "ON"} {
		first.runStatements(client, "DELETE FROM days; SET binlog_transaction_compression = "+compression)
		for _, requests := range []string{
			east + "BEGIN; " + item + payment + "COMMIT",
			east + "BEGIN; " + item + payment + west + "COMMIT",
			east + "BEGIN; " + payment + west + payment + "SET time_zone = SYSTEM; " + east + payment + "COMMIT",
			east + "BEGIN; INSERT INTO draft VALUES (1); " + west + item + payment + "COMMIT",
			east + "BEGIN; " + item + payment + "SAVEPOINT a; " + west + payment + "ROLLBACK TO A; " + payment + "COMMIT",
			east + "XA START 'a'; " + item + payment + west + payment + "XA END 'a'; XA COMMIT 'a' ONE PHASE",
			"BEGIN; INSERT INTO days (id) VALUES (1); SET lc_time_names = de_DE, sql_mode = PAD_CHAR_TO_FULL_LENGTH; INSERT INTO days (id) VALUES (2); " +
				"SET lc_time_names = DEFAULT, sql_mode = DEFAULT; COMMIT",
		} {
			for request := range strings.SplitSeq(requests, "; ") {
				first.runStatements(client, request)
			}
			require.Equal(t, "12", first.requireEqualValue(second, "SELECT GROUP_CONCAT(DISTINCT hour) FROM shop.payments"), requests)
		}
		require.Equal(t, "Friday1,Samstag5", first.requireEqualValue(second, "SELECT GROUP_CONCAT(name, rest) FROM shop.days"))
	}
	for index, zone := range []string{east, west} {
		first.runStatements(client, fmt.Sprintf("%sCREATE TABLE copied%d (paid timestamp NULL, hour int AS (HOUR(paid)) STORED) SELECT paid FROM payments", zone, index))
		first.requireEqualValue(second, fmt.Sprint("SELECT SUM(hour) FROM shop.copied", index))
	}
	require.NoError(t, first.CheckComparisons(first.getContext()))
	require.Zero(t, second.getCopyCount())
}

func TestKnownBugOneRequestChangesItsTimeZoneAfterAWrite(t *testing.T) {
	first, second := startPair(t)
	first.runStatements(first.connect("shop"), `CREATE TABLE payments (id int PRIMARY KEY, paid timestamp, day date AS (DATE(paid)) STORED);
		SET time_zone = '+09:00'; BEGIN; INSERT INTO items (id) VALUES (2); INSERT INTO payments (id, paid) VALUES (1, '2024-01-02 01:00'); SET time_zone = '+00:00'; COMMIT`)
	second.awaitReplay(first)
	knownbug.Expect(t, "L106", second.readValue("SELECT day FROM shop.payments") != "2024-01-02", "the standby has used the later zone")
}

// commitBesideAccountStatement makes the capture read the transactions of clients while the privilege cache is locked.
func (r *testReplica) commitBesideAccountStatement(clients ...*sql.Conn) {
	c, admin := r.capture.Load(), r.connectDirectly()
	_, err := c.appendMarker(true)
	require.NoError(r.t, err)
	var commits errgroup.Group
	for _, client := range append(clients, admin) {
		previousEnd, _ := c.measureBinlog()
		commits.Go(func() error {
			text := "COMMIT"
			if client == admin {
				text = "CREATE USER third_clerk"
			}
			_, err := client.ExecContext(r.getContext(), text)
			return err
		})
		r.waitUntil(func() error {
			if end, _ := c.measureBinlog(); end == previousEnd {
				return errors.New("the binary log lacks the commit")
			}
			return nil
		})
	}
	c.unseal()
	require.NoError(r.t, commits.Wait())
}

func TestAWriteBesideAnAccountStatementHasTheLastKnownTimeZoneOfItsSession(t *testing.T) {
	first, second := startPair(t)
	gated, direct, unknown := first.connect("shop"), first.connectDirectly(), first.connectDirectly()
	const writes = "BEGIN; INSERT INTO items (id) VALUES (%[1]d); INSERT INTO payments (id, paid) VALUES (%[1]d, '2024-01-02 12:00')"
	first.runStatements(direct, createPayments+"; SET time_zone = '-07:00'; "+fmt.Sprintf(writes, 2)+"; COMMIT")
	first.runStatements(direct, fmt.Sprintf(writes, 3))
	first.runStatements(gated, "SET time_zone = '+09:00'; "+fmt.Sprintf(writes, 4))
	first.runStatements(unknown, "SET time_zone = '+13:00'; "+fmt.Sprintf(writes, 5))
	first.commitBesideAccountStatement(gated, direct, unknown)
	first.failOver(2, second)
	require.Equal(t, "12,12,12", second.readValue("SELECT GROUP_CONCAT(hour) FROM shop.payments WHERE id < 5"))
	knownbug.Expect(t, "L110", second.readValue("SELECT hour FROM shop.payments WHERE id = 5") != "12", "a direct client's first such write has the default zone")
}

func TestAWriteBesideAnAccountStatementHasAtMostItsOwnTableCompared(t *testing.T) {
	first, _ := startPair(t)
	admin, known, unknown := first.connectDirectly(), first.connectDirectly(), first.connectDirectly()
	first.runStatements(admin, "CREATE TABLE carts (id int PRIMARY KEY); CREATE USER first_clerk")
	first.runStatements(known, "INSERT INTO items (id) VALUES (2); CREATE USER second_clerk; BEGIN; INSERT INTO items (id) VALUES (3)")
	first.runStatements(unknown, "BEGIN; INSERT INTO carts VALUES (1); INSERT INTO carts VALUES (2)")
	first.commitBesideAccountStatement(known, unknown)
	require.ErrorContains(t, first.CheckComparisons(first.getContext()), "compared: `shop`.`carts`;")
}
