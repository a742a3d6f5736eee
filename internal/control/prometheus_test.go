package control

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/external"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

func TestQueryPlaceholdersStayText(t *testing.T) {
	request := rollout.QueryRequest{Batch: `a"} or $services`, Services: []string{"cart.v2", "tax"}}
	require.Equal(t, `up{batch="a\"} or $services",job=~"cart\\.v2|tax",site="ridge"}`,
		expandQuery(&inventory.Inventory{TargetSite: "ridge"}, "up{batch=$batch,job=~$services,site=$target_site}", request))
}

func TestQueryFailsAtItsThirdViolationInARowAndBlocksWithoutAValue(t *testing.T) {
	// The server answers with the query itself.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, []string{"/prefix/api/v1/query", "Bearer token"}, []string{request.URL.Path, request.Header.Get("Authorization")})
		if request.FormValue("query") == `{"error": "parse error"}` {
			writer.WriteHeader(http.StatusBadRequest)
		}
		_, _ = io.WriteString(writer, request.FormValue("query"))
	}))
	defer server.Close()
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte("token\r\n"), 0o600))
	const tooHigh = `{"data": {"resultType": "vector", "result": [{"value": [1, "1"]}, {"value": [1, "+Inf"]}]}}`
	violationCount := 0
	for _, step := range []struct {
		response       string
		expected       api.Verdict
		expectedDetail string
	}{
		{tooHigh, api.VerdictInsufficientData, "is +Inf, above its max of 2"},
		{`{"data": {"resultType": "scalar", "result": [1, "2"]}}`, api.VerdictPass, "1 values in range"},
		{`{"data": {"resultType": "vector", "result": []}}`, api.VerdictInsufficientData, "no value"},
		{`{"data": {"resultType": "scalar", "result": [1, "NaN"]}}`, api.VerdictInsufficientData, "no value"},
		{`{"data": {"resultType": "vector", "result": [{"value": [1, "1"]}, {"value": [1, "NaN"]}]}}`, api.VerdictInsufficientData, "no value"},
		{`{"data": {"resultType": "matrix", "result": []}}`, api.VerdictInsufficientData, `type "matrix"`},
		{`{"error": "parse error"}`, api.VerdictInsufficientData, "status 400: parse error"},
		{`<html>`, api.VerdictInsufficientData, "invalid character"},
		{`{"data": {"resultType": "scalar", "result": [1, "0"]}}`, api.VerdictInsufficientData, "below its min of 1"},
		{tooHigh, api.VerdictInsufficientData, "above"},
		{tooHigh, api.VerdictFail, "above"},
	} {
		values, err := external.QueryPrometheus(t.Context(), inventory.Prometheus{URL: server.URL + "/prefix", TokenFile: tokenFile}, step.response)
		check := judgeQuery(inventory.Query{Name: "load", Min: new(1.0), Max: new(2.0)}, values, err, &violationCount)
		require.Equal(t, step.expected, check.Verdict, step.response)
		require.Contains(t, check.Detail, step.expectedDetail)
	}
}

func TestQueriesMayChangeDuringAnAnalysis(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"data": {"resultType": "scalar", "result": [1, "2"]}}`)
	}))
	defer server.Close()
	var evaluator queryEvaluator
	var queries []inventory.Query
	for _, name := range []string{"first", "added"} {
		queries = append([]inventory.Query{{Name: name, Max: new(1.0)}}, queries...)
		inv := &inventory.Inventory{Analysis: inventory.Analysis{Prometheus: inventory.Prometheus{URL: server.URL, Queries: queries}}}
		for _, expected := range []api.Verdict{api.VerdictInsufficientData, api.VerdictInsufficientData, api.VerdictFail} {
			checks := evaluator.runQueries(t.Context(), inv, rollout.QueryRequest{})
			require.Len(t, checks, len(queries))
			require.Equal(t, expected, checks[0].Verdict, name)
		}
	}
}
