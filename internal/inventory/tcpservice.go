package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Protocol is what the clients of a service speak.
type Protocol string

// The protocols.
const (
	// ProtocolHTTP is steered call by call. It is the default.
	ProtocolHTTP Protocol = "http"
	// ProtocolTCP is steered connection by connection, and never parsed.
	ProtocolTCP Protocol = "tcp"
	// ProtocolTLSPassthrough is ProtocolTCP for clients that start with TLS, so that SNI can select the service.
	ProtocolTLSPassthrough Protocol = "tls_passthrough"
)

// IsHTTP reports whether proxies parse the service's traffic.
func (s Service) IsHTTP() bool { return s.Protocol == "" || s.Protocol == ProtocolHTTP }

// GetServiceAddress returns the address of the proxy's listener for service alone, or "" if it has none.
func (p Proxy) GetServiceAddress(service Service) string {
	return cmp.Or(p.ServiceAddresses[service.Name], service.ProxyAddress)
}

// checkTCPServices precedes checkProxies, which looks for the shared addresses that it claims.
func (v *validator) checkTCPServices() {
	for index, service := range v.inv.Services {
		field := fmt.Sprintf("services[%d]", index)
		isKnown := service.IsHTTP() || service.Protocol == ProtocolTCP || service.Protocol == ProtocolTLSPassthrough
		v.checkValue(field+".protocol", string(service.Protocol), isKnown, "http, tcp or tls_passthrough")
		if address := service.ProxyAddress; address != "" && v.checkValue(field+".proxy_address", address, !service.IsHTTP(), "none for protocol http") {
			v.checkProxyAddress(field+".proxy_address", address)
		}
		v.checkExternal(field, service)
		switch {
		case service.IsHTTP():
		case len(service.SafeOperations) > 0:
			v.addProblem(field+".safe_operations", "applies only to protocol http")
		case len(service.CriticalOperations) > 0:
			v.addProblem(field+".critical_operations", "applies only to protocol http")
		case service.Protocol == ProtocolTLSPassthrough && service.HealthPath != "" && service.TLS == nil:
			v.addProblem(field+".health_path", "needs tls, with which the proxies make the health check")
		case slices.Contains(slices.Collect(maps.Values(v.inv.Ingress.Routes)), service.Name):
			v.addProblem("ingress.routes", "names %q, whose protocol is %s, expected http", service.Name, service.Protocol)
		}
	}
}

func (v *validator) checkTCPListeners(field string, proxy Proxy) {
	if proxy.PassthroughAddress != "" {
		v.checkListenAddress(field+".passthrough_address", proxy.PassthroughAddress, proxy.Name, proxy.Site)
	}
	for _, name := range slices.Sorted(maps.Keys(proxy.ServiceAddresses)) {
		if service, _ := v.inv.FindService(name); service.IsHTTP() {
			v.addProblem(field+".service_addresses", "names %q, which is not a service with protocol tcp or tls_passthrough", name)
		}
		v.checkListenAddress(field+".service_addresses."+name, proxy.ServiceAddresses[name], proxy.Name, proxy.Site)
	}
}
