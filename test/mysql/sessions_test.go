package mysql_test

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
)

// sessionCase gives a session some state, which query shows.
type sessionCase struct {
	statements []string
	query      string
}

var movingCases = map[string]sessionCase{
	"user variables": {
		[]string{"SELECT @a := 1.50, @b := 0.1e0 + 0.2e0, @c := _latin1 X'e9' COLLATE latin1_bin", "SELECT 18446744073709551615, -3, X'ff00', NULL, '' INTO @d, @e, @f, @g, @`h h`"},
		"SELECT @a, @b, @c, COLLATION(@c), @d, @e, @f, @g, @`h h`",
	},
	"system variables": {
		[]string{"SET NAMES latin1 COLLATE latin1_bin", "SET sql_mode = 'ANSI', time_zone = '+03:00', sql_select_limit = 1, character_set_results = NULL, long_query_time = 0.5",
			"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY", "SET autocommit = 0"},
		"SELECT @@character_set_client, @@collation_connection, @@character_set_results, @@sql_mode, @@time_zone, @@sql_select_limit, @@long_query_time, " +
			"@@transaction_isolation, @@transaction_read_only, @@autocommit",
	},
	"the last insert id":        {[]string{"INSERT INTO visits (client) VALUES ('state')"}, "SELECT LAST_INSERT_ID()"},
	"the schema and roles":      {[]string{"CREATE ROLE auditor", "GRANT auditor TO admin", "SET ROLE auditor", "USE mysql"}, "SELECT DATABASE(), CURRENT_ROLE(), CURRENT_USER()"},
	"a fixed timestamp":         {[]string{"SET timestamp = 1000000000"}, "SELECT NOW()"},
	"warnings":                  {[]string{"DO 1 / 0"}, "SHOW WARNINGS"},
	"a dropped temporary table": {[]string{"CREATE TEMPORARY TABLE scratch (id int)", "DROP TABLE scratch"}, "SELECT 1"},
}

var closedCases = map[string]sessionCase{
	"a temporary table":      {[]string{"CREATE TEMPORARY TABLE scratch (id int)"}, "SELECT COUNT(*) FROM scratch"},
	"a statement of PREPARE": {[]string{"PREPARE one FROM 'SELECT 1'"}, "EXECUTE one"},
	"a row count":            {[]string{"INSERT INTO visits (client) VALUES ('count')"}, "GET DIAGNOSTICS @count = ROW_COUNT"},
	"a warning count":        {[]string{"DO 1 / 0"}, "SELECT @@warning_count"},
}

func (f *fixture) testSessionState(t *testing.T) {
	connections, expectedRows := map[string]*sql.Conn{}, map[string]string{}
	for _, cases := range []map[string]sessionCase{movingCases, closedCases} {
		for name, c := range cases {
			connections[name] = f.connect(t, asAdmin)
			runStatements(t, connections[name], c.statements...)
		}
	}
	for name, c := range movingCases {
		var err error
		expectedRows[name], err = readRow(t.Context(), connections[name], c.query)
		require.NoError(t, err, name)
	}
	// A statement keeps the schema and the SQL mode of its preparation, and an error shows no transaction status.
	prepared := f.connect(t, asAdmin)
	runStatements(t, prepared, "SET sql_mode = 'PIPES_AS_CONCAT'")
	concatenate, err := prepared.PrepareContext(t.Context(), "SELECT ? || COUNT(*) FROM visits WHERE client = 'state'")
	require.NoError(t, err)
	runStatements(t, prepared, "SET sql_mode = ''", "USE mysql")
	_, err = prepared.ExecContext(t.Context(), "SELECT missing")
	require.Error(t, err)

	for statement, expected := range map[string]string{
		"DO GET_LOCK('job', 0)": "a lock of kind user level lock", "LOCK TABLES visits READ": "a lock of kind table",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE": "idle in a transaction",
	} {
		blocker := f.connect(t)
		runStatements(t, blocker, statement)
		f.awaitDryRun(t, expected, "a temporary table")
		runStatements(t, blocker, "UNLOCK TABLES", "DO RELEASE_ALL_LOCKS()", "COMMIT")
	}

	f.runUntilDone(t, api.Command{Kind: api.CommandHandoff, Resource: lab.MySQLDatabase, Site: lab.Ridge})
	for name, c := range movingCases {
		row, err := readRow(t.Context(), connections[name], c.query)
		require.NoError(t, err, name)
		require.Equal(t, expectedRows[name], row, name)
	}
	var text string
	require.NoError(t, concatenate.QueryRowContext(t.Context(), "rows: ").Scan(&text))
	require.Equal(t, "rows: 1", text)
	for name, c := range closedCases {
		_, err := readRow(t.Context(), connections[name], c.query)
		require.Error(t, err, name)
		require.Regexp(t, "08S01|invalid connection|bad connection", err.Error(), name)
	}
}
