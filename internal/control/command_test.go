package control_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/cli"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
)

func writeFile(t *testing.T, directory, name, content string) (path string) {
	path = filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// runJSONCommand requires expectedCode, and one JSON document that has "error" exactly on failure.
func runJSONCommand(t *testing.T, expectedCode int, arguments ...string) (document map[string]any) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	require.Equal(t, expectedCode, cli.Run(append(arguments, "--json"), &stdout, &stderr), "%v: %s", arguments, &stderr)
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &document))
	require.Equal(t, expectedCode != 0, document["error"] != nil, document)
	return document
}

func TestCommandsFollowTheExitCodeContract(t *testing.T) {
	c := startCluster(t, 1)
	directory := t.TempDir()
	identitytest.Install(t, filepath.Join(directory, "credential"), identity.Subject{Role: identity.RoleOperator, Name: "alice"})
	config := fmt.Sprintf("format_version: 1\ncredential_directory: credential\ncontrols: {north: [%q], ridge: [%q]}\n",
		c.inv.Controls[0].API.Address, c.inv.Controls[1].API.Address)
	t.Setenv("SITESHIFT_CONFIG", writeFile(t, directory, "client.yaml", config))

	plan := "\uFEFF{\"seed\": 1,\r\n\"batches\": [{\"name\": \"first\", \"members\": [\"checkout\", \"orders\"]}, {\"name\": \"second\", \"members\": [\"users\"]}]}\r\n"
	misspelled := strings.Replace(plan, `"seed": 1`, `"afinity": []`, 1)
	require.Contains(t, runJSONCommand(t, 1, "apply", writeFile(t, directory, "typo.json", misspelled))["error"], `unknown field "afinity"`)
	runJSONCommand(t, 0, "apply", writeFile(t, directory, "plan.json", plan))
	require.Contains(t, runJSONCommand(t, 1, "apply", writeFile(t, directory, "plan.json.gz", "\x1f\x8b"))["error"], "compressed")
	require.Equal(t, "batch \"shop\" is not in the plan; `siteshift status --all` lists the names", runJSONCommand(t, 1, "batch", "rollback", "shop")["error"])
	require.Contains(t, runJSONCommand(t, 1, "batch", "rollback", "orders")["error"], `"orders" is not a batch, but a member of batch "first"`)
	runJSONCommand(t, 2, "batch", "advance", "first", "--to", "50")
	runJSONCommand(t, 2, "batch", "rollback", "first", "--to", "100")
	runJSONCommand(t, 2, "resource", "handoff", "orders")
	runJSONCommand(t, 3, "batch", "rollback", "first", "--to", "20")
	require.Contains(t, runJSONCommand(t, 5, "batch", "advance", "first")["next_action"], "--skip-analysis")

	c.beforeRelease.Store(new(func() bool { return false }))
	require.EqualValues(t, 5, runJSONCommand(t, 4, "batch", "advance", "first", "--to", "100", "--skip-analysis")["weight"])
	c.beforeRelease.Store(nil)
	runJSONCommand(t, 0, "resource", "handoff", "users", "--to", "ridge")
	require.Len(t, runJSONCommand(t, 0, "migrate", "--skip-analysis")["batches"], 2)
	require.Empty(t, runJSONCommand(t, 0, "migrate")["batches"])
	runJSONCommand(t, 0, "control", "move", "--to", "ridge")

	status := runJSONCommand(t, 0, "status")
	require.Subset(t, status["batches"].([]any)[0], map[string]any{"name": "first", "weight": 100.0, "state": "moved"})
	require.Subset(t, status["resources"].([]any)[0], map[string]any{"name": "orders", "kind": "postgres", "owner": "ridge", "epoch": 3.0})

	identitytest.InstallUntrustedNode(t, filepath.Join(directory, "credential"))
	require.Contains(t, runJSONCommand(t, 1, "status")["error"], "belongs to another cluster")
	for expectedError, content := range map[string]string{
		`line 4: unknown key "control"`:   config + "control: {}\n",
		"controls.north: address host":    "credential_directory: credential\ncontrols: {north: [host]}",
		"credential_directory is missing": "controls: {}",
	} {
		writeFile(t, directory, "client.yaml", content)
		require.Contains(t, runJSONCommand(t, 1, "status")["error"], expectedError)
	}
}
