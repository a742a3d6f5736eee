package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

func TestASessionWhoseScriptIsNotCarriedCannotMove(t *testing.T) {
	for script, addedCount := range map[string]int{"return": maxScriptCount + maxUnusedScriptCount, strings.Repeat(" ", maxScriptSize): 0} {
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
		server.Scripts.ClearScripts()
		require.NoError(t, s.CheckScripts())
	}
}
