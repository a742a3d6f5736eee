package direct_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARefreshAfterCloseLeavesTheAddressToTheReleasedServer(t *testing.T) {
	f := startFixture(t)
	f.Close()
	f.RefreshListeners()
	listener, err := net.Listen("tcp", net.JoinHostPort(f.Host, f.Port))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
