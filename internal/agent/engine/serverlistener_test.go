package engine

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerListenerAdmitsOnlyTheServerProcess(t *testing.T) {
	var serverPID atomic.Int64
	serverPID.Store(int64(os.Getppid()))
	listener, err := ListenForServer(func() int { return int(serverPID.Load()) })
	require.NoError(t, err)
	defer listener.Close()
	dialListener := func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	_, err = dialListener().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	serverPID.Store(int64(os.Getpid()))
	client := dialListener()
	accepted, err := listener.AwaitConnection(t.Context())
	require.NoError(t, err)
	require.Equal(t, client.LocalAddr().String(), accepted.RemoteAddr().String())
	require.NoError(t, accepted.Close())
}
