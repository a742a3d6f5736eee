package callgraph

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
)

// internalHostPattern matches a host that no public DNS resolves.
var internalHostPattern = regexp.MustCompile(`^[^.]*$|\.(svc|local|internal|consul|mesh)$|\.svc\.`)

// serviceNames maps the spellings of services to the names of their nodes.
type serviceNames struct {
	isDeclared, isNode map[string]bool
	// nodes is keyed by "name" and "name.namespace", in lower case.
	nodes     map[string]map[string]bool
	anomalies map[string]int64
}

// nameServices returns the name of each service in used, which is "" for an unknown host.
func (b *Builder) nameServices(used map[int32]endpoint, inv *inventory.Inventory, addresses *resolver, anomalies map[string]int64) map[int32]string {
	services := serviceNames{map[string]bool{}, map[string]bool{}, map[string]map[string]bool{}, anomalies}
	var traced, sidecars, peers, hosts []int32
	for _, index := range slices.Sorted(maps.Keys(used)) {
		switch value := used[index]; {
		case value.kind != KindService:
		case value.name == "":
			hosts = append(hosts, index)
		case value.isPeer:
			peers = append(peers, index)
		case value.isSidecar || b.applications[index] != nil:
			sidecars = append(sidecars, index)
		default:
			traced = append(traced, index)
		}
	}
	for _, service := range inv.Services {
		services.isDeclared[service.Name] = true
		services.addNode(service.Name, endpoint{name: service.Name})
	}
	names := services.nameTracedServices(used, traced)
	services.nameSidecars(used, sidecars, b.applications, names)
	for _, index := range peers {
		names[index] = services.findPeer(used[index])
	}
	for _, index := range peers {
		services.addNode(names[index], endpoint{name: names[index]})
	}
	callCounts := map[int32]int64{}
	for pair, edge := range b.edges {
		callCounts[pair[1]] += edge.CallCount
	}
	for _, index := range hosts {
		host := used[index]
		names[index] = cmp.Or(addresses.findService(host), services.findHost(host.host, host.scope))
		if label, _, _ := strings.Cut(host.host, "."); names[index] == "" && services.findNode(label) != "" {
			names[index] = services.findNode(label)
			anomalies["calls to the untraced host "+host.host+" (taken for the service "+names[index]+" by its first label)"] += callCounts[index]
		}
	}
	return names
}

// nameTracedServices names a service "name.namespace" if the inventory does, or if its name occurs in several namespaces.
// Kubernetes namespaces can also be the environments of one service, so they split no service of the inventory.
func (n serviceNames) nameTracedServices(used map[int32]endpoint, indexes []int32) map[int32]string {
	namespaces, scopes, lacksNamespace := map[string]map[string]bool{}, map[string]map[string]bool{}, map[string]bool{}
	for _, index := range indexes {
		value := used[index]
		lacksNamespace[value.name] = lacksNamespace[value.name] || value.namespace == ""
		if value.namespace != "" {
			addToSet(namespaces, value.name, value.namespace)
		}
		if value.scope != "" {
			addToSet(scopes, value.name, value.scope)
		}
	}
	names := map[int32]string{}
	for _, index := range indexes {
		value := used[index]
		qualifier := cmp.Or(value.namespace, value.scope)
		if len(namespaces[value.name]) < 2 && len(scopes[value.name]) > 1 {
			qualifier = cmp.Or(value.scope, value.namespace)
		}
		qualified := strings.TrimSuffix(value.name+"."+qualifier, ".")
		names[index] = value.name
		if n.isDeclared[qualified] || len(namespaces[value.name]) > 1 || len(scopes[value.name]) > 1 && lacksNamespace[value.name] && !n.isDeclared[value.name] {
			names[index] = qualified
		}
		n.addNode(names[index], value)
		switch count := int64(max(len(namespaces[value.name]), len(scopes[value.name]))); {
		case n.isDeclared[qualified] && qualifier != "":
		case count < 2 && value.namespace != "" && lacksNamespace[value.name]:
			n.anomalies[fmt.Sprintf("service %s both in the namespace %s and in none (taken for one service)", value.name, value.namespace)] = 1
		case count < 2:
		case names[index] == qualified:
			n.anomalies[fmt.Sprintf("namespaces with a service %s (taken for separate services, named %[1]s.NAMESPACE)", value.name)] = count
		default:
			n.anomalies[fmt.Sprintf("Kubernetes namespaces with a service %s (taken for one service; to separate them, name each %[1]s.NAMESPACE in the inventory)", value.name)] = count
		}
	}
	return names
}

func (n serviceNames) addNode(node string, value endpoint) {
	n.isNode[node] = true
	for _, spelling := range []string{node, value.name, value.name + "." + value.namespace, value.name + "." + value.scope} {
		addToSet(n.nodes, strings.ToLower(spelling), node)
	}
}

// nameSidecars adds the sidecars to names. One that no trace shows beside its application keeps its own name, without
// the namespace that Istio appends if that leaves the name of a known service that has no other sidecar.
func (n serviceNames) nameSidecars(used map[int32]endpoint, indexes []int32, applications map[int32]map[int32]bool, names map[int32]string) {
	sidecarsOfLabel, hasSidecar := map[string]map[string]bool{}, map[string]bool{}
	for _, index := range indexes {
		label, _, _ := strings.Cut(used[index].name, ".")
		addToSet(sidecarsOfLabel, label, used[index].name)
	}
	for _, seen := range applications {
		for application := range seen {
			hasSidecar[names[application]] = true
		}
	}
	for _, index := range indexes {
		sidecar, seen := used[index], map[string]bool{}
		for application := range applications[index] {
			seen[names[application]] = true
		}
		name, _, _ := strings.Cut(sidecar.name, ".")
		if !n.isNode[name] || hasSidecar[name] || len(sidecarsOfLabel[name]) > 1 {
			name = sidecar.name
		}
		names[index] = cmp.Or(getOnlyName(seen), n.findNode(sidecar.name+"."+sidecar.scope), n.findNode(sidecar.name), name)
	}
	for _, index := range indexes {
		n.addNode(names[index], used[index])
		if label, _, _ := strings.Cut(used[index].name, "."); !n.isNode[label] {
			addToSet(n.nodes, strings.ToLower(label), names[index])
		}
	}
}

// findNode returns "" unless exactly one node has spelling.
func (n serviceNames) findNode(spelling string) string {
	return getOnlyName(n.nodes[strings.ToLower(spelling)])
}

func (n serviceNames) findPeer(peer endpoint) string {
	if qualifier := cmp.Or(peer.namespace, peer.scope); qualifier != "" && n.findNode(peer.name+"."+qualifier) != "" {
		return n.findNode(peer.name + "." + qualifier)
	}
	if n.isNode[peer.name] {
		return peer.name
	}
	host, _, _ := strings.Cut(peer.name, ":")
	return cmp.Or(n.findHost(host, ""), peer.name)
}

// findHost resolves host as the DNS of Kubernetes does for a caller in the namespace scope.
func (n serviceNames) findHost(host, scope string) string {
	label, rest, _ := strings.Cut(host, ".")
	namespace, _, _ := strings.Cut(cmp.Or(rest, scope), ".")
	name := cmp.Or(n.findNode(host+"."+scope), n.findNode(host), n.findNode(label+"."+namespace))
	if name == "" && internalHostPattern.MatchString(host) {
		return n.findNode(label)
	}
	return name
}
