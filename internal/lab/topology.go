package lab

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

const (
	controlCount = 3
	agentCount   = 3
	proxyCount   = 2
	analysisSoak = 2 * time.Second
	trialPercent = 20
)

// The last octets of the lab's addresses. A site's nodes are numbered from its first host.
const (
	firstLinkHost  = 3
	firstNorthHost = 10
	firstRidgeHost = 110
)

// The ports. Each node has its own address, so nodes of one role use the same ports.
const (
	apiPort = 21000 + iota
	peerPort
	gatePort
	replicationPort
	ingressPort
	egressPort
	servicePort
	otlpPort
	directServicePort

	firstResourcePort = 22000
	firstLinkPort     = 23000
)

// applicationName names the application's role and database in every PostgreSQL.
const applicationName = "shop"

// buildPostgresSettings returns a new map for each resource, since Options.EditInventory may change it.
func buildPostgresSettings() map[string]string {
	return map[string]string{"shared_buffers": "32MB", "max_connections": "300", "wal_keep_size": "512MB"}
}

// topologyBuilder derives the inventory, and fills in the lab's processes and link routes.
type topologyBuilder struct {
	*Lab
	inventory inventory.Inventory
	tools     serverTools
	paths     []linkemulator.Path
	nextHosts map[domain.Site]int
}

// serverTools locates the server executables.
type serverTools struct{ postgresBinDirectory, redisServerPath, mysqlServerPath string }

// BuildAnalysis returns settings under which a stage takes seconds at requestRate requests a second.
// Both sites share one host with other programs, so the latency limits are those for uneven hosts.
func BuildAnalysis(requestRate int) inventory.Analysis {
	return inventory.Analysis{Soak: analysisSoak, MinRequestCount: uint64(max(3, requestRate/20)), TrialPercent: trialPercent, MaxLatencyRatio: 2}
}

func (l *Lab) buildTopology(tools serverTools, options Options) *inventory.Inventory {
	b := &topologyBuilder{
		Lab: l, tools: tools, paths: []linkemulator.Path{linkemulator.PathPrimary},
		nextHosts: map[domain.Site]int{North: firstNorthHost, Ridge: firstRidgeHost},
		inventory: inventory.Inventory{
			FormatVersion: inventory.FormatVersion, SourceSite: North, TargetSite: Ridge,
			Security:  inventory.Security{CredentialsDirectory: l.getPath(credentialsEntry)},
			Resources: l.listResources(), Analysis: BuildAnalysis(load.GetDefaultOptions().Rate),
		},
	}
	for index, resource := range b.inventory.Resources {
		if resource.Kind == domain.KindRedis && l.state.HasCachePassword {
			b.inventory.Resources[index].Settings = map[string]string{"requirepass": l.state.Password}
		}
	}
	if options.HasBackupPath {
		b.paths = append(b.paths, linkemulator.PathBackup)
	}
	b.addSupportProcess(RoleLink, l.state.Loopback.GetClaimAddress())
	for _, site := range sites {
		for number := 1; number <= controlCount; number++ {
			b.addControl(site, number)
		}
		for number := 1; number <= agentCount; number++ {
			b.addAgent(site, number)
		}
		for number := 1; number <= proxyCount; number++ {
			b.addProxy(site, number)
		}
		if options.HasReadReplicas {
			node, getAddress := b.addEmptyAgent(site, agentCount+1)
			resource := &b.inventory.Resources[0]
			resource.ReadReplicas = append(resource.ReadReplicas, b.addServer(resource, node, getAddress(firstResourcePort)))
		}
	}
	if l.state.Size == SizeSmall {
		b.inventory.Ingress = inventory.Ingress{SessionHeader: estate.SessionHeader, Routes: estate.GetIngressRoutes()}
		b.inventory.Planning = inventory.Planning{Routes: []inventory.RouteBudget{{Operation: "POST /checkout", Critical: true}}}
		for index, service := range estate.ListServices() {
			b.addService(service, index)
		}
	}
	for index := range len(sites) * options.ExtraProxyCount {
		b.addExtraProxy(index)
	}
	if options.HasEmbeddedProxy {
		b.addEmbeddedProxy()
	}
	return &b.inventory
}

func (l *Lab) listResources() []inventory.Resource {
	databases, caches := []string{estate.OrdersDatabase, estate.PaymentsDatabase}, []string{estate.CatalogCache}
	if l.state.Size == SizeSmall {
		databases, caches = nil, estate.ListCaches()
		for _, database := range estate.ListDatabases() {
			databases = append(databases, database.Name)
		}
	}
	var resources []inventory.Resource
	for _, name := range append(databases, l.state.ExtraDatabases...) {
		resources = append(resources, inventory.Resource{Name: name, Kind: domain.KindPostgres, Settings: buildPostgresSettings()})
	}
	for _, name := range caches {
		resources = append(resources, inventory.Resource{Name: name, Kind: domain.KindRedis, Cache: true})
	}
	if name := l.state.MySQLName; name != "" {
		resources = slices.DeleteFunc(resources, func(resource inventory.Resource) bool { return resource.Name == name })
		resources = append(resources, inventory.Resource{Name: name, Kind: domain.KindMySQL, Settings: l.buildMySQLSettings()})
	}
	// Process.DirectURL holds these users.
	directUsers := map[domain.ResourceKind]string{domain.KindPostgres: toolchain.PostgresSuperuser, domain.KindRedis: "default", domain.KindMySQL: toolchain.MySQLSuperuser}
	for index, resource := range resources {
		resources[index].AutoAdopt, resources[index].AllowedDirectClients = true, []inventory.DirectClient{{User: directUsers[resource.Kind]}}
	}
	return resources
}

// allocateHost returns a function that maps a port to its address on a new host at site.
func (b *topologyBuilder) allocateHost(site domain.Site) func(port int) string {
	host := b.nextHosts[site]
	b.nextHosts[site]++
	return func(port int) string { return b.state.Loopback.GetAddress(host, port) }
}

// addEndpoint routes the other site to address through the link emulator.
func (b *topologyBuilder) addEndpoint(node inventory.Node, listenerName, address string) inventory.Endpoint {
	endpoint := inventory.Endpoint{Address: address}
	for index, path := range b.paths {
		remoteAddress := b.state.Loopback.GetAddress(firstLinkHost+index, firstLinkPort+len(b.state.Link.Routes))
		endpoint.RemoteAddresses = append(endpoint.RemoteAddresses, remoteAddress)
		b.state.Link.Routes = append(b.state.Link.Routes, linkemulator.Route{
			Name: node.Name + "/" + listenerName, Path: path, ClientSite: b.inventory.GetOtherSite(node.Site),
			ListenAddress: remoteAddress, ServerAddress: address,
		})
	}
	return endpoint
}

func (b *topologyBuilder) addSupportProcess(role Role, address string) {
	b.state.Processes = append(b.state.Processes, processSpec{
		Name: string(role), Role: role, Address: address, Arguments: []string{"lab", "serve-" + string(role), "--directory", b.directory},
	})
}

// addNode completes spec, which has a role and a site, and adds it.
func (b *topologyBuilder) addNode(spec processSpec, number int) inventory.Node {
	spec.Name = fmt.Sprintf("%s-%s-%d", spec.Site, spec.Role, number)
	spec.DataDirectory = b.getPath(disksEntry, spec.Name)
	spec.Arguments = []string{"serve", string(spec.Role), "--inventory", b.GetInventoryPath(), "--name", spec.Name}
	b.state.Processes = append(b.state.Processes, spec)
	return inventory.Node{Name: spec.Name, Site: spec.Site, StateDirectory: spec.DataDirectory}
}

func (b *topologyBuilder) addControl(site domain.Site, number int) {
	getAddress := b.allocateHost(site)
	node := b.addNode(processSpec{Role: RoleControl, Site: site, Address: getAddress(apiPort)}, number)
	control := inventory.Control{Node: node, API: b.addEndpoint(node, "api", getAddress(apiPort)), PeerAddress: getAddress(peerPort)}
	if b.state.Size == SizeSmall {
		control.OTLPAddresses = []string{getAddress(otlpPort)}
	}
	b.inventory.Controls = append(b.inventory.Controls, control)
}

func (b *topologyBuilder) addAgent(site domain.Site, number int) {
	node, getAddress := b.addEmptyAgent(site, number)
	for index := range b.inventory.Resources {
		b.addReplica(&b.inventory.Resources[index], node, getAddress(firstResourcePort+index))
	}
}

func (b *topologyBuilder) addEmptyAgent(site domain.Site, number int) (inventory.Node, func(port int) string) {
	getAddress := b.allocateHost(site)
	node := b.addNode(processSpec{Role: RoleAgent, Site: site, Address: getAddress(apiPort)}, number)
	b.inventory.Agents = append(b.inventory.Agents, inventory.Agent{
		Node:                 node,
		API:                  b.addEndpoint(node, "api", getAddress(apiPort)),
		Gate:                 b.addEndpoint(node, "gate", getAddress(gatePort)),
		Replication:          b.addEndpoint(node, "replication", getAddress(replicationPort)),
		SocketDirectory:      filepath.Join(b.getSocketDirectory(), node.Name),
		PostgresBinDirectory: b.tools.postgresBinDirectory,
		RedisServerPath:      b.tools.redisServerPath,
		MySQLServerPath:      b.tools.mysqlServerPath,
	})
	return node, getAddress
}

func (b *topologyBuilder) addReplica(resource *inventory.Resource, agent inventory.Node, address string) {
	resource.Replicas = append(resource.Replicas, b.addServer(resource, agent, address))
}

func (b *topologyBuilder) addServer(resource *inventory.Resource, agent inventory.Node, address string) inventory.Replica {
	name := strings.Replace(agent.Name, string(RoleAgent), resource.Name, 1)
	replica := inventory.Replica{Agent: agent.Name, Address: address, DataDirectory: b.getPath(disksEntry, name)}
	b.state.Processes = append(b.state.Processes, processSpec{
		Name: name, Role: Role(resource.Kind), Site: agent.Site, Resource: resource.Name, Agent: agent.Name,
		Address: replica.Address, DataDirectory: replica.DataDirectory,
	})
	return replica
}

func (b *topologyBuilder) addProxy(site domain.Site, number int) {
	b.addProxyAt(b.allocateHost(site), site, number, b.inventory.Resources)
}

// addExtraProxy shares the last hosts of the range among many proxies, with a block of ports for each.
func (b *topologyBuilder) addExtraProxy(index int) {
	const firstHost, hostCount, firstPort, blockSize = 235, 20, 24000, 10
	b.addProxyAt(func(port int) string {
		offset := min(port-apiPort, blockSize-1)
		return b.state.Loopback.GetAddress(firstHost+index%hostCount, firstPort+index/hostCount*blockSize+offset)
	}, sites[index%len(sites)], proxyCount+2+index/len(sites), b.inventory.Resources[:1])
	b.state.Processes[len(b.state.Processes)-1].Environment = []string{"GOMAXPROCS=2"}
}

func (b *topologyBuilder) addProxyAt(getAddress func(port int) string, site domain.Site, number int, resources []inventory.Resource) {
	addresses, urls := map[string]string{}, map[string]string{}
	for index, resource := range resources {
		addresses[resource.Name] = getAddress(firstResourcePort + index)
		urls[resource.Name] = b.formatURL(Role(resource.Kind), applicationName, addresses[resource.Name])
	}
	node := b.addNode(processSpec{
		Role: RoleProxy, Site: site, Address: getAddress(ingressPort), IngressURL: "http://" + getAddress(ingressPort), URLs: urls,
	}, number)
	b.inventory.Proxies = append(b.inventory.Proxies, inventory.Proxy{
		Node: node, IngressAddress: getAddress(ingressPort), EgressAddress: getAddress(egressPort),
		Peer: b.addEndpoint(node, "peer", getAddress(peerPort)), ResourceAddresses: addresses,
	})
}

func (b *topologyBuilder) addEmbeddedProxy() {
	processCount := len(b.state.Processes)
	b.addProxy(North, proxyCount+1)
	proxy := b.state.Processes[processCount]
	b.state.Processes = b.state.Processes[:processCount]
	agent := &b.state.Processes[slices.IndexFunc(b.state.Processes, func(spec processSpec) bool { return spec.Role == RoleAgent })]
	agent.Arguments, agent.URLs = append(agent.Arguments, "--proxy", proxy.Name), proxy.URLs
}

// addService adds one instance at each site, which uses the proxy and the control node that
// serviceIndex selects.
func (b *topologyBuilder) addService(service estate.Service, serviceIndex int) {
	instances := map[domain.Site][]string{}
	for siteIndex, site := range sites {
		index := siteIndex*proxyCount + serviceIndex%proxyCount
		config := estate.Config{
			Service: service.Name, Site: string(site), ListenAddress: b.allocateHost(site)(servicePort),
			ProxyURL:     "http://" + b.inventory.Proxies[index].EgressAddress,
			OTLPEndpoint: "https://" + b.inventory.Controls[siteIndex*controlCount+serviceIndex%controlCount].OTLPAddresses[0],
			StoreURLs:    b.listSpecs(RoleProxy)[index].URLs,
		}
		instances[site] = []string{config.ListenAddress}
		b.state.Processes = append(b.state.Processes, processSpec{
			Name: fmt.Sprintf("%s-%s", site, service.Name), Role: RoleService, Site: site, Address: config.ListenAddress,
			Arguments: []string{"lab", "service"}, Environment: slices.Concat(config.BuildEnvironment(), b.buildExporterEnvironment()),
		})
	}
	b.inventory.Services = append(b.inventory.Services,
		inventory.Service{Name: service.Name, Instances: instances, RunsAtBothSites: service.RunsAtBothSites, IsAsynchronous: service.IsAsynchronous})
}

// formatURL returns the URL of a server with role, or of a proxy's listener for it.
func (l *Lab) formatURL(role Role, user, address string) string {
	if role == RoleRedis && l.state.HasCachePassword {
		address = "default:" + l.state.Password + "@" + address
	}
	if role == RoleRedis {
		return "redis://" + address
	}
	if role == RoleMySQL {
		if user != applicationName {
			user = toolchain.MySQLSuperuser
		}
		return (&url.URL{Scheme: "mysql", User: url.UserPassword(user, l.state.Password), Host: address, Path: applicationName}).String()
	}
	return (&url.URL{
		Scheme: "postgres", User: url.UserPassword(user, l.state.Password), Host: address, Path: applicationName, RawQuery: "sslmode=disable",
	}).String()
}
