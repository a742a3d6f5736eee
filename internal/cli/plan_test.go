package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
)

func TestPlanningCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	traces := tracetest.EncodeTraces("web(shop(orders-db*30) browse(catalog-db*5))")
	require.NoError(t, os.Mkdir("traces", 0o755))
	for path, content := range map[string][]byte{
		"traces/day.jsonl": traces, "traces/LICENSE": []byte("Some text"), "cut.json": traces[:500],
		"edited.json": []byte(`{"rtt_ms": 40, "max_batch_size": 1, "batches": [{"name": "a", "members": ["shop", "orders-db"]}]}`),
		"more.csv":    []byte("caller,callee,calls\nlegacy,orders-db,1\n"),
		"dates.yaml": []byte("planning: {data_sizes: {orders-db: 0, catalog-db: 0}, owners: {=team: [shop]}, " +
			"calendar: {start: 2127-01-06, deadline: 2127-01-01}}"),
		"twice.json": []byte(`{"batches": [{"name": "a"}, {"name": "a"}]}`),
		"typo.json":  []byte(`{"batches": [{"name": "a", "members": ["shop"]}], "afinity": []}`),
		"typo.yaml":  []byte("planning:\n  pined: [web]\n"), "size.yaml": []byte("planning: {max_batch_bytes: much}"),
	} {
		require.NoError(t, os.WriteFile(path, content, 0o644))
	}
	for _, step := range []struct {
		arguments []string
		exitCode  int
		expected  string
	}{
		{[]string{"graph", "traces", "--json"}, exitDone, `"sequential_call_count": 30`},
		{[]string{"graph", "traces"}, exitDone, "skipped traces/LICENSE: unknown format"},
		{[]string{"graph", "traces/LICENSE"}, exitError, "traces/LICENSE: unknown format"},
		{[]string{"plan", "traces", "--max-batch-size", "2", "--output", "plan.json"}, exitDone, "shop GET / runs at the owner of orders-db"},
		{[]string{"plan", "cut.json", "--output", "plan.json", "--json"}, exitError, `"error": "cut.json: JSON document 1: the input is truncated"`},
		{[]string{"plan", "traces", "--output", "plan.json", "--inventory", "typo.yaml"}, exitError, "line 2"},
		{[]string{"plan", "traces", "--output", "plan.json", "--inventory", "size.yaml"}, exitError, `size is "much"`},
		{[]string{"plan", "traces", "--output", "plan.json", "--max-batch-size", "0"}, exitUsage, "--max-batch-size is 0"},
		{[]string{"plan", "evaluate", "plan.json", "traces", "--rtt", "20ms"}, exitDone, "At worst, the mean rises by"},
		{[]string{"plan", "evaluate", "plan.json", "traces", "--weight", "shop=100"}, exitDone, "web GET /: mean +9 ms"},
		{[]string{"plan", "evaluate", "plan.json", "traces", "--moved-through", "typo"}, exitError, `plan.json has no batch "typo"`},
		{[]string{"plan", "evaluate", "edited.json", "traces", "--weight", "a=100"}, exitDone, "web GET /: mean +40 ms"},
		{[]string{"plan", "evaluate", "edited.json", "traces"}, exitDone, "batch a has 2 members, but max_batch_size is 1"},
		{[]string{"plan", "evaluate", "twice.json", "traces"}, exitError, `twice.json: the name of batch 2 is "a"`},
		{[]string{"plan", "evaluate", "typo.json", "traces"}, exitError, `typo.json: expected a plan in JSON: json: unknown field "afinity"`},
		{[]string{"plan", "why", "plan.json", "shop", "orders-db", "traces"}, exitDone, "would add 270 ms"},
		{[]string{"plan", "traces", "--previous", "plan.json", "--keep-through", "web", "--output", "next.json"}, exitDone, "2. web: web"},
		{[]string{"plan", "diff", "plan.json", "next.json", "--json"}, exitDone, "{}"},
		{[]string{"plan", "diff", "plan.json", "traces/day.jsonl"}, exitError, "expected a plan"},
		{[]string{"plan", "traces", "more.csv", "--previous", "plan.json", "--output", "next.json"}, exitDone, "shop: legacy orders-db shop"},
		{[]string{"plan", "diff", "plan.json", "next.json"}, exitDone, "~ legacy: (none) -> shop, because it is new"},
		{[]string{"plan", "traces", "--previous", "plan.json", "--from-scratch", "--batch-count", "1", "--output", "next.json"}, exitDone, "orders-db shop web"},
		{[]string{"plan", "calendar", "plan.json", "traces", "--inventory", "dates.yaml", "--output", "dates.csv"}, exitDone, "misses the deadline by 4.0 days"},
		{[]string{"plan", "draw", "plan.json", "--output", "plan.svg", "--json"}, exitDone, "{}"},
	} {
		var output bytes.Buffer
		assert.Equal(t, step.exitCode, Run(step.arguments, &output, &output), step.arguments)
		assert.Contains(t, output.String(), step.expected, step.arguments)
	}
	assert.FileExists(t, "plan.svg")
	content, err := os.ReadFile("dates.csv")
	require.NoError(t, err)
	assert.Contains(t, string(content), ",shop,shop,service,'=team,2127-01-06 00:00,")
	content, err = os.ReadFile("plan.json")
	require.NoError(t, err)
	var plan domain.Plan
	require.NoError(t, json.Unmarshal(content, &plan))
	assert.Contains(t, plan.Batches, domain.Batch{Name: "shop", Members: []string{"orders-db", "shop"}})
}
