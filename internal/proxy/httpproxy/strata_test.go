package httpproxy

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestStrataSeparatePinnedCallsAndDropOldWindows(t *testing.T) {
	var counters strataCounters
	c := &call{service: &service{Service: inventory.Service{Name: "cart"}}, decision: routing.Decision{EntersBatch: true}, responseTime: time.Now()}
	counters.recordCall(c, http.MethodGet, true, true, 0)
	require.Equal(t, api.Stratum{WarmUp: api.CallSample{CallCount: 1, ErrorCount: 1}}, counters.buildStrata()[api.EntryStratum])
	c.responseTime = c.responseTime.Add(2 * api.WarmUpPeriod)
	for _, isError := range []bool{true, false, false} {
		for range minWindowCallCount {
			counters.recordCall(c, http.MethodGet, true, isError, time.Millisecond)
		}
		c.responseTime = c.responseTime.Add(minWindowAge)
	}
	c.decision.Resource = "orders"
	counters.recordCall(c, http.MethodPost, false, true, time.Millisecond)
	recent := api.Stratum{Target: api.CallSample{CallCount: 2 * minWindowCallCount, LatencyCounts: []uint64{2 * minWindowCallCount}}}
	expected := api.Strata{api.EntryStratum: recent, "reads from cart": recent, "pinned writes to cart": {Source: api.CallSample{CallCount: 1, ErrorCount: 1}}}
	require.Equal(t, expected, counters.buildStrata())
}

func TestInnerAndAsynchronousCallsHaveNoLatency(t *testing.T) {
	for _, entersBatch := range []bool{false, true} {
		var counters strataCounters
		c := &call{service: &service{Service: inventory.Service{Name: "mail", IsAsynchronous: entersBatch}}, decision: routing.Decision{EntersBatch: entersBatch}}
		counters.recordCall(c, http.MethodPost, false, false, time.Second)
		require.Equal(t, api.CallSample{CallCount: 1}, counters.buildStrata()["writes to mail"].Source)
	}
}
