package gate_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAHandoffRenumbersNoTemporaryRowsWhoseIdentifiersTheSessionMayKnow(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(
		"CREATE FUNCTION find_row() RETURNS tid LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT min(ctid) FROM numbers); END $$",
		"CREATE FUNCTION read_column(name text, OUT value text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I FROM numbers', name) INTO value; END $$",
		"CREATE FUNCTION count_rows(name text, OUT value int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO value; END $$")
	for query, readsIdentifier := range map[string]bool{
		"SELECT ctid FROM numbers WHERE id = 2": true, "SELECT numbers.xmin FROM numbers": true, "SELECT find_row()": true, "SELECT read_column('ctid')": true,
		"DO $$ BEGIN EXECUTE format('ANALYZE %I', 'numbers'); END $$": false,
		"ANALYZE numbers": false, "SELECT count_rows('numbers')": false, "SELECT ctid FROM numbers; TRUNCATE numbers": false,
	} {
		t.Run(query, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect("CREATE TEMPORARY TABLE numbers (id int)", "INSERT INTO numbers VALUES (1), (2), (3)", "DELETE FROM numbers WHERE id = 1")
			f.prepareHandoff(1)
			require.NoError(t, f.execute(connection, query))
			expected := exchangeQuery(connection, "TABLE numbers")
			require.Equal(t, readsIdentifier, len(f.getPrimary().InspectSessions(t.Context(), false)) > 0)
			f.handOff()
			if readsIdentifier {
				requireClosedAtHandoff(t, connection, "ctid")
			} else {
				require.Equal(t, expected, exchangeQuery(connection, "TABLE numbers"))
			}
		})
	}
}

func TestMovedTemporaryRowsKeepTheirCtidValues(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly("CREATE DOMAIN required AS int NOT NULL")
	const (
		create = `CREATE TEMP TABLE numbers (id required PRIMARY KEY, items text NOT NULL, "position" int, whole int);`
		load   = create + "INSERT INTO numbers SELECT n, repeat('x', n * 7919 % 300) FROM generate_series(1, 2000) AS n;"
	)
	for name, statements := range map[string]string{
		"a gap on one page":   create + "INSERT INTO numbers VALUES (1, ''), (2, ''), (3, ''); DELETE FROM numbers WHERE id = 1",
		"no gap":              load,
		"scattered gaps":      load + "DELETE FROM numbers WHERE hashint4(id) % 3 <> 0",
		"empty pages":         load + "DELETE FROM numbers WHERE id NOT BETWEEN 700 AND 800 AND id < 1990",
		"updated rows":        load + "UPDATE numbers SET items = 'y' WHERE id % 2 = 0",
		"a dropped column":    load + "ALTER TABLE numbers DROP items",
		"a fill factor":       "CREATE TEMP TABLE numbers WITH (fillfactor = 40) AS SELECT generate_series(1, 2000) AS id",
		"rows of NULL":        "CREATE TEMP TABLE numbers AS SELECT nullif(n % 3, 0) AS id FROM generate_series(1, 900) AS n; DELETE FROM numbers WHERE id = 1",
		"values in TOAST":     create + "INSERT INTO numbers SELECT n / 200, string_agg(md5(n::text), '') FROM generate_series(1, 20000) AS n GROUP BY 1; DELETE FROM numbers WHERE id % 2 = 0",
		"a row updated often": create + "INSERT INTO numbers VALUES (1, '');" + strings.Repeat("BEGIN; UPDATE numbers SET whole = 1; COMMIT;", 500),
	} {
		t.Run(name, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			pair := f.connectPair(statements)
			for range 2 {
				// The capture cannot tell how much of a large row stays on its page.
				require.Equal(t, name == "values in TOAST", len(f.getPrimary().InspectSessions(t.Context(), false)) > 0)
				f.requireAnnouncedClose("")
				pair.runQuery("TABLE numbers")
			}
			pair.runQuery("SELECT ctid, * FROM numbers; SELECT attname, attnotnull FROM pg_attribute WHERE attrelid = 'numbers'::regclass AND NOT attisdropped ORDER BY 1")
		})
	}

	for name, padding := range map[string]string{"a short statement": "", "a long statement": strings.Repeat(" ", 2<<20)} {
		t.Run("pages whose space the server has reused, and "+name, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			pair := f.connectPair("CREATE TEMP TABLE numbers AS SELECT generate_series(1, 500) AS id", "DELETE FROM numbers WHERE id < 150",
				"ALTER TABLE numbers ADD note text", "UPDATE numbers SET note = repeat('x', 50)", "UPDATE numbers SET note = repeat('y', 50) WHERE id % 3 = 0")
			announced := f.getPrimary().InspectSessions(t.Context(), false)
			require.Len(t, announced, 1)
			require.Equal(t, domain.SessionAtRisk, announced[0].Effect)
			for range 2 {
				f.handOff()
				pair.runQuery("TABLE numbers")
			}
			err := f.execute(pair.proxied, "DELETE FROM numbers WHERE ctid = '(1,2)'"+padding)
			require.True(t, pair.proxied.IsClosed())
			if padding == "" { // The gate can send no error inside a request that it has begun to forward.
				requireSQLState(t, err, "57P03")
			}
		})
	}
}
