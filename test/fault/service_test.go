package fault_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/fault/history"
)

const (
	serviceName = "site-echo"
	// pinnedPath follows the owner of database. Every other path follows the batch's weight.
	pinnedPath = "/pinned"
)

// startService starts one instance for each site, which answers every request with that site's name.
func startService(t *testing.T) inventory.Service {
	service := inventory.Service{Name: serviceName, Instances: map[domain.Site][]string{}}
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, string(site)) }))
		t.Cleanup(server.Close)
		service.Instances[site] = []string{server.Listener.Addr().String()}
	}
	return service
}

// addRoutes makes config request the weighted and the pinned path at each proxy.
func (e *experiment) addRoutes(config *history.Config) {
	config.SourceSite, config.ProxySites = lab.North, map[string]domain.Site{}
	for _, proxy := range e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleProxy }) {
		config.ProxySites[getHost(proxy)] = proxy.Site
		config.Routes = append(config.Routes,
			history.Route{Batch: batchName, URL: proxy.IngressURL + "/weighted"}, history.Route{Batch: batchName, URL: proxy.IngressURL + pinnedPath, IsPinned: true})
	}
}
