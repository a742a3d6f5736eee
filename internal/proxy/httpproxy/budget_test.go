package httpproxy

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestRetryBudgetLimitsBurstThatWaitedForDeadInstance(t *testing.T) {
	const callCount = 600
	var retriedCount, refusedCount atomic.Int32
	release := make(chan struct{})
	survivor := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		retriedCount.Add(1)
		<-release
	}))
	defer survivor.Close()
	inv := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge", Services: []inventory.Service{
		{Name: "orders", Instances: map[domain.Site][]string{"north": {"dead", survivor.Listener.Addr().String()}}},
	}}
	proxy := New(inv, inventory.Proxy{Node: inventory.Node{Site: "north"}}, routing.NewTable(inv, "north"), nil)
	defer proxy.Close()

	// Every call dials the dead instance first, and all the dials fail together.
	instances := *proxy.findService("orders").instances.Load()
	instances[1].outlierExpiry.Store(getUptime() + int64(time.Hour))
	// A probe would eject the dead instance before the last call has dialed it.
	instances[0].lastProbeTime.Store(getUptime() + int64(time.Hour))
	var dialing, calls sync.WaitGroup
	dialing.Add(callCount)
	instances[0].http1.dial = func(context.Context) (net.Conn, error) {
		dialing.Done()
		dialing.Wait()
		instances[0].isEjected.Store(true)
		return nil, errNotSent
	}
	defer calls.Wait()
	defer close(release)
	for range callCount {
		calls.Go(func() {
			response := httptest.NewRecorder()
			proxy.ServeEgress(response, httptest.NewRequest(http.MethodGet, "http://orders/", nil))
			if response.Code == http.StatusServiceUnavailable {
				refusedCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return retriedCount.Load()+refusedCount.Load() == callCount }, 20*time.Second, 5*time.Millisecond)
	require.GreaterOrEqual(t, retriedCount.Load(), int32(minRetryCount))
	require.LessOrEqual(t, retriedCount.Load(), int32(minRetryCount+callCount/callsPerRetry))
}
