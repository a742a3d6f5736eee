package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

func TestOnlyACommandThatCanBlockDelaysTheNextRequest(t *testing.T) {
	for request, expected := range map[string]bool{
		"XREAD STREAMS s $": false, "XREAD STREAMS block 0": false, "XREADGROUP GROUP block 1 STREAMS s >": false, "BLPOP": false, "XREAD a BLOCK": false,
		"XREAD block 0 STREAMS s 0": true, "XREADGROUP GROUP streams c BLOCK 1 STREAMS s >": true, "WAIT 1 0": true, "BLPOP q 0": true,
	} {
		s, err := new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
		require.NoError(t, err)
		_, _, err = s.ScanRequest([]byte(request + "\r\n"))
		require.NoError(t, err)
		require.Equal(t, expected, s.DelaysNextRequest(), request)
	}
}
