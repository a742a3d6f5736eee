package httpproxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections in its channel.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

func postOnConnection(connection net.Conn) error {
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: orders\r\nContent-Length: 0\r\n\r\n")
	if err == nil {
		_, err = http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // A 204 has no body.
	}
	return err
}

func TestADrainClosesNoIdleConnectionWhileAClientUsesUpItsPool(t *testing.T) {
	const poolSize, requestInterval = 100, 100 * time.Millisecond
	for requestCount, expectedDuration := range map[int]time.Duration{0: idleGracePeriod, 20: 2*time.Second + idleGracePeriod, 49: maxGracePeriod} {
		synctest.Test(t, func(t *testing.T) {
			listener, durations := pipeListener{connections: make(chan net.Conn, poolSize)}, make(chan time.Duration)
			go func() {
				start := time.Now()
				_ = Serve(t.Context(), listener, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })
				durations <- time.Since(start)
			}()
			var pool []net.Conn
			for range poolSize {
				client, server := net.Pipe()
				listener.connections <- server
				require.NoError(t, postOnConnection(client))
				pool = append(pool, client)
			}
			close(listener.connections)
			for _, connection := range pool[:requestCount] {
				time.Sleep(requestInterval)
				require.NoError(t, postOnConnection(connection))
				require.NoError(t, connection.Close())
			}
			require.InDelta(t, expectedDuration, <-durations, float64(300*time.Millisecond))
			time.Sleep(time.Minute)
		})
	}
}
