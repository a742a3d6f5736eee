package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/test/labtest"
)

func TestTenBatchesAdvanceAtOnceAndOnlyTheFailingOneRollsBack(t *testing.T) {
	t.Parallel()
	const batchCount, failingName = 10, "service-7"
	startServer := func(handler http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server
	}
	healthy := startServer(func(http.ResponseWriter, *http.Request) {})
	failing := startServer(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusInternalServerError) })
	// No batch passes this hook before all ten have reached it.
	var arrivalCount atomic.Int32
	hook := startServer(func(_ http.ResponseWriter, request *http.Request) {
		for arrivalCount.Add(1); arrivalCount.Load() < batchCount && clock.Sleep(request.Context(), 10*time.Millisecond) == nil; {
			continue
		}
	})
	var plan domain.Plan
	var egressAddress string
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		for index := range batchCount {
			name, target := fmt.Sprint("service-", index), healthy
			if name == failingName {
				target = failing
			}
			instances := map[domain.Site][]string{lab.North: {healthy.Listener.Addr().String()}, lab.Ridge: {target.Listener.Addr().String()}}
			inv.Services = append(inv.Services, inventory.Service{Name: name, Instances: instances})
			plan.Batches = append(plan.Batches, domain.Batch{Name: name, Members: []string{name}})
		}
		// The errors decide the verdicts, and the host's speed does not.
		inv.Analysis = inventory.Analysis{Stages: []domain.Weight{50, 100}, Soak: 5 * time.Second, MinRequestCount: 20, LatencyMargin: time.Minute, MaxLinkDelay: time.Minute}
		inv.Hooks = []inventory.Hook{{Name: "barrier", Stage: inv.ListHookStages()[0], Run: inventory.Action{URL: hook.URL}}}
		egressAddress = inv.Proxies[0].EgressAddress
	}})
	encoded, err := json.Marshal(plan)
	require.NoError(t, err)
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, encoded, 0o600))
	l.MustRunCommand(t, "apply", planPath)

	transport := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: egressAddress}), MaxIdleConnsPerHost: batchCount}
	ctx, stopCalls := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer transport.CloseIdleConnections()
	defer callers.Wait()
	defer stopCalls()
	for _, batch := range plan.Batches {
		callers.Go(func() {
			for clock.Sleep(ctx, 30*time.Millisecond) == nil {
				request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+batch.Name+"/", nil) // The URL is valid.
				if response, err := transport.RoundTrip(request); err == nil {
					_ = response.Body.Close()
				}
			}
		})
	}

	result := l.RunCommand(t, "migrate", "--parallel", "10").RequireExitCode(t, exitAborted)
	var status api.Status
	l.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
	require.Len(t, status.Batches, batchCount)
	for _, batch := range status.Batches {
		expected := []any{api.BatchMoved, false}
		if batch.Name == failingName {
			expected = []any{api.BatchPending, true}
		}
		require.Equal(t, expected, []any{batch.State, batch.RollbackCause != ""}, "%s: %s", batch.Name, result.Stderr)
	}
}
