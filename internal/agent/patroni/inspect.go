package patroni

import (
	"fmt"
	"maps"
	"net"
	"slices"
)

// replicationTags control Patroni's elections and replication, and not its health checks.
var replicationTags = []string{"clonefrom", "failover_priority", "nofailover", "nostream", "nosync", "replicatefrom", "sync_priority"}

// FindProblems returns each reason, with its remedy, for which config would not answer a health check as the Patroni of dataDirectory does.
func FindProblems(config Config, dataDirectory string, listener *Listener) (problems []string) {
	if err := config.checkTLS(); err != nil {
		problems = append(problems, err.Error())
	}
	// A new table reads the configuration files again.
	if member := new(ProcessTable).findMember(dataDirectory); member != nil {
		return append(problems, compareConfigs(config, member)...)
	}
	if config.Address != "" {
		if err := listener.CheckAddress(config.Address); err != nil {
			problems = append(problems, fmt.Sprintf("the agent cannot answer Patroni's health checks; free the address, or correct patroni_api: %v", err))
		}
	}
	return problems
}

func compareConfigs(config Config, member *memberProcess) (problems []string) {
	if listen := member.RestAPI.Listen; !coversAddress(config.Address, listen) {
		_, port, _ := net.SplitHostPort(listen)
		remedy := "port: " + port
		// Only a wildcard covers another host than that of the replica.
		if _, configuredPort, _ := net.SplitHostPort(config.Address); configuredPort == port || coversAddress(listen, ":"+port) {
			remedy += ", host: 0.0.0.0"
		}
		problems = append(problems, fmt.Sprintf("a load balancer that uses the health checks of Patroni's REST API at %s would lose the server; "+
			"before you stop Patroni, give the resource `patroni_api: {%s}` and apply the inventory", listen, remedy))
	}
	if hasTLS := member.RestAPI.CertificateFile != ""; hasTLS != (config.TLS != nil) {
		problems = append(problems, fmt.Sprintf("Patroni has restapi.certfile %q; set patroni_api.tls if and only if that is set", member.RestAPI.CertificateFile))
	}
	for _, name := range slices.Sorted(maps.Keys(member.Tags)) {
		expected, actual := normalizeTag(member.Tags[name]), normalizeTag(config.Tags[name])
		isDefault := name == "noloadbalance" && expected == "false" && actual == ""
		if actual != expected && !isDefault && !slices.Contains(replicationTags, name) {
			problems = append(problems, fmt.Sprintf("Patroni's health checks use the tag `%s: %s`; add it to patroni_api.tags, under this agent's name", name, expected))
		}
	}
	return problems
}

// coversAddress reports whether a listener on address accepts every connection that one on other would.
func coversAddress(address, other string) bool {
	first, second := resolveListenAddress(address), resolveListenAddress(other)
	return first != nil && second != nil && first.Port == second.Port && (first.IP == nil || first.IP.IsUnspecified() || first.IP.Equal(second.IP))
}

// resolveListenAddress accepts Patroni's host `*`, and returns nil for an invalid address.
func resolveListenAddress(address string) *net.TCPAddr {
	if host, port, _ := net.SplitHostPort(address); host == "*" {
		address = ":" + port
	}
	resolved, _ := net.ResolveTCPAddr("tcp", address)
	return resolved
}
