package callgraph

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var attributeAbbreviations = strings.NewReplacer(
	"POSTGRES", "db.system.name=postgresql",
	"INBOUND", "component=proxy upstream_cluster=inbound|80|| http.method=GET",
	"OUTBOUND", "component=proxy upstream_cluster=outbound|80||x http.method=GET",
)

type namingCase struct {
	inventory, spans string
	edges            []string
	// anomaly is a part of the only anomaly, or "" if there is none.
	anomaly string
}

func runNamingCases(t *testing.T, cases map[string]namingCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			graph, _ := importWithInventory(t, test.inventory, encodeSpans(t, attributeAbbreviations.Replace(test.spans)))
			assert.Equal(t, test.edges, formatEdges(graph))
			assert.Len(t, graph.Anomalies, min(1, len(test.anomaly)))
			assert.Contains(t, strings.Join(slices.Collect(maps.Keys(graph.Anomalies)), "\n"), test.anomaly)
		})
	}
}

func TestEachStoreIsOneNode(t *testing.T) {
	runNamingCases(t, map[string]namingCase{
		"schemas of one database": {"", `
			1 - a client 1 2 POSTGRES db.namespace=orders|public
			2 - a client 1 2 POSTGRES db.namespace=orders|billing
			3 - a client 1 2 POSTGRES db.namespace=orders.public
			4 - a client 1 2 db.system=postgresql db.name=orders`, []string{"a>orders 4/4"}, ""},
		"earlier and current names of a system": {"", `
			1 - a client 1 2 db.system=mssql db.name=erp db.mssql.instance_name=main server.address=h
			2 - a client 1 2 db.system.name=microsoft.sql_server db.namespace=main|erp server.address=h
			3 - a client 1 2 db.system.name=other_sql db.namespace=main|erp server.address=h`, []string{"a>main|erp 3/3"}, ""},
		"compatible clients": {"", `
			1 - a client 1 2 db.system.name=redis server.address=h
			2 - a client 1 2 db.system.name=valkey server.address=h server.port=6379`, []string{"a>redis:h 2/2"}, ""},
		"spellings of one host": {"", `
			1 - a client 1 2 POSTGRES db.namespace=orders server.address=pg
			2 - a client 1 2 POSTGRES db.namespace=orders server.address=pg.shop
			3 - a client 1 2 POSTGRES db.namespace=orders server.address=pg.shop.svc.cluster.local.
			4 - a client 1 2 POSTGRES db.namespace=orders server.address=pg.shop.svc.cluster.local`, []string{"a>orders 4/4"}, ""},
		"the inventory has the short spelling": {`resources: [{name: main, replicas: [{address: "pg:5432"}]}]`, `
			1 - a client 1 2 POSTGRES db.namespace=orders server.address=pg
			2 - a client 1 2 POSTGRES db.namespace=orders server.address=pg.example.com`, []string{"a>main 2/2"}, ""},
		"a list of replicas": {`resources: [{name: main, replicas: [{address: "h1:5433"}, {address: "h2:5433"}]}]`, `
			1 - a client 1 2 POSTGRES db.namespace=orders server.address=h2:5433,h1:5433
			2 - a client 1 2 POSTGRES db.namespace=orders server.address=h1,h2 server.port=5433`, []string{"a>main 2/2"}, ""},
		"a short host resolves in its caller's namespace": {"", `
			1 - a client 1 2 db.system=redis server.address=cache k8s.namespace.name=x
			2 - b client 1 2 db.system=redis server.address=cache.x.svc
			3 - b client 1 2 db.system=redis server.address=cache.y.svc`,
			[]string{"a>redis:cache.x.svc 1/1", "b>redis:cache.x.svc 1/1", "b>redis:cache.y.svc 1/1"}, ""},
		"a short host in two namespaces is ambiguous": {"", `
			1 - a client 1 2 db.system=redis server.address=cache k8s.namespace.name=x
			2 - b client 1 2 db.system=redis server.address=cache k8s.namespace.name=y`,
			[]string{"a>redis:cache 1/1", "b>redis:cache 1/1"}, "namespaces that call the host cache"},
		"a loopback address is ambiguous": {"", `
			1 - a client 1 2 POSTGRES db.namespace=x server.address=127.0.0.1
			2 - b client 1 2 POSTGRES db.namespace=y server.address=127.0.0.1`, []string{"a>x 1/1", "b>y 1/1"}, "on their own hosts"},
		"a database name on two hosts is ambiguous": {"", `
			1 - a client 1 2 POSTGRES db.namespace=x server.address=pooler
			2 - a client 1 2 POSTGRES db.namespace=x server.address=primary`,
			[]string{"a>postgresql:pooler/x 1/1", "a>postgresql:primary/x 1/1"}, "servers with a database x"},
		"an embedded database is no node": {"", `
			1 - a client 1 2 db.system.name=sqlite db.namespace=main`, nil, ""},
		"the HTTP call of a database client": {"", `
			1 - a server 100 200
			2 1 a client 110 150 db.system.name=elasticsearch db.namespace=search
			3 2 a client 111 149 url.full=http://192.0.2.1:9200/_search`, []string{"a>search 1/1"}, ""},
		"messaging spans of the client kind": {"", `
			1 - a server 100 200
			2 1 a client 110 111 messaging.system=kafka messaging.operation.type=send messaging.destination.name=events server.address=broker
			3 - b client 150 160 messaging.system=kafka messaging.operation.type=receive messaging.destination.name=events trace=b`,
			[]string{"a>events 1/0", "events>b 1/0"}, ""},
	})
}

func TestEachServiceIsOneNode(t *testing.T) {
	const kubernetesSpans = `
		1 - api client 1 2 k8s.namespace.name=x peer.service=b
		2 - api client 1 2 k8s.namespace.name=y peer.service=b`
	runNamingCases(t, map[string]namingCase{
		"one name in two namespaces": {"", `
			1 - api server 100 200 service.namespace=x
			2 1 api server 110 120 service.namespace=y
			3 1 api client 130 140 service.namespace=x service.peer.name=api service.peer.namespace=y
			4 1 api client 150 160 service.namespace=x url.full=http://api.y.svc.cluster.local/
			5 - web client 150 160 service.namespace=y url.full=http://api/`, []string{"api.x>api.y 3/3", "web>api.y 1/1"}, "separate services"},
		"a namespace that some instances omit": {"", `
			1 - a client 1 2 peer.service=b service.namespace=x
			2 - a client 1 2 peer.service=b`, []string{"a>b 2/2"}, "taken for one service"},
		"Kubernetes namespaces":                  {"", kubernetesSpans, []string{"api.x>b 1/1", "api.y>b 1/1"}, "separate services"},
		"Kubernetes namespaces, one declaration": {"services: [{name: api}]", kubernetesSpans, []string{"api>b 2/2"}, "taken for one service"},
		"Kubernetes namespaces, declared apart":  {"services: [{name: api.x}, {name: api.y}]", kubernetesSpans, []string{"api.x>b 1/1", "api.y>b 1/1"}, ""},
		"a namespace with the name of a database": {`resources: [{name: main, replicas: [{address: "h:5432"}]}]`, `
			1 - a client 1 2 service.namespace=shop POSTGRES db.namespace=shop server.address=h`, []string{"a>main 1/1"}, ""},
		"the default name of an SDK": {"", `
			1 - unknown_service:java server 100 200 k8s.deployment.name=cart
			2 1 unknown_service:java server 110 120`, []string{"cart>unknown_service:java 1/1"}, "without a service name"},
		"peer.service is a host": {"services: [{name: b}]", `
			1 - a client 1 2 peer.service=b.shop.svc.cluster.local:8080
			2 - a client 1 2 server.address=dns:///b:50051`, []string{"a>b 2/2"}, ""},
		"an outside host with a service's label": {"services: [{name: api}]", `
			1 - a client 1 2 url.full=https://api.example.com/`, []string{"a>api 1/1"}, "by its first label"},
		"Istio without spans of the applications": {"services: [{name: a}, {name: b}]", `
			1 - a.x server 100 200 INBOUND
			2 1 a.x client 110 120 OUTBOUND
			3 2 b.x server 111 119 INBOUND
			4 1 a.x client 130 140 OUTBOUND
			5 4 b.y server 131 139 INBOUND`, []string{"a>b.x 1/1", "a>b.y 1/1"}, ""},
		"a call that only the sidecar has answered": {"", `
			1 - a server 100 200
			2 1 b-v1.x server 110 120 INBOUND
			3 2 b server 111 119
			4 1 b-v1.x server 130 140 INBOUND`, []string{"a>b 2/2"}, ""},
		"Linkerd without spans of the callee": {"", `
			1 - a client 100 200
			2 1 linkerd-proxy server 101 199 direction=outbound
			3 2 linkerd-proxy client 102 198 direction=outbound
			4 3 linkerd-proxy server 103 197 direction=inbound k8s.deployment.name=b
			5 4 linkerd-proxy client 104 196 direction=inbound k8s.deployment.name=b`, []string{"a>b 1/1"}, ""},
		"a gateway is a service": {"", `
			1 - web client 100 200
			2 1 edge server 101 199 component=proxy upstream_cluster=shop
			3 2 edge client 102 198 component=proxy upstream_cluster=shop
			4 3 shop server 103 197`, []string{"edge>shop 1/1", "web>edge 1/1"}, ""},
	})
}

func TestSidecarsLeaveTheGraphUnchanged(t *testing.T) {
	const applicationSpans = `
		1 %s a server 100 200 http.method=GET http.route=/buy/:item
		2 1 a client 110 190 url.full=http://b/price/hat
		3 %s b server 120 180 http.method=GET http.route=/price/:item
		4 3 b client 130 140 POSTGRES db.namespace=prices`
	expected := importText(t, encodeSpans(t, attributeAbbreviations.Replace(fmt.Sprintf(applicationSpans, "-", "2"))))
	for mesh, spans := range map[string]string{
		"Istio": `
			a - a-v1.shop server 99 201 INBOUND http.url=http://a/buy/hat
			b 2 a-v1.shop client 111 189 OUTBOUND http.url=http://b/price/hat
			f b b-v1.shop server 112 188 INBOUND http.url=http://b/price/hat`,
		"Istio without attributes": `
			a - a.shop server 99 201
			b 2 a.shop client 111 189
			f b b.shop server 112 188`,
		"a waypoint with another clock": `
			a - a.shop server 99 201
			b 2 waypoint.shop server 311 389 component=proxy node_id=waypoint~192.0.2.1
			f b waypoint.shop client 312 388 component=proxy`,
		"Linkerd": `
			a - linkerd-proxy server 99 201 direction=inbound
			b 2 linkerd-proxy server 111 189 direction=outbound
			c b linkerd-proxy client 112 188 direction=outbound
			d c linkerd-proxy server 113 187 direction=inbound
			f d linkerd-proxy client 114 186 direction=inbound`,
	} {
		graph := importText(t, encodeSpans(t, attributeAbbreviations.Replace(fmt.Sprintf(applicationSpans, "a", "f")+spans)))
		assert.Equal(t, expected.Nodes, graph.Nodes, mesh)
		assert.Equal(t, expected.Edges, graph.Edges, mesh)
		assert.Equal(t, "a GET /buy/{id}", graph.Routes[0].GetName(), mesh)
		assert.Equal(t, expected.Routes[0].Trees, graph.Routes[0].Trees, mesh)
		assert.Empty(t, graph.Anomalies, mesh)
	}
}

func TestOnlyRPCMethodsThatAreHTTPPathsBecomeOperations(t *testing.T) {
	const settle = "POST /bank.Ledger/Settle"
	for _, test := range []struct{ name, attributes, expected string }{
		{"x", "rpc.system.name=grpc rpc.method=bank.Ledger/Settle", settle},
		{"x", "rpc.system=grpc rpc.service=bank.Ledger rpc.method=Settle", settle},
		{"x", "rpc.system.name=grpc rpc.method=_OTHER rpc.method_original=bank.Ledger/Settle", settle},
		{"x", "rpc.system.name=connectrpc rpc.method=bank.Ledger/Settle http.method=POST http.route=/bank.Ledger/", settle},
		{"Recv.bank.Ledger.Settle", "", settle},
		{"/bank.Ledger/Settle", "", settle},
		{"x", "rpc.system=java_rmi rpc.service=bank.Ledger rpc.method=settle", "x"},
		{"x", "rpc.system=jsonrpc rpc.service=ledger rpc.method=settle http.method=POST url.path=/rpc", "POST /rpc"},
		{"x", "http.request.method=_OTHER http.request.method_original=PURGE http.route=/cache", "PURGE /cache"},
	} {
		spans := strings.ReplaceAll(encodeSpans(t, "1 - a server 1 2 "+test.attributes), `"kind"`, fmt.Sprintf(`"name":%q,"kind"`, test.name))
		assert.Equal(t, test.expected, importText(t, spans).Routes[0].Operation, test)
	}
}

func TestNamespacesAreReadFromResourcesAndProcesses(t *testing.T) {
	for _, format := range []string{
		`{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"%[1]s","spanId":"1"}]}],"resource":{"attributes":[
			{"key":"service.name","value":{"stringValue":"api"}},{"key":"service.namespace","value":{"stringValue":"%[1]s"}}]}}]}`,
		`{"data":[{"spans":[{"traceID":"%[1]s","spanID":"1","processID":"p"}],
			"processes":{"p":{"serviceName":"api","tags":[{"key":"service.namespace","value":"%[1]s"}]}}}]}`,
	} {
		graph := importText(t, fmt.Sprintf(format, "a"), fmt.Sprintf(format, "b"))
		assert.Equal(t, []Node{{Name: "api.a", Kind: KindService}, {Name: "api.b", Kind: KindService}}, graph.Nodes)
	}
}
