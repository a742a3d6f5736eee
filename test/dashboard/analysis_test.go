package dashboard

import (
	"context"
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

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
)

func TestTwoAnalyzedAdvancesRunAtOnceAndEachShowsItsOwnVerdict(t *testing.T) {
	startServer := func(handler http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server
	}
	healthy := startServer(func(http.ResponseWriter, *http.Request) {})
	targets := map[string]*httptest.Server{
		"passing": healthy, "failing": startServer(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusInternalServerError) }),
	}
	var isReleased atomic.Bool
	barrier := startServer(func(_ http.ResponseWriter, request *http.Request) {
		for !isReleased.Load() && clock.Sleep(request.Context(), 10*time.Millisecond) == nil {
			continue
		}
	})
	var egressAddress string
	c := startCluster(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		for name, target := range targets {
			instances := map[domain.Site][]string{lab.North: {healthy.Listener.Addr().String()}, lab.Ridge: {target.Listener.Addr().String()}}
			inv.Services = append(inv.Services, inventory.Service{Name: name, Instances: instances})
		}
		// The errors decide the verdicts, and the host's speed does not.
		inv.Analysis = inventory.Analysis{Stages: []domain.Weight{50, 100}, Soak: 5 * time.Second, MinRequestCount: 20, LatencyMargin: time.Minute, MaxLinkDelay: time.Minute}
		inv.Hooks = []inventory.Hook{{Name: "barrier", Stage: inv.ListHookStages()[0], Run: inventory.Action{URL: barrier.URL}, Timeout: 10 * time.Minute}}
		egressAddress = inv.Proxies[0].EgressAddress
	}})
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, []byte(`{"batches": [{"name": "failing", "members": ["failing"]}, {"name": "passing", "members": ["passing"]}]}`), 0o600))
	c.MustRunCommand(t, "apply", planPath)

	transport := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: egressAddress})}
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer transport.CloseIdleConnections()
	defer callers.Wait()
	defer cancel()
	for name := range targets {
		callers.Go(func() {
			for clock.Sleep(ctx, 30*time.Millisecond) == nil {
				request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+name+"/", nil) // The URL is valid.
				if response, err := transport.RoundTrip(request); err == nil {
					_ = response.Body.Close()
				}
			}
		})
	}

	p := openPage(t, c.startGateway(ctx, c.GetClientConfigPath()))
	startAdvance := func(batch string) {
		p.openDialog("advance", batch, 50, "CHG-1")
		p.clickElement("dialog button[name=confirm]")
		p.waitForText("dialog .progress", "^running ")
		p.waitForText("dialog", "barrier")
	}
	startAdvance("failing")
	p.clickElement("dialog button[name=close]")
	startAdvance("passing")
	isReleased.Store(true)

	p.waitForText("dialog .result", ".")
	require.Regexp(t, "^done batch passing is at weight 50", p.readText("dialog .result"))
	p.clickElement("dialog button[name=close]")
	p.waitForText(selectRow("passing"), "requested 50% .* pass at 50%")
	p.waitForText(selectRow("failing"), "requested 0% .* fail at 50%")
}
