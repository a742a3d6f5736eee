package httpproxy_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/baggage"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestSessionGetsSameSiteAtBothIngresses(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody)
	for _, weight := range []domain.Weight{0, 5, 20, 100} {
		f.setWeight(weight)
		for bucket := range routing.Bucket(routing.BucketCount) {
			for _, proxy := range []*siteProxy{f.north, f.ridge} {
				instance := f.sendRequest(newRequest(t, proxy.ingress, "GET /", nil, "X-Session-Id", findSessionKey(bucket))).instance
				require.Equal(t, map[bool]string{true: "ridge", false: "north"}[int(bucket) < int(weight)], instance)
			}
		}
		require.EqualValues(t, weight, f.waitForTraffic(routing.BucketCount).Target.RequestCount)
	}
}

func TestSessionKeyIsHeaderThenCookieThenClientAddress(t *testing.T) {
	f := newFixtureWithHandler(t, echoHeader("Baggage"), func(inv *inventory.Inventory) {
		inv.Ingress.SessionHeader, inv.Ingress.SessionCookie = "x-user", "sid"
	})
	headers := []string{"X-User", "alice", "Cookie", "other=1; sid=bob", "X-Forwarded-For", "192.0.2.1:4711, 192.0.2.2"}
	for index, key := range []string{"alice", "bob", "192.0.2.1", "127.0.0.1"} {
		require.Contains(t, f.callIngress("GET /", "", headers[2*index:]...).body, fmt.Sprintf("siteshift.bucket=%d,", routing.HashSessionKey(key)))
	}
}

func TestIngressDiscardsSiteshiftBaggageOfOutsideClient(t *testing.T) {
	f := newFixtureWithHandler(t, echoHeader("Baggage"))
	f.setWeight(5)
	received := f.callIngress("GET /", "", "X-Session-Id", findSessionKey(50),
		"Baggage", "siteshift.bucket=0, user=alice;role=x", "Baggage", "SiteShift%2Ebucket = 1,siteshift.batch=check%20out,garbage")
	require.Equal(t, "north", received.instance)
	require.Equal(t, "siteshift.bucket=50,siteshift.batch=check%20out,siteshift.service=orders,user=alice;role=x", received.body)
}

func TestOversizedBaggageStillCarriesBucketThroughOpenTelemetry(t *testing.T) {
	f := newFixtureWithHandler(t, echoHeader("Baggage"))
	var members []string
	for index := range 300 {
		members = append(members, fmt.Sprintf("key%d=%s", index, strings.Repeat("v", 200)))
	}
	parsed, err := baggage.Parse(f.callIngress("GET /", "", "X-Session-Id", findSessionKey(7), "Baggage", strings.Join(members, ",")).body)
	require.NoError(t, err)
	require.Equal(t, "7", parsed.Member("siteshift.bucket").Value())
	require.Equal(t, "check out", parsed.Member("siteshift.batch").Value())
}

func TestIngressSelectsLongestPrefixOfWholeSegments(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		inv.Services = append(inv.Services, inventory.Service{Name: "admin", Instances: map[domain.Site][]string{"north": {startInstance(t, "admin", echoBody)}}})
		inv.Ingress.Routes = map[string]string{"/shop": "orders", "/shop/admin/": "admin"}
	})
	for path, expected := range map[string]string{"/shop": "north", "/shop/administrator": "north", "/shop/admin": "admin", "/shop/admin/x": "admin"} {
		require.Equal(t, expected, f.callIngress("GET "+path, "").instance, path)
	}
	for _, path := range []string{"/shopping", "/shop/../private", "/shop%2Fcart"} {
		require.Equal(t, http.StatusNotFound, f.callIngress("GET "+path, "").status, path)
	}
}

func TestEgressWorksAsHTTPProxyAndKeepsCallsInsideBatchLocal(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody)
	f.setWeight(20)
	f.client.Transport.(*http.Transport).Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: f.north.egress.Addr().String()})
	callService := func(host, baggage string) result {
		request := newRequest(t, f.north.egress, "GET /", nil, "Baggage", baggage)
		request.Host, request.URL.Host = host, host
		return f.sendRequest(request)
	}
	require.Equal(t, "ridge", callService("Orders:8080", "siteshift.bucket=3,siteshift.batch=browse").instance)
	require.Equal(t, "north", callService("orders", "siteshift.bucket=3,siteshift.batch=check%20out").instance)
	require.Equal(t, "north", callService("orders", "").instance)
	require.EqualValues(t, 1, f.waitForTraffic(1).Target.RequestCount)
	require.Contains(t, callService("unknown", "").body, `service "unknown" is not in the inventory`)
}

func TestEgressCallsAreCountedByTheCallerInTheirBaggage(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		inv.Services = append(inv.Services, inventory.Service{Name: "admin", Instances: inv.Services[0].Instances})
	})
	f.callIngress("GET /", "", "Baggage", "siteshift.service=admin")
	for _, caller := range []string{"admin", "admin", "mistyped"} {
		request := newRequest(t, f.north.egress, "GET /", nil, "Baggage", "siteshift.service="+caller)
		request.Host = "Orders"
		f.sendRequest(request)
	}
	require.ElementsMatch(t, []api.EdgeCount{{From: "admin", To: "orders", CallCount: 2}, {To: "orders", CallCount: 1}}, f.north.table.Edges.TakeCounts())
	require.Empty(t, f.north.table.Edges.TakeCounts())
}

func TestCallerIsTheOnlyServiceOnItsHost(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		inv.Services = append(inv.Services, inventory.Service{Name: "admin"})
	})
	request := newRequest(t, f.north.egress, "GET /", nil)
	request.Host = "admin"
	f.sendRequest(request)
	require.Equal(t, []api.EdgeCount{{From: "orders", To: "admin", CallCount: 1}}, f.north.table.Edges.TakeCounts())
}

func TestPinnedOperationFlipsWithHandoff(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody)
	f.setWeight(100)
	require.Equal(t, "north", f.callIngress("POST /pinned", "").instance)
	require.Equal(t, "ridge", f.callIngress("GET /pinned", "").instance)
	// Ridge's proxy has not learned the new route, and must still not send the call back.
	f.north.table.ObserveRoute("orders-db", domain.Route{Epoch: 3, Site: "ridge"})
	require.Equal(t, "ridge", f.callIngress("POST /pinned", "").instance)
	require.EqualValues(t, 1, f.waitForTraffic(3).PinnedCount)
}

func TestPeerListenerRefusesCleartextAndServicesNeverSeeItsHeaders(t *testing.T) {
	f := newFixtureWithHandler(t, echoHeader("Siteshift-Service"))
	f.setWeight(100)
	_, err := f.client.Do(newRequest(t, f.ridge.peer, "GET /", nil, "Siteshift-Service", "orders")) //nolint:bodyclose // There is no response.
	require.Error(t, err)
	received := f.callIngress("GET /", "")
	require.Equal(t, "ridge", received.instance)
	require.Empty(t, received.body)
}

func TestCallsWithoutASessionAreSplitByWeightAndCrossTheLinkOnce(t *testing.T) {
	t.Parallel()
	// A second service on the instances' host makes the caller unknown.
	f := newFixtureWithHandler(t, echoHeader("Baggage"), func(inv *inventory.Inventory) {
		inv.Services = append(inv.Services, inventory.Service{Name: "web", Instances: inv.Services[0].Instances})
	})
	f.setWeight(20)
	shiftedCount := 0
	for range 500 {
		first := f.sendRequest(newRequest(t, f.north.egress, "GET /", nil))
		if first.instance == "ridge" {
			shiftedCount++
		}
		require.Contains(t, first.body, "siteshift.bucket=")
		require.Equal(t, "ridge", f.sendRequest(newRequest(t, f.ridge.egress, "GET /", nil)).instance)
	}
	require.InDelta(t, 100, shiftedCount, 55)
}
