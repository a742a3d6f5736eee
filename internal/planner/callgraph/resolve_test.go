package callgraph

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/inventory"
)

// importWithInventory returns each edge as "from>to:kind calls/sequential calls".
func importWithInventory(t *testing.T, inventoryText string, inputs ...string) (graph *Graph, edges []string) {
	var inv inventory.Inventory
	require.NoError(t, yaml.Unmarshal([]byte(inventoryText), &inv))
	builder := NewBuilder(nil)
	for _, input := range inputs {
		require.NoError(t, builder.ReadSpans(strings.NewReader(input)))
	}
	graph, err := builder.Build(&inv)
	require.NoError(t, err)
	kinds := map[string]NodeKind{}
	for _, node := range graph.Nodes {
		kinds[node.Name] = node.Kind
	}
	for _, edge := range graph.Edges {
		edges = append(edges, fmt.Sprintf("%s>%s:%s %d/%d", edge.From, edge.To, kinds[edge.To], edge.CallCount, edge.SequentialCallCount))
	}
	return graph, edges
}

func TestAddressesOfOneResourceAreOneNode(t *testing.T) {
	_, edges := importWithInventory(t, `
proxies:
  - {peer: {address: "10.0.0.1:7000"}, resource_addresses: {main: "0.0.0.0:6001", other: "127.0.0.1:6002"}}
  - {resource_addresses: {main: "127.0.0.1:6002"}}
services: [{name: legacy, instances: {north: ["10.0.0.7:8080"]}}]
resources: [{name: main, replicas: [{address: "10.0.0.5:5432"}]}, {name: other}]`, encodeSpans(t, `
		1 - a server 100 200
		2 1 a client 110 111 db.system=postgresql db.name=orders server.address=10.0.0.5
		3 1 a client 120 121 db.system=postgresql db.name=orders server.address=10.0.0.1 server.port=6001
		4 1 a client 130 131 db.system=postgresql server.address=localhost:6001
		5 1 a client 140 141 db.system=postgresql db.name=orders
		6 1 a client 150 151 server.address=10.0.0.5 server.port=5432
		7 1 a client 160 161 db.system=postgresql db.name=ambiguous server.address=127.0.0.1:6002
		8 1 a client 170 171 http.url=http://10.0.0.7:8080/x`))
	assert.Equal(t, []string{"a>ambiguous:database 1/1", "a>legacy:service 1/1", "a>main:database 5/5"}, edges)
}

func TestCallsWithoutAClientKindAreEdges(t *testing.T) {
	_, edges := importWithInventory(t, "services: [{name: c}, {name: front}]", encodeSpans(t, `
		1 - a unspecified 100 200 http.url=http://front/
		2 1 a internal 110 111 db.name=orders
		3 1 a internal 120 121 peer.service=b
		4 1 a unspecified 130 131 http.url=http://c/x
		5 1 a internal 140 141 http.url=http://front/`))
	assert.Equal(t, []string{"a>b:service 1/1", "a>c:service 1/1", "a>orders:database 1/1"}, edges)
}

func TestStoresAreRecognizedBySpanName(t *testing.T) {
	for name, expected := range map[string][]string{
		"MongoFindUser": {"a>a-mongodb:database 1/1"}, "redis.get": {"a>a-redis:cache 1/1"}, "SELECT shop.orders": {"a>a-sql:database 1/1"},
		"redistribute": nil, "DELETE /orders": nil, "Update profile": nil,
	} {
		spans := strings.ReplaceAll(encodeSpans(t, "1 - a server 100 200\n2 1 a internal 110 111"), `"kind"`, fmt.Sprintf(`"name":%q,"kind"`, name))
		graph, edges := importWithInventory(t, "", spans)
		assert.Equal(t, expected, edges, name)
		assert.Len(t, graph.Anomalies, len(expected), name)
	}
}

func TestDeclaredRoutesAreNotMerged(t *testing.T) {
	graph, _ := importWithInventory(t, "", encodeSpans(t, `
		1 - a server 100 200 http.method=GET http.route=/report/1
		2 - a server 100 200 http.method=GET http.route=/report/2/:page
		3 - a server 100 200 http.method=GET http.target=/report/3`))
	var operations []string
	for _, route := range graph.Routes {
		operations = append(operations, route.Operation)
	}
	assert.Equal(t, []string{"GET /report/1", "GET /report/2/{id}", "GET /report/{id}"}, operations)
}

func TestEdgeListMergesOnlyTheSpellingsThatTheInventoryDoesNotTellApart(t *testing.T) {
	_, edges := importWithInventory(t, "services: [{name: web}, {name: Web}]", "caller,callee,calls\nweb,caf\u00e9,1\nweb,Cafe\u0301,2\nWeb,caf\u00e9,4\n")
	assert.ElementsMatch(t, []string{"web>caf\u00e9:service 3/3", "Web>caf\u00e9:service 4/4"}, edges)
}

func TestEdgeListAddsTheEdgesThatTracesLack(t *testing.T) {
	traces := encodeSpans(t, "1 - a server 100 200\n2 1 a client 110 111 peer.service=b")
	for _, list := range []string{
		"caller,callee,calls\na,b,7\nb,orders,3\n",
		"caller,callee,calls\nA,B,1.2E+03\nB,Orders,2\nb,orders,1\n",
		"\uFEFFDependencies\r\n\r\nCalls; Callee ;Caller\r\n7;b;a\r\n;;\r\n2;\"orders\";b\r\n1;orders;b",
	} {
		graph, edges := importWithInventory(t, "resources: [{name: orders}]", list, traces)
		assert.Equal(t, []string{"a>b:service 1/1", "b>orders:database 3/3"}, edges)
		assert.Len(t, graph.Routes[1].Trees[0].Calls, 4, "b makes three calls for the one that it receives")
	}
	for list, expected := range map[string]string{
		"caller,callee,calls\na,b,1,500":                   `line 2: the value "500" is in no column`,
		"caller;callee;calls\na;b;1.500":                   `line 2: calls is "1.500"`,
		"caller,callee,count\na,b,1":                       `line 1: the column "count" is unknown`,
		"caller,callee,calls\n\na,,1":                      `line 3: caller is "a" and callee is ""`,
		"caller,callee,calls,kind\na,b,1,db":               `line 2: kind is "db"`,
		"caller,callee,calls,calls_per_request\na,b,1,1e9": `line 2: calls_per_request is "1e9"`,
	} {
		assert.ErrorContains(t, NewBuilder(nil).ReadSpans(strings.NewReader(list)), expected)
	}
}
