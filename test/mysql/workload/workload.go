// Package workload draws the requests of MySQL's differential tests. The reply to each depends only on the earlier requests of its session,
// if that has a schema of its own.
package workload

import "math/rand/v2"

// Kind says how a client sends a Request.
type Kind string

// The kinds of request.
const (
	Query Kind = "query"
	// Prepare replaces the statement in Request.Slot by one with one parameter. Execute passes it Request.Text, unless the slot is empty.
	Prepare Kind = "prepare"
	Execute Kind = "execute"
	// Escape selects Request.Text as a literal that the driver has escaped.
	Escape Kind = "escape"
	Ping   Kind = "ping"
	// Reset is COM_RESET_CONNECTION, which empties each slot.
	Reset Kind = "reset"
)

// Request is one step of a session.
type Request struct {
	Kind Kind
	Text string
	Slot int
	// MayBeRejected is set if the request can read what a handoff carries only in part.
	MayBeRejected bool
	// MayBlock is set if a transaction can be open afterwards, and IsImmovable if the request leaves state that cannot move.
	MayBlock, IsImmovable bool
}

// ResetStatements give a schema its initial rows again.
const ResetStatements = "DELETE FROM items; INSERT INTO items WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 20) " +
	"SELECT n, CONCAT('Item ', n), n, TIMESTAMP '2026-01-01 00:00:00+00:00' + INTERVAL n HOUR FROM numbers"

// SchemaStatements fill the default schema.
var SchemaStatements = []string{
	"CREATE TABLE items (id int PRIMARY KEY, name varchar(20), amount int, sold_at timestamp NULL)",
	"CREATE TABLE diagnostics (warnings int PRIMARY KEY, row_count int)",
	"CREATE PROCEDURE read_row_count() SELECT ROW_COUNT()",
	"CREATE PROCEDURE read_found_rows() SELECT FOUND_ROWS()",
	"CREATE PROCEDURE count_update() BEGIN UPDATE items SET amount = amount + 1 WHERE id < 4; SELECT ROW_COUNT(); END",
	"CREATE PROCEDURE set_savepoint() SAVEPOINT nested",
	"CREATE PROCEDURE set_zone_and_fail() BEGIN SET time_zone = '-05:00'; SIGNAL SQLSTATE '45000'; END",
	"CREATE PROCEDURE use_scratch_tables() BEGIN DO LAST_INSERT_ID(77); CREATE TEMPORARY TABLE basket (a int); CREATE TEMPORARY TABLE totals (a int) ENGINE = MEMORY; " +
		"INSERT INTO basket VALUES (1); INSERT INTO totals VALUES (2); SELECT *, LAST_INSERT_ID() FROM basket, totals; DROP TEMPORARY TABLE basket, totals; END",
	ResetStatements,
}

var settings = []string{
	"SET NAMES utf8mb4 COLLATE utf8mb4_bin", "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "SET NAMES latin1", "SET NAMES utf8mb3", "SET CHARACTER SET latin1",
	"SET collation_connection = latin1_bin", "SET character_set_results = NULL", "SET character_set_results = utf8mb4",
	"SET sql_mode = 'ANSI'", "SET sql_mode = 'NO_BACKSLASH_ESCAPES,PIPES_AS_CONCAT'", "SET sql_mode = DEFAULT", "SET sql_mode = ''",
	"SET time_zone = '+03:00'", "SET time_zone = DEFAULT", "SET lc_time_names = 'de_DE'", "SET lc_time_names = 'ja_JP'", "SET lc_messages = 'fr_FR'",
	"SET group_concat_max_len = 9", "SET group_concat_max_len = 100000", "SET block_encryption_mode = 'aes-256-ecb'",
	"SET div_precision_increment = 4", "SET default_week_format = 0",
	"SET sql_select_limit = 3", "SET sql_select_limit = DEFAULT", "SET max_join_size = 50", "SET sql_big_selects = 1", "SET sql_safe_updates = 1", "SET sql_safe_updates = 0",
	"SET sql_notes = 0", "SET foreign_key_checks = 0, optimizer_switch = 'derived_merge=off', long_query_time = 0.5",
	"SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET SESSION TRANSACTION READ ONLY", "SET SESSION TRANSACTION READ WRITE", "SET SESSION TRANSACTION READ WRITE",
	"SET timestamp = 1000000000.5", "SET timestamp = DEFAULT", "SET rand_seed1 = 12345, rand_seed2 = 987654321, @is_seeded = 1", "SET insert_id = 9",
	"SET @a = 1.50, @b = 0.1e0, @c = _latin1 X'e9'", "SET @a = 18446744073709551615, @b = NULL, @c = X'ff00'", "SELECT name, amount INTO @a, @b FROM items WHERE id = 3",
	"SET character_set_results = binary", "SET NAMES sjis", "SET NAMES binary", "SET collation_database = latin1_bin", "SET character_set_server = ascii",
	"SET sql_select_limit = 0", "SET sql_buffer_result = 1, big_tables = 1", "SET sql_auto_is_null = 1", "SET completion_type = 0, sql_warnings = 1", "SET default_collation_for_utf8mb4 = utf8mb4_general_ci",
	"SET cte_max_recursion_depth = 30, max_sort_length = 4", "SET optimizer_trace = 'enabled=on', profiling = 1", "SET innodb_ft_user_stopword_table = NULL, innodb_lock_wait_timeout = 3", "SET explicit_defaults_for_timestamp = 0",
	"SET @a = JSON_OBJECT('a', 1), @b = -0e0, @c = CAST(NULL AS CHAR)", "SET @a = 1e308, @b = 0.000000000000000000000000000001, @c = NOW() > 0", "SET @a = b'101', @b = DATE '2026-01-01', @c = ''", "SET last_insert_id = 18446744073709551615",
	"SET session_track_state_change = 1, session_track_gtids = OWN_GTID", "SET ROLE NONE", "SET max_execution_time = 100000",
	"DO LAST_INSERT_ID(41)", "CALL set_zone_and_fail()",
}

var transactions = []string{
	"BEGIN", "SET autocommit = 0", "SET autocommit = 1", "SET autocommit = 1", "COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "ROLLBACK", "COMMIT AND CHAIN",
	"SAVEPOINT nested", "CALL set_savepoint()", "SET TRANSACTION READ ONLY",
}

var statements = []string{
	"UPDATE items SET amount = amount + 1 WHERE id <= 5", "UPDATE items SET amount = amount + 1 WHERE id = 7", "DELETE FROM items WHERE id = 99",
	"INSERT IGNORE INTO items (id) VALUES (1), (2), (30)", "INSERT INTO items (id) VALUES (1)", "UPDATE items SET sold_at = '2026-06-01 12:00:00' WHERE id = 2",
	"UPDATE items SET amount = 1 WHERE id = 9; SELECT ROW_COUNT()", "CALL count_update()", "CALL use_scratch_tables()", "DO 1 / 0", "SELECT missing", "no statement",
	"SELECT * FROM items ORDER BY id", "SELECT SQL_CALC_FOUND_ROWS id FROM items ORDER BY id LIMIT 2", "SELECT id FROM items WHERE id < 0",
	"SELECT SQL_CALC_FOUND_ROWS 1 FROM items a, items b, items c LIMIT 1", "SELECT GROUP_CONCAT(name ORDER BY id) FROM items",
	"SELECT warnings, row_count, 'GET DIAGNOSTICS' FROM diagnostics",
}

var reads = []string{
	"SELECT ROW_COUNT()", "SELECT row_count() + 1 AS n, FOUND_ROWS(), ROW_COUNT( ) * 2", "SET @a = ROW_COUNT()", "SELECT FOUND_ROWS()", "CALL read_found_rows()",
	"SHOW WARNINGS", "SHOW WARNINGS", "SELECT LAST_INSERT_ID(), @@insert_id", "SELECT @a, @b, HEX(@c)", "SELECT @a, @b, @c, COLLATION(@c)", "SELECT IF(@is_seeded, RAND(), 0)", "SELECT NOW(6) < '2002-01-01'",
	"SELECT @@time_zone, @@sql_mode, @@collation_connection, @@character_set_client, @@character_set_results, @@transaction_isolation, @@transaction_read_only, " +
		"@@autocommit, @@sql_big_selects, @@max_join_size, @@long_query_time, @@collation_database, @@optimizer_switch, @@foreign_key_checks",
}

var partialReads = []string{
	"CALL read_row_count()", "GET DIAGNOSTICS @a = NUMBER, @b = ROW_COUNT", "SELECT @@warning_count", "SHOW ERRORS", "ROLLBACK TO SAVEPOINT nested",
}

// immovable state is rare, and soon removed.
var immovable = []string{
	"CREATE TEMPORARY TABLE scratch (id int) ENGINE = MEMORY", "CREATE TEMPORARY TABLE scratch (id int) ENGINE = MyISAM", "CREATE TEMPORARY TABLE scratch (id int)",
	"PREPARE named FROM 'SELECT 1'",
}

var removals = []string{"DROP TEMPORARY TABLE IF EXISTS scratch", "DEALLOCATE PREPARE named", "SELECT COUNT(*) FROM scratch", "DROP TEMPORARY TABLE IF EXISTS scratch; DEALLOCATE PREPARE named"}

var preparations = []string{
	"SELECT COUNT(*) FROM items WHERE IF(amount > 0, 'open', 'closed') = ?", "SELECT ? = 'OPEN', COLLATION('a'), 'a' || 'b'",
	"SELECT COUNT(*), ? FROM items WHERE sold_at >= TIMESTAMP '2026-01-01 12:00:00+00:00'", "SELECT MONTHNAME(sold_at), WEEK(sold_at), amount / 7 FROM items WHERE id = 1 AND ? <> ''",
	"SELECT GROUP_CONCAT(name ORDER BY id), ? FROM items", "UPDATE items SET name = ?, amount = amount + 1 WHERE id IN (11, 12)", "SELECT FOUND_ROWS(), ?", "SET @c = ?", "SELECT COLLATION(?)", "SELECT COLLATION(CAST(? AS CHAR CHARSET utf8mb4))",
}

var values = []string{"open", "OPEN", "open ", `D:\reports\n`, "O'Neill \"a\"\n", "Zoë"}

// DrawRequest returns the next request of a session.
func DrawRequest(random *rand.Rand) Request {
	const slotCount = 3
	pick := func(texts []string) string { return texts[random.IntN(len(texts))] }
	switch draw := random.IntN(200); {
	case draw < 40:
		return Request{Kind: Query, Text: pick(settings)}
	case draw < 60:
		return Request{Kind: Query, Text: pick(transactions), MayBlock: true}
	case draw < 95:
		return Request{Kind: Query, Text: pick(statements)}
	case draw < 135:
		return Request{Kind: Query, Text: pick(reads)}
	case draw < 139:
		return Request{Kind: Query, Text: pick(partialReads), MayBeRejected: true}
	case draw < 141:
		return Request{Kind: Query, Text: pick(immovable), IsImmovable: true}
	case draw < 153:
		return Request{Kind: Query, Text: pick(removals)}
	case draw < 167:
		return Request{Kind: Prepare, Text: pick(preparations), Slot: random.IntN(slotCount)}
	case draw < 190:
		return Request{Kind: Execute, Text: pick(values), Slot: random.IntN(slotCount)}
	case draw < 195:
		return Request{Kind: Escape, Text: pick(values)}
	case draw < 198:
		return Request{Kind: Ping}
	}
	return Request{Kind: Reset}
}
