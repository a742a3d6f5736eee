package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/net/http/httpguts"

	"siteshift.example/siteshift/internal/domain"
)

const (
	replicasPerSite = 3
	// maxReportedProblems limits the length of a validation error.
	maxReportedProblems = 20
)

var (
	// identifierPattern admits only names that are safe in a path, a Host header and PostgreSQL's
	// application_name, which is limited to 63 bytes.
	identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)
	hostNamePattern   = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)
)

// validator collects the problems of one inventory file.
type validator struct {
	inv  *Inventory
	path string
	// document is parsed at the first problem.
	document *yaml.Node
	problems []error
	// claims maps each value that must be unique to the field that used it first.
	claims map[claim]string
	// agentSites maps an agent's name to its site.
	agentSites map[string]domain.Site
}

// claim is a value within the scope in which it must be unique.
type claim struct{ scope, value string }

// validateDeployment reports what would keep the deployment in inv from working. Each problem names
// path, the line and the field.
func validateDeployment(inv *Inventory, path string) error {
	v := &validator{inv: inv, path: path, claims: map[claim]string{}, agentSites: map[string]domain.Site{}}
	v.checkName("source_site", "sites", string(inv.SourceSite))
	v.checkName("target_site", "sites", string(inv.TargetSite))
	v.checkSecurity()
	v.checkControls()
	v.checkAgents()
	v.checkResources()
	v.checkProxies()
	v.checkServices()
	v.checkIngress()
	v.checkAnalysis()
	v.checkHooks()
	v.checkJobs()
	v.checkLink()
	v.checkRouting()
	if omittedCount := len(v.problems) - maxReportedProblems; omittedCount > 0 {
		v.problems = append(v.problems[:maxReportedProblems], fmt.Errorf("%s: %d more problems", path, omittedCount))
	}
	return errors.Join(v.problems...)
}

func (v *validator) checkControls() {
	counts := map[domain.Site]int{}
	for index, control := range v.inv.Controls {
		field := fmt.Sprintf("controls[%d]", index)
		counts[control.Site]++
		v.checkNode(field, control.Node)
		v.checkEndpoint(field+".api", control.Site, control.API)
		v.checkDialedAddress(field+".peer_address", control.PeerAddress, control.Site)
		for addressIndex, address := range control.OTLPAddresses {
			v.checkListenAddress(fmt.Sprintf("%s.otlp_addresses[%d]", field, addressIndex), address, control.Name, control.Site)
		}
	}
	window := v.inv.Analysis.TraceWindow
	v.checkValue("analysis.trace_window", window.String(), window == 0 || window >= time.Minute, "at least 1m")
	for _, site := range v.listSites() {
		if counts[site] != 3 && counts[site] != 5 {
			v.addProblem("controls", "site %q has %d control nodes, expected 3 or 5", site, counts[site])
		}
	}
}

func (v *validator) checkAgents() {
	for index, agent := range v.inv.Agents {
		field := fmt.Sprintf("agents[%d]", index)
		v.agentSites[agent.Name] = agent.Site
		v.checkNode(field, agent.Node)
		v.checkEndpoint(field+".api", agent.Site, agent.API)
		v.checkEndpoint(field+".gate", agent.Site, agent.Gate)
		v.checkEndpoint(field+".replication", agent.Site, agent.Replication)
		if agent.SocketDirectory != "" {
			v.checkDirectory(field+".socket_directory", agent.SocketDirectory)
		}
	}
}

func (v *validator) checkResources() {
	for index, resource := range v.inv.Resources {
		field := fmt.Sprintf("resources[%d]", index)
		v.checkName(field+".name", "graph nodes", resource.Name)
		for nodeIndex, name := range resource.GraphNodes {
			if !strings.EqualFold(name, resource.Name) {
				v.checkUnique(fmt.Sprintf("%s.graph_nodes[%d]", field, nodeIndex), "graph nodes", name)
			}
		}
		switch {
		case resource.Kind != domain.KindPostgres && resource.Kind != domain.KindRedis:
			v.addProblem(field+".kind", "is %q, expected %q or %q", resource.Kind, domain.KindPostgres, domain.KindRedis)
		case resource.RefillRate < 0 || resource.RefillRate > 0 && !resource.Cache:
			v.addProblem(field+".refill_rate", "is %d, expected a positive number, and only for a cache", resource.RefillRate)
		case resource.Kind == domain.KindPostgres && resource.Cache:
			v.addProblem(field+".cache", "applies only to a Redis, but %q is a PostgreSQL instance", resource.Name)
		}
		for _, name := range slices.Sorted(maps.Keys(resource.Settings)) {
			v.checkIdentifier(field+".settings", name)
			if value := resource.Settings[name]; strings.ContainsAny(value, "\x00\r\n") {
				v.addProblem(field+".settings."+name, "is %q, expected a single line", value)
			}
		}
		v.checkClientTLS(field+".client_tls", resource.ClientTLS)
		for clientIndex, client := range resource.AllowedDirectClients {
			v.checkValue(fmt.Sprintf("%s.allowed_direct_clients[%d].user", field, clientIndex), client.User, client.User != "", "a user name")
		}
		v.checkReplicas(field+".replicas", resource)
	}
}

func (v *validator) checkReplicas(listField string, resource Resource) {
	counts := map[domain.Site]int{}
	for index, replica := range resource.Replicas {
		field := fmt.Sprintf("%s[%d]", listField, index)
		site, found := v.agentSites[replica.Agent]
		if !found {
			v.addProblem(field+".agent", "is %q, which is not in agents", replica.Agent)
			continue
		}
		counts[site]++
		v.checkUnique(field+".agent", listField, replica.Agent)
		v.checkListenAddress(field+".address", replica.Address, replica.Agent, site)
		if v.checkDirectory(field+".data_directory", replica.DataDirectory) {
			v.checkUnique(field+".data_directory", "directories of "+replica.Agent, filepath.Clean(replica.DataDirectory))
		}
		if agent, _ := v.inv.FindAgent(replica.Agent); resource.Kind == domain.KindPostgres && filepath.IsAbs(replica.DataDirectory) {
			sockets := filepath.Join(cmp.Or(agent.SocketDirectory, agent.StateDirectory), resource.Name)
			v.checkValue(field+".data_directory", replica.DataDirectory, !isNested(replica.DataDirectory, sockets+"/socket"), "a directory that does not contain the agent's sockets, which are in "+sockets)
		}
		// A copy empties these directories.
		for _, directory := range [][2]string{{".wal_directory", replica.WALDirectory}, {".tablespace_directory", replica.TablespaceDirectory}} {
			key, path := field+directory[0], directory[1]
			if path != "" && v.checkDirectory(key, path) && v.checkValue(key, path, resource.Kind == domain.KindPostgres, "none for a Redis") {
				v.checkUnique(key, "directories of "+replica.Agent, filepath.Clean(path))
				v.checkValue(key, path, !isNested(path, replica.DataDirectory) && !isNested(replica.DataDirectory, path), "a directory that neither contains data_directory nor lies in it")
			}
		}
	}
	for _, site := range v.listSites() {
		if counts[site] != replicasPerSite {
			v.addProblem(listField, "%q has %d replicas at site %q, expected %d", resource.Name, counts[site], site, replicasPerSite)
		}
	}
}

func (v *validator) checkProxies() {
	resources := map[string]bool{}
	for _, resource := range v.inv.Resources {
		resources[resource.Name] = true
	}
	for index, proxy := range v.inv.Proxies {
		field := fmt.Sprintf("proxies[%d]", index)
		v.checkNode(field, proxy.Node)
		v.checkEndpoint(field+".peer", proxy.Site, proxy.Peer)
		v.checkListenAddress(field+".egress_address", proxy.EgressAddress, proxy.Name, proxy.Site)
		if proxy.IngressAddress != "" {
			v.checkListenAddress(field+".ingress_address", proxy.IngressAddress, proxy.Name, proxy.Site)
		}
		for _, name := range slices.Sorted(maps.Keys(proxy.ResourceAddresses)) {
			if !resources[name] {
				v.addProblem(field+".resource_addresses", "names %q, which is not in resources", name)
			}
			v.checkListenAddress(field+".resource_addresses."+name, proxy.ResourceAddresses[name], proxy.Name, proxy.Site)
		}
	}
}

func (v *validator) checkServices() {
	for index, service := range v.inv.Services {
		field := fmt.Sprintf("services[%d]", index)
		v.checkName(field+".name", "graph nodes", service.Name)
		if _, err := url.ParseRequestURI(service.HealthPath); service.HealthPath != "" && (err != nil || service.HealthPath[0] != '/') {
			v.addProblem(field+".health_path", "is %q, expected a URL path that starts with /", service.HealthPath)
		}
		for _, site := range slices.Sorted(maps.Keys(service.Instances)) {
			v.checkSite(field+".instances", site)
			for instanceIndex, address := range service.Instances[site] {
				v.checkAddress(fmt.Sprintf("%s.instances.%s[%d]", field, site, instanceIndex), address)
			}
		}
	}
}

func (v *validator) checkIngress() {
	if header := v.inv.Ingress.SessionHeader; header != "" && !httpguts.ValidHeaderFieldName(header) {
		v.addProblem("ingress.session_header", "is %q, which is not an HTTP header name", header)
	}
	for _, prefix := range slices.Sorted(maps.Keys(v.inv.Ingress.Routes)) {
		name := v.inv.Ingress.Routes[prefix]
		if !strings.HasPrefix(prefix, "/") {
			v.addProblem("ingress.routes", "has the prefix %q, expected one that starts with /", prefix)
		}
		if !slices.ContainsFunc(v.inv.Services, func(service Service) bool { return service.Name == name }) {
			v.addProblem("ingress.routes", "sends %q to %q, which is not in services", prefix, name)
		}
	}
}

func (v *validator) checkNode(field string, node Node) {
	v.checkName(field+".name", "nodes", node.Name)
	v.checkSite(field+".site", node.Site)
	if v.checkDirectory(field+".state_directory", node.StateDirectory) {
		v.checkUnique(field+".state_directory", "directories of "+node.Name, filepath.Clean(node.StateDirectory))
	}
}

func (v *validator) listSites() []domain.Site {
	return []domain.Site{v.inv.SourceSite, v.inv.TargetSite}
}

func (v *validator) checkSite(field string, site domain.Site) {
	if !slices.Contains(v.listSites(), site) {
		v.addProblem(field, "names the site %q, expected %q or %q", site, v.inv.SourceSite, v.inv.TargetSite)
	}
}

func (v *validator) checkName(field, scope, name string) {
	if v.checkIdentifier(field, name) {
		v.checkUnique(field, scope, name)
	}
}

func (v *validator) checkIdentifier(field, name string) bool {
	return v.checkValue(field, name, identifierPattern.MatchString(name), "1 to 63 letters, digits, '_', '.' or '-', starting with a letter or a digit")
}

func (v *validator) checkDirectory(field, path string) bool {
	return v.checkValue(field, path, filepath.IsAbs(path) && !strings.ContainsAny(path, "\x00\r\n"), "an absolute path")
}

// checkEndpoint requires every address of endpoint to be unique at the site that dials it.
func (v *validator) checkEndpoint(field string, site domain.Site, endpoint Endpoint) {
	if len(endpoint.RemoteAddresses) == 0 {
		v.checkDialedAddress(field+".address", endpoint.Address, site, v.inv.GetOtherSite(site))
		return
	}
	v.checkDialedAddress(field+".address", endpoint.Address, site)
	for index, address := range endpoint.RemoteAddresses {
		v.checkDialedAddress(fmt.Sprintf("%s.remote_addresses[%d]", field, index), address, v.inv.GetOtherSite(site))
	}
}

// checkDialedAddress checks an address that the nodes of clientSites connect to.
func (v *validator) checkDialedAddress(field, address string, clientSites ...domain.Site) {
	if !v.checkAddress(field, address) || !v.checkValue(field, address, !isWildcard(address), "a host that other nodes can connect to") {
		return
	}
	for _, site := range clientSites {
		if !v.checkUnique(field, "addresses at "+string(site), address) {
			return
		}
	}
}

// checkListenAddress checks an address that no other node connects to. Each host has its own
// loopback and wildcard addresses, so those may repeat between nodes.
func (v *validator) checkListenAddress(field, address, nodeName string, site domain.Site) {
	if !v.checkAddress(field, address) {
		return
	}
	scope := "addresses at " + string(site)
	if _, isDialed := v.claims[claim{scope, strings.ToLower(address)}]; !isDialed && (isWildcard(address) || isLoopback(address)) {
		scope = "addresses of " + nodeName
	}
	v.checkUnique(field, scope, address)
}

func (v *validator) checkAddress(field, address string) bool {
	host, portText, splitError := net.SplitHostPort(address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	_, ipError := netip.ParseAddr(host)
	isHost := host == "" || ipError == nil || hostNamePattern.MatchString(host)
	return v.checkValue(field, address, splitError == nil && portError == nil && port != 0 && isHost, "host:port with a port from 1 to 65535")
}

func isNested(parent, child string) bool {
	return strings.HasPrefix(filepath.Clean(child), strings.TrimSuffix(filepath.Clean(parent), "/")+"/")
}

func isWildcard(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return strings.HasPrefix(address, ":") || err == nil && parsed.Addr().IsUnspecified()
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return strings.HasPrefix(address, "localhost:") || err == nil && parsed.Addr().IsLoopback()
}

// checkUnique ignores letter case, as host names and PostgreSQL's standby names do.
func (v *validator) checkUnique(field, scope, value string) bool {
	key := claim{scope, strings.ToLower(value)}
	if firstField, found := v.claims[key]; found {
		v.addProblem(field, "is %q, which %s already uses", value, firstField)
		return false
	}
	v.claims[key] = field
	return true
}

func (v *validator) checkValue(field, value string, isValid bool, expected string) bool {
	switch {
	case isValid:
	case value == "":
		v.addProblem(field, "is missing, expected %s", expected)
	default:
		v.addProblem(field, "is %q, expected %s", value, expected)
	}
	return isValid
}

func (v *validator) addProblem(field, format string, values ...any) {
	if v.document == nil {
		v.document = &yaml.Node{}
		_ = DecodeYAMLFile(v.path, v.document) // Load has just read this file.
	}
	v.problems = append(v.problems, fmt.Errorf("%s: line %d: %s: %s", v.path, findLine(v.document, field), field, fmt.Sprintf(format, values...)))
}
