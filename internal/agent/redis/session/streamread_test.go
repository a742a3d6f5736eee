package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

func TestOnlyABlockingRelativeReadWaitsForAnEarlierRead(t *testing.T) {
	s, err := new(Driver).createSession(t.Context(), driver.Endpoints{}, nil)
	require.NoError(t, err)
	s.canMoveSubscriptions = true
	_, _, err = s.ScanRequest([]byte("XREAD STREAMS s 0\r\n"))
	require.NoError(t, err)
	for _, input := range [][]byte{resp.EncodeCommand("XREAD", "BLOCK", "1", "STREAMS", "s", "0"), resp.EncodeCommand("XREAD", "STREAMS", "s", "+")} {
		for index := range input {
			require.False(t, s.DelaysNextRequest(input[:index+1]), "%q", input[:index+1])
		}
	}
	require.True(t, s.DelaysNextRequest([]byte("XREAD block 0 STREAMS s $\r\n")))
}
