package gate

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/test/loopback"
)

func TestAnEchoThatTheGateHasNotReadIsNoSilence(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	proxy, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer proxy.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := eventloop.SelectLoop().Attach(accepted)
	require.NoError(t, err)
	defer socket.Close()
	// Nothing serves the multiplexer, as if its loop were starved.
	connection, previous := &proxyConnection{multiplexer: eventloop.NewMultiplexer(socket)}, silence{sweepCount: 4}
	require.Equal(t, 5, previous.addSweep(connection).sweepCount)
	_, err = proxy.Write([]byte{0})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return previous.addSweep(connection) == previous }, time.Minute, time.Millisecond)
}
