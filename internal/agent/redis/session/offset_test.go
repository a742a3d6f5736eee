package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

func TestARestoredSubscriberGetsNoCountBeforeItsOffsetIsCurrent(t *testing.T) {
	const message = ">3\r\n+message\r\n+news\r\n+text\r\n"
	offsetCommand, wait := string(resp.EncodeCommand("SPUBLISH", "siteshift", "")), string(resp.EncodeCommand("WAIT", "1", "0"))
	restoreSubscriber := func() *Session {
		s, err := new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
		require.NoError(t, err)
		s.hasMoved, s.state.Subscriptions[subscription{"subscribe", "news"}] = true, true
		s.state.recordHello([]string{"3"})
		require.Empty(t, s.listOffsetCommands())
		return s
	}
	sendRequest := func(s *Session, request string) string {
		_, output, err := s.ScanRequest([]byte(request))
		require.NoError(t, err)
		return string(output)
	}
	receiveReplies := func(s *Session, replies string) string {
		_, err := s.ScanReplies([]byte(replies))
		require.NoError(t, err)
		return string(s.TakeRewrittenReplies([]byte(replies)))
	}

	s := restoreSubscriber()
	require.Equal(t, offsetCommand+wait, sendRequest(s, "WAIT 1 0\r\n"))
	require.Equal(t, message+message+":1\r\n", receiveReplies(s, message+":0\r\n"+message+":1\r\n"))
	require.True(t, s.IsIdle())
	require.Equal(t, wait, sendRequest(s, "WAIT 1 0\r\n"))

	s = restoreSubscriber()
	s.interrupted = createBlockingCommand("WAIT", []string{"WAIT", "1", "0"}, s.connectedAt)
	require.Equal(t, offsetCommand+wait, string(s.ResumeRequest()))

	s = restoreSubscriber()
	require.Equal(t, offsetCommand+string(resp.EncodeCommand("MULTI")), sendRequest(s, "MULTI\r\n"))
	require.Equal(t, "+OK\r\n", receiveReplies(s, "-NOPERM\r\n+OK\r\n"))
	require.Equal(t, wait, sendRequest(s, "WAIT 1 0\r\n"))
	_, err := s.ScanReplies([]byte("+QUEUED\r\n"))
	require.ErrorIs(t, err, errOutdatedOffset)
	require.Empty(t, s.TakeRewrittenReplies([]byte("+QUEUED\r\n")))
}
