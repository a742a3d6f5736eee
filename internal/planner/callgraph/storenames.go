package callgraph

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

// serverKey identifies the server of a store, whichever compatible client reports it.
type serverKey struct{ family, host, port string }

func (e endpoint) getServerKey(host string) serverKey {
	return serverKey{cmp.Or(systemFamilies[e.system], e.system), host, e.port}
}

// unifyStores gives one spelling to the host and the system of each server. A host that omits its search domain is
// replaced by the full name, if the traces have exactly one.
func unifyStores(used map[int32]endpoint, addresses *resolver, anomalies map[string]int64) {
	stores := maps.Clone(used)
	maps.DeleteFunc(stores, func(_ int32, value endpoint) bool { return value.kind == KindService })
	longerHosts := map[serverKey]map[string]bool{}
	for _, store := range stores {
		for length, character := range store.host {
			if character == '.' {
				addToSet(longerHosts, store.getServerKey(store.host[:length]), store.host)
			}
		}
	}
	findFullHost := func(store endpoint, host string) string {
		hosts := maps.Clone(longerHosts[store.getServerKey(host)])
		maps.DeleteFunc(hosts, func(other string, _ bool) bool { return longerHosts[store.getServerKey(other)] != nil })
		return getOnlyName(hosts)
	}
	systems, declaredHosts, scopes := map[serverKey]string{}, map[serverKey]string{}, map[serverKey]map[string]bool{}
	keys := map[int32]serverKey{}
	for index, store := range stores {
		scoped := findFullHost(store, store.host+"."+store.scope)
		key := store.getServerKey(cmp.Or(scoped, findFullHost(store, store.host), store.host))
		keys[index], systems[key] = key, min(cmp.Or(systems[key], store.system), store.system)
		if addresses.findResource(store) != "" {
			declaredHosts[key] = max(declaredHosts[key], store.host)
		} else if store.scope != "" && !isLoopbackHost(store.host) {
			addToSet(scopes, key, store.scope)
		}
	}
	for index, store := range stores {
		key := keys[index]
		if addresses.findResource(store) == "" {
			store.host, store.system = cmp.Or(declaredHosts[key], key.host), systems[key]
		}
		if len(scopes[key]) > 1 {
			anomalies["Kubernetes namespaces that call the host "+store.getAddress()+" (taken for one server)"] = int64(len(scopes[key]))
		}
		store.scope = ""
		used[index] = store
	}
}

func isLoopbackHost(host string) bool {
	return host == loopbackHost || strings.HasPrefix(host, "/") || net.ParseIP(host).IsLoopback()
}

// reportAmbiguousStores counts the stores that may be another number of servers than of nodes, unless the inventory names them.
func (b *Builder) reportAmbiguousStores(stores map[int32]endpoint, nodes map[int32]Node, inv *inventory.Inventory, anomalies map[string]int64) {
	isDeclared := map[string]bool{}
	for _, resource := range inv.Resources {
		for _, name := range append(slices.Clip(resource.GraphNodes), resource.Name) {
			isDeclared[name] = true
		}
	}
	nodesOfDatabase, callers := map[string]map[string]bool{}, map[string]map[string]bool{}
	for index, store := range stores {
		if store.kind == KindDatabase && store.namespace != "" {
			addToSet(nodesOfDatabase, store.namespace, nodes[index].Name)
		}
	}
	for pair := range b.edges {
		store, node := stores[pair[1]], nodes[pair[1]]
		if isDeclared[node.Name] {
			continue
		}
		if count := len(nodesOfDatabase[store.namespace]); count > 1 {
			anomalies["servers with a database "+store.namespace+" (taken for separate stores; list replicas and poolers in the graph_nodes of one resource)"] = int64(count)
		}
		if isLoopbackHost(store.host) {
			addToSet(callers, node.Instance, nodes[pair[0]].Name)
		}
	}
	for instance, names := range callers {
		if len(names) > 1 {
			anomalies["services that call "+instance+" on their own hosts (taken for one server)"] = int64(len(names))
		}
	}
}
