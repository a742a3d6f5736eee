package httpproxy

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADrainedWebSocketDiscardsItsUpload(t *testing.T) {
	connection, _ := net.Pipe()
	body := newStreamBody(&http.Response{StatusCode: http.StatusSwitchingProtocols, Header: http.Header{"Upgrade": {"websocket"}}, Body: connection})
	body.startDrain()
	ending, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, webSocketCloseFrame, ending)
	_, err = body.Write([]byte("frame"))
	require.NoError(t, err)
}
