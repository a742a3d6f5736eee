package httpproxy_test

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

func TestExternalResourceHoldsNewConnectionsClosesOldOnesAndFollowsOnlyItsOwner(t *testing.T) {
	serveAs := func(site string) []string {
		return startTCPInstance(t, func(connection *net.TCPConn) {
			sendGreeting(site)(connection)
			echoBytes(connection)
		})
	}
	f := newFixture(t, serveAs("north"), serveAs("ridge"), func(inv *inventory.Inventory) {
		inv.Services[0].Protocol, inv.Services[0].External = inventory.ProtocolTCP, &inventory.External{MaxHold: time.Hour}
	})
	listener := openListener(t)
	go httpproxy.ServeTCP(t.Context(), listener, "orders", f.north.ServeTunnel)
	setRoute := func(proxy *siteProxy, route api.ExternalRoute) {
		proxy.Update(api.Snapshot{ExternalRoutes: map[string]api.ExternalRoute{"orders": route}})
	}
	requireGreeting := func(connection net.Conn, expected string) {
		t.Helper()
		greeting := make([]byte, len(expected))
		_, err := io.ReadFull(connection, greeting)
		require.NoError(t, err)
		require.Equal(t, expected, string(greeting))
	}
	f.setWeight(100)
	old := dialListener(t, listener)
	requireGreeting(old, "north")

	setRoute(f.north, api.ExternalRoute{Owner: "north", Epoch: 1, IsHeld: true})
	held := dialListener(t, listener)
	_, err := io.ReadAll(old)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

	// The owner's proxy hears of the move last.
	moved := api.ExternalRoute{Owner: "ridge", Epoch: 2}
	setRoute(f.north, moved)
	setRoute(f.ridge, moved)
	requireGreeting(held, "ridge")

	// A proxy that has missed the next hold loses its connections at the owner's.
	setRoute(f.ridge, api.ExternalRoute{Owner: "ridge", Epoch: 2, IsHeld: true})
	_, err = io.ReadAll(held)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	refused := dialListener(t, listener)
	setRoute(f.north, api.ExternalRoute{Owner: "north", Epoch: 3})
	requireGreeting(refused, "north")
}
