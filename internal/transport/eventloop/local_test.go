package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/rawsocket"
)

func TestLocalDelivery(t *testing.T) {
	EnableLocalDelivery()
	defer isLocalDeliveryEnabled.Store(false)
	t.Run("bypasses the socket", func(t *testing.T) {
		client, serverSocket, _ := startEchoServer(t)
		requireEcho(t, openStream(t, client))
		require.NoError(t, rawsocket.Control(serverSocket, func(descriptor int) {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			require.Zero(t, info.Bytes_received)
		}))
	})
	t.Run("keeps the order", TestConcurrentStreamsDeliverTheirOwnBytesInOrder)
	t.Run("lets no write overtake a queued one", func(t *testing.T) {
		client, serverSocket, _ := startEchoServer(t)
		c := openStream(t, client)
		requireEcho(t, c)
		peer := c.findLocalPeer()
		serverSocket.loop.Load().RunBatch(func() {
			peer.mutex.Lock()
			_, _ = c.Write([]byte("a"))
			peer.mutex.Unlock()
			_, _ = c.Write([]byte("b"))
		})
		echo, err := NewReader(c).Peek(2)
		require.NoError(t, err)
		require.Equal(t, "ab", string(echo))
	})
	t.Run("survives changes of the workers", TestNoByteIsLostWhileConnectionsChangeTheirWorker)
	t.Run("keeps flow control", TestAStreamThatIsNotReadBlocksOnlyItsOwnWriter)
	t.Run("ends with the connection", TestStreamsEndWithTheirConnection)
	t.Run("can be retired", TestARetiredConnectionClosesAfterItsLastStream)
}
