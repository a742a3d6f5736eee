package session

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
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
	for index := range maxScriptCount {
		server.Scripts.AddScript(fmt.Sprint("return ", index))
	}
	_, err = s.Capture(nil)
	knownbug.Expect(t, "W45", err == nil && !server.Scripts.hasScript([]byte("return")), "the session moves, and its script does not")
}
