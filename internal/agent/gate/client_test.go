package gate

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

func TestLoopbackClientOfAnotherHostIsNotLocalToTheServer(t *testing.T) {
	for _, test := range [][3]string{
		{"127.0.0.1", "192.0.2.7", "192.0.2.7"}, {"::1", "192.0.2.7", "192.0.2.7"}, {"::ffff:127.0.0.1", "192.0.2.7", "192.0.2.7"},
		{"192.0.2.9", "192.0.2.7", "192.0.2.9"}, {"127.0.0.2", "127.0.0.1", "127.0.0.2"},
	} {
		client := describeClient(gatewire.Client{Address: netip.MustParseAddr(test[0])}, &net.TCPAddr{IP: net.ParseIP(test[1]), Port: 1})
		require.Equal(t, test[2], client.Address.String())
	}
}
