package httpproxy_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
)

// Each proxy gets at most one call after the break, which cannot open its own breaker.
// The cases are not parallel: each probes 800 paths a second over TLS, and a probe that times out costs another handshake.
func TestProxiesFallBackOnTheFailuresThatOthersSaw(t *testing.T) {
	const proxyCount, historyCallCount, callInterval = 40, 60, 50 * time.Millisecond
	for name, editInventory := range map[string]func(*inventory.Inventory){
		"all proxies are up":                func(*inventory.Inventory) {},
		"the first detector is unreachable": func(inv *inventory.Inventory) { inv.Proxies[1].Peer.Address = getRefusingAddress(t) },
	} {
		t.Run(name, func(t *testing.T) {
			var isBroken atomic.Bool
			ridgeInstance := startInstance(t, "ridge", func(writer http.ResponseWriter, _ *http.Request) {
				if isBroken.Load() {
					writer.WriteHeader(http.StatusInternalServerError)
				}
			})
			f := newFixtureWithProxies(t, proxyCount, []string{startInstance(t, "north", echoBody)}, []string{ridgeInstance}, editInventory)
			callers := f.proxies[2:]
			countCallsAtRidge := func(callCount int) (ridgeCount int) {
				for index := range callCount {
					time.Sleep(callInterval)
					if f.sendRequest(newRequest(t, callers[index%len(callers)].ingress, "POST /pinned", nil)).instance == "ridge" {
						ridgeCount++
					}
				}
				return ridgeCount
			}
			f.setWeight(20)
			require.Zero(t, countCallsAtRidge(historyCallCount))
			f.moveBatch()
			isBroken.Store(true)
			failedCount := countCallsAtRidge(len(callers))
			t.Logf("%d of %d calls failed", failedCount, len(callers))
			require.Less(t, failedCount, len(callers)/2)

			isBroken.Store(false)
			f.setWeight(20)
			f.setWeight(100)
			require.Equal(t, 2, countCallsAtRidge(2), "the next cutover starts without the fallback")
		})
	}
}
