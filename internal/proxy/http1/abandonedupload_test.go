package http1

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/loopback"
)

func TestAnAbandonedChunkedUploadIsClosedWithoutAPendingRead(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, http.NewResponseController(writer).EnableFullDuplex())
		writer.WriteHeader(http.StatusAccepted)
	})
	go NewServer(&http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute}, nil, 1).Serve(t.Context(), listener)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = io.WriteString(client, "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nfffff\r\n")
	require.NoError(t, err)
	output, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Contains(t, string(output), "HTTP/1.1 202")
}
