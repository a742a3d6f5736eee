package httpproxy_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

func TestCallDoesNotWaitForEachSilentPeer(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		inv.Proxies[1].Peer.RemoteAddresses = []string{openListener(t).Addr().String()}
		// One second for each would exceed the client's timeout.
		for range 4 * testTimeout / time.Second {
			inv.Proxies = append(inv.Proxies, inv.Proxies[1])
		}
	})
	f.setWeight(100)
	require.Equal(t, "north", f.callIngress("POST /", "order").instance)
}

func TestWebSocketOnASilentPathIsClosed(t *testing.T) {
	path := &cuttableListener{Listener: openListener(t)}
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if connection, err := (&websocket.Upgrader{}).Upgrade(writer, request, nil); err == nil {
			defer connection.Close()
			_ = connection.WriteMessage(websocket.TextMessage, []byte(writer.Header().Get("Instance")))
			_, _, _ = connection.ReadMessage()
		}
	}, func(inv *inventory.Inventory) { inv.Proxies[1].Peer.RemoteAddresses = []string{path.Addr().String()} })
	go func() { _ = httpproxy.Serve(t.Context(), f.ridge.AcceptPeers(path), f.ridge.ServePeer) }()
	f.setWeight(100)
	connection := f.openWebSocket("ridge")
	path.isCut.Store(true)
	_, _, err := connection.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseAbnormalClosure), "the read ended with %v", err)
}

func TestTheOnlyRunningPeerOfManyIsFound(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		running := inv.Proxies[1]
		inv.Proxies[1].Peer.RemoteAddresses = []string{getRefusingAddress(t)}
		inv.Proxies = append(inv.Proxies, slices.Repeat(inv.Proxies[1:], 40)...)
		// Index 7 is neither a preferred peer nor a spare one.
		running.Name = "running"
		inv.Proxies[7] = running
	})
	f.setWeight(100)
	f.waitUntilOnlyInstanceServes("ridge")
}
