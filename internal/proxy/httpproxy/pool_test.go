package httpproxy

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/test/loopback"
)

func TestPoolLearnsHowLongAnInstanceKeepsIdleConnections(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	// The test makes the sweeps itself.
	pool := &connectionPool{}
	addIdleConnection := func(idleTime time.Duration) (client, server net.Conn) {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err = listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		pool.idle = append(pool.idle, &pooledConnection{http1.NewClientConnection(client, func() {}), time.Now().Add(-idleTime)})
		return client, server
	}

	addIdleConnection(20 * time.Second)
	require.Nil(t, pool.takeIdleConnection())
	pool.closeIdleConnections(defaultIdleLimit)
	addIdleConnection(3 * time.Second)
	require.NotNil(t, pool.takeIdleConnection())

	client, server := addIdleConnection(11 * time.Second)
	require.Nil(t, pool.takeIdleConnection())
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return !link.IsIdle(client) }, time.Minute, time.Millisecond)
	pool.closeIdleConnections(defaultIdleLimit)
	addIdleConnection(3 * time.Second)
	require.Nil(t, pool.takeIdleConnection())
}
