package inventory

import (
	"cmp"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// FormatVersion is the inventory format that this build reads.
const FormatVersion = 1

// Inventory describes a deployment.
type Inventory struct {
	FormatVersion int `yaml:"format_version"`
	// SourceSite owns every resource at the start, and TargetSite at the end.
	SourceSite domain.Site `yaml:"source_site"`
	TargetSite domain.Site `yaml:"target_site"`
	Controls   []Control   `yaml:"controls"`
	Agents     []Agent     `yaml:"agents"`
	Proxies    []Proxy     `yaml:"proxies"`
	Services   []Service   `yaml:"services"`
	Resources  []Resource  `yaml:"resources"`
	Link       Link        `yaml:"link,omitempty"`
	Ingress    Ingress     `yaml:"ingress,omitempty"`
	Routing    Routing     `yaml:"routing,omitempty"`
	Planning   Planning    `yaml:"planning,omitempty"`
	Analysis   Analysis    `yaml:"analysis,omitempty"`
	Hooks      []Hook      `yaml:"hooks,omitempty"`
	Jobs       []Job       `yaml:"jobs,omitempty"`
	Teams      []Team      `yaml:"teams,omitempty"`
	Security   Security    `yaml:"security,omitempty"`
	// SiteFence, if set, runs before a takeover.
	SiteFence *SiteFence `yaml:"site_fence,omitempty"`
	// KubernetesClusters supply the instances that Service.Kubernetes names.
	KubernetesClusters []KubernetesCluster `yaml:"kubernetes_clusters,omitempty"`
	// Path is the file that Load read.
	Path string `yaml:"-"`
	// Version is that of the Document, or 0 for a file.
	Version uint64 `yaml:"-"`
	// UsesPlacement is set for a file whose replicas depend on the applied inventory.
	UsesPlacement bool `yaml:"-"`
}

// Endpoint is a listener that both sites may connect to.
type Endpoint struct {
	// Address is the host:port that the node listens on and that its own site connects to.
	Address string `yaml:"address"`
	// RemoteAddresses are the host:port pairs that the other site connects to, one for each path
	// between the sites, preferred path first. The default is Address.
	RemoteAddresses []string `yaml:"remote_addresses,omitempty"`
}

// GetAddresses returns the addresses, preferred first, at which a node at clientSite reaches an
// endpoint at serverSite.
func (e Endpoint) GetAddresses(clientSite, serverSite domain.Site) []string {
	if clientSite == serverSite || len(e.RemoteAddresses) == 0 {
		return []string{e.Address}
	}
	return e.RemoteAddresses
}

// Node holds the fields that every siteshift process has.
type Node struct {
	Name string      `yaml:"name"`
	Site domain.Site `yaml:"site"`
	// StateDirectory holds the node's own files.
	StateDirectory string `yaml:"state_directory"`
	// ForEach is nil once the file is loaded.
	ForEach Pattern `yaml:"for_each,omitempty"`
}

// Control is a control node.
type Control struct {
	Node `yaml:",inline"`
	API  Endpoint `yaml:"api"`
	// PeerAddress carries etcd's consensus traffic within the site.
	PeerAddress string `yaml:"peer_address"`
	// OTLPAddresses each accept traces over OTLP/gRPC and OTLP/HTTP. They are optional.
	OTLPAddresses []string `yaml:"otlp_addresses,omitempty"`
}

// Agent is the agent of one data host.
type Agent struct {
	Node `yaml:",inline"`
	// API serves calls over TCP and status datagrams over UDP, on the same port.
	API         Endpoint `yaml:"api"`
	Gate        Endpoint `yaml:"gate"`
	Replication Endpoint `yaml:"replication"`
	// SocketDirectory holds Unix sockets, whose paths are limited to 107 bytes. The default is
	// StateDirectory.
	SocketDirectory string `yaml:"socket_directory,omitempty"`
	// PostgresBinDirectory holds postgres and pg_rewind. The default is PATH.
	PostgresBinDirectory string `yaml:"postgres_bin_directory,omitempty"`
	// RedisServerPath is redis-server or valkey-server. The default is redis-server on PATH.
	RedisServerPath string `yaml:"redis_server_path,omitempty"`
	// MySQLServerPath is the mysqld of MySQL 8.4. The default is mysqld on PATH.
	MySQLServerPath string `yaml:"mysql_server_path,omitempty"`
}

// Proxy is a proxy.
type Proxy struct {
	Node `yaml:",inline"`
	// IngressAddress accepts HTTP requests from outside clients. It is optional.
	IngressAddress string `yaml:"ingress_address,omitempty"`
	// EgressAddress accepts HTTP requests from services. The Host header names the called service.
	EgressAddress string `yaml:"egress_address"`
	// IngressTLS and EgressTLS make those listeners accept only TLS, and with a CA only clients with a certificate.
	IngressTLS *ClientTLS `yaml:"ingress_tls,omitempty"`
	EgressTLS  *ClientTLS `yaml:"egress_tls,omitempty"`
	// Peer accepts HTTP requests that the other site's proxies forward.
	Peer Endpoint `yaml:"peer"`
	// PassthroughAddress accepts TLS, and passes it unchanged to the service that its SNI names. It is optional.
	PassthroughAddress string `yaml:"passthrough_address,omitempty"`
	// ServiceAddresses maps the name of a service that is not HTTP to the address of its listener.
	ServiceAddresses map[string]string `yaml:"service_addresses,omitempty"`
	// ResourceAddresses maps a resource name to the address of its pgwire or RESP listener.
	ResourceAddresses map[string]string `yaml:"resource_addresses,omitempty"`
	// SentinelAddress answers the discovery of Redis Sentinel for the resources with a SentinelName. It is optional.
	SentinelAddress string `yaml:"sentinel_address,omitempty"`
	// ReadOnlyAddresses maps the name of a PostgreSQL to a listener that the standbys of the proxy's site serve.
	ReadOnlyAddresses map[string]string `yaml:"read_only_addresses,omitempty"`
}

// GetResourceAddress returns the address of the proxy's listener for resource, or "" if it has none.
func (p Proxy) GetResourceAddress(resource Resource) string {
	return cmp.Or(p.ResourceAddresses[resource.Name], resource.ProxyAddress)
}

// Ingress routes outside requests to services.
type Ingress struct {
	// SessionHeader names the request header that holds the session key. The default is X-Session-Id.
	SessionHeader string `yaml:"session_header,omitempty"`
	// SessionCookie names a cookie that holds the session key of a request without SessionHeader.
	SessionCookie string `yaml:"session_cookie,omitempty"`
	// Routes maps a path prefix to a service name. The longest prefix wins.
	Routes map[string]string `yaml:"routes,omitempty"`
}

// Service is an HTTP or TCP service.
type Service struct {
	Name string `yaml:"name"`
	// Instances lists the host:port pairs at each site.
	Instances map[domain.Site][]string `yaml:"instances,omitempty"`
	// Kubernetes lists the Services whose endpoints, in every cluster of a site, are instances there.
	Kubernetes map[domain.Site][]KubernetesService `yaml:"kubernetes,omitempty"`
	// HealthPath is a path that a healthy instance answers with status 2xx. It is optional.
	HealthPath string `yaml:"health_path,omitempty"`
	// IsAsynchronous says that no client waits for the service, so the analysis ignores its latency.
	IsAsynchronous bool `yaml:"asynchronous,omitempty"`
	// RunsAtBothSites keeps the service out of every batch. Calls to it stay at the caller's site.
	RunsAtBothSites bool `yaml:"runs_at_both_sites,omitempty"`
	ServiceRouting  `yaml:",inline"`
	// ForEach is nil once the file is loaded.
	ForEach Pattern `yaml:"for_each,omitempty"`
}

// Resource is a PostgreSQL instance or a Redis, with replicas at both sites and one writing site.
type Resource struct {
	Name string              `yaml:"name"`
	Kind domain.ResourceKind `yaml:"kind"`
	// GraphNodes are the names under which the resource's databases appear in the call graph. The
	// resource's own name always counts as one.
	GraphNodes []string `yaml:"graph_nodes,omitempty"`
	// Cache declares that a Redis may be emptied after an unplanned restart or promotion.
	Cache bool `yaml:"cache,omitempty"`
	// WaitsForBothSites confirms a write only once two replicas of the other site have flushed it, so that a takeover loses nothing. It is off
	// because each commit then costs a round trip, and none is confirmed while the link is cut; see journal/site-takeover.md.
	WaitsForBothSites bool `yaml:"wait_for_both_sites,omitempty"`
	// RefillRate is the number of misses a second that an emptied cache allows. The default is 1,000.
	RefillRate int `yaml:"refill_rate,omitempty"`
	// QueueTimeout is the wait for room in an overloaded server after which a request fails retryably. The default is 4.8 s, and none for a Redis.
	QueueTimeout time.Duration `yaml:"queue_timeout,omitempty"`
	// SentinelName is the name by which the clients of a Redis ask Sentinel for its primary.
	SentinelName string `yaml:"sentinel_name,omitempty"`
	// SentinelPassword is the requirepass of its Sentinels.
	SentinelPassword string `yaml:"sentinel_password,omitempty"`
	// PatroniAPI is optional.
	PatroniAPI *PatroniAPI `yaml:"patroni_api,omitempty"`
	// PatroniStartCommand is a program and its arguments, with which an agent starts the Patroni of a detached server.
	PatroniStartCommand []string `yaml:"patroni_start_command,omitempty"`
	// AdminUser is the superuser that the agent connects as over the Unix socket. The default is postgres,
	// and for an adopted MySQL the name of the agent's user.
	AdminUser string `yaml:"admin_user,omitempty"`
	// StatelessModules name PostgreSQL libraries whose functions keep no state in a session. A session
	// that has loaded an unknown library is closed at a handoff.
	StatelessModules []string `yaml:"stateless_modules,omitempty"`
	// StatelessFunctions name PostgreSQL functions that leave no state in a session, although they run
	// computed SQL. A handoff closes the sessions that may have run any other such function.
	StatelessFunctions []string `yaml:"stateless_functions,omitempty"`
	// IgnoreSlowHosts keeps the primary on a slow host, for a resource whose sessions must not be closed.
	IgnoreSlowHosts bool `yaml:"ignore_slow_hosts,omitempty"`
	// ClientTLS makes the proxies accept TLS from clients. A Redis then accepts nothing else.
	ClientTLS *ClientTLS `yaml:"client_tls,omitempty"`
	// Settings are server settings that every replica starts with.
	Settings map[string]string `yaml:"settings,omitempty"`
	Replicas []Replica         `yaml:"replicas,omitempty"`
	// ReadReplicas are further PostgreSQL standbys, which serve the read-only addresses, and neither vote nor become a primary.
	ReadReplicas []Replica `yaml:"read_replicas,omitempty"`
	// WaivedFindings names the preflight findings that do not block a handoff.
	WaivedFindings []string `yaml:"waived_findings,omitempty"`
	// AutoAdopt lets the agents take over the replicas without the adopt command, and stop any server
	// that runs in their data directories. It saves a step for a new resource. It is off because it
	// interrupts a live one; see journal/adoption.md.
	AutoAdopt bool `yaml:"auto_adopt,omitempty"`
	// AllowedDirectClients may connect to the servers without a proxy.
	AllowedDirectClients []DirectClient `yaml:"allowed_direct_clients,omitempty"`
	// ProxyAddress is the listener of the resource on every proxy that does not name one.
	ProxyAddress string `yaml:"proxy_address,omitempty"`
	// ReadOnlyAddress is the read-only listener of the resource on every proxy that does not name one.
	ReadOnlyAddress string `yaml:"read_only_address,omitempty"`
	// MaxReadLag is the age of the oldest acknowledged write that a read-only listener may lack. The default is 10 s.
	MaxReadLag time.Duration `yaml:"max_read_lag,omitempty"`
	// Placement and ForEach are nil once the deployment is loaded.
	Placement *Placement `yaml:"placement,omitempty"`
	ForEach   Pattern    `yaml:"for_each,omitempty"`
}

// DirectClient names connections, such as those for monitoring and backups.
type DirectClient struct {
	User string `yaml:"user"`
	// Application is PostgreSQL's application_name or Redis's client name. The default is any.
	Application string `yaml:"application,omitempty"`
}

// GetCapabilities returns those of the resource's servers.
func (r Resource) GetCapabilities() domain.Capabilities { return r.Kind.GetCapabilities(r.Cache) }

// Replica is one server process of a resource.
type Replica struct {
	Agent string `yaml:"agent"`
	// Address is the host:port that the server listens on.
	Address       string `yaml:"address"`
	DataDirectory string `yaml:"data_directory"`
	// ConfigFile is the configuration file of a Redis that is to be adopted, if INFO cannot name it.
	ConfigFile string `yaml:"config_file,omitempty"`
	// WALDirectory holds the WAL of a PostgreSQL copy. By default a copy keeps the link pg_wal of the
	// data that it replaces, or else has its WAL in the data directory.
	WALDirectory string `yaml:"wal_directory,omitempty"`
	// TablespaceDirectory holds the tablespaces of a PostgreSQL copy, each in a directory named by its
	// OID. By default they have the same locations as on the upstream.
	TablespaceDirectory string `yaml:"tablespace_directory,omitempty"`
	// StandbyName is inherited from the replaced replica, since a running primary cannot change its list of standbys.
	StandbyName string `yaml:"standby_name,omitempty"`
	// IsJoining is set during the first step of a Replacement.
	IsJoining bool `yaml:"joining,omitempty"`
}

// GetOtherSite returns the site that is not site.
func (inv *Inventory) GetOtherSite(site domain.Site) domain.Site {
	if site == inv.SourceSite {
		return inv.TargetSite
	}
	return inv.SourceSite
}

// FindControl returns the control node called name.
func (inv *Inventory) FindControl(name string) (Control, bool) {
	return findFirst(inv.Controls, func(control Control) bool { return control.Name == name })
}

// FindAgent returns the agent called name.
func (inv *Inventory) FindAgent(name string) (Agent, bool) {
	return findFirst(inv.Agents, func(agent Agent) bool { return agent.Name == name })
}

// FindProxy returns the proxy called name.
func (inv *Inventory) FindProxy(name string) (Proxy, bool) {
	return findFirst(inv.Proxies, func(proxy Proxy) bool { return proxy.Name == name })
}

// FindResource returns the resource that is called name or that holds the call graph node name.
func (inv *Inventory) FindResource(name string) (Resource, bool) {
	return findFirst(inv.Resources, func(resource Resource) bool {
		return resource.Name == name || slices.Contains(resource.GraphNodes, name)
	})
}

// ListControlAddresses returns the API addresses, on every path, at which a node at clientSite
// reaches the control nodes of serverSite.
func (inv *Inventory) ListControlAddresses(clientSite, serverSite domain.Site) []string {
	var addresses []string
	for _, control := range inv.Controls {
		if control.Site == serverSite {
			addresses = append(addresses, control.API.GetAddresses(clientSite, serverSite)...)
		}
	}
	return addresses
}

// ListReplicaAgents returns the agents at site that hold a replica of resource.
func (inv *Inventory) ListReplicaAgents(resource Resource, site domain.Site) []Agent {
	var agents []Agent
	for _, replica := range resource.Replicas {
		if agent, found := inv.FindAgent(replica.Agent); found && agent.Site == site {
			agents = append(agents, agent)
		}
	}
	return agents
}

func findFirst[T any](items []T, matches func(T) bool) (item T, found bool) {
	if index := slices.IndexFunc(items, matches); index >= 0 {
		return items[index], true
	}
	return item, false
}
