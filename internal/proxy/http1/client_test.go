package http1

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

func TestAResponseKeepsItsHeaderWhenItsConnectionIsReused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Path", request.URL.Path)
		_, _ = io.WriteString(writer, "body")
	}))
	defer server.Close()
	socket, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	connection := NewClientConnection(socket, func() {})
	defer connection.Close()
	headers := map[string]http.Header{}
	for _, path := range []string{"/first", "/second"} {
		response, err := connection.SendRequest(httpmessage.Outbound{Request: httptest.NewRequest(http.MethodGet, path, nil)})
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		headers[path] = response.Header
	}
	for path, header := range headers {
		require.Equal(t, path, header.Get("X-Path"))
	}
}
