package inventory

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readExample(t *testing.T) string {
	content, err := os.ReadFile("../../docs/examples/inventory.yaml")
	require.NoError(t, err)
	return string(content)
}

// writeDeployment writes content into directory, and returns the inventory's path.
func writeDeployment(t *testing.T, directory, content string) string {
	path := filepath.Join(directory, "inventory.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestByteOrderMarkAndLineEndingsDoNotChangeTheDeployment(t *testing.T) {
	example, directory := readExample(t), t.TempDir()
	expected, err := LoadDeployment(writeDeployment(t, directory, example))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "credentials", "north-data-1"), expected.GetCredentialDirectory("north-data-1"))
	require.Len(t, expected.Resources, 2)
	withCRLF := strings.ReplaceAll(example, "\n", "\r\n")
	for _, content := range []string{"\uFEFF" + example, withCRLF, "\uFEFF" + withCRLF, "\n\n---\n" + example + "\n---\n"} {
		actual, err := LoadDeployment(writeDeployment(t, directory, content))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestLoadDeploymentNamesTheFileAndTheField(t *testing.T) {
	// Each case replaces the first occurrence of a text in the example.
	for name, test := range map[string]struct{ original, replacement, expected string }{
		"unknown key":                  {"target_site:", "target_sites:", `line 3: unknown key "target_sites"`},
		"newer format":                 {"format_version: 1", "format_version: 2", "format_version is 2"},
		"second document":              {"ingress:", "---\ningress:", "more than one YAML document"},
		"short certificate lifetime":   {"ingress:", "security: {certificate_lifetime: 30s}\ningress:", "security.certificate_lifetime: is"},
		"one site":                     {"target_site: ridge", "target_site: north", `target_site: is "north", which source_site already uses`},
		"unknown site":                 {"site: north,", "site: North,", `controls[0].site: names the site "North", expected "north" or "ridge"`},
		"four control nodes":           {"site: ridge,", "site: north,", `controls: site "north" has 4 control nodes, expected 3 or 5`},
		"node name in another case":    {"name: north-proxy-1", "name: North-Data-1", `proxies[0].name: is "North-Data-1", which agents[0].name already uses`},
		"name with a path":             {"name: orders", "name: ../orders", `resources[0].name: is "../orders", expected 1 to 63 letters`},
		"name with a quote":            {"name: north-data-1", `name: "a'b"`, `agents[0].name: is "a'b"`},
		"name over 63 bytes":           {"name: north-data-1", "name: " + strings.Repeat("a", 64), "agents[0].name: is"},
		"missing address":              {`, peer_address: "10.1.0.1:7401"`, "", "controls[0].peer_address: is missing"},
		"address without a port":       {"10.1.1.1:7411", "10.1.1.1", `agents[0].gate.address: is "10.1.1.1", expected host:port`},
		"port out of range":            {"10.1.2.1:9000", "10.1.2.1:90000", "services[0].instances.north[0]: is"},
		"URL as an address":            {"10.1.1.1:7411", "http://host:7411", "agents[0].gate.address: is"},
		"wildcard endpoint":            {"10.1.1.1:7410", "0.0.0.0:7410", "expected a host that other nodes can connect to"},
		"address twice at a site":      {"10.1.1.2:7411", "10.1.1.1:7411", `agents[1].gate.address: is "10.1.1.1:7411", which agents[0].gate.address already uses`},
		"address at both sites":        {"10.2.0.1:7400", "10.1.0.1:7400", "controls[3].api.address: is"},
		"remote address in use":        {"192.0.2.1:7421", "10.2.0.1:7400", "proxies[0].peer.remote_addresses[1]: is"},
		"loopback port twice":          {"127.0.0.1:6379", "127.0.0.1:5432", "resources[1].replicas[0].address: is"},
		"listener on a dialed address": {"127.0.0.1:7420", "10.1.2.1:7421", "proxies[0].egress_address: is"},
		"unknown agent":                {"agent: north-data-2", "agent: north-data-9", `resources[0].replicas[1].agent: is "north-data-9", which is not in agents`},
		"two replicas on one agent":    {"agent: north-data-2", "agent: north-data-1", "which resources[0].replicas[0].agent already uses"},
		"two replicas at a site":       {"- {agent: ridge-data-3", "#", `resources[0].replicas: "orders" has 2 replicas at site "ridge", expected 3`},
		"relative data directory":      {"/var/lib/postgresql/orders", "orders", `resources[0].replicas[0].data_directory: is "orders", expected an absolute path`},
		"shared data directory":        {"/var/lib/redis/sessions", "/var/lib/postgresql/orders/", "resources[1].replicas[0].data_directory: is"},
		"missing state directory":      {"state_directory: /var/lib/siteshift/north-control-1, ", "", "controls[0].state_directory: is missing"},
		"unknown kind":                 {"kind: postgres", "kind: oracle", `resources[0].kind: is "oracle"`},
		"Sentinel name with a space":   {"cache: true", "sentinel_name: my shop", `resources[1].sentinel_name: is "my shop"`},
		"Sentinel password alone":      {"cache: true", "sentinel_password: secret", "resources[1].sentinel_password: needs a sentinel_name"},
		"Patroni API of a Redis":       {"cache: true", "patroni_api: {port: 8008}", "resources[1].patroni_api: applies only to PostgreSQL"},
		"Patroni API without a port":   {"kind: postgres", "kind: postgres\n    patroni_api: {}", "resources[0].patroni_api.port: is 0"},
		"Patroni API on a used port":   {"kind: postgres", "kind: postgres\n    patroni_api: {port: 5432}", "resources[0].patroni_api.port: is"},
		"Patroni API on one host":      {"kind: postgres", "kind: postgres\n    patroni_api: {port: 8008, host: 10.1.0.1}", "resources[0].patroni_api.host: is"},
		"Patroni tags of no replica":   {"kind: postgres", "kind: postgres\n    patroni_api: {port: 8008, tags: {db1: {}}}", `patroni_api.tags: names "db1"`},
		"Patroni command of a Redis":   {"cache: true", "patroni_start_command: [start]", "resources[1].patroni_start_command: is"},
		"refill rate without a cache":  {"cache: true", "refill_rate: 5", `resources[1].refill_rate: is 5`},
		"PostgreSQL as a cache":        {"kind: redis", "kind: postgres", "resources[1].cache: applies only to a Redis"},
		"graph node of two owners":     {"invoices", "checkout", `services[0].name: is "checkout", which resources[0].graph_nodes[1] already uses`},
		"setting with a line break":    {`"500"`, `"500\nfsync = off"`, "resources[0].settings.max_connections: is"},
		"listener of unknown resource": {"{orders:", "{order:", `proxies[0].resource_addresses: names "order"`},
		"instances at an unknown site": {"{north: [", "{south: [", `services[0].instances: names the site "south"`},
		"route to an unknown service":  {"/: checkout", "/: cart", `ingress.routes: sends "/" to "cart", which is not in services`},
		"route without a slash":        {"/: checkout", "api: checkout", `ingress.routes: has the prefix "api"`},
		"invalid session header":       {"ingress:", "ingress:\n  session_header: a b", `ingress.session_header: is "a b"`},
	} {
		t.Run(name, func(t *testing.T) {
			example := readExample(t)
			require.Contains(t, example, test.original)
			path := writeDeployment(t, t.TempDir(), strings.Replace(example, test.original, test.replacement, 1))
			_, err := LoadDeployment(path)
			require.ErrorContains(t, err, test.expected)
			require.ErrorContains(t, err, path+": ")
		})
	}
}

func TestAProblemNamesTheLineOfItsKeyOrOfTheNearestParent(t *testing.T) {
	example := readExample(t)
	for _, test := range []struct{ original, replacement, expected string }{
		{"{agent: ridge-data-2", "{agent: ridge-data-9", "resources[0].replicas[4].agent: "},
		{`gate: {address: "10.1.1.2:7411"}`, "gate: {}", "agents[1].gate.address: is missing"},
		{`max_connections: "500"`, `auto_explain.log_format: "a\nb"`, "resources[0].settings.auto_explain.log_format: "},
		{"/var/lib/postgresql/orders}", "/var/lib/siteshift/north-data-1/orders}", "resources[0].replicas[0].data_directory: "},
		{"/var/lib/postgresql/orders}", "/var/lib/postgresql/orders, wal_directory: /var/lib}", "resources[0].replicas[0].wal_directory: "},
	} {
		before, _, _ := strings.Cut(example, test.original)
		line := strings.Count(before, "\n") + 1
		_, err := LoadDeployment(writeDeployment(t, t.TempDir(), strings.Replace(example, test.original, test.replacement, 1)))
		require.ErrorContains(t, err, fmt.Sprintf("inventory.yaml: line %d: %s", line, test.expected))
	}
}

func TestValidationErrorIsLimitedInLength(t *testing.T) {
	_, err := LoadDeployment(writeDeployment(t, t.TempDir(), strings.ReplaceAll(readExample(t), ":74", "/74")))
	require.ErrorContains(t, err, "more problems")
	require.Len(t, strings.Split(err.Error(), "\n"), maxReportedProblems+1)
}

func TestOversizedFileIsRefused(t *testing.T) {
	_, err := Load(writeDeployment(t, t.TempDir(), strings.Repeat("#", maxYAMLFileSize+1)))
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestEmptyFileIsNamedAsTheCause(t *testing.T) {
	_, err := Load(writeDeployment(t, t.TempDir(), "# nothing yet\n"))
	require.ErrorContains(t, err, "has no YAML document")
}
