package callgraph

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// spanKind has the values of OTLP's SpanKind.
type spanKind uint8

const (
	spanUnspecified spanKind = iota
	spanInternal
	spanServer
	spanClient
	spanProducer
	spanConsumer
)

const (
	spanKindKey = "span.kind"
	// errorKey is the tag of Jaeger and Zipkin. The decoders also set it for the OTLP status ERROR.
	errorKey = "error"
)

var spanKindNames = []string{"UNSPECIFIED", "INTERNAL", "SERVER", "CLIENT", "PRODUCER", "CONSUMER"}

// parseSpanKind accepts a name in any case, or a number.
func parseSpanKind(text string) (kind spanKind, isValid bool) {
	name := strings.TrimPrefix(strings.ToUpper(strings.TrimSpace(text)), "SPAN_KIND_")
	index := slices.Index(spanKindNames, cmp.Or(name, spanKindNames[0]))
	if index < 0 {
		if number, err := strconv.ParseFloat(name, 64); err == nil && number >= 0 && number < float64(len(spanKindNames)) {
			index = int(number)
		}
	}
	return spanKind(max(0, index)), index >= 0
}

// attribute is one fact that the import takes from span attributes.
type attribute uint8

const (
	attributeNone attribute = iota
	attributeSystem
	attributeNamespace
	attributeStatement
	attributeCassandra
	attributeHost
	attributePort
	attributePeerService
	attributeMessagingSystem
	attributeDestination
	attributeMethod
	attributeRoute
	attributePath
	attributeURL
	attributeRPCService
	attributeRPCMethod
	attributeRequestSize
	attributeResponseSize
	attributeKind
	attributeSamplerType
	attributeSamplerParameter
	attributeError
	attributeStatusCode
	attributePeerNamespace
	attributeRPCSystem
	attributeSQLServerInstance
	attributeMessagingOperation
	attributeComponent
	attributeProxyNode
	attributeUpstreamCluster
	attributeDirection
	// The attributes from here on describe the process. OTLP has them on the resource, and Zipkin on each span.
	attributeServiceNamespace
	attributeKubernetesNamespace
	attributeWorkload
	attributeCount
)

// attributeKeys lists the keys of each attribute, the preferred key first.
var attributeKeys = [attributeCount][]string{
	attributeSystem:           {"db.system.name", "db.system", "db.type"},
	attributeNamespace:        {"db.namespace", "db.name", "db.instance", "db.redis.database_index", "cassandra.keyspace"},
	attributeStatement:        {"sql.query", "db.query.text", "db.statement"},
	attributeCassandra:        {"cassandra.query", "cassandra.state"},
	attributeHost:             {"server.address", "net.peer.name", "peer.hostname", "network.peer.address", "net.sock.peer.addr", "net.peer.ip", remoteHostKey},
	attributePort:             {"server.port", "net.peer.port", "peer.port", "network.peer.port", remotePortKey},
	attributePeerService:      {"service.peer.name", "peer.service"},
	attributeMessagingSystem:  {"messaging.system"},
	attributeDestination:      {"messaging.destination.template", "messaging.destination.name", "messaging.destination", "message_bus.destination", "kafka.topic"},
	attributeMethod:           {"http.request.method_original", "http.request.method", "http.method"},
	attributeRoute:            {"http.route"},
	attributePath:             {"url.path", "http.path", "http.target"},
	attributeURL:              {"url.full", "http.url"},
	attributeRPCService:       {"rpc.service"},
	attributeRPCMethod:        {"rpc.method_original", "rpc.method"},
	attributeRequestSize:      {"http.request.body.size", "http.request_content_length", "messaging.message.body.size", "request_size"},
	attributeResponseSize:     {"http.response.body.size", "http.response_content_length", "response_size"},
	attributeKind:             {spanKindKey},
	attributeSamplerType:      {"sampler.type"},
	attributeSamplerParameter: {"sampler.param"},
	attributeError:            {errorKey, "error.type"},
	attributeStatusCode:       {"http.response.status_code", "http.status_code"},

	attributePeerNamespace:       {"service.peer.namespace"},
	attributeRPCSystem:           {"rpc.system.name", "rpc.system"},
	attributeSQLServerInstance:   {"db.mssql.instance_name"},
	attributeMessagingOperation:  {"messaging.operation.type", "messaging.operation"},
	attributeComponent:           {"component"},
	attributeProxyNode:           {"node_id"},
	attributeUpstreamCluster:     {"upstream_cluster"},
	attributeDirection:           {"direction"},
	attributeServiceNamespace:    {"service.namespace"},
	attributeKubernetesNamespace: {"istio.namespace", "k8s.namespace.name", "linkerd.io/workload-ns"},
	attributeWorkload:            {"k8s.deployment.name", "k8s.statefulset.name", "k8s.daemonset.name", "k8s.cronjob.name", "linkerd.io/proxy-deployment", "istio.canonical_service"},
}

type attributeKey struct {
	attribute attribute
	rank      uint8
}

var attributesByKey = func() map[string]attributeKey {
	index := map[string]attributeKey{}
	for position, keys := range attributeKeys {
		for rank, key := range keys {
			index[key] = attributeKey{attribute(position), uint8(rank)}
		}
	}
	return index
}()

// UsesAttribute reports whether the import reads the span attribute called key.
func UsesAttribute(key string) bool { return attributesByKey[key].attribute != attributeNone }

// UsesResourceAttribute reports whether the import reads the resource attribute called key, apart from service.name.
// It has the same effect as an attribute of each span.
func UsesResourceAttribute(key string) bool {
	return attributesByKey[key].attribute >= attributeServiceNamespace
}

// process is an OTLP resource, a Jaeger process or a Zipkin endpoint.
type process struct {
	service    string
	attributes [][2]string
}

func (p *process) setAttribute(key, value string) {
	if key == serviceNameKey {
		p.service = cmp.Or(p.service, value)
	} else if UsesResourceAttribute(key) && len(p.attributes) < len(attributesByKey) {
		p.attributes = append(p.attributes, [2]string{key, value})
	}
}

func (s *span) setProcess(p process) {
	s.service = cmp.Or(s.service, p.service)
	for _, pair := range p.attributes {
		s.setAttribute(pair[0], pair[1])
	}
}

// span is a decoded span of any format. Times are Unix nanoseconds, and 0 where missing.
type span struct {
	traceID, id, parentID uint64
	start, end            int64
	service, name         string
	traceState            string
	kind                  spanKind
	followsFrom           bool
	values                [attributeCount]string
	ranks                 [attributeCount]uint8
}

func (s *span) setAttribute(key, value string) {
	known := attributesByKey[key]
	if known.attribute != attributeNone && value != "" && (s.values[known.attribute] == "" || known.rank <= s.ranks[known.attribute]) {
		s.values[known.attribute], s.ranks[known.attribute] = value, known.rank
	}
}

// hashID maps the hex, base64 and zero-padded spellings of an id to one number. An empty or zero id
// gives 0.
func hashID(text string) uint64 {
	if len(text) == 12 || len(text) == 24 {
		if raw, err := base64.StdEncoding.DecodeString(text); err == nil && (len(raw) == 8 || len(raw) == 16) {
			text = hex.EncodeToString(raw)
		}
	}
	text = strings.TrimLeft(text, "0")
	if text == "" {
		return 0
	}
	return xxhash.Sum64String(strings.ToLower(text))
}

// getOperation returns "METHOD /template" for HTTP and gRPC, and the span's name otherwise.
func (s *span) getOperation() string {
	if path := s.getRPCPath(); path != "" {
		return "POST /" + path
	}
	method, route := strings.ToUpper(s.values[attributeMethod]), s.values[attributeRoute]
	if prefix, rest, found := strings.Cut(cmp.Or(route, s.name), " /"); found && httpMethodPattern.MatchString(prefix) {
		method, route = strings.ToUpper(prefix), "/"+rest
	}
	if s.values[attributeRoute] != "" {
		if prefix, _, _ := strings.Cut(s.name, " "); method == "" && httpMethodPattern.MatchString(prefix) {
			method = strings.ToUpper(prefix)
		}
		return formatDeclaredRoute(method, route)
	}
	route = cmp.Or(route, s.values[attributePath])
	if route == "" && s.values[attributeURL] != "" {
		if parsed, err := url.Parse(s.values[attributeURL]); err == nil {
			route = parsed.Path
		}
	}
	if method == "" || !strings.HasPrefix(route, "/") {
		return replaceIDs(s.name)
	}
	route, _, _ = strings.Cut(route, "?")
	return method + " " + replaceIDs(route)
}

// getRPCPath returns "package.Service/Method" for the RPC systems that use it as their HTTP path, and otherwise "".
func (s *span) getRPCPath() string {
	system, method := s.values[attributeRPCSystem], strings.TrimPrefix(s.values[attributeRPCMethod], "/")
	switch {
	case system != "" && system != "grpc" && system != "connectrpc" && system != "connect_rpc":
	case strings.Contains(method, "/"):
		return method
	case method != "" && s.values[attributeRPCService] != "":
		return s.values[attributeRPCService] + "/" + method
	case s.values[attributeMethod] == "" && (system != "" || s.kind == spanServer):
		if match := grpcNamePattern.FindStringSubmatch(s.name); match != nil {
			return match[1] + match[2] + "/" + match[3]
		}
	}
	return ""
}

// formatDeclaredRoute keeps the literal segments of an http.route, which the server's router tells apart.
func formatDeclaredRoute(method, route string) string {
	segments := strings.Split(strings.TrimPrefix(queryPattern.ReplaceAllString(route, ""), "/"), "/")
	for index, segment := range segments {
		if parameterPattern.MatchString(segment) && !catchAllPattern.MatchString(segment) {
			segments[index] = "{id}"
		}
	}
	return strings.TrimSpace(method + " /" + strings.Join(segments, "/"))
}

var (
	// grpcNamePattern matches "Recv.package.Service.Method", as gRPC's own tracing names a span, and "package.Service/Method".
	grpcNamePattern = regexp.MustCompile(`^(?:Recv\.([\w.]+)\.|/?((?:\w+\.)+[A-Z]\w*)/)(\w+)$`)
	// queryPattern matches a query string, but not the question mark of an optional parameter or a regular expression.
	queryPattern = regexp.MustCompile(`\?[\w-]+(=.*|&.*)?$`)
	// catchAllPattern matches a parameter that takes any number of segments.
	catchAllPattern = regexp.MustCompile(`^(<path:|\[+\.\.\.)`)
	// parameterPattern matches the parameter syntaxes of common routers, and a UUID or long hex string.
	parameterPattern  = regexp.MustCompile(`^(:\w+|<.+>|\[.+\]|[[:xdigit:]-]{16,})$`)
	httpMethodPattern = regexp.MustCompile(`(?i)^(GET|HEAD|POST|PUT|PATCH|DELETE|OPTIONS)$`)
	// idPattern matches a number, a UUID, a long hex string, a token with four digits in a row, a
	// short prefix and a number, an email address, and the parameter syntaxes of common routers.
	idPattern = regexp.MustCompile(`^(\d+|[[:xdigit:]-]{16,}|[\w-]*\d{4}[\w-]*|[A-Za-z]+[-_]\d+|:\w+|<.+>|\[.+\]|.+@.+)$`)
	// codePattern matches a product code or a short random token, if it also has a digit.
	codePattern = regexp.MustCompile(`^([A-Z\d]{8,}|[A-Za-z]*(\d+[A-Za-z]+){2,}\d[A-Za-z\d]*)$`)
)

// replaceIDs replaces each path segment or word that is an identifier with {id}.
func replaceIDs(text string) string {
	if !strings.ContainsAny(text, "0123456789:<[@") {
		return text
	}
	words := strings.Split(text, " ")
	for wordIndex, word := range words {
		segments := strings.Split(word, "/")
		for index, segment := range segments {
			isToken := len(segment) >= 20 && !strings.ContainsAny(segment, ".{") && countDigits(segment) >= 3
			if isToken || countDigits(segment) > 0 && codePattern.MatchString(segment) || idPattern.MatchString(segment) {
				segments[index] = "{id}"
			}
		}
		words[wordIndex] = strings.Join(segments, "/")
	}
	return strings.Join(words, " ")
}

func countDigits(text string) (digitCount int) {
	for _, character := range []byte(text) {
		if character >= '0' && character <= '9' {
			digitCount++
		}
	}
	return digitCount
}

// getAdjustedCount returns the number of requests that the span stands for: the inverse of the
// sampling probability in OpenTelemetry's "ot=th:" trace state or in Jaeger's sampler tags.
func (s *span) getAdjustedCount() float32 {
	probability := 1.0
	if s.values[attributeSamplerType] == "probabilistic" {
		probability, _ = strconv.ParseFloat(s.values[attributeSamplerParameter], 64)
	}
	if s.traceState != "" {
		if match := thresholdPattern.FindStringSubmatch(s.traceState); match != nil {
			threshold, _ := strconv.ParseUint(match[1], 16, 64)
			probability = 1 - math.Ldexp(float64(threshold), -4*len(match[1]))
		}
	}
	if probability > 1e-9 && probability <= 1 {
		return float32(1 / probability)
	}
	return 1
}

var thresholdPattern = regexp.MustCompile(`\bot=(?:[^,]*;)?th:([[:xdigit:]]{1,14})`)

func (s *span) isFailed() bool {
	return cmp.Or(s.values[attributeError], "false") != "false" || strings.HasPrefix(s.values[attributeStatusCode], "5")
}

func (s *span) getByteCount() (byteCount int32) {
	for _, text := range s.values[attributeRequestSize : attributeResponseSize+1] {
		if text != "" {
			size, _ := strconv.ParseInt(text, 10, 30)
			byteCount += int32(max(0, size))
		}
	}
	return byteCount
}
