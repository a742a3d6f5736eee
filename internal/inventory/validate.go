package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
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
	sharedListenerScope = "addresses of every proxy"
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
	// sourceFields maps an item such as agents[17] to the item of the file that it was expanded from.
	sourceFields map[string]string
}

// claim is a value within the scope in which it must be unique.
type claim struct{ scope, value string }

// newValidator returns a validator whose problems name the field and, unless path is empty, the file and the line.
func newValidator(inv *Inventory, path string) *validator {
	return &validator{inv: inv, path: path, claims: map[claim]string{}, agentSites: map[string]domain.Site{}}
}

// checkDeployment finds what would keep the deployment from working.
func (v *validator) checkDeployment() {
	v.checkName("source_site", "sites", string(v.inv.SourceSite))
	v.checkName("target_site", "sites", string(v.inv.TargetSite))
	v.checkSecurity()
	v.checkControls()
	v.checkAgents()
	v.checkResources()
	v.checkNestedDirectories()
	v.checkTCPServices()
	v.checkProxies()
	v.checkServices()
	v.checkKubernetes()
	v.checkIngress()
	v.checkAnalysis()
	v.checkHooks()
	v.checkJobs()
	v.checkCalendar()
	v.checkTeams()
	v.checkLink()
	v.checkRouting()
}

func (v *validator) joinProblems() error {
	if omittedCount := len(v.problems) - maxReportedProblems; omittedCount > 0 {
		v.problems = append(v.problems[:maxReportedProblems], fmt.Errorf("%s: %d more problems", v.path, omittedCount))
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
		case !slices.Contains(domain.ListKinds(), resource.Kind):
			v.addProblem(field+".kind", "is %q, expected %s", resource.Kind, strings.ReplaceAll(strings.Trim(fmt.Sprintf("%q", domain.ListKinds()), "[]"), " ", " or "))
		case resource.RefillRate < 0 || resource.RefillRate > 0 && !resource.Cache:
			v.addProblem(field+".refill_rate", "is %d, expected a positive number, and only for a cache", resource.RefillRate)
		case resource.WaitsForBothSites && resource.Cache:
			v.addProblem(field+".wait_for_both_sites", "does not apply to a cache, which a takeover empties")
		case resource.QueueTimeout < 0:
			v.addProblem(field+".queue_timeout", "is %s, expected a positive duration", resource.QueueTimeout)
		case resource.Cache && !resource.Kind.GetDescriptor().CanBeCache:
			v.addProblem(field+".cache", "applies only to a Redis, but %q is a %s instance", resource.Name, resource.Kind.GetDescriptor().Name)
		}
		for _, name := range slices.Sorted(maps.Keys(resource.Settings)) {
			v.checkIdentifier(field+".settings", name)
			if value := resource.Settings[name]; strings.ContainsAny(value, "\x00\r\n") {
				v.addProblem(field+".settings."+name, "is %q, expected a single line", value)
			}
		}
		v.checkClientTLS(field+".client_tls", resource.ClientTLS)
		v.checkSentinelName(field+".sentinel_name", resource)
		if resource.SentinelPassword != "" && resource.SentinelName == "" {
			v.addProblem(field+".sentinel_password", "needs a sentinel_name")
		}
		for clientIndex, client := range resource.AllowedDirectClients {
			v.checkValue(fmt.Sprintf("%s.allowed_direct_clients[%d].user", field, clientIndex), client.User, client.User != "", "a user name")
		}
		v.checkReplicas(field+".replicas", resource)
		v.checkReadReplicas(field+".read_replicas", resource)
		v.checkPatroni(field, resource)
	}
}

// checkServers returns the number of replicas at each site.
func (v *validator) checkServers(listField string, resource Resource, replicas []Replica) map[domain.Site]int {
	counts := map[domain.Site]int{}
	for index, replica := range replicas {
		field := fmt.Sprintf("%s[%d]", listField, index)
		site, found := v.agentSites[replica.Agent]
		if !found {
			v.addProblem(field+".agent", "is %q, which is not in agents", replica.Agent)
			continue
		}
		counts[site]++
		if v.checkUnique(field+".agent", listField, replica.Agent) {
			v.checkUnique(field+".standby_name", "standby names of "+listField, replica.GetStandbyName())
		}
		if replica.StandbyName != "" {
			v.checkIdentifier(field+".standby_name", replica.StandbyName)
		}
		v.checkListenAddress(field+".address", replica.Address, replica.Agent, site)
		if v.checkDirectory(field+".data_directory", replica.DataDirectory) {
			v.checkUnique(field+".data_directory", "directories of "+replica.Agent, filepath.Clean(replica.DataDirectory))
		}
		if agent, _ := v.inv.FindAgent(replica.Agent); resource.Kind.GetDescriptor().ReplacesDataDirectory && filepath.IsAbs(replica.DataDirectory) {
			sockets := filepath.Join(cmp.Or(agent.SocketDirectory, agent.StateDirectory), resource.Name)
			v.checkValue(field+".data_directory", replica.DataDirectory, !isNested(replica.DataDirectory, sockets+"/socket"),
				"a directory that does not contain the agent's sockets, which are in "+sockets)
		}
		// A copy empties these directories.
		for _, directory := range [][2]string{{".wal_directory", replica.WALDirectory}, {".tablespace_directory", replica.TablespaceDirectory}} {
			key, path := field+directory[0], directory[1]
			if path != "" && v.checkDirectory(key, path) && v.checkValue(key, path, resource.Kind.GetDescriptor().HasLogDirectory, "none for a "+resource.Kind.GetDescriptor().Name) {
				v.checkUnique(key, "directories of "+replica.Agent, filepath.Clean(path))
				v.checkValue(key, path, !isNested(path, replica.DataDirectory) && !isNested(replica.DataDirectory, path),
					"a directory that neither contains data_directory nor lies in it")
			}
		}
	}
	return counts
}

func (v *validator) checkReplicas(listField string, resource Resource) {
	counts := v.checkServers(listField, resource, resource.Replicas)
	for _, site := range v.listSites() {
		if counts[site] != replicasPerSite {
			v.addProblem(listField, "%q has %d replicas at site %q, expected %d", resource.Name, counts[site], site, replicasPerSite)
		}
	}
}

func (v *validator) checkProxies() {
	resources := map[string]bool{}
	for index, resource := range v.inv.Resources {
		resources[resource.Name] = true
		v.checkReadOnlyResource(fmt.Sprintf("resources[%d]", index), resource)
		if resource.ProxyAddress != "" {
			v.checkProxyAddress(fmt.Sprintf("resources[%d].proxy_address", index), resource.ProxyAddress)
		}
	}
	for index, proxy := range v.inv.Proxies {
		field := fmt.Sprintf("proxies[%d]", index)
		v.checkNode(field, proxy.Node)
		v.checkEndpoint(field+".peer", proxy.Site, proxy.Peer)
		v.checkListenAddress(field+".egress_address", proxy.EgressAddress, proxy.Name, proxy.Site)
		if proxy.IngressAddress != "" {
			v.checkListenAddress(field+".ingress_address", proxy.IngressAddress, proxy.Name, proxy.Site)
		}
		v.checkReadOnlyAddresses(field+".read_only_addresses", proxy)
		v.checkTCPListeners(field, proxy)
		v.checkSentinelAddress(field+".sentinel_address", proxy)
		addresses := slices.AppendSeq([]string{proxy.IngressAddress, proxy.EgressAddress, proxy.PassthroughAddress, proxy.SentinelAddress}, maps.Values(proxy.ResourceAddresses))
		addresses = slices.AppendSeq(addresses, maps.Values(proxy.ServiceAddresses))
		for _, address := range slices.AppendSeq(addresses, maps.Values(proxy.ReadOnlyAddresses)) {
			if firstField, found := v.claims[claim{sharedListenerScope, strings.ToLower(address)}]; found {
				v.addProblem(field, "listens on %q, which %s already uses", address, v.findSourceField(firstField))
			}
		}
		for _, name := range slices.Sorted(maps.Keys(proxy.ResourceAddresses)) {
			if !resources[name] {
				v.addProblem(field+".resource_addresses", "names %q, which is not in resources", name)
			}
			v.checkListenAddress(field+".resource_addresses."+name, proxy.ResourceAddresses[name], proxy.Name, proxy.Site)
		}
	}
}

func (v *validator) checkProxyAddress(field, address string) {
	if v.checkAddress(field, address) && v.checkValue(field, address, isLoopback(address) || isWildcard(address), "a loopback or wildcard address") {
		v.checkUnique(field, sharedListenerScope, address)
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

func (v *validator) findSourceField(field string) string {
	item, _, _ := strings.Cut(field, ".")
	return cmp.Or(v.sourceFields[item], item) + field[len(item):]
}

func (v *validator) addProblem(field, format string, values ...any) {
	if v.path == "" {
		v.problems = append(v.problems, fmt.Errorf("%s: %s", field, fmt.Sprintf(format, values...)))
		return
	}
	field = v.findSourceField(field)
	if v.document == nil {
		v.document = &yaml.Node{}
		_ = DecodeYAMLFile(v.path, v.document) // Load has just read this file.
	}
	v.problems = append(v.problems, fmt.Errorf("%s: line %d: %s: %s", v.path, findLine(v.document, field), field, fmt.Sprintf(format, values...)))
}
