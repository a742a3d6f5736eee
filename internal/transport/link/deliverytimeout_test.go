package link

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/loopback"
)

func TestAStreamEndsOnceItsPeerHasTakenNoDataForTheTimeout(t *testing.T) {
	t.Parallel()
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	socket, err := Dial(t.Context(), []string{listener.Addr().String()})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, newConnection(socket).SetDeliveryTimeout(100*time.Millisecond))
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	for data := make([]byte, 1<<20); err == nil; {
		_, err = socket.Write(data)
	}
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}
