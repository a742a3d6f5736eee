package gate_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// sessionPair is a direct session and one through the proxy, which must get the same replies.
type sessionPair struct {
	testing.TB
	direct, proxied *pgx.Conn
}

func (f postgresFixture) connectPair(statements ...string) sessionPair {
	return sessionPair{f, f.connectTo(f.server.URL, statements...), f.connect(statements...)}
}

func (p sessionPair) requireSameReplies(messages ...pgproto3.FrontendMessage) []string {
	p.Helper()
	expected := exchangeMessages(p.direct, messages)
	require.NotContains(p, expected, "closed")
	require.Equal(p, expected, exchangeMessages(p.proxied, messages))
	return expected
}

func (p sessionPair) runQuery(text string) {
	p.Helper()
	p.requireSameReplies(&pgproto3.Query{String: text})
}

func (p sessionPair) prepareStatement(name, text string) {
	p.Helper()
	p.requireSameReplies(&pgproto3.Parse{Name: name, Query: text}, &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Sync{})
}

func (p sessionPair) runStatement(name string) []string {
	p.Helper()
	return p.requireSameReplies(&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{})
}

// runWithAndWithoutPreparation passes a function that prepares a handoff in one of two subtests.
func runWithAndWithoutPreparation(t *testing.T, server *testserver.Postgres, name string, run func(f postgresFixture, prepare func())) {
	t.Run(name+", prepared", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		run(f, func() { f.prepareHandoff(1) })
	})
	t.Run(name, func(t *testing.T) { run(startPostgresFixture(t, server), func() {}) })
}

func TestMovedStatementsGetTheRepliesOfDirectOnes(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)

	runWithAndWithoutPreparation(t, server, "FETCH from a cursor that is closed between transactions", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.runQuery("BEGIN; DECLARE page CURSOR FOR SELECT 1")
		pair.prepareStatement("fetch", "/* next */ FETCH 10 FROM page")
		for _, declaration := range []string{"DECLARE page CURSOR FOR SELECT 2", "DECLARE page CURSOR FOR SELECT 'a', 'b'", ""} {
			pair.runQuery("COMMIT")
			prepare()
			f.handOff()
			pair.runQuery("BEGIN; " + declaration)
			pair.runStatement("fetch")
		}
	})

	for _, setting := range []string{"work_mem = '7MB'", "client_encoding = LATIN1"} {
		runWithAndWithoutPreparation(t, server, "a result type that changes in the drain, after "+setting, func(f postgresFixture, prepare func()) {
			pair := f.connectPair()
			migration := f.connectDirectly("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts AS SELECT 12345 AS balance")
			pair.prepareStatement("ascii", "SELECT balance FROM accounts")
			pair.prepareStatement("accented", "SELECT balance AS é FROM accounts")
			pair.prepareStatement("unchanged", "SELECT 1 AS é")
			pair.runQuery("SET " + setting)
			prepare()
			require.NoError(f, f.execute(migration, "BEGIN; ALTER TABLE accounts ALTER balance TYPE bigint"))
			require.NoError(f, f.drain(testTimeout))
			require.NoError(f, f.execute(migration, "COMMIT"))
			f.handOff()
			require.Contains(f, pair.runStatement("ascii"), "0A000")
			require.Contains(f, pair.runStatement("accented"), "0A000")
			require.NotContains(f, pair.runStatement("unchanged"), "0A000")
		})
	}

	runWithAndWithoutPreparation(t, server, "a result type that the client has never asked for", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		migration := f.connectDirectly("DROP TABLE IF EXISTS accounts; CREATE TABLE accounts AS SELECT 12345 AS balance")
		pair.requireSameReplies(&pgproto3.Parse{Name: "named", Query: "TABLE accounts"}, &pgproto3.Parse{Query: "TABLE accounts"}, &pgproto3.Sync{})
		require.NoError(f, f.execute(migration, "ALTER TABLE accounts ALTER balance TYPE bigint"))
		prepare()
		f.handOff()
		require.Contains(f, pair.runStatement("named"), "0A000")
		require.Contains(f, pair.runStatement(""), "0A000")
	})

	const constants = `SELECT date '01/02/2027', extract(epoch FROM timestamptz '2027-01-01 00:00'), 'C:\new'`
	runWithAndWithoutPreparation(t, server, "constants from earlier settings", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		pair.prepareStatement("protocol", constants)
		pair.runQuery("PREPARE sql AS " + constants)
		for _, setting := range []string{"standard_conforming_strings = off", "standard_conforming_strings = on"} {
			prepare()
			pair.runQuery("SET " + setting)
			f.handOff()
			pair.runStatement("protocol")
			pair.runQuery("EXECUTE sql")
		}
	})

	runWithAndWithoutPreparation(t, server, "constants that the server may have evaluated again", func(f postgresFixture, prepare func()) {
		for _, change := range [][]string{{"SET DateStyle = 'ISO, DMY'"}, {"SET TIME ZONE 'Asia/Tokyo'"}} {
			protocol, sql, later := f.connectPair(), f.connectPair(), f.connectPair()
			protocol.prepareStatement("protocol", constants)
			sql.runQuery("PREPARE sql AS " + constants)
			later.prepareStatement("plain", "SELECT 'text'")
			prepare()
			for _, query := range change {
				protocol.runQuery(query)
				sql.runQuery(query)
				later.runQuery(query)
			}
			later.prepareStatement("protocol", constants)
			later.runQuery("PREPARE sql AS " + constants)
			f.handOff()
			requireClosedAtHandoff(f, protocol.proxied, "constants")
			requireClosedAtHandoff(f, sql.proxied, "constants")
			later.runStatement("protocol")
			later.runQuery("EXECUTE sql")
		}
	})

	t.Run("constants whose settings cannot be reproduced", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		ambiguous, pair := f.connect("PREPARE sql AS "+constants+"; SET DateStyle = 'ISO, DMY'"), f.connectPair()
		pair.prepareStatement("set", "SET DateStyle = 'ISO, DMY'")
		pair.prepareStatement("", constants)
		pair.runStatement("set")
		require.Len(t, f.getPrimary().InspectSessions(t.Context(), true), 1)
		f.handOff()
		requireClosedAtHandoff(t, ambiguous, "constants")
		require.Equal(t, []string{"0A000", "I"}, exchangeMessages(pair.proxied, requests{&pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}))
	})

	t.Run("a parser setting that the server does not report", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		const prepare, set = "PREPARE compare AS SELECT coalesce(NULL = NULL, false)::text", "SET transform_null_equals = on"
		unchanged := f.connectPair(set, prepare)
		f.requireMoveLikeDiscardPlans("compare", unchanged, f.connectPair(prepare, set), f.connectPair(prepare+";"+set), f.connectPair(set, prepare, "RESET ALL"),
			f.connectPair("BEGIN", set, prepare, "ROLLBACK"), f.connectPair(set, "BEGIN", "SET LOCAL transform_null_equals = off", prepare, "COMMIT"),
			f.connectPair("BEGIN; SET LOCAL transform_null_equals = on; COMMIT", prepare), f.connectPair(set, "DISCARD ALL", prepare))
		require.Equal(t, "true", f.queryText(unchanged.proxied, "EXECUTE compare"))
		f.prepareHandoff(8)
		unchanged.runQuery("RESET ALL")
		f.requireMoveLikeDiscardPlans("compare", unchanged)
	})

	t.Run("constants from a setting that ends before the server reports it", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		pipelined, earlier := f.connectPair(), f.connectPair()
		setZone := requests{&pgproto3.Parse{Query: "SELECT set_config('TimeZone', 'Asia/Tokyo', true)"}, &pgproto3.Bind{}, &pgproto3.Execute{}}
		parse, sync := requests{&pgproto3.Parse{Name: "protocol", Query: constants}}, requests{&pgproto3.Sync{}}
		pipelined.requireSameReplies(slices.Concat(setZone, parse, sync)...)
		earlier.requireSameReplies(slices.Concat(parse, setZone, sync)...)
		earlier.runQuery("PREPARE sql AS " + constants)
		const prepare = "SET LOCAL TIME ZONE 'Asia/Tokyo'; PREPARE sql AS " + constants
		f.requireMoveLikeDiscardPlans("sql", f.connectPair("BEGIN; "+prepare+"; COMMIT"), f.connectPair("DO $$ BEGIN "+prepare+"; END $$"))
		f.requireMoveLikeDiscardPlans("protocol", pipelined)
		earlier.runStatement("protocol")
		earlier.runQuery("EXECUTE sql")
	})

	t.Run("constants from a setting that stored code assigns for one transaction", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connectDirectly("CREATE FUNCTION set_zone() RETURNS text RETURN set_config('TimeZone', 'Asia/Tokyo', true)")
		parseAfter := func(command string) requests {
			return requests{
				&pgproto3.Parse{Query: command}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Parse{Name: "protocol", Query: constants}, &pgproto3.Sync{},
			}
		}
		pipelined, afterBegin, withoutCode := f.connectPair(), f.connectPair(), f.connectPair()
		pipelined.requireSameReplies(parseAfter("SELECT set_zone()")...)
		afterBegin.requireSameReplies(parseAfter("BEGIN")...)
		afterBegin.runQuery("COMMIT; SELECT set_zone()")
		withoutCode.requireSameReplies(parseAfter("SELECT")...)
		f.requireMoveLikeDiscardPlans("sql", f.connectPair("SELECT set_zone(); PREPARE sql AS "+constants),
			f.connectPair("DO $$ BEGIN PERFORM set_zone(); PREPARE sql AS "+constants+"; END $$"))
		f.requireMoveLikeDiscardPlans("protocol", pipelined)
		// A computed name can be standard_conforming_strings.
		f.requireAnnouncedClose("constants",
			f.connect("DO $$ BEGIN EXECUTE format('SET LOCAL %I = %L', 'timezone', 'Asia/Tokyo'); END $$; PREPARE sql AS "+constants),
			f.connect("SELECT set_config('Time' || 'Zone', 'Asia/Tokyo', true); PREPARE sql AS "+constants))
		afterBegin.runStatement("protocol")
		withoutCode.runStatement("protocol")
	})

	t.Run("constants of a PREPARE in a DO block", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		const prepare = "DO $$ BEGIN PREPARE sql AS " + constants + "; END $$"
		pair, changed := f.connectPair(), f.connect(prepare, "SET TIME ZONE 'Asia/Tokyo'")
		pair.runQuery(prepare)
		f.handOff()
		pair.runQuery("EXECUTE sql")
		requireClosedAtHandoff(t, changed, "constants")
	})

	t.Run("a deferred statement after the close of another", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		const create = "BEGIN; CREATE TEMP TABLE loaded (id int) ON COMMIT DROP"
		pair := f.connectPair()
		pair.runQuery(create)
		pair.prepareStatement("closed", "TABLE loaded")
		pair.prepareStatement("kept", "TABLE loaded")
		pair.runQuery("COMMIT")
		f.handOff()
		pair.requireSameReplies(&pgproto3.Close{ObjectType: 'S', Name: "closed"}, &pgproto3.Bind{PreparedStatement: "closed"}, &pgproto3.Sync{})
		pair.runQuery(create)
		pair.runStatement("kept")
	})

	t.Run("a lock on the table of an unused statement", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		pair, locker := f.connectPair(), f.connectDirectly("CREATE TABLE report AS SELECT 1 AS total")
		pair.prepareStatement("report", "TABLE report")
		require.NoError(t, f.execute(locker, "BEGIN; LOCK report"))
		f.handOff()
		pair.runQuery("SELECT 1")
		require.NoError(t, f.execute(locker, "COMMIT"))
		pair.runStatement("report")
	})
}

func TestAFailedExtendedCopyGetsTheRepliesOfADirectOne(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly(`CREATE TABLE open (cents int); CREATE TABLE closed (cents int);
		CREATE FUNCTION reject_import() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the period is closed'; END $$;
		CREATE TRIGGER reject_import BEFORE INSERT ON closed EXECUTE FUNCTION reject_import()`)
	pair := f.connectPair()
	upload := requests{&pgproto3.CopyData{Data: []byte("invalid\n")}, &pgproto3.CopyDone{}, &pgproto3.Sync{}}
	for _, test := range []struct {
		table      string
		upload     requests
		readyCount int
	}{{"closed", nil, 1}, {"closed", upload, 2}, {"open", upload, 1}} {
		for _, continueSession := range []func(){func() {}, f.handOff} {
			start := requests{&pgproto3.Parse{Query: "COPY " + test.table + " FROM STDIN"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}
			pair.requireSameReplies(append(start, test.upload...)...)
			continueSession()
			for range test.readyCount - 1 {
				pair.requireSameReplies()
			}
			pair.runQuery("SET work_mem = '7MB'")
		}
	}
}
