package httpproxy_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/test/loopback"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

// fixture is one proxy at each site in front of the service "orders", which forms batch "check out".
type fixture struct {
	t            testing.TB
	north, ridge *siteProxy
	// proxies alternates between the sites, and starts with north and ridge.
	proxies        []*siteProxy
	client         *http.Client
	routingVersion uint64
	// pinning takes effect with the next setWeight.
	pinning api.PinningPolicy
}

type siteProxy struct {
	*httpproxy.Proxy
	table                 *routing.Table
	ingress, egress, peer net.Listener
}

func openListener(t testing.TB) net.Listener {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newFixture starts the proxies with the given instance addresses, at weight 0.
func newFixture(t testing.TB, northInstances, ridgeInstances []string, options ...func(*inventory.Inventory)) *fixture {
	return newFixtureWithProxies(t, 2, northInstances, ridgeInstances, options...)
}

func newFixtureWithProxies(t testing.TB, proxyCount int, northInstances, ridgeInstances []string, options ...func(*inventory.Inventory)) *fixture {
	f := &fixture{t: t, client: &http.Client{Timeout: testTimeout, Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 256}}}
	inv := &inventory.Inventory{
		SourceSite: "north", TargetSite: "ridge",
		Services:  []inventory.Service{{Name: "orders", Instances: map[domain.Site][]string{"north": northInstances, "ridge": ridgeInstances}}},
		Resources: []inventory.Resource{{Name: "orders-db"}},
		Ingress:   inventory.Ingress{Routes: map[string]string{"/": "orders"}},
	}
	for index := range proxyCount {
		proxy, site := &siteProxy{}, []domain.Site{"north", "ridge"}[index%2]
		f.proxies = append(f.proxies, proxy)
		proxy.ingress, proxy.egress, proxy.peer = openListener(t), openListener(t), openListener(t)
		inv.Proxies = append(inv.Proxies, inventory.Proxy{
			Node: inventory.Node{Name: strings.TrimSuffix(fmt.Sprint(site, "-", index/2), "-0"), Site: site},
			Peer: inventory.Endpoint{Address: proxy.peer.Addr().String()},
		})
	}
	f.north, f.ridge = f.proxies[0], f.proxies[1]
	for _, option := range options {
		option(inv)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(f.client.CloseIdleConnections)
	for index, proxy := range f.proxies {
		proxy.table = routing.NewTable(inv, inv.Proxies[index].Site)
		proxy.Proxy = httpproxy.New(inv, inv.Proxies[index], proxy.table, identitytest.NewNode(identity.RoleProxy, inv.Proxies[index].Name, inv.Proxies[index].Site))
		t.Cleanup(proxy.Close)
		running.Go(func() { proxy.MonitorPeers(t.Context()) })
		for listener, handler := range map[net.Listener]http.HandlerFunc{
			proxy.AcceptIngress(proxy.ingress): proxy.ServeIngress, proxy.AcceptEgress(proxy.egress): proxy.ServeEgress,
			proxy.AcceptPeers(proxy.peer): proxy.ServePeer,
		} {
			running.Go(func() { assert.NoError(t, httpproxy.Serve(t.Context(), listener, handler)) })
		}
	}
	f.setWeight(0)
	return f
}

// newFixtureWithHandler starts one instance of handler at each site.
func newFixtureWithHandler(t testing.TB, handler http.HandlerFunc, options ...func(*inventory.Inventory)) *fixture {
	return newFixture(t, []string{startInstance(t, "north", handler)}, []string{startInstance(t, "ridge", handler)}, options...)
}

func (f *fixture) setWeight(weight domain.Weight) {
	f.routingVersion++
	for _, proxy := range f.proxies {
		proxy.Update(api.Snapshot{
			RoutingVersion: f.routingVersion,
			Plan: &domain.Plan{
				Batches:  []domain.Batch{{Name: "check out", Members: []string{"orders", "orders-db"}}},
				Affinity: []domain.AffinityRule{{Service: "orders", Operation: "POST /pinned", Store: "orders-db"}},
			},
			Weights: map[string]domain.Weight{"check out": weight},
			Pinning: new(f.pinning),
		})
	}
}

// runAtBothSites runs test with north's calls served locally, and then through ridge's proxy.
func (f *fixture) runAtBothSites(t *testing.T, test func(t *testing.T)) {
	f.setWeight(0)
	t.Run("local", test)
	f.setWeight(100)
	t.Run("across sites", test)
}

// waitForTraffic waits until north's proxy has counted requestCount calls, which it does after the
// response, and returns the counts.
func (f *fixture) waitForTraffic(requestCount uint64) (traffic api.BatchTraffic) {
	require.Eventually(f.t, func() bool {
		traffic = f.north.BuildReport().Traffic["check out"]
		return traffic.Source.RequestCount+traffic.Target.RequestCount == requestCount
	}, testTimeout, pollInterval)
	return traffic
}

// startInstance serves handler, and names the instance in the response header Instance.
func startInstance(t testing.TB, name string, handler http.HandlerFunc, options ...func(*httptest.Server)) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Instance", name)
		handler(writer, request)
	}))
	server.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	for _, option := range options {
		option(server)
	}
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// getRefusingAddress returns an address on which nothing listens. Its host keeps other tests'
// listeners, which are on 127.0.0.1, from taking it.
func getRefusingAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.77.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, _ = writer.Write(body)
}

func echoHeader(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, strings.Join(request.Header.Values(name), ","))
	}
}

type result struct {
	status   int
	instance string
	body     string
	header   http.Header
}

// newRequest builds a request to the service "orders". operation is a method and a target, and
// headers alternates names and values.
func newRequest(t testing.TB, listener net.Listener, operation string, body io.Reader, headers ...string) *http.Request {
	method, target, _ := strings.Cut(operation, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+target, body)
	require.NoError(t, err)
	request.Host = "orders"
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return request
}

func (f *fixture) sendRequest(request *http.Request) result {
	response, err := f.client.Do(request)
	if !assert.NoError(f.t, err) {
		return result{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(f.t, err)
	return result{status: response.StatusCode, instance: response.Header.Get("Instance"), body: string(body), header: response.Header}
}

// callIngress sends a request to north's ingress.
func (f *fixture) callIngress(operation, body string, headers ...string) result {
	return f.sendRequest(newRequest(f.t, f.north.ingress, operation, strings.NewReader(body), headers...))
}

func findSessionKey(bucket routing.Bucket) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint("session-", index); routing.HashSessionKey(key) == bucket {
			return key
		}
	}
}
