package httpproxy_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestStreamedGRPCCallThatAnInstanceRefusesIsSentAgain(t *testing.T) {
	listener := openListener(t)
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		server := &http.Server{Handler: http.HandlerFunc(echoBody), Protocols: &http.Protocols{}, ReadHeaderTimeout: testTimeout}
		server.Protocols.SetUnencryptedHTTP2(true)
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		_, _ = io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
		framer := http2.NewFramer(connection, connection)
		for err = framer.WriteSettings(); err == nil; {
			var frame http2.Frame
			if frame, err = framer.ReadFrame(); err == nil && frame.Header().Type == http2.FrameData {
				err = framer.WriteGoAway(0, http2.ErrCodeNo, nil)
			}
		}
		<-t.Context().Done()
	}()
	f := newFixture(t, []string{listener.Addr().String()}, nil)
	f.client = newClient(t, 2)
	message := "\x00\x00\x01\x20\x00" + strings.Repeat("x", 0x12000)
	response := f.callIngress("POST /shop.Orders/Place", message, "Content-Type", "application/grpc")
	require.Equal(t, http.StatusOK, response.status)
	require.Equal(t, message, response.body)
}
