package monitoring

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
)

const slowServiceName = "slow-service"

// startSlowService answers at most 25 calls a second, in order.
func startSlowService(t *testing.T) inventory.Service {
	worker := make(chan struct{}, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		select {
		case worker <- struct{}{}:
			time.Sleep(40 * time.Millisecond)
			<-worker
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	addresses := []string{server.Listener.Addr().String()}
	return inventory.Service{Name: slowServiceName, Instances: map[domain.Site][]string{lab.North: addresses, lab.Ridge: addresses}}
}

// overloadSlowService sends eight times its capacity. Each round calls a new operation, in case a paused host has made the
// previous one look like a long poll.
func (c cluster) overloadSlowService(t *testing.T) (stop func()) {
	const roundDuration = 15 * time.Second
	ctx, cancel := context.WithCancel(t.Context())
	transport := &http.Transport{}
	var running sync.WaitGroup
	running.Go(func() {
		for roundIndex := 1; ctx.Err() == nil; roundIndex++ {
			round, endRound := context.WithTimeout(ctx, roundDuration)
			url := fmt.Sprintf("http://%s/%s", c.inv.Proxies[0].EgressAddress, strings.Repeat("a", roundIndex))
			for ticks := time.Tick(5 * time.Millisecond); round.Err() == nil; <-ticks {
				running.Go(func() {
					request, _ := http.NewRequestWithContext(round, http.MethodGet, url, nil) // The URL is valid.
					request.Host = slowServiceName
					if response, err := transport.RoundTrip(request); err == nil {
						_ = response.Body.Close()
					}
				})
			}
			endRound()
		}
	})
	stop = func() {
		cancel()
		running.Wait()
		transport.CloseIdleConnections()
	}
	t.Cleanup(stop)
	return stop
}
