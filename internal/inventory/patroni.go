package inventory

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strconv"
)

// PatroniAPI makes the agents of a PostgreSQL answer the health checks of Patroni's REST API.
type PatroniAPI struct {
	Port int `yaml:"port"`
	// Host is a wildcard or loopback address. The default is the host of each replica's address.
	Host string `yaml:"host,omitempty"`
	// TLS makes the listener accept only TLS, and with a CA only clients with a certificate.
	TLS *ClientTLS `yaml:"tls,omitempty"`
	// Tags maps the name of an agent to the tags of its member.
	Tags map[string]map[string]string `yaml:"tags,omitempty"`
}

// GetAddress returns the address on which the agent of replica listens.
func (p *PatroniAPI) GetAddress(replica Replica) string {
	host, _, _ := net.SplitHostPort(replica.Address)
	return net.JoinHostPort(cmp.Or(p.Host, host), strconv.Itoa(p.Port))
}

// resolvePaths returns a copy, since other versions of the inventory may share p. p may be nil.
func (p *PatroniAPI) resolvePaths(directory string) *PatroniAPI {
	if p == nil {
		return nil
	}
	resolved := *p
	resolved.TLS = p.TLS.resolvePaths(directory)
	return &resolved
}

func (v *validator) checkPatroni(field string, resource Resource) {
	v.checkPatroniAPI(field+".patroni_api", resource)
	if command := resource.PatroniStartCommand; len(command) > 0 && (command[0] == "" || !resource.Kind.GetDescriptor().HasPatroni) {
		v.addProblem(field+".patroni_start_command", "is %q, expected a program and its arguments, and only for PostgreSQL", command)
	}
}

func (v *validator) checkPatroniAPI(field string, resource Resource) {
	config := resource.PatroniAPI
	if config == nil {
		return
	}
	switch address := config.GetAddress(Replica{}); {
	case !resource.Kind.GetDescriptor().HasPatroni:
		v.addProblem(field, "applies only to PostgreSQL, but %q is a %s", resource.Name, resource.Kind.GetDescriptor().Name)
	case config.Port < 1 || config.Port > 65535:
		v.addProblem(field+".port", "is %d, expected 1 to 65535", config.Port)
	case v.checkValue(field+".host", config.Host, isWildcard(address) || isLoopback(address), "a wildcard or loopback address"):
		for _, replica := range resource.ListServers() {
			v.checkListenAddress(field+".port", config.GetAddress(replica), replica.Agent, v.agentSites[replica.Agent])
		}
	}
	v.checkClientTLS(field+".tls", config.TLS)
	for _, agent := range slices.Sorted(maps.Keys(config.Tags)) {
		if !slices.ContainsFunc(resource.ListServers(), func(replica Replica) bool { return replica.Agent == agent }) {
			v.addProblem(field+".tags", "names %q, expected an agent with a replica of %q", agent, resource.Name)
		}
	}
}
