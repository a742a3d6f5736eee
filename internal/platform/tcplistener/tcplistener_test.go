package tcplistener

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseFreesTheAddressWhileAnotherDescriptorIsOpen(t *testing.T) {
	socket, err := Listen("tcp", "127.0.1.77:0")
	require.NoError(t, err)
	address := socket.Addr().String()
	duplicate, err := socket.(*listener).File()
	require.NoError(t, err)
	defer duplicate.Close()
	require.ErrorIs(t, ProbeAddress(address), syscall.EADDRINUSE)

	acceptErrors := make(chan error)
	go func() {
		_, err := socket.Accept()
		acceptErrors <- err
	}()
	require.NoError(t, socket.Close())
	require.ErrorIs(t, <-acceptErrors, net.ErrClosed)
	require.ErrorIs(t, socket.Close(), net.ErrClosed)

	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.NoError(t, ProbeAddress(address))
}
