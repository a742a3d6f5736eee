package mysql

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

const createOrders = "CREATE TABLE orders (id int AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 100"

func selectValue(t *testing.T, client *sql.Conn, query string) (value string) {
	t.Helper()
	require.NoError(t, client.QueryRowContext(t.Context(), query).Scan(&value), query)
	return value
}

func TestTheAgentsKeyDoesNotReplaceLastInsertID(t *testing.T) {
	first, second := startPair(t)
	client := first.connect("shop")
	insertRow := func(text string, arguments ...any) int64 {
		result, err := client.ExecContext(t.Context(), text, arguments...)
		require.NoError(t, err, text)
		id, _ := result.LastInsertId()
		return id
	}
	checkTable := func(table string) {
		t.Helper()
		orderID := insertRow("INSERT INTO orders VALUES ()")
		require.Zero(t, insertRow("INSERT INTO "+table+" VALUES (LAST_INSERT_ID(), 'a')"))
		require.Zero(t, insertRow("REPLACE shop.`"+table+"` VALUES (LAST_INSERT_ID(), ?)", "b"))
		require.Zero(t, insertRow("/* ; */ INSERT IGNORE "+table+" SELECT LAST_INSERT_ID(), ';';"))
		require.Equal(t, "3", selectValue(t, client, fmt.Sprintf("SELECT COUNT(*) FROM %s WHERE order_id = %d AND order_id = LAST_INSERT_ID()", table, orderID)), table)
	}
	first.runStatements(client, createOrders+"; CREATE PROCEDURE count_rows() SELECT ROW_COUNT()")
	for index, format := range []string{
		"CREATE TABLE %s SELECT 0 order_id, 'a' tag",
		"CREATE TABLE %s (order_id int, tag char(1))",
		"CREATE TABLE %s LIKE tags1",
		"RENAME TABLE tags1 TO %s",
	} {
		table := fmt.Sprint("tags", index)
		first.runStatements(client, fmt.Sprintf(format, table))
		checkTable(table)
	}

	insertRow("INSERT INTO tags2 VALUES (), ()")
	require.Equal(t, "2", selectValue(t, client, "CALL count_rows()"))

	first.runStatements(client, "CREATE VIEW order_view AS SELECT * FROM orders")
	first.runStatements(client, "ALTER TABLE tags2 DROP my_row_id, ADD id serial, AUTO_INCREMENT = 500; ALTER TABLE tags0 ALTER my_row_id SET VISIBLE")
	for _, table := range []string{"order_view", "tags2", "tags0"} {
		id := insertRow("INSERT INTO " + table + " VALUES ()")
		require.NotZero(t, id)
		require.Equal(t, fmt.Sprint(id), selectValue(t, client, "SELECT LAST_INSERT_ID()"), "the application's own number")
	}

	first.failOver(2, second)
	client = second.connect("shop")
	checkTable("tags3")
}

func TestKnownBugTheAgentsKeyReplacesLastInsertIDInAProcedure(t *testing.T) {
	first, _ := startPair(t)
	client := first.connect("shop")
	first.runStatements(client, createOrders+`; CREATE TABLE tags (order_id int);
		CREATE PROCEDURE add_order() BEGIN INSERT INTO orders VALUES (); INSERT INTO tags VALUES (LAST_INSERT_ID()); END; CALL add_order()`)
	knownbug.Expect(t, "W97", selectValue(t, client, "SELECT LAST_INSERT_ID()") != "100", "LAST_INSERT_ID() is the number of the invisible key")
}
