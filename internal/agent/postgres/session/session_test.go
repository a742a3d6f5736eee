package session

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

func startSession(t *testing.T) *Session {
	created, err := new(Driver).NewSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	session := created.(*Session)
	session.catalog, session.process.statements = new(storedcode.Catalog), map[string]*statement{}
	session.usage = session.catalog.NewUsage()
	return session
}

func TestOnlyRepliesWithoutDataSkipTheBarrier(t *testing.T) {
	type messages = []pgproto3.Message
	begin := &pgproto3.CommandComplete{CommandTag: []byte("BEGIN")}
	inTransaction := &pgproto3.ReadyForQuery{TxStatus: 'T'}
	for name, test := range map[string]struct {
		replies  messages
		expected bool
	}{
		"BEGIN":             {messages{&pgproto3.ParseComplete{}, &pgproto3.BindComplete{}, begin, inTransaction}, false},
		"COMMIT then BEGIN": {messages{&pgproto3.CommandComplete{CommandTag: []byte("COMMIT")}, begin, inTransaction}, true},
		"implicit commit":   {messages{&pgproto3.ReadyForQuery{TxStatus: 'I'}}, true},
		"row":               {messages{&pgproto3.DataRow{}}, true},
		"error":             {messages{&pgproto3.ErrorResponse{}}, true},
		"notice":            {messages{&pgproto3.NoticeResponse{}}, true},
		"notification":      {messages{&pgproto3.NotificationResponse{}}, true},
	} {
		session := startSession(t)
		session.pipeline.observeRequest(pendingRequest{kind: pgwire.RequestSync})
		revealsData, err := session.ScanReplies(pgwire.EncodeMessages(test.replies...))
		require.NoError(t, err)
		require.Equal(t, test.expected, revealsData, name)
	}
}

func TestCustomSettingNamesAreFoundInSQL(t *testing.T) {
	const unknown = "unknown"
	for text, expected := range map[string]string{
		"UPDATE t SET a = b.c":                              "",
		"set a.b=1; SET\nSESSION c . d TO 1":                "a.b c.d",
		`SET "a.b" = 1; SET session.id = 2`:                 "a.b session.id",
		"SET --c\n a.b = 1":                                 "a.b",
		"select SET_CONFIG ( 'a.b'::text, 'v', false)":      "a.b",
		"select set_config('search_path', '', false)":       "search_path",
		"SET app.user$id = 7":                               "app.user$id",
		`INSERT INTO t VALUES ('C:\', 'SELECT setseed(1)')`: "",
		"INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'EXECUTE setseed(1)'": "",
		"COPY t TO STDOUT NULL AS 'execute it'":                                               "",
		"select set_config(k, f(v, ')'), TRUE) FROM t":                                        "",
		"select set_config(name, v, false) FROM pg_settings":                                  "",
		"select set_config(name, v, false) FROM pg_settings AS s(k), t":                       unknown,
		"select set_config(k, v, false) FROM t":                                               unknown,
		"select set_config('a.' || k, f(v, true), flag)":                                      unknown,
		"PREPARE p AS select set_config($1, $2, false)":                                       unknown,
		"PREPARE p AS select set_config($1, $2, true)":                                        "",
		"EXECUTE 'SET ' || k || ' = 1'":                                                       unknown,
		"EXECUTE format($$SET SESSION a.%I = 1$$, k)":                                         unknown,
		"EXECUTE format('SET a.b = %L', v)":                                                   "a.b",
		"EXECUTE format('SET LOCAL %s = 1', k)":                                               unknown,
		"EXECUTE format('SET LOCAL %I = 1', k)":                                               "",
		"EXECUTE format('UPDATE %I SET %I = 1', t, c)":                                        "",
		"INSERT INTO t VALUES ('set ', 'setseed')":                                            "",
		"EXECUTE statement":                                                                   unknown,
		"EXECUTE format('SELECT %s', v)":                                                      unknown,
		"EXECUTE format('SELECT s.%I(1)', f)":                                                 unknown,
		"EXECUTE format('DO %L', v)":                                                          unknown,
		"EXECUTE 'SELECT 1' || lower(v)":                                                      unknown,
		"EXECUTE format('INSERT INTO %I.%I (a) VALUES (%L)', s, t, v)":                        "",
		"EXECUTE 'TABLE ' || quote_ident(t) INTO r":                                           "",
		"DO LANGUAGE 'plpgsql' $$ BEGIN PERFORM setseed(0.5); END $$":                         unknown,
		"SELECT 1; EXECUTE p(1)":                                                              "",
		"SELECT (0.5::float8).setseed":                                                        unknown,
		`SELECT U&"s\0065tseed"(0.5)`:                                                         unknown,
		`DO E'BEGIN PERFORM s\x65tseed(0.5); END'`:                                            unknown,
		`SELECT E'a\'', setseed(0.5)`:                                                         unknown,
		"SELECT 'do $$ execute setseed(1)' -- setseed(1)":                                     "",
		"UPDATE t SET seed = 1":                                                               "",
	} {
		if strings.HasPrefix(text, "EXECUTE") {
			text = "DO $body$ BEGIN " + text + "; END $body$"
		}
		session := startSession(t)
		require.NoError(t, session.observeSQL([]byte(text), nil))
		settings := session.state.Effects
		actual := strings.Join(slices.Sorted(maps.Keys(settings.Names)), " ")
		if settings.HiddenState != "" {
			actual = unknown
		}
		require.Equal(t, expected, actual, text)
	}
}

// FuzzSessionForwardsRequestsUnchanged also checks that no input makes a scanner panic or stall.
func FuzzSessionForwardsRequestsUnchanged(f *testing.F) {
	f.Add(pgwire.EncodeMessages(&pgproto3.Parse{Query: "select set_config($1, 'v', false)"},
		&pgproto3.Bind{Parameters: [][]byte{[]byte("a.b")}}, &pgproto3.Sync{}),
		pgwire.EncodeMessages(&pgproto3.ParseComplete{}, &pgproto3.ErrorResponse{}, &pgproto3.ReadyForQuery{TxStatus: 'I'}), uint8(3))
	f.Add(pgwire.EncodeMessages(&pgproto3.Query{String: `PREPARE "p" AS SELECT $a$;$a$, E'\''; SET a.b = 1 /* c */`}, &pgproto3.CopyDone{}),
		pgwire.EncodeMessages(&pgproto3.CopyInResponse{}), uint8(200))
	f.Fuzz(func(t *testing.T, requests, replies []byte, chunkSize uint8) {
		sqlscan.FindPrepareStatement(requests[min(len(requests), pgwire.HeaderSize):], "p", false)
		session := startSession(t)
		var message []byte
		for len(requests) > 0 {
			consumedCount, output, err := session.ScanRequest(requests[:min(len(requests), int(chunkSize)+1)])
			if err == nil && consumedCount == 0 { // The names in a message have to be complete.
				require.True(t, session.requests.IsAtBoundary())
				if min(len(requests), int(chunkSize)+1) >= pgwire.HeaderSize {
					require.Contains(t, []byte{pgwire.RequestBind, pgwire.RequestDescribe, pgwire.RequestClose}, requests[0])
				}
				consumedCount, output, err = session.ScanRequest(requests)
			}
			if err == nil && consumedCount == 0 && len(requests) >= pgwire.HeaderSize {
				size, _ := pgwire.GetBodySize(requests)
				require.Less(t, len(requests), pgwire.HeaderSize+size, "the scanner stalls on a complete message")
			}
			if err != nil || consumedCount == 0 {
				require.True(t, err != nil || session.requests.IsAtBoundary(), "the scanner stalls inside a message")
				break
			}
			expected := slices.Clone(requests[:consumedCount])
			message, requests = append(message, expected...), requests[consumedCount:]
			if session.requests.IsAtBoundary() {
				// The gate describes a statement right after its Parse.
				if message[0] == pgwire.RequestParse && len(output) > consumedCount {
					name, _, _ := bytes.Cut(message[pgwire.HeaderSize:], []byte{0})
					expected = append(expected, pgwire.EncodeMessages(&pgproto3.Describe{ObjectType: 'S', Name: string(truncateName(name))})...)
				}
				message = nil
			}
			require.Equal(t, expected, output)
		}
		for chunk := range slices.Chunk(replies, int(chunkSize)+1) {
			if revealsData, err := session.ScanReplies(chunk); err != nil {
				require.True(t, revealsData)
				return
			}
		}
	})
}

func TestScramRejectsAStrippedOrForeignChannelBinding(t *testing.T) {
	secret, binding := parseScramSecret("", "user"), []byte("proxy certificate")
	clientKey := secret.deriveClientKey("pw")
	storedKey := sha256.Sum256(clientKey)
	secret.storedKey = storedKey[:]
	_, err := beginScramExchange(scramMechanism, "y,,n=,r=nonce", binding, secret)
	require.ErrorContains(t, err, "was not offered")
	const header = "p=tls-server-end-point,,"
	exchange, err := beginScramExchange(boundScramMechanism, header+"n=,r=nonce", binding, secret)
	require.NoError(t, err)
	nonce, _, _ := strings.Cut(exchange.ServerFirst, ",")
	for seenCertificate, expected := range map[string][]byte{string(binding): clientKey, "another certificate": nil} {
		final := "c=" + encodeBase64([]byte(header+seenCertificate)) + "," + nonce
		proof := maskWithSignature(clientKey, secret.storedKey, "n=,r=nonce", exchange.ServerFirst, final)
		actual, _ := exchange.verifyProof([]byte(final+",p="+encodeBase64(proof)), secret)
		require.Equal(t, expected, actual)
	}
}

// FuzzLoginAcceptsNobodyWithoutAPassword also checks that no input makes the login panic.
func FuzzLoginAcceptsNobodyWithoutAPassword(f *testing.F) {
	startup := &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "u"}}
	f.Add(pgwire.EncodeMessages(startup, &pgproto3.SASLInitialResponse{
		AuthMechanism: scramMechanism, Data: []byte("n,,n=,r=a"),
	}, &pgproto3.SASLResponse{Data: []byte("c=biws,r=a,p=")}), uint8(0))
	f.Add(pgwire.EncodeMessages(startup, &pgproto3.PasswordMessage{}), uint8(2))
	f.Fuzz(func(t *testing.T, input []byte, methodIndex uint8) {
		rule := hba.Rule{Type: "host", Address: "all", Method: []string{"scram-sha-256", "md5", "password"}[methodIndex%3]}
		postgres := &Driver{ReadPolicy: func(context.Context, string, string) (hba.Policy, error) {
			return hba.Policy{Rules: []hba.Rule{rule}}, nil
		}}
		for state := []byte(nil); ; {
			session, err := postgres.NewSession(t.Context(), driver.Endpoints{}, state)
			require.NoError(t, err)
			step, err := session.(*Session).Authenticate(t.Context(), input)
			if err != nil || step.ConsumedCount == 0 {
				return
			}
			require.NotNil(t, step.Challenge)
			input, state = input[step.ConsumedCount:], step.State
		}
	})
}

func TestAServerWithOutdatedCursorsIsNotAdopted(t *testing.T) {
	retained := startSession(t)
	retained.state.Objects = []objectCommand{{"DECLARE", []string{"{1,2}"}}, {Text: "MOVE 1"}}
	require.NoError(t, retained.encodeState())
	for _, objects := range [][]objectCommand{nil, {{"DECLARE", []string{"{1,2}"}}, {Text: "MOVE 2"}}, {{"DECLARE", []string{"{3,4}"}}, {Text: "MOVE 1"}}} {
		returning := startSession(t)
		returning.state.Objects = objects
		require.Error(t, returning.AdoptServer(retained))
	}
	unchanged := startSession(t)
	unchanged.state.Objects = retained.state.Objects
	require.NoError(t, unchanged.AdoptServer(retained))
}
