package relay

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/loopback"
)

// createConnectionPair returns the proxy's end of a TCP connection, and its peer.
func createConnectionPair(t *testing.T) (*eventloop.Conn, net.Conn) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err := eventloop.SelectLoop().AttachListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return eventloop.Unwrap(accepted), peer
}

func sendBacklog(t *testing.T, client *eventloop.Conn, sender net.Conn) {
	_, err := sender.Write(make([]byte, minBacklogSize))
	assert.NoError(t, err)
	assert.Eventually(t, func() bool { return hasBacklog(client) }, time.Minute, time.Millisecond)
}

func TestACloseBehindManyReceiveWindowsArrives(t *testing.T) {
	const windowCount = 40
	client, sender := createConnectionPair(t)
	sentCount := 0
	// Like the kernel of a client that has closed, the sender continues only once the proxy has read the last window.
	sendWindow := func(time.Duration) {
		if sentCount++; sentCount <= windowCount {
			sendBacklog(t, client, sender)
			return
		}
		require.NoError(t, sender.Close())
		require.Eventually(t, client.HasInputEnded, time.Minute, time.Millisecond)
	}
	sendWindow(0)
	(&session{client: client, input: eventloop.NewReader(client), readCount: new(atomic.Int64)}).pollBacklog(sendWindow)
	require.True(t, client.HasInputEnded(), "the proxy has stopped reading after %d windows", sentCount)
}

func TestKnownBugASlowServerEndsTheUploadOfAHalfClosedClient(t *testing.T) {
	client, sender := createConnectionPair(t)
	gate, _ := createConnectionPair(t)
	for !gate.IsCongested() || gate.GetUnsentSize() < maxReplaySize {
		_, err := gate.Write(make([]byte, maxChunkSize))
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(sender.(*net.TCPConn).CloseWrite(), gate.SetWriteDeadline(time.Now().Add(time.Minute))))
	err := (&uploadMonitor{client: client, shared: new(sharedConnection)}).flushRequests(gate)
	knownbug.Expect(t, "D86", errors.Is(err, errAbandoned), "backpressure counts as a delay of the request")
}
