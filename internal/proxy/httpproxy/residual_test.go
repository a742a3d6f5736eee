package httpproxy_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func TestAnOpenStreamAtTheSourceSiteIsResidualTrafficAndEndsInARehearsal(t *testing.T) {
	f := newFixtureWithHandler(t, sendSiteMessages, drainStreams(inventory.CloseNever))
	atSource := f.openWebSocket("north")
	f.setWeight(100)
	throughSource := f.openWebSocket("ridge")
	f.north.table.Inbound.TakeCounts()
	require.Eventually(t, func() bool {
		counts := f.north.table.Inbound.TakeCounts()
		return len(counts) == 1 && counts[0].From == api.CallerOpenStream && counts[0].To == "orders"
	}, testTimeout/2, pollInterval)

	f.north.table.Refusal.SetActive(true)
	readUntilClosed(t, atSource)
	readUntilClosed(t, throughSource)
}

func TestARehearsalEndsAGRPCCallWithoutHeadersOnlyAfterHalfOfTheDrainTimeout(t *testing.T) {
	for _, c := range []struct {
		drainTimeout, callDuration time.Duration
		expectedStatus             string
	}{{time.Hour, 200 * time.Millisecond, "0"}, {time.Millisecond, time.Hour, "14"}} {
		var f *fixture
		f = newFixture(t, []string{startInstance(t, "north", func(writer http.ResponseWriter, request *http.Request) {
			f.north.table.Refusal.SetActive(true)
			select {
			case <-time.After(c.callDuration):
				writer.Header().Set("Grpc-Status", "0")
			case <-request.Context().Done():
			}
		}, func(server *httptest.Server) {
			server.Config.Protocols = &http.Protocols{}
			server.Config.Protocols.SetUnencryptedHTTP2(true)
		})}, nil, func(inv *inventory.Inventory) { inv.Routing.StreamDrainTimeout = c.drainTimeout })
		f.client = newClient(t, 2)
		require.Equal(t, c.expectedStatus, f.callIngress("POST /shop.Orders/Pay", "\x00\x00\x00\x00\x00", "Content-Type", "application/grpc").header.Get("Grpc-Status"))
	}
}
