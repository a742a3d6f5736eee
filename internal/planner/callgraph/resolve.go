package callgraph

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

const loopbackHost = "localhost"

// resolver maps the addresses in spans to the services and resources of an inventory.
type resolver struct {
	resources map[string]inventory.Resource
	// The sets hold the names at each address, and the resources at whose addresses a database name was seen.
	resourcesAt, servicesAt, resourcesOfNamespace map[string]map[string]bool
}

func newResolver(inv *inventory.Inventory) *resolver {
	r := &resolver{map[string]inventory.Resource{}, map[string]map[string]bool{}, map[string]map[string]bool{}, map[string]map[string]bool{}}
	addAddress := func(names map[string]map[string]bool, address, name string) {
		if host, port, err := net.SplitHostPort(address); err == nil {
			addToSet(names, normalizeAddress(host, port), name)
		}
	}
	for _, resource := range inv.Resources {
		r.resources[resource.Name] = resource
		for _, replica := range resource.Replicas {
			addAddress(r.resourcesAt, replica.Address, resource.Name)
		}
	}
	for _, proxy := range inv.Proxies {
		proxyHost, _, _ := net.SplitHostPort(proxy.Peer.Address)
		for _, resource := range inv.Resources {
			name, address := resource.Name, proxy.GetResourceAddress(resource)
			addAddress(r.resourcesAt, address, name)
			if host, port, err := net.SplitHostPort(address); err == nil && isWildcardHost(host) {
				addToSet(r.resourcesAt, normalizeAddress(proxyHost, port), name)
			}
		}
	}
	for _, service := range inv.Services {
		for _, addresses := range service.Instances {
			for _, address := range addresses {
				addAddress(r.servicesAt, address, service.Name)
			}
		}
	}
	return r
}

// addDatabases records the resources at whose addresses each database name was seen.
func (r *resolver) addDatabases(used map[int32]endpoint) {
	for _, store := range used {
		if store.kind == KindDatabase && store.host != "" && store.namespace != "" {
			addToSet(r.resourcesOfNamespace, store.namespace, r.findResource(store))
		}
	}
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// normalizeAddress gives one spelling to the addresses at which a client reaches its own host.
func normalizeAddress(host, port string) string {
	if isWildcardHost(host) || host == "127.0.0.1" || host == "::1" {
		host = loopbackHost
	}
	return net.JoinHostPort(strings.ToLower(host), port)
}

// getOnlyName returns "" unless names has exactly one element.
func getOnlyName(names map[string]bool) string {
	for name := range names {
		if len(names) == 1 {
			return name
		}
	}
	return ""
}

func (r *resolver) findService(callee endpoint) string {
	if callee.host == "" {
		return ""
	}
	return getOnlyName(r.servicesAt[normalizeAddress(callee.host, cmp.Or(callee.port, "80"))])
}

func (r *resolver) findResource(store endpoint) string {
	switch {
	case store.kind == KindQueue || store.kind == KindService && store.host == "":
		return ""
	case store.host == "":
		return getOnlyName(r.resourcesOfNamespace[store.namespace])
	}
	return getOnlyName(r.resourcesAt[normalizeAddress(store.host, cmp.Or(store.port, knownStores[store.system].port))])
}

// findStoreNode returns the node of a store at a resource's address: the entry of graph_nodes that names
// it, the only entry if the span names no database, or else the resource's name.
func (r *resolver) findStoreNode(store endpoint) (node Node, found bool) {
	resource, found := r.resources[r.findResource(store)]
	node = Node{Name: resource.Name, Kind: GetResourceKind(resource)}
	if len(resource.GraphNodes) == 1 && countDigits(store.namespace) == len(store.namespace) {
		node.Name = resource.GraphNodes[0]
	}
	for _, name := range []string{store.getShortName(), store.getQualifiedName()} {
		if slices.Contains(resource.GraphNodes, name) {
			node.Name = name
		}
	}
	return node, found
}

// GetResourceKind returns the kind of the nodes of resource.
func GetResourceKind(resource inventory.Resource) NodeKind {
	if resource.Kind.GetDescriptor().CanBeCache {
		return KindCache
	}
	return KindDatabase
}
