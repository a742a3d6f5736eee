package gate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAHandoffChangesNoTextOfASessionWithAnotherEncoding(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	// In SJIS, the yen sign becomes a backslash, the wave dash returns as a tilde, and the second byte of U+8868 is a backslash.
	const lossyText, sjisName = `U&'\00A5' || '1200' || U&'\301C\8868'`, "\x95\x5c"

	runWithAndWithoutPreparation(t, server, "temporary rows, defaults and cursors", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.runQuery("SET client_encoding = SJIS")
		pair.runQuery(`CREATE TEMP TABLE staged (label text DEFAULT U&'\00A5', words tsquery);
			INSERT INTO staged VALUES (` + lossyText + `, 'a & b & c'), (U&'\00E9', NULL);
			CREATE TEMP TABLE "` + sjisName + `" (id int) ON COMMIT DELETE ROWS;
			DECLARE "` + sjisName + `" SCROLL CURSOR WITH HOLD FOR SELECT ` + lossyText + ` AS "` + sjisName + `"`)
		prepare()
		for range 2 {
			f.handOff()
			pair.runQuery(`INSERT INTO staged DEFAULT VALUES; INSERT INTO "` + sjisName + `" VALUES (1)`)
			pair.runQuery(`SELECT convert_to(label, 'UTF8'), words FROM staged; TABLE "` + sjisName + `"; FETCH FIRST IN "` + sjisName + `"; SHOW client_encoding`)
		}
	})

	runWithAndWithoutPreparation(t, server, "a setting that the encoding represents", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.runQuery(`SET client_encoding = SJIS; SELECT set_config('shop.label', U&'\8868', false)`)
		prepare()
		f.handOff()
		pair.runQuery("SELECT convert_to(current_setting('shop.label'), 'UTF8')")
	})

	startPostgresFixture(t, server).connectDirectly(`CREATE FUNCTION listen_for_yen() RETURNS void LANGUAGE sql AS 'LISTEN "¥"'`)
	for _, statement := range []string{"SELECT set_config('shop.label', " + lossyText + ", false)", `SELECT listen_for_yen()`} {
		t.Run(statement, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			f.requireAnnouncedClose("client_encoding SJIS changes", f.connect("SET client_encoding = SJIS", statement))
		})
	}

	for _, value := range []string{"'a & (b & c)'::tsquery", "ARRAY['a | (b | c)'::tsquery]"} {
		t.Run(value, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect("CREATE TEMP TABLE searches AS SELECT " + value + " AS words")
			f.requireBlocker("tsquery")
			require.Equal(t, "1", f.queryText(connection, "SELECT count(*)::text FROM searches WHERE words = "+value))
		})
	}
}

func TestAHandoffChangesNoValueByParsingItsText(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(`CREATE SCHEMA cents; CREATE SCHEMA whole;
		CREATE DOMAIN cents.amount AS numeric(12, 2); CREATE DOMAIN whole.amount AS numeric(12, 0); CREATE TYPE state AS ENUM ('paid', 'unknown');
		CREATE FUNCTION parse_state(text) RETURNS state LANGUAGE sql AS $$SELECT 'unknown'::public.state$$;
		CREATE CAST (text AS state) WITH FUNCTION parse_state(text)`)

	t.Run("a declared parameter type", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("SET search_path = cents; PREPARE charge(amount) AS SELECT $1::numeric; SET search_path = whole")
		f.requireAnnouncedClose("would now get other types", connection)
	})

	runWithAndWithoutPreparation(t, server, "a temporary parameter type, and a column without a binary form", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.runQuery(`CREATE TEMP TABLE items AS SELECT 1 AS id, 'a & b'::tsquery AS words, '=r/postgres'::aclitem AS access;
			PREPARE read_id(items) AS SELECT ($1).id`)
		prepare()
		for range 2 {
			f.handOff()
			pair.runQuery("EXECUTE read_id('(7,,)')")
		}
	})

	t.Run("an XML declaration", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("CREATE TEMP TABLE messages AS SELECT '<a/>'::xml AS body, 1.50 AS amount")
		f.handOff()
		require.NoError(t, f.execute(connection, `INSERT INTO messages VALUES ('<?xml version="1.0" encoding="UTF-8"?><a/>')`))
		f.requireBlocker("type xml")
	})

	t.Run("a tsquery under quote_all_identifiers", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connect("SET quote_all_identifiers = on", "CREATE TEMP TABLE searches AS SELECT 'a & (b & c)'::tsquery AS words")
		f.requireBlocker("type tsquery")
	})

	runWithAndWithoutPreparation(t, server, "the columns of a cursor", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.runQuery(`DECLARE states SCROLL CURSOR WITH HOLD FOR
			SELECT 'paid'::state, ARRAY[1, 2], box '(1,1),(0,0)', 'a'::char(3), 1.5::cents.amount, NULL::state, 'NULL'::text, '{"a": 1}'::json`)
		prepare()
		f.handOff()
		pair.runQuery("FETCH states")
	})
}
