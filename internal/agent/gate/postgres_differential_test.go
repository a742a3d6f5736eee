package gate_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const differentialSchema = `CREATE SCHEMA tenant; CREATE TABLE tenant.items AS SELECT 7 AS id; CREATE TABLE tenant.shared AS SELECT 'tenant' AS name;
	CREATE TABLE shared AS SELECT 1 AS id; CREATE ROLE web IN ROLE pg_read_all_data; CREATE VIEW settings AS TABLE pg_settings;
	CREATE TABLE checked (id int CHECK (set_config('app.c', id::text, false) <> ''));
	CREATE FUNCTION "set tîmeout$"(int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('lock_timeout', $1 || 's', false) $$`

// In the generated SQL, a number from 1 to 3 replaces each #.
var (
	generatedQueries = []string{
		"SET app.a = #", "SET app.user$id = #", "SET work_mem = '#MB'", "RESET work_mem", "BEGIN; SET LOCAL app.a = #; COMMIT", "SET TIME ZONE #",
		"BEGIN; SET work_mem = '#MB'; ROLLBACK", `SELECT "set tîmeout$"(#)`, "INSERT INTO checked VALUES (#)", "SET DateStyle = German",
		"PREPARE p# AS SELECT #", "EXECUTE p#", "DEALLOCATE p#", "DEALLOCATE s#", "DEALLOCATE ALL",
		"RESET ALL", "DISCARD ALL", "SET ROLE web", "RESET ROLE", "RESET ROLE",
		"UPDATE settings SET setting = '#000' WHERE name = 'work_mem'", `SELECT 'C:\', 'SELECT setseed(1); --'`,
		"SELECT pg_advisory_lock(#)", "SELECT pg_advisory_unlock(#)", "SELECT pg_advisory_lock_shared(#, #)", "SELECT pg_advisory_unlock_shared(#, #)",
		"LISTEN c#", "UNLISTEN c#", "NOTIFY c#",
		"CREATE TEMP TABLE t# (id int PRIMARY KEY, day date DEFAULT '2001-02-03', ratio float8 DEFAULT 1 / 3.0 CHECK (ratio < 1), tags text[])",
		`INSERT INTO t# (id, tags) VALUES (1, '{"a\"b",NULL}'), (#0, NULL)`, "TABLE t#", "DROP TABLE t#", "CREATE UNIQUE INDEX ON t# (day)",
		"CREATE TEMP TABLE emptied (id int) ON COMMIT DELETE ROWS", "INSERT INTO emptied VALUES (#); TABLE emptied",
		"DECLARE c# SCROLL CURSOR WITH HOLD FOR SELECT n, nullif(n, 2) * 0.1::float8 AS f, ARRAY[n] FROM generate_series(1, 4) AS n",
		"FETCH # IN c#", "FETCH IN c#", "FETCH BACKWARD IN c#", "CLOSE c#",
		"SELECT count(*) FROM generate_series(1, #)",
	}
	// immovableQueries have the reason with which they close a session.
	immovableQueries = [][2]string{
		{"CREATE TEMP VIEW v AS SELECT", "such as view v"}, {"SELECT setseed(0.#)", "seeded"}, {"SELECT set_config('app.' || 'a', '#', false)", "names are computed"},
	}
	// generatedChanges run directly on every server.
	generatedChanges = []string{
		"ALTER TABLE shared ADD IF NOT EXISTS c# int", "ALTER TABLE shared DROP IF EXISTS c#", "ALTER TABLE tenant.items ALTER id TYPE numeric(#)", "ANALYZE shared",
		"ALTER DATABASE postgres SET work_mem = '1#MB'", "ALTER ROLE CURRENT_USER SET lock_timeout = '1#s'", "ALTER ROLE CURRENT_USER SET TimeZone = 'Etc/GMT+#'",
		"ALTER DATABASE postgres RESET ALL", "ALTER ROLE CURRENT_USER RESET ALL",
		`CREATE OR REPLACE FUNCTION "set tîmeout$"(int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('lock_timeout', $1 || '#s', false) $$`,
	}
	// Each generated statement is valid, or has other columns, after one of generatedPreambles.
	generatedStatements = []string{
		"SELECT #", "TABLE items", "TABLE shared", "INSERT INTO loaded VALUES (#) RETURNING id", "SELECT set_config('app.b', '#', false)",
	}
	generatedPreambles = []string{"SELECT", "SET LOCAL search_path = tenant", "CREATE TEMP TABLE loaded (id int) ON COMMIT DROP"}
)

const sessionStateQuery = `SELECT current_setting(name, true) FROM unnest('{app.a,app.b,app.c,app.user$id,work_mem,lock_timeout,TimeZone,role}'::text[]) AS name;
	SELECT name FROM pg_prepared_statements ORDER BY 1; SELECT pg_listening_channels() ORDER BY 1;
	SELECT classid, objid, mode FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() ORDER BY 1, 2`

type requests = []pgproto3.FrontendMessage

var seedCount = flag.Uint64("seeds", 2, "the number of seeds for generated sessions")

func chooseText(random *rand.Rand, texts ...string) string {
	return strings.ReplaceAll(texts[random.IntN(len(texts))], "#", fmt.Sprint(1+random.IntN(3)))
}

func buildExecution(text string) requests {
	const name = "step"
	return requests{
		&pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Parse{Name: name, Query: text}, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{},
	}
}

// generateRequests returns messages that end with one Query or Sync. closeReason is set if they are one of immovableQueries.
func generateRequests(random *rand.Rand) (_ requests, closeReason string) {
	choose := func(texts ...string) string { return chooseText(random, texts...) }
	if draw := random.IntN(200); draw == 0 {
		immovable := immovableQueries[random.IntN(len(immovableQueries))]
		return requests{&pgproto3.Query{String: choose(immovable[0])}}, immovable[1]
	} else if draw < 130 {
		return requests{&pgproto3.Query{String: choose(generatedQueries...)}}, ""
	}
	messages, name := buildExecution(choose(generatedPreambles...)), choose("s#", "s#", "")
	switch random.IntN(8) {
	case 0:
		messages = append(messages, &pgproto3.Close{ObjectType: 'S', Name: name})
	case 1, 2:
		messages = append(messages, &pgproto3.Parse{Name: name, Query: choose(generatedStatements...)}, &pgproto3.Describe{ObjectType: 'S', Name: name})
	case 3:
		messages = append(messages, &pgproto3.Describe{ObjectType: 'S', Name: name})
	}
	return append(messages, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{}), ""
}

// exchangeMessages returns the replies, without the parts that differ between servers.
func exchangeMessages(connection *pgx.Conn, messages requests) (replies []string) {
	frontend := connection.PgConn().Frontend()
	_ = connection.PgConn().Conn().SetDeadline(time.Now().Add(testTimeout))
	for _, message := range messages {
		frontend.Send(message)
	}
	_ = frontend.Flush() // Receive reports a closed connection.
	for {
		reply, err := frontend.Receive()
		if err != nil {
			return append(replies, "closed")
		}
		switch reply := reply.(type) {
		case *pgproto3.ReadyForQuery:
			return append(replies, string(reply.TxStatus))
		case *pgproto3.ErrorResponse:
			// The server describes the parameters of a statement before it finds that statement invalid.
			if last := len(replies) - 1; last >= 0 && strings.HasPrefix(replies[last], "t\x00") {
				replies = replies[:last]
			}
			replies = append(replies, reply.Code)
		case *pgproto3.RowDescription:
			for _, field := range reply.Fields {
				replies = append(replies, fmt.Sprint(string(field.Name), field.DataTypeOID))
			}
		case *pgproto3.NotificationResponse:
			replies = append(replies, reply.Channel)
		default:
			encoded, _ := reply.Encode(nil)
			replies = append(replies, string(encoded))
		}
	}
}

func TestGeneratedSessionsGetTheAnswersOfDirectOnesOrAnAnnouncedClose(t *testing.T) {
	t.Parallel()
	for index := range *seedCount {
		seed := 1 + 2*index
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			compareGeneratedSessions(t, seed)
		})
	}
}

func compareGeneratedSessions(t *testing.T, seed uint64) {
	servers, reference := startTwoServers(t), testserver.StartPostgres(t)
	f := startTwoServerFixture(t, servers)
	var admins []*pgx.Conn
	for _, server := range append(servers[:], reference) {
		admins = append(admins, f.connectTo(server.SocketURL, differentialSchema))
	}
	direct, proxied := f.connectTo(reference.URL), f.connect()
	random, movedCount, closedCount, closeReasons := rand.New(rand.NewPCG(seed, 2)), 0, 0, []string{}
	for step := range 2000 {
		requireSameReplies := func(messages ...pgproto3.FrontendMessage) {
			encoded, _ := json.Marshal(messages)
			require.Equal(t, exchangeMessages(direct, messages), exchangeMessages(proxied, messages), "step %d: %s", step, encoded)
		}
		requireSameState := func() {
			// Unlike a Query, these leave the unnamed statement for later steps.
			for query := range strings.SplitSeq(sessionStateQuery, ";") {
				requireSameReplies(append(buildExecution(query), &pgproto3.Sync{})...)
			}
		}
		isStateDue := false
		switch random.IntN(24) {
		case 0:
			change := chooseText(random, generatedChanges...)
			for _, admin := range admins {
				require.NoError(t, f.execute(admin, change))
			}
		case 1, 2:
			f.prepareHandoff(1 - min(1, len(closeReasons)+len(listOwnerReasons(direct))))
		case 3, 4:
			requireSameReplies(&pgproto3.Sync{})
			announced := f.getPrimary().InspectSessions(t.Context(), false)
			f.handOff()
			if len(announced) == 0 {
				movedCount++
				// Half of the moves are followed at once by a generated request.
				if isStateDue = step%2 == 1; !isStateDue {
					requireSameState()
				}
				break
			}
			closedCount++
			closeReasons = append(closeReasons, listOwnerReasons(direct)...)
			isCause := func(reason string) bool { return strings.Contains(announced[0].Reason, reason) }
			require.True(t, slices.ContainsFunc(closeReasons, isCause), "step %d: %s, expected one of %q", step, announced, closeReasons)
			require.Equal(t, []string{"57P03", "closed"}, exchangeMessages(proxied, nil), "step %d: %s", step, announced)
			require.NoError(t, direct.Close(t.Context()))
			direct, proxied, closeReasons = f.connectTo(reference.URL), f.connect(), nil
		}
		messages, closeReason := generateRequests(random)
		if closeReason != "" {
			closeReasons = append(closeReasons, closeReason)
		}
		requireSameReplies(messages...)
		if isStateDue {
			requireSameState()
		}
	}
	require.Positive(t, closedCount)
	require.Greater(t, movedCount, 4*closedCount)
}

// listOwnerReasons returns the reason for a close if direct has a temporary table of another role than its current one.
func listOwnerReasons(direct *pgx.Conn) []string {
	const name, query = "owners", "SELECT FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r' AND pg_get_userbyid(relowner) <> current_user"
	replies := exchangeMessages(direct, requests{
		&pgproto3.Parse{Name: name, Query: query}, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Sync{},
	})
	if slices.ContainsFunc(replies, func(reply string) bool { return reply[0] == pgwire.ReplyDataRow }) {
		return []string{"such as table"}
	}
	return nil
}

func exchangeQuery(connection *pgx.Conn, text string) []string {
	return exchangeMessages(connection, requests{&pgproto3.Query{String: text}})
}

func TestGeneratedCallsOfShortLivedFunctionsGetTheAnswersOfDirectOnesOrAnAnnouncedClose(t *testing.T) {
	t.Parallel()
	f, random := startPostgresFixture(t, testserver.StartPostgres(t)), rand.New(rand.NewPCG(1, 2))
	admin, unrelated := f.connectDirectly(), f.connect("WITH a AS (SELECT), b(id) AS (SELECT 1) TABLE b")
	calls := []string{"SELECT f#()", "SELECT * FROM public.F# ()", "DO $$ BEGIN PERFORM f#(); END $$", `BEGIN; SELECT length("f#"()); COMMIT`}
	for step := range 16 {
		expand, isComputed := strings.NewReplacer("#", fmt.Sprint(step)).Replace, step%4 == 0
		name := map[bool]string{false: "'app.s#'", true: "'app.' || 's#'"}[isComputed]
		direct, proxied := f.connectDirectly(), f.connect()
		require.NoError(t, f.execute(admin, expand("CREATE FUNCTION f#() RETURNS text LANGUAGE sql AS $$ SELECT set_config("+name+", '#', false) $$")))
		call := expand(calls[random.IntN(len(calls))])
		require.Equal(t, exchangeQuery(direct, call), exchangeQuery(proxied, call), call)
		require.NoError(t, f.execute(admin, expand("DROP FUNCTION f#")))
		announced := f.getPrimary().InspectSessions(t.Context(), false)
		require.Equal(t, isComputed, len(announced) > 0, call)
		f.handOff()
		if isComputed {
			requireClosedAtHandoff(t, proxied, expand("f#()"))
		} else {
			require.Equal(t, exchangeQuery(direct, expand("SHOW app.s#")), exchangeQuery(proxied, expand("SHOW app.s#")), call)
		}
		require.NoError(t, f.execute(unrelated, "SELECT"))
	}
}

func TestGeneratedSequenceReadersGetTheAnswersOfDirectOnesOrAnAnnouncedClose(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t (id serial); CREATE FUNCTION get_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN lastval(); END $$`
	const insert = "INSERT INTO t DEFAULT VALUES RETURNING id"
	reads := []string{"SELECT currval('t_id_seq')", "SELECT lastval()", "SELECT get_id()", "BEGIN; COMMIT; SELECT lastval()"}
	f, reference, random := startPostgresFixture(t, testserver.StartPostgres(t)), testserver.StartPostgres(t), rand.New(rand.NewPCG(1, 2))
	f.connectDirectly(schema)
	f.connectTo(reference.URL, schema, insert)
	writer := f.connect(insert)
	for step := range 4 * len(reads) {
		read := reads[step%len(reads)]
		direct, proxied := f.connectTo(reference.URL), f.connect(fmt.Sprint("SET application_name = reader", step))
		for range 1 + random.IntN(3) {
			for _, text := range []string{insert, read} {
				require.Equal(t, exchangeQuery(direct, text), exchangeQuery(proxied, text), "step %d: %s", step, text)
			}
			for range 1 + random.IntN(2) {
				announced := f.getPrimary().InspectSessions(t.Context(), true)
				require.Len(t, announced, 2, "step %d: %s", step, read)
				require.Equal(t, domain.SessionAtRisk, announced[1].Effect)
				require.Equal(t, domain.SessionInterrupted, announced[0].Effect)
				require.Equal(t, fmt.Sprint("reader", step), announced[0].Application)
				f.handOff()
				require.NoError(t, errors.Join(f.execute(proxied, "SELECT"), f.execute(writer, "SELECT")))
			}
		}
		expectedCode := []string{"57P03", "57P03", "08007", "08007"}[step%len(reads)]
		require.Subset(t, exchangeQuery(proxied, read), []string{expectedCode, "closed"}, "step %d: %s", step, read)
	}
}
