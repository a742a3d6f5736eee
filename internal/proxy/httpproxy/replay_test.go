package httpproxy

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestHeldCallsStartInOrderAtTwiceTheirArrivalRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inv := &inventory.Inventory{Resources: []inventory.Resource{{Name: "orders-db"}}}
		steering := routing.NewSteering(inv, "north", routing.NewTable(inv, "north"), api.Snapshot{})
		proxy, startTime := &Proxy{holds: newHoldTable()}, time.Now()
		proxy.holds.isWatched["orders-db"] = true
		hold, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		proxy.holds.startHold(hold, "orders-db", steering)
		var calls sync.WaitGroup
		for _, test := range []struct {
			arrival, expectedStart time.Duration
			callerResource         string
		}{{0, 100, ""}, {40, 120, ""}, {120, 160, ""}, {120, 120, "orders-db"}, {190, 195, ""}, {210, 210, ""}} {
			calls.Go(func() {
				time.Sleep(test.arrival * time.Millisecond)
				c := &call{decision: routing.Decision{Resource: "orders-db"}, baggage: baggage{resource: test.callerResource}}
				for isAdmitted, arrivedAt := false, time.Now(); !isAdmitted; {
					isAdmitted = proxy.admitPinnedCall(c, steering, arrivedAt)
				}
				assert.Equal(t, test.expectedStart*time.Millisecond, time.Since(startTime), test)
			})
		}
		calls.Wait()
		assert.Empty(t, proxy.holds.holds)
	})
}
