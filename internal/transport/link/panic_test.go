package link_test

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/test/loopback"
)

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go link.ServeConnections(t.Context(), listener, func(context.Context, net.Conn) { panic("defect") })
	for range 2 {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, connection.Close())
	}
}
