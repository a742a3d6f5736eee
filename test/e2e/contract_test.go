package e2e

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

// document is a JSON object. The contract is checked on these and not on the product's structs, so
// that a renamed key fails.
type document map[string]any

func decodeDocument(t *testing.T, result labtest.Result) (decoded document) {
	t.Helper()
	result.DecodeJSON(t, &decoded)
	return decoded
}

// listObjects returns the array at key, whose objects must all have requiredKeys.
func (d document) listObjects(t *testing.T, key string, requiredKeys ...string) (objects []document) {
	t.Helper()
	require.IsType(t, []any{}, d[key], key)
	for _, element := range d[key].([]any) {
		for _, requiredKey := range requiredKeys {
			require.Contains(t, element, requiredKey, key)
		}
		objects = append(objects, element.(map[string]any))
	}
	return objects
}

func (d document) getSiteURL(key, site string) string { return d[key].(map[string]any)[site].(string) }

func selectObjects(objects []document, key string, value any) []document {
	return slices.DeleteFunc(slices.Clone(objects), func(object document) bool { return object[key] != value })
}

func TestFailureExitsWithItsCodeAndPrintsAnErrorDocument(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "inventory.yaml"), []byte("a user's file"), 0o600))
	for _, test := range []struct {
		commandLine      string
		expectedExitCode int
		expectedMessage  string
	}{
		{"unknown", exitUsage, "unknown"},
		{"lab up", exitUsage, "directory"},
		{"lab up --directory DIR --size huge", exitUsage, "huge"},
		{"lab kill --directory DIR", exitUsage, "1 arg"},
		{"lab link --directory DIR sever", exitUsage, "sever"},
		{"lab link --directory DIR set --bandwidth 1GB", exitUsage, "1GB"},
		{"batch advance any --to 150", exitUsage, "150"},
		{"resource handoff any", exitUsage, "to"},
		{"lab up --directory DIR", exitError, "inventory.yaml exists"},
		{"lab status --directory DIR", exitError, "no lab"},
		{"lab down --directory DIR", exitError, "no lab"},
		{"status", exitError, "SITESHIFT_CONFIG"},
	} {
		t.Run(test.commandLine, func(t *testing.T) {
			arguments := strings.Fields(test.commandLine + " --json")
			if index := slices.Index(arguments, "DIR"); index >= 0 {
				arguments[index] = directory
			}
			result := labtest.RunCommand(t, arguments...).RequireExitCode(t, test.expectedExitCode)
			require.Contains(t, decodeDocument(t, result)["error"], test.expectedMessage)
			require.Contains(t, result.Stderr, test.expectedMessage)
		})
	}
}

func TestCommandsKeepTheirContractThroughAMigration(t *testing.T) {
	t.Parallel()
	labtest.AcquireSlot(t)
	directory := labtest.CreateDirectory(t)
	labtest.RunCommand(t, "lab", "up", "--directory", directory, "--size", "small").RequireExitCode(t, exitDone)
	l := labtest.OpenLab(t, directory)
	require.Equal(t, filepath.Join(l.GetDirectory(), "client.yaml"), l.GetClientConfigPath())
	labStatus := decodeDocument(t, l.MustRunCommand(t, "lab", "status", "--directory", directory, "--json"))
	databases := labStatus.listObjects(t, "databases", "name", "batch", "urls")
	caches := labStatus.listObjects(t, "caches", "name", "batch", "urls")
	getStatus := func(t *testing.T) (batches, resources []document) {
		status := decodeDocument(t, l.MustRunCommand(t, "status", "--json"))
		return status.listObjects(t, "batches", "name", "weight", "state"), status.listObjects(t, "resources", "name", "kind", "owner", "epoch")
	}
	batchName, databaseName := databases[0]["batch"].(string), databases[0]["name"].(string)
	requireState := func(t *testing.T, weight float64, state, owner string) {
		t.Helper()
		batches, resources := getStatus(t)
		batch := selectObjects(batches, "name", batchName)[0]
		require.Equal(t, []any{weight, state, owner}, []any{batch["weight"], batch["state"], selectObjects(resources, "name", databaseName)[0]["owner"]})
	}

	t.Run("lab status lists running processes and usable URLs", func(t *testing.T) {
		processes := labStatus.listObjects(t, "processes", "name", "role", "site", "resource", "primary", "pid", "data_directory", "direct_url")
		require.Empty(t, selectObjects(processes, "pid", 0.0))
		require.GreaterOrEqual(t, len(databases), 4)
		require.GreaterOrEqual(t, len(caches), 2)
		require.Len(t, selectObjects(selectObjects(processes, "primary", true), "site", "north"), len(databases)+len(caches))
		for _, site := range []string{"north", "ridge"} {
			siteProcesses := selectObjects(processes, "site", site)
			for role, expectedCount := range map[string]int{"control": 3, "agent": 3, "proxy": 2, "postgres": 3 * len(databases), "redis": 3 * len(caches)} {
				require.Len(t, selectObjects(siteProcesses, "role", role), expectedCount, role)
			}
			require.GreaterOrEqual(t, len(selectObjects(siteProcesses, "role", "service")), 20)
			for _, database := range databases {
				executeSQL(t, labtest.ConnectPostgres(t, database.getSiteURL("urls", site)), "CREATE TABLE created_from_"+site+" (id int)")
			}
			for _, cache := range caches {
				options, err := redis.ParseURL(cache.getSiteURL("urls", site))
				require.NoError(t, err)
				client := redis.NewClient(options)
				require.NoError(t, client.Set(t.Context(), site, 1, 0).Err())
				require.NoError(t, client.Close())
			}
			require.Equal(t, "north", sendRequest(t, http.MethodPost, labStatus.getSiteURL("ingress", site)+"/checkout"))
		}
	})

	t.Run("the applied plan covers the traced graph", func(t *testing.T) {
		graph := decodeDocument(t, l.MustRunCommand(t, "graph", "@cluster", "--inventory", l.GetInventoryPath(), "--json"))
		require.Positive(t, graph["span_count"])
		require.NotEmpty(t, graph.listObjects(t, "edges", "from", "to", "call_count", "sequential_call_count"))
		require.Len(t, selectObjects(graph.listObjects(t, "nodes", "name", "kind"), "kind", "database"), len(databases))
		batches, resources := getStatus(t)
		require.GreaterOrEqual(t, len(batches), 3)
		require.Equal(t, batches, selectObjects(batches, "state", "pending"))
		require.Len(t, selectObjects(resources, "owner", "north"), len(databases)+len(caches))
		for _, store := range slices.Concat(databases, caches) {
			require.Len(t, selectObjects(batches, "name", store["batch"]), 1, store["name"])
		}
	})

	t.Run("a dry run and a mistyped name change nothing", func(t *testing.T) {
		l.MustRunCommand(t, "batch", "advance", batchName, "--to", "100", "--dry-run")
		for _, arguments := range [][]string{
			{"batch", "advance", "mistyped"}, {"resource", "handoff", "mistyped", "--to", "ridge"}, {"lab", "kill", "--directory", directory, "mistyped"},
		} {
			result := l.RunCommand(t, append(arguments, "--json")...).RequireExitCode(t, exitError, exitUsage)
			require.Contains(t, decodeDocument(t, result)["error"], "mistyped")
		}
		requireState(t, 0, "pending", "north")
	})

	t.Run("a batch advances by stages and rolls back", func(t *testing.T) {
		l.MustRunCommand(t, "batch", "advance", batchName, "--skip-analysis")
		requireState(t, 5, "shifting", "north")
		for range 2 {
			decodeDocument(t, l.MustRunCommand(t, "batch", "advance", batchName, "--to", "100", "--skip-analysis", "--json"))
			requireState(t, 100, "moved", "ridge")
		}
		require.Equal(t, "ridge", sendRequest(t, http.MethodPost, labStatus.getSiteURL("ingress", "north")+"/checkout"))
		l.MustRunCommand(t, "batch", "rollback", batchName, "--to", "20")
		requireState(t, 20, "shifting", "north")
		l.MustRunCommand(t, "batch", "rollback", batchName)
		requireState(t, 0, "pending", "north")
		require.Equal(t, "north", sendRequest(t, http.MethodPost, labStatus.getSiteURL("ingress", "ridge")+"/checkout"))
	})

	t.Run("migrate moves every batch", func(t *testing.T) {
		l.MustRunCommand(t, "migrate", "--skip-analysis")
		batches, resources := getStatus(t)
		require.Equal(t, batches, selectObjects(batches, "state", "moved"))
		require.Equal(t, resources, selectObjects(resources, "owner", "ridge"))
		require.Equal(t, "ridge", sendRequest(t, http.MethodGet, labStatus.getSiteURL("ingress", "north")+"/browse"))
	})

	t.Run("no connection between the sites bypasses the link", func(t *testing.T) {
		for _, site := range []string{"north", "ridge"} {
			sendRequest(t, http.MethodPost, labStatus.getSiteURL("ingress", site)+"/checkout")
		}
		requireNoDirectConnections(t, l)
		state := l.MustGetStatus(t).Link
		require.Positive(t, state.SentBytes[lab.North])
		require.Positive(t, state.SentBytes[lab.Ridge])
	})
}

// sendRequest requires status 200, and returns the site that served the request.
func sendRequest(t *testing.T, method, url string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	request.Header.Set("X-Session-Id", t.Name())
	response, err := (&http.Client{Timeout: labtest.Timeout}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	return response.Header.Get("X-Served-By-Site")
}
