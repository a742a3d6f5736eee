package callgraph

import (
	"cmp"
	"net"
	"net/url"
	"slices"
	"strings"
)

// endpoint identifies a node before names are assigned. A service has a name or, if only its
// callers are traced, a host.
type endpoint struct {
	kind                          NodeKind
	name                          string
	system, host, port, namespace string
	// scope is the Kubernetes namespace of a service or, for a callee that is named by one label, that of its caller.
	scope string
	// isInferred marks a store that is known only from the names of spans.
	isInferred bool
	// isPeer marks a service as its callers name it, and isSidecar as its sidecar does.
	isPeer, isSidecar bool
}

// knownStores maps the names of storage systems to their kinds and default ports.
var knownStores = map[string]struct {
	kind NodeKind
	port string
}{
	"redis": {KindCache, "6379"}, "valkey": {KindCache, "6379"}, "memcached": {KindCache, "11211"}, "memcache": {KindCache, "11211"},
	"postgresql": {KindDatabase, "5432"}, "postgres": {KindDatabase, "5432"}, "mysql": {KindDatabase, "3306"},
	"mariadb": {KindDatabase, "3306"}, "mongodb": {KindDatabase, "27017"}, "cassandra": {KindDatabase, "9042"},
}

// systemFamilies maps an earlier or compatible value of db.system.name to the one that other clients of the same server report.
var systemFamilies = map[string]string{
	"valkey": "redis", "mariadb": "mysql", "memcache": "memcached", "cockroachdb": "postgresql", "edb": "postgresql", "opensearch": "elasticsearch",
	"mssql": "microsoft.sql_server", "oracle": "oracle.db", "db2": "ibm.db2", "informix": "ibm.informix", "netezza": "ibm.netezza",
	"dynamodb": "aws.dynamodb", "redshift": "aws.redshift", "cosmosdb": "azure.cosmosdb", "spanner": "gcp.spanner", "hanadb": "sap.hana",
	"maxdb": "sap.maxdb", "h2": "h2database", "firebird": "firebirdsql", "ingres": "actian.ingres", "adabas": "softwareag.adabas",
	"intersystems_cache": "intersystems.cache",
}

// embeddedSystems run inside their caller's process, unless a span gives an address.
var embeddedSystems = []string{"sqlite", "h2", "h2database", "hsqldb", "derby"}

// normalizeMessagingKind gives a CLIENT span that sends, receives or settles messages the kind that says so.
func (s *span) normalizeMessagingKind() {
	if s.kind != spanClient {
		return
	}
	switch s.values[attributeMessagingOperation] {
	case "send", "publish":
		s.kind = spanProducer
	case "receive":
		s.kind = spanConsumer
	case "settle":
		s.kind = spanInternal
	}
}

// getPeer returns the store, queue or service that the span says it talks to, if any.
func (s *span) getPeer() endpoint {
	peerService := s.values[attributePeerService]
	if s.kind == spanProducer || s.kind == spanConsumer {
		system := cmp.Or(s.values[attributeMessagingSystem], peerService)
		if name := cmp.Or(s.values[attributeDestination], system); name != "" {
			return endpoint{kind: KindQueue, namespace: name}
		}
	}
	if s.kind == spanServer || s.kind == spanProducer || s.kind == spanConsumer {
		return endpoint{}
	}
	host, port := s.getPeerAddress()
	system, namespace := strings.ToLower(s.values[attributeSystem]), s.values[attributeNamespace]
	switch _, isStore := knownStores[strings.ToLower(peerService)]; {
	case system != "":
	case s.values[attributeCassandra] != "":
		system = "cassandra"
	case isStore:
		system = strings.ToLower(peerService)
	}
	if system == "postgres" {
		system = "postgresql"
	}
	if system == "" && namespace == "" && s.values[attributeStatement] == "" {
		switch {
		case peerService != "":
			return endpoint{kind: KindService, name: peerService, namespace: s.values[attributePeerNamespace], scope: s.getScopeOf(peerService), isPeer: true}
		case host != "" && s.kind != spanInternal:
			return endpoint{kind: KindService, host: host, port: port, scope: s.getScopeOf(host)}
		}
		if store := s.inferStore(); store.isInferred || s.kind != spanClient {
			return store
		}
		return endpoint{kind: KindService}
	}
	if host == "" && slices.Contains(embeddedSystems, system) {
		return endpoint{}
	}
	return s.buildStoreEndpoint(system, host, port)
}

func (s *span) buildStoreEndpoint(system, host, port string) endpoint {
	namespace := s.values[attributeNamespace]
	switch instance := s.values[attributeSQLServerInstance]; {
	case system == "sql" || system == "other_sql": // These stand for every relational database.
		system = ""
	case cmp.Or(systemFamilies[system], system) == "postgresql": // Its namespace is "database|schema", and was "database.schema".
		namespace, _, _ = strings.Cut(strings.TrimSuffix(namespace, ".public"), "|")
	case instance != "" && !strings.Contains(namespace, "|"):
		namespace = instance + "|" + namespace
	}
	if port == knownStores[system].port {
		port = ""
	}
	store := endpoint{kind: cmp.Or(knownStores[system].kind, KindDatabase), name: s.values[attributePeerService], system: system, host: host, port: port, namespace: namespace}
	if host != "" && !strings.ContainsAny(host, ".:") {
		store.scope = s.values[attributeKubernetesNamespace]
	}
	return store
}

func (s *span) getPeerAddress() (host, port string) {
	host, port = s.values[attributeHost], s.values[attributePort]
	if host == "" && s.values[attributeURL] != "" {
		if parsed, err := url.Parse(s.values[attributeURL]); err == nil {
			host = parsed.Host
		}
	}
	// A gRPC target such as dns:///ledger:50051 ends with the address.
	if strings.HasPrefix(host, "dns:/") || strings.HasPrefix(host, "xds:/") {
		host = host[strings.LastIndexByte(host, '/')+1:]
	}
	// In "endpoint,endpoint/target", the endpoints are replicas of one store, and may be listed in any order.
	if endpoints, _, _ := strings.Cut(host, "/"); strings.Contains(endpoints, ",") {
		host = slices.Min(strings.Split(strings.ToLower(strings.ReplaceAll(endpoints, " ", "")), ",")) + host[len(endpoints):]
	}
	if strings.Contains(host, ":") {
		if hostPart, portPart, err := net.SplitHostPort(host); err == nil {
			host, port = hostPart, portPart
		}
	}
	return strings.TrimSuffix(strings.ToLower(host), "."), port
}

// getScopeOf returns the namespace in which the span's process resolves name.
func (s *span) getScopeOf(name string) string {
	if strings.Contains(name, ".") {
		return ""
	}
	return cmp.Or(s.values[attributeKubernetesNamespace], s.values[attributeServiceNamespace])
}
