package session

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// newIdleSession returns that of a client without session tracking, whose results end in EOF packets.
func newIdleSession() *Session {
	return &Session{driver: &Driver{GetServer: func() (*Server, error) { return nil, errors.New("no server") }}, state: state{Phase: loggedIn, Statements: map[uint32]*statement{}}}
}

func encodeMessages(payloads ...string) (packets []byte) {
	for index, payload := range payloads {
		packets = mysqlwire.AppendMessage(packets, byte(index+1), []byte(payload))
	}
	return packets
}

// exchange passes request and reply byte by byte, and returns what the server and the client are sent.
func exchange(t *testing.T, s *Session, request string, reply []byte) (toServer, toClient []byte) {
	for input := range slices.Chunk(mysqlwire.AppendMessage(nil, 0, []byte(request)), 1) {
		size, output, err := s.ScanRequest(input)
		require.NoError(t, err)
		require.Equal(t, 1, size)
		toServer = append(toServer, output...)
	}
	for input := range slices.Chunk(reply, 1) {
		require.False(t, s.IsIdle())
		_, err := s.ScanReplies(input)
		require.NoError(t, err)
		toClient = append(toClient, s.TakeRewrittenReplies(input)...)
	}
	return toServer[mysqlwire.HeaderSize:], toClient
}

const (
	okPayload    = "\x00\x00\x00\x02\x00\x00\x00"
	eofPayload   = "\xfe\x00\x00\x02\x00"
	errorPayload = "\xff\xbd\x04#40001deadlock"
)

func TestPendingCharacteristicsKeepASessionFromBeingIdleAndStayHidden(t *testing.T) {
	s := newIdleSession()
	_, toClient := exchange(t, s, "\x03SET TRANSACTION READ ONLY", encodeMessages("\x00\x00\x00\x02\x40\x00\x00\x00\x04\x04\x02\x01x"))
	require.Equal(t, encodeMessages(okPayload), toClient)
	require.True(t, s.NeedsRequest())
	require.False(t, s.HasEmptyTransaction())

	exchange(t, s, "\x03SELECT * FROM t", encodeMessages("\x01", "column", eofPayload, "\x00", eofPayload))
	require.True(t, s.HasEmptyTransaction(), "an EOF packet cannot report their end")
	s.EndEmptyTransaction()
	_, err := s.ScanReplies(encodeMessages("\x00\x00\x00\x02\x40\x00\x00\x00\x03\x04\x01\x00", "\x01", "column", eofPayload, eofPayload))
	require.NoError(t, err)
	require.Empty(t, s.TakeRewrittenReplies(nil))
	require.True(t, s.IsIdle())
}

func TestAnErrorLeavesTheTransactionStatusOpen(t *testing.T) {
	s := newIdleSession()
	exchange(t, s, "\x03CALL p()", encodeMessages("\x01", "column", eofPayload, errorPayload))
	require.False(t, s.IsIdle())
	_, probe, err := s.ScanRequest(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, "SELECT 1"))
	require.ErrorIs(t, err, driver.ErrReplyPending)
	require.Equal(t, byte(mysqlwire.CommandPing), probe[mysqlwire.HeaderSize], "an EOF packet would not report what the procedure has set")
	_, err = s.ScanReplies(encodeMessages(okPayload, "\x01", "column", eofPayload, eofPayload))
	require.NoError(t, err)
	require.True(t, s.IsIdle())
}

func TestAStatementKeepsItsIDAndItsTypesOnAnotherServer(t *testing.T) {
	const head = "\x00\x01\x00\x00\x00\x00"
	s := newIdleSession()
	_, toClient := exchange(t, s, "\x16DO ?", encodeMessages("\x00\x09\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00", "parameter", eofPayload))
	require.Equal(t, encodeMessages("\x00\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00", "parameter", eofPayload), toClient)
	toServer, _ := exchange(t, s, "\x17\x01\x00\x00\x00"+head+"\x01\x01\x80v", encodeMessages(okPayload))
	require.Equal(t, "\x17\x09\x00\x00\x00"+head+"\x01\x01\x80v", string(toServer))

	encoded, err := s.state.encode()
	require.NoError(t, err)
	s, err = s.driver.createSession(t.Context(), driver.Endpoints{}, encoded)
	require.NoError(t, err)
	s.state.Statements[1].serverID = 5
	for _, expected := range []string{"\x01\x01\x80v", "\x00v"} {
		toServer, _ = exchange(t, s, "\x17\x01\x00\x00\x00"+head+"\x00v", encodeMessages(okPayload))
		require.Equal(t, "\x17\x05\x00\x00\x00"+head+expected, string(toServer))
	}
}

func TestAnUploadBelongsToItsRequest(t *testing.T) {
	s := newIdleSession()
	exchange(t, s, "\x03LOAD DATA LOCAL", encodeMessages("\xfbfile"))
	require.True(t, s.NeedsRequest())
	toServer, _ := exchange(t, s, "\x11 is no command here", nil)
	require.Equal(t, "\x11 is no command here", string(toServer))
	exchange(t, s, "", encodeMessages(okPayload))
	require.True(t, s.IsIdle())
}

func TestKillReachesTheConnectionThatTheGreetingHasNamed(t *testing.T) {
	s := newIdleSession()
	s.driver.connectionIDs.Store(uint32(mysqlwire.MinClientID), uint32(12))
	for request, expected := range map[string]string{
		"kill query 1073741824": "kill query 12        ", "/* a */ KILL 1073741824 /*route='%2F'*/": "/* a */ KILL 12         /*route='%2F'*/",
		"DO 1073741824; KILL '1073741824'": "DO 1073741824; KILL 12          ", "KILL 1073741825": "KILL 1073741825", "KILL 7": "KILL 7",
		"DO 'KILL 1073741824'": "DO 'KILL 1073741824'",
	} {
		toServer, _ := exchange(t, s, "\x03"+request, encodeMessages(okPayload))
		require.Equal(t, "\x03"+expected, string(toServer))
	}
}

func TestOnlyARequestThatReadsALostRowCountIsChangedOrRejected(t *testing.T) {
	const unchanged, rejected = "unchanged", "rejected"
	for request, expected := range map[string]string{
		"SELECT ROW_COUNT() + 1": "SELECT CAST(42/*1*/AS SIGNED) + 1", "SELECT 'row_count()', row_count FROM diagnostics": unchanged,
		"UPDATE t SET a = 1; SELECT ROW_COUNT()": unchanged, "CALL other()": unchanged, "CREATE VIEW v AS SELECT ROW_COUNT()": unchanged,
		"GET DIAGNOSTICS @a = ROW_COUNT": rejected, "CALL shop.`Reader`()": rejected, "CALL other(ROW_COUNT())": rejected,
	} {
		s := newIdleSession()
		s.rowCount, s.lacksRowCount, s.state.RowCountReaders = 42, true, []string{"reader"}
		_, output, err := s.ScanRequest(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, request))
		if expected == rejected {
			require.ErrorIs(t, err, errDiagnosticsLost, request)
			continue
		}
		require.NoError(t, err, request)
		require.Equal(t, strings.Replace(expected, unchanged, request, 1), string(output[mysqlwire.HeaderSize+1:]))
	}
}

func TestAStoredProgramReadsItsCallersRowCountUnlessItHasSetOne(t *testing.T) {
	for body, expected := range map[string]bool{
		"SELECT ROW_COUNT()": true, "BEGIN GET DIAGNOSTICS n = ROW_COUNT; END": true, "UPDATE t SET a = ROW_COUNT()": true,
		"BEGIN IF a THEN DELETE FROM t; END IF; SELECT ROW_COUNT(); END": true, "BEGIN IF a THEN DELETE FROM t; ELSE SELECT ROW_COUNT(); END IF; END": true,
		"BEGIN UPDATE t SET a = 1; IF ROW_COUNT() = 0 THEN SELECT 1; END IF; END": false, "BEGIN DECLARE row_count int; SET a = row_count; END": false,
	} {
		require.Equal(t, expected, readsCallersRowCount(body, sqltext.Mode{}), body)
	}
}

func TestTheServersOwnShutdownErrorNeverReachesTheClient(t *testing.T) {
	s := newIdleSession()
	exchange(t, s, "\x03CALL pay()", nil)
	_, err := s.ScanReplies(encodeMessages("\xff\x1d\x04#08S01Server shutdown in progress"))
	require.ErrorIs(t, err, errInterrupted)
	require.Empty(t, s.TakeRewrittenReplies(nil))
}

func TestASavepointBeginsATransactionThatNoFlagShows(t *testing.T) {
	const okWithoutAutocommit = "\x00\x00\x00\x00\x00\x00\x00"
	s := newIdleSession()
	for _, c := range []struct {
		request string
		isIdle  bool
	}{
		{"SET autocommit = 0", true}, {"DO 'SAVEPOINT a'", true}, {"/* nested */ savepoint a", false}, {"DO 1", false},
		{"ROLLBACK WORK TO a", false}, {"COMMIT", true}, {"COMMIT; SAVEPOINT b", false}, {"ROLLBACK", true}, {"CALL p()", true},
	} {
		exchange(t, s, "\x03"+c.request, encodeMessages(okWithoutAutocommit))
		require.Equal(t, c.isIdle, s.IsIdle(), c.request)
	}
}

func TestAnAccountMustAdmitTheClient(t *testing.T) {
	for pattern, expected := range map[string]bool{
		"%": true, "10.1.%": true, "10.1._.3": true, "10.1.2.3": true, "10.0.0.0/8": true, "10.1.0.0/255.255.0.0": true,
		"10.2.%": false, "10.1.2.30": false, "10.2.0.0/16": false, "10.2.0.0/255.255.0.0": false, "localhost": false, "10.1.2.3/x": false,
	} {
		require.Equal(t, expected, matchesHost(pattern, netip.MustParseAddr("::ffff:10.1.2.3")), pattern)
	}
}

func FuzzClientInputIsConsumedOrRefused(f *testing.F) {
	f.Add(mysqlwire.Startup{Nonce: mysqlwire.NewNonce(), Login: mysqlwire.Login{User: "a", Attributes: []byte("\xfe\xff")}}.Encode())
	f.Add(mysqlwire.AppendCommand(nil, mysqlwire.CommandExecute, "\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newIdleSession()
		s.state.Phase, s.state.Statements[1] = awaitsStartup, &statement{ParameterCount: 3, serverID: 1}
		step, _ := s.Authenticate(t.Context(), input)
		require.LessOrEqual(t, step.ConsumedCount, len(input))
		s.Describe()
		for len(input) > 0 {
			size, _, err := s.ScanRequest(input)
			switch {
			case !errors.Is(err, driver.ErrReplyPending):
				require.Positive(t, size)
			case s.replies.isHidden:
				_, err = s.ScanReplies(encodeMessages(okPayload))
			default:
				_, err = s.ScanReplies(encodeMessages(errorPayload))
			}
			require.NoError(t, err)
			input = input[size:]
		}
	})
}
