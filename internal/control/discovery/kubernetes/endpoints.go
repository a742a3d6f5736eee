package kubernetes

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/utils/ptr"

	"siteshift.example/siteshift/api"
)

// addressTypes is in order of preference. A dual-stack Service lists each pod under two.
var addressTypes = []discoveryv1.AddressType{discoveryv1.AddressTypeIPv4, discoveryv1.AddressTypeIPv6, discoveryv1.AddressTypeFQDN}

// selectEndpoints returns the ready endpoints of one Service, or, if it has none, those that still serve while they terminate.
// port is a name, a number, or "" for the only TCP port.
func selectEndpoints(serviceSlices iter.Seq[*discoveryv1.EndpointSlice], port string) api.KubernetesEndpoints {
	addressesByRank, portNames := make([][]string, 2*len(addressTypes)), map[string]bool{}
	var hasSlice, hasPort, hasEndpoint bool
	for slice := range serviceSlices {
		hasSlice, hasEndpoint = true, hasEndpoint || len(slice.Endpoints) > 0
		for _, candidate := range listPorts(slice, port) {
			if candidate.Port == nil || ptr.Deref(candidate.Protocol, corev1.ProtocolTCP) != corev1.ProtocolTCP {
				continue
			}
			name, number := ptr.Deref(candidate.Name, ""), strconv.Itoa(int(*candidate.Port))
			if portNames[name] = true; port != "" && port != name && port != number {
				continue
			}
			hasPort = true
			for _, endpoint := range slice.Endpoints {
				if rank := rankEndpoint(endpoint, slice.AddressType); rank >= 0 {
					addressesByRank[rank] = append(addressesByRank[rank], net.JoinHostPort(endpoint.Addresses[0], number))
				}
			}
		}
	}
	names := cmp.Or(strings.Join(slices.Sorted(maps.Keys(portNames)), ", "), "none")
	switch {
	case !hasSlice:
		return api.KubernetesEndpoints{Problem: "the cluster has no EndpointSlice of this Service"}
	case port == "" && len(portNames) > 1:
		return api.KubernetesEndpoints{Problem: "the Service has several ports; select one of " + names}
	case !hasPort && port == "" && hasEndpoint:
		return api.KubernetesEndpoints{Problem: "the Service declares no TCP port; give the port's number at the pods"}
	case !hasPort && (len(portNames) > 0 || hasEndpoint):
		return api.KubernetesEndpoints{Problem: fmt.Sprintf("no TCP port has the name or the target port %s; named ports: %s", port, names)}
	}
	for rank, addresses := range addressesByRank {
		if slices.Sort(addresses); len(addresses) > 0 {
			return api.KubernetesEndpoints{Addresses: slices.Compact(addresses), IsTerminating: rank >= len(addressTypes)}
		}
	}
	return api.KubernetesEndpoints{}
}

// listPorts gives the pods of a headless Service that declares no port the one that the inventory has named by its number.
func listPorts(slice *discoveryv1.EndpointSlice, port string) []discoveryv1.EndpointPort {
	if number, err := strconv.ParseUint(port, 10, 16); err == nil && len(slice.Ports) == 0 && len(slice.Endpoints) > 0 {
		return []discoveryv1.EndpointPort{{Port: new(int32(number))}}
	}
	return slice.Ports
}

// rankEndpoint returns a lower number for a preferred endpoint, and -1 for one that must get no call.
func rankEndpoint(endpoint discoveryv1.Endpoint, addressType discoveryv1.AddressType) int {
	typeRank, isReady := slices.Index(addressTypes, addressType), ptr.Deref(endpoint.Conditions.Ready, true)
	// With publishNotReadyAddresses, Ready is always true, and only Serving follows the pod's readiness.
	isServing, isTerminating := ptr.Deref(endpoint.Conditions.Serving, isReady), ptr.Deref(endpoint.Conditions.Terminating, false)
	switch {
	case typeRank < 0 || len(endpoint.Addresses) == 0 || !isServing:
		return -1
	case isTerminating:
		return len(addressTypes) + typeRank
	case isReady:
		return typeRank
	}
	return -1
}
