package http1

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/loopback"
)

func TestSilentIdleAndExcessConnectionsAreClosed(t *testing.T) {
	const short, long = 200 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		input                      string
		headerTimeout, idleTimeout time.Duration
		maxConnectionCount         int
	}{
		"silent":       {"", long, short, 1},
		"partial head": {"GET / HTTP/1.1\r\nHost: a\r\n", short, long, 1},
		"idle":         {"GET / HTTP/1.1\r\nHost: a\r\n\r\n", long, short, 1},
		"excess":       {"", long, long, 0},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := loopback.Listen()
			require.NoError(t, err)
			defer listener.Close()
			standard := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: test.headerTimeout, IdleTimeout: test.idleTimeout}
			server := NewServer(standard, nil, test.maxConnectionCount)
			go server.Serve(t.Context(), listener)
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer client.Close()
			require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
			_, err = io.WriteString(client, test.input)
			require.NoError(t, err)
			output, err := io.ReadAll(client)
			require.NoError(t, err)
			require.Equal(t, name == "idle", bytes.HasPrefix(output, []byte("HTTP/1.1 404")))
			require.Eventually(t, func() bool { return server.CountConnections() == 0 }, 20*time.Second, time.Millisecond)
		})
	}
}

// A client dials a spare connection in a burst, and sends its first request on it much later.
func TestAnUnusedConnectionOutlastsTheHeaderTimeout(t *testing.T) {
	server := NewServer(&http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Hour}, nil, 1)
	client, socket := net.Pipe()
	defer client.Close()
	connection, acceptedAt := newServerConnection(t.Context(), server, socket), time.Now()
	go connection.serveProtocol()
	for _, age := range []time.Duration{0, time.Minute} {
		isExpired, _ := connection.checkExpiry(acceptedAt.Add(age))
		require.False(t, isExpired, "after %s", age)
	}
	_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	output, _ := io.ReadAll(client)
	require.True(t, bytes.HasPrefix(output, []byte("HTTP/1.1 404")), "%q", output)
}

// Some clients end a POST body with a line break that its Content-Length does not count.
func TestAnEmptyLineBetweenRequestsIsIgnored(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	go NewServer(&http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute}, nil, 1).Serve(t.Context(), listener)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	_, err = io.WriteString(client, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx\r\nGET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	output, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, 2, bytes.Count(output, []byte("HTTP/1.1 404")), "%s", output)
}
