package intake

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

func TestServicesKeepTheirNamespaces(t *testing.T) {
	const format = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"%032[1]x","spanId":"%016[1]x"}]}],"resource":{"attributes":[
		{"key":"service.name","value":{"stringValue":"api"}},{"key":"service.namespace","value":{"stringValue":"team%[1]d"}}]}}]}`
	node := startNode(t, "first")
	for index := range 2 {
		statusCode, text := node.postRequest(t, jsonContentType, "", fmt.Appendf(nil, format, index+1))
		require.Equal(t, http.StatusOK, statusCode, text)
	}
	expected := []callgraph.Node{{Name: "api.team1", Kind: callgraph.KindService}, {Name: "api.team2", Kind: callgraph.KindService}}
	require.Equal(t, expected, node.buildGraph(t, &inventory.Inventory{}).Nodes)
}
