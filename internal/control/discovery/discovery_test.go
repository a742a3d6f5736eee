package discovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/discovery"
	"siteshift.example/siteshift/internal/control/discovery/dnstest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

func applyEntries(t *testing.T, catalog discovery.Catalog, entries ...discovery.Entry) discovery.Catalog {
	next, err := catalog.ApplyEntries(entries)
	require.NoError(t, err)
	return next
}

func TestInstancesFollowDNSAndOutliveItsFailure(t *testing.T) {
	server := dnstest.StartServer(t)
	server.SetRecords("orders.test", "127.0.0.2", "127.0.0.3")
	server.SetRecords("_http._tcp.orders.test", "pod.test:9000")
	server.SetRecords("pod.test", "127.0.0.4")
	service := inventory.Service{Name: "orders", Instances: map[domain.Site][]string{"north": {"127.0.0.2:80"}, "ridge": {"127.0.0.9:80"}}}
	service.DNS = map[domain.Site][]string{"north": {"orders.test:80", "_http._tcp.orders.test"}}
	resolver, catalog := discovery.NewResolver("north", server.Address), discovery.Catalog{}
	requireAddresses := func(changeCount int, expected ...string) {
		t.Helper()
		changes := resolver.FindChanges(t.Context(), []inventory.Service{service}, catalog)
		require.Len(t, changes, changeCount)
		catalog = applyEntries(t, catalog, changes...)
		require.Equal(t, expected, catalog.GetAddresses()["orders"])
	}
	requireAddresses(1, "127.0.0.2:80", "127.0.0.3:80", "127.0.0.4:9000")
	server.SetRecords("orders.test", "127.0.0.3", "127.0.0.2")
	requireAddresses(0, "127.0.0.2:80", "127.0.0.3:80", "127.0.0.4:9000")

	server.IsFailing.Store(true)
	requireAddresses(1, "127.0.0.2:80", "127.0.0.3:80", "127.0.0.4:9000")
	lookup, _ := catalog.FindLookup("orders")
	require.True(t, lookup.DNS["orders.test:80"].IsStale)

	server.IsFailing.Store(false)
	server.SetRecords("orders.test")
	server.SetRecords("_http._tcp.orders.test")
	requireAddresses(1, "127.0.0.2:80")
	requireAddresses(0, "127.0.0.2:80")
}

func TestTargetsOfAnSRVNameAreResolvedConcurrently(t *testing.T) {
	server := dnstest.StartServer(t)
	server.Delay.Store(int64(300 * time.Millisecond))
	var targets []string
	for index := range 20 {
		server.SetRecords(fmt.Sprintf("p%d.test", index), fmt.Sprint("127.0.1.", index))
		targets = append(targets, fmt.Sprintf("p%d.test:80", index))
	}
	server.SetRecords("_http._tcp.orders.test", targets...)
	service := inventory.Service{Name: "orders"}
	service.DNS = map[domain.Site][]string{"north": {"_http._tcp.orders.test"}}
	changes := discovery.NewResolver("north", server.Address).FindChanges(t.Context(), []inventory.Service{service}, discovery.Catalog{})
	require.Len(t, applyEntries(t, discovery.Catalog{}, changes...).GetAddresses()["orders"], len(targets))
}

func TestUnansweredNamesStarveNoOther(t *testing.T) {
	server := dnstest.StartServer(t)
	server.SetRecords("orders.test", "127.0.0.2")
	newService := func(name string, dnsNames ...string) inventory.Service {
		return inventory.Service{Name: name, ServiceRouting: inventory.ServiceRouting{DNS: map[domain.Site][]string{"north": dnsNames}}}
	}
	var services []inventory.Service
	for index := range 70 {
		name := fmt.Sprintf("s%d.test", index)
		server.IgnoreName(name)
		services = append(services, newService(name, name+".:80"))
	}
	services = append(services, newService("orders", "s0.test.:80", "orders.test.:80"))
	changes := discovery.NewResolver("north", server.Address).FindChanges(t.Context(), services, discovery.Catalog{})
	require.Equal(t, []string{"127.0.0.2:80"}, applyEntries(t, discovery.Catalog{}, changes...).GetAddresses()["orders"])
}

func TestTerminatingPodsGetCallsOnlyWhileNoServiceHasAReadyOne(t *testing.T) {
	const terminating = `"main/default/blue": {"addresses": ["blue:80"], "is_terminating": true}`
	for other, expected := range map[string][]string{
		`{"addresses": ["green:80"]}`:                         {"green:80"},
		`{"addresses": ["green:80"], "is_terminating": true}`: {"blue:80", "green:80"},
		`{"addresses": ["green:80"], "problem": "outdated"}`:  {"blue:80", "green:80"},
		`{}`: {"blue:80"},
	} {
		entry := discovery.Entry{Key: "/instances/kubernetes/web", Value: `{"format_version": 1, "kubernetes": {` + terminating + `, "main/default/green": ` + other + `}}`}
		require.Equal(t, expected, applyEntries(t, discovery.Catalog{}, discovery.EncodeLookup("web", discovery.Lookup{}), entry).GetAddresses()["web"], other)
	}
}

func TestDeltaHoldsOnlyTheServiceWhoseRegistrationChanged(t *testing.T) {
	registration := discovery.EncodeRegistration(api.Registration{Service: "orders", Address: "[::1]:80", TTLSeconds: 5})
	registered := applyEntries(t, discovery.Catalog{}, registration)
	require.Empty(t, registered.GetAddresses(), "a list without the inventory's instances must not reach the proxies")
	registered = applyEntries(t, registered, discovery.EncodeLookup("orders", discovery.Lookup{}),
		discovery.EncodeLookup("cart", discovery.Lookup{Inventory: []string{"cart:80"}}))
	expired := applyEntries(t, registered, discovery.Entry{Key: registration.Key})

	before, after := api.Snapshot{Instances: registered.GetAddresses()}, api.Snapshot{Instances: expired.GetAddresses()}
	require.Equal(t, []string{"[::1]:80"}, before.Instances["orders"])
	delta := snapshot.Diff(before, after)
	require.Equal(t, map[string][]string{"orders": nil}, delta.Instances)
	require.Equal(t, after, snapshot.Merge(before, delta))
}

func TestEntryOfNewerFormatIsAnError(t *testing.T) {
	_, err := discovery.Catalog{}.ApplyEntries([]discovery.Entry{{Key: discovery.EncodeLookup("orders", discovery.Lookup{}).Key, Value: `{"format_version":2}`}})
	require.ErrorContains(t, err, "has format_version 2")
}
