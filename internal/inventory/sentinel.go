package inventory

import (
	"strings"
	"unicode"
)

// GetSentinelTLS returns the client_tls of the first resource with a sentinel_name, which the Sentinel listeners use too.
func (inv *Inventory) GetSentinelTLS() *ClientTLS {
	for _, resource := range inv.Resources {
		if resource.SentinelName != "" {
			return resource.ClientTLS
		}
	}
	return nil
}

func (v *validator) checkSentinelName(field string, resource Resource) {
	switch name := resource.SentinelName; {
	case name == "":
	case !resource.Kind.GetDescriptor().HasSentinel || strings.ContainsFunc(name, unicode.IsSpace):
		v.addProblem(field, "is %q, expected a name without spaces, and only for a Redis", name)
	case (resource.ClientTLS == nil) != (v.inv.GetSentinelTLS() == nil):
		v.addProblem(field, "needs client_tls on all resources with a sentinel_name or on none, since they share a listener")
	default:
		v.checkUnique(field, "Sentinel names", name)
	}
}

func (v *validator) checkSentinelAddress(field string, proxy Proxy) {
	if proxy.SentinelAddress == "" {
		return
	}
	v.checkListenAddress(field, proxy.SentinelAddress, proxy.Name, proxy.Site)
	for _, resource := range v.inv.Resources {
		if resource.SentinelName != "" && proxy.GetResourceAddress(resource) == "" {
			v.addProblem(field, "needs an address for %q in resource_addresses", resource.Name)
		}
	}
}
