package session

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// newIdleSession returns that of a client without session tracking, whose results end in EOF packets.
func newIdleSession() *Session {
	return &Session{driver: new(Driver), state: state{Phase: loggedIn, Statements: map[uint32]*statement{}}}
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
	_, err := s.ScanReplies(encodeMessages("\x00\x00\x00\x02\x40\x00\x00\x00\x03\x04\x01\x00"))
	require.NoError(t, err)
	require.Empty(t, s.TakeRewrittenReplies(nil))
	require.True(t, s.IsIdle())
}

func TestAnErrorLeavesTheTransactionStatusOpen(t *testing.T) {
	s := newIdleSession()
	exchange(t, s, "\x03CALL p()", encodeMessages("\x01", "column", eofPayload, errorPayload))
	require.False(t, s.IsIdle())
	exchange(t, s, "\x03ROLLBACK", encodeMessages(okPayload))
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
	for request, expected := range map[string]string{"kill query 1073741824": "kill query 12", "KILL 1073741825": "KILL 1073741825", "KILL 7": "KILL 7"} {
		toServer, _ := exchange(t, s, "\x03"+request, encodeMessages(okPayload))
		require.Equal(t, "\x03"+expected, string(toServer))
	}
}

func TestOnlyAPlainSelectOfFoundRowsGetsTheCapturedValue(t *testing.T) {
	for request, expected := range map[string]string{
		"SELECT FOUND_ROWS()": "SELECT 42 AS `FOUND_ROWS()`", "select found_rows() as total;": "SELECT 42 AS `total`",
		"SELECT FOUND_ROWS() + 1": "", "SELECT FOUND_ROWS(); DO 1": "", "SELECT ROW_COUNT()": "",
	} {
		s := newIdleSession()
		s.state.IsDisturbed, s.state.FoundRows = true, "42"
		if expected != "" {
			toServer, _ := exchange(t, s, "\x03"+request, encodeMessages(okPayload))
			require.Equal(t, "\x03"+expected, string(toServer))
			s.state.IsDisturbed = true // The value was that of an earlier statement.
		}
		_, _, err := s.ScanRequest(mysqlwire.AppendCommand(nil, mysqlwire.CommandQuery, request))
		require.ErrorIs(t, err, errDiagnosticsLost, request)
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
			if errors.Is(err, driver.ErrReplyPending) {
				_, err = s.ScanReplies(encodeMessages(errorPayload))
			} else {
				require.Positive(t, size)
			}
			require.NoError(t, err)
			input = input[size:]
		}
	})
}
