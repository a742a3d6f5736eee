package h2c

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"siteshift.example/siteshift/test/loopback"
)

func TestDrainedConnectionAcceptsFramesUntilTheClientHasReadItsResponse(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	drain, startDrain := context.WithCancel(t.Context())
	defer startDrain()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		startDrain()
		_, _ = io.WriteString(writer, "report")
	})
	go (&Server{Handler: handler, MaxHeaderSize: 4096, HandshakeTimeout: testTimeout, IdleTimeout: time.Hour, Drain: drain}).ServeConnection(serverSocket)
	client := newRawPeer(t, clientSocket)
	_, err = io.WriteString(clientSocket, http2.ClientPreface)
	require.NoError(t, errors.Join(err, client.WriteSettings(), writeRequest(client.Framer, 1, true)))

	<-drain.Done()
	for startTime := time.Now(); time.Since(startTime) < goAwayDelay+2*serverCloseDelay; time.Sleep(50 * time.Millisecond) {
		require.NoError(t, client.WriteWindowUpdate(0, 1))
	}
	require.Equal(t, "report", string(readUntil[*http2.DataFrame](t, client).Data()))
}
