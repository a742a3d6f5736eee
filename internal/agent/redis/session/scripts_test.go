package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugASessionMovesWithoutAForgottenScript(t *testing.T) {
	var server Driver
	s, err := server.createSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	_, _, err = s.ScanRequest([]byte("EVAL return 0\r\n"))
	require.NoError(t, err)
	_, err = s.ScanReplies([]byte("$-1\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"return"}, server.Scripts.ListScripts())
	_, err = s.Capture(nil)
	for index := range maxScriptCount {
		server.Scripts.AddScript(fmt.Sprint("return ", index))
	}
	knownbug.Expect(t, "W45", err == nil && !server.Scripts.hasScript([]byte("return")), "the first eviction follows the capture, and the session moves without its script")
}

func TestASessionWhoseScriptIsNotCarriedCannotMove(t *testing.T) {
	for script, addedCount := range map[string]int{"return": maxScriptCount, strings.Repeat(" ", maxScriptSize): 0} {
		var server Driver
		s, err := server.createSession(t.Context(), driver.Endpoints{}, nil)
		require.NoError(t, err)
		for input := resp.EncodeCommand("EVAL", script, "0"); len(input) > 0; {
			consumedCount, _, err := s.ScanRequest(input)
			require.NoError(t, err)
			input = input[consumedCount:]
		}
		_, err = s.ScanReplies([]byte("$-1\r\n"))
		require.NoError(t, err)
		for index := range addedCount {
			server.Scripts.AddScript(fmt.Sprint("return ", index))
		}
		_, err = s.Capture(nil)
		require.ErrorContains(t, err, "scripts")
	}
}
