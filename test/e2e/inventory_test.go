package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/labtest"
)

// editedLab is a lab whose inventory a test changes.
type editedLab struct {
	*labtest.Lab
	*lab.Editor
}

func startEditedLab(t *testing.T, size lab.Size) editedLab {
	l := labtest.StartLab(t, lab.Options{Size: size})
	editor, err := l.NewEditor()
	require.NoError(t, err)
	return editedLab{l, editor}
}

func (l editedLab) writeInventory(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "inventory.yaml")
	require.NoError(t, l.WriteFile(path))
	return path
}

func (l editedLab) applyInventory(t *testing.T, expectedExitCode int, flags ...string) labtest.Result {
	t.Helper()
	return l.RunCommand(t, append([]string{"inventory", "apply", l.writeInventory(t)}, flags...)...).RequireExitCode(t, expectedExitCode)
}

func (l editedLab) getInventoryStatus(t *testing.T) (status rpc.InventoryStatus) {
	l.MustRunCommand(t, "inventory", "status", "--json").DecodeJSON(t, &status)
	return status
}

func (l editedLab) waitUntilNoNodeIsSilent(t *testing.T) {
	labtest.WaitUntil(t, func() error {
		if silent := l.getInventoryStatus(t).SilentNodes; len(silent) > 0 {
			return fmt.Errorf("%v are silent", silent)
		}
		return nil
	})
}

// startNode starts a node that has only the token from `credential issue` with issueArguments.
func (l editedLab) startNode(t *testing.T, name string, issueArguments ...string) {
	tokenPath := l.GetCredentialDirectory(name) + ".token"
	l.MustRunCommand(t, append([]string{"credential", "issue", "--output", tokenPath}, issueArguments...)...)
	require.NoError(t, l.GetAccount().GrantOwnership(tokenPath))
	require.NoError(t, l.StartProcess(t.Context(), name))
}

// listRuns returns the PID of each process and the epoch of each resource, which a restart or a moved primary changes.
func (l editedLab) listRuns(t *testing.T, excludedAgent string) (runs []string) {
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Name != excludedAgent && process.Agent != excludedAgent {
			runs = append(runs, fmt.Sprint(process.Name, " pid ", process.PID))
		}
	}
	var status api.Status
	l.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
	for _, resource := range status.Resources {
		runs = append(runs, fmt.Sprint(resource.Name, " epoch ", resource.Epoch))
	}
	return runs
}

func (l editedLab) requireServiceAtEveryProxy(t *testing.T, service, expectedBody string) {
	for _, proxy := range l.Inventory.Proxies {
		labtest.WaitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+proxy.EgressAddress, nil)
			require.NoError(t, err)
			request.Host = service
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); string(body) != expectedBody {
				return fmt.Errorf("%s answers %q, expected %q", proxy.Name, body, expectedBody)
			}
			return nil
		})
	}
}

func TestTheEstateChangesInMidMigrationWithoutARestartOrAClientError(t *testing.T) {
	t.Parallel()
	const addedDatabase, replacedAgent = "ledger-db", "north-agent-3"
	l := startEditedLab(t, lab.SizeSmall)
	var status api.Status
	l.MustRunCommand(t, "status", "--json").DecodeJSON(t, &status)
	stopAndCheck := startLoad(t, l.Lab, min(load.GetDefaultOptions().Rate, 60), false)
	l.MustRunCommand(t, "batch", "advance", status.Batches[0].Name, "--to", "100", "--skip-analysis")
	l.MustRunCommand(t, "batch", "advance", status.Batches[1].Name, "--to", "20", "--skip-analysis")
	l.MustRunCommand(t, "evacuate", replacedAgent)
	l.RequireHealthy(t)
	runsBefore := l.listRuns(t, replacedAgent)

	instance := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "balanced") }))
	defer instance.Close()
	service := inventory.Service{Name: "ledger", Instances: map[domain.Site][]string{lab.North: {instance.Listener.Addr().String()}}}
	l.Inventory.Services = append(l.Inventory.Services, service)
	addedProxy, addedAgent := l.AddProxy(lab.Ridge), l.ReplaceAgent(replacedAgent)
	require.NoError(t, l.AddDatabase(t.Context(), addedDatabase))
	added := &l.Inventory.Resources[len(l.Inventory.Resources)-1]
	dataDirectory := added.Replicas[0].DataDirectory
	added.AdminUser, added.Replicas[0].DataDirectory = "mistyped", dataDirectory+"-mistyped"
	preview := l.applyInventory(t, exitDone, "--dry-run").Stdout
	for _, expected := range []string{"add services/ledger", "add resources/" + addedDatabase, "add proxies/" + addedProxy, "remove agents/" + replacedAgent} {
		require.Contains(t, preview, expected)
	}
	require.Zero(t, l.getInventoryStatus(t).Version)

	t.Log(l.applyInventory(t, exitDone).Stdout)
	l.startNode(t, addedAgent, addedAgent)
	l.startNode(t, addedProxy, "proxies", "--proxies", "ridge-proxy-*")
	added.AdminUser, added.Replicas[0].DataDirectory = "", dataDirectory
	l.waitUntilNoNodeIsSilent(t)
	require.NotContains(t, l.applyInventory(t, exitDone).Stdout, "RESTART")
	adoption := l.MustRunCommand(t, "adopt", "--all", "--wait-for-seeding")
	t.Log(adoption.Stderr, adoption.Stdout)
	require.NotContains(t, adoption.Stderr, "FATAL")
	require.Regexp(t, addedDatabase+` +done .* 6 of 6 replicas`, adoption.Stdout)
	l.RequireHealthy(t)
	l.requireServiceAtEveryProxy(t, service.Name, "balanced")
	require.Subset(t, l.listRuns(t, replacedAgent), runsBefore)
	require.Equal(t, rpc.InventoryStatus{Version: 3, CurrentNodeCount: len(l.Inventory.ListSubjects())}, l.getInventoryStatus(t))
	require.Contains(t, l.applyInventory(t, exitDone).Stdout, "no differences")

	url := l.GetProcess(t, addedProxy).URLs[addedDatabase]
	executeSQL(t, labtest.ConnectPostgres(t, url), createTableSQL)
	runWhileWriting(t, url, func() {
		l.MustRunCommand(t, "resource", "handoff", addedDatabase, "--to", "ridge")
		l.MustRunCommand(t, "batch", "advance", status.Batches[1].Name, "--to", "100", "--skip-analysis")
		l.MustRunCommand(t, "batch", "rollback", status.Batches[1].Name)
	})
	stopAndCheck()
	l.RequireHealthy(t)
	l.checkCommandsForManyResources(t, status.Batches)
}

// checkCommandsForManyResources ends with every resource detached, and the last one removed.
func (l editedLab) checkCommandsForManyResources(t *testing.T, batches []api.BatchStatus) {
	batch := batches[slices.IndexFunc(batches, func(batch api.BatchStatus) bool { return slices.Contains(batch.Resources, database) })]
	resumePath := filepath.Join(t.TempDir(), "verified.txt")
	require.Regexp(t, database+` +done .* rows are equal`, l.MustRunCommand(t, "verify", "--batch", batch.Name, "--resume", resumePath).Stdout)
	require.Regexp(t, `(?s)`+database+` +done +skipped.* rows are equal`, l.MustRunCommand(t, "verify", "--all", "--resume", resumePath).Stdout)
	require.Equal(t, len(batch.Resources), strings.Count(l.MustRunCommand(t, "onboard", "--batch", batch.Name).Stdout, "direct access is closed"))
	require.Regexp(t, `(?s)absent +failed.*`+database+` +done`, l.RunCommand(t, "onboard", "absent", database).RequireExitCode(t, exitError).Stdout)

	lastIndex := len(l.Inventory.Resources) - 1
	removed := l.Inventory.Resources[lastIndex].Name
	address := l.Inventory.Proxies[0].ResourceAddresses[removed]
	l.Inventory.Resources = l.Inventory.Resources[:lastIndex]
	for _, proxy := range l.Inventory.Proxies {
		delete(proxy.ResourceAddresses, removed)
	}
	require.Contains(t, l.applyInventory(t, exitDeclined).Stderr, "is adopted")
	primary := l.WaitForPrimary(t, removed)
	l.MustRunCommand(t, "detach", "--batch", batch.Name)
	require.NotContains(t, l.MustRunCommand(t, "detach", "--all").Stdout, database)
	l.applyInventory(t, exitDone)
	_, err := net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.NotEmpty(t, listEntries(t, labtest.ConnectPostgres(t, primary.DirectURL)))
}

// checkFirstChangeNeedsTheAgentsFile needs a change that is not applied yet.
func (l editedLab) checkFirstChangeNeedsTheAgentsFile(t *testing.T) {
	const agent = "ridge-agent-3"
	original, originalError := os.ReadFile(l.GetInventoryPath())
	changed, err := os.ReadFile(l.writeInventory(t))
	require.NoError(t, errors.Join(originalError, err))
	restartAgent := func(content []byte) {
		require.NoError(t, errors.Join(os.WriteFile(l.GetInventoryPath(), content, 0o644), l.StopProcess(t.Context(), agent), l.StartProcess(t.Context(), agent)))
		l.RequireHealthy(t)
	}
	restartAgent(changed)
	require.Contains(t, l.applyInventory(t, exitDeclined).Stderr, "another inventory file")
	restartAgent(original)
}

func TestAnInventoryChangeIsSafeWithStaleNodesAndOutlivesTheControlPlane(t *testing.T) {
	t.Parallel()
	l := startEditedLab(t, lab.SizeMinimal)
	url := l.GetURL(database, lab.North)
	executeSQL(t, labtest.ConnectPostgres(t, url), createTableSQL)
	runLinkCommand := func(action string) { l.MustRunCommand(t, "lab", "link", "--directory", l.GetDirectory(), action) }

	t.Log("a waiver applies without a restart")
	createLargeUnloggedTable(t, l.Lab, labtest.ConnectPostgres(t, url), "scratch")
	dryRun := []string{"resource", "handoff", database, "--to", "ridge", "--dry-run"}
	l.RunCommand(t, dryRun...).RequireExitCode(t, exitDeclined)
	l.Inventory.Resources[0].WaivedFindings = []string{"unlogged_relation:shop.public.scratch"}
	l.checkFirstChangeNeedsTheAgentsFile(t)
	runLinkCommand("cut")
	require.Contains(t, l.applyInventory(t, exitDeclined).Stderr, "needs both sites")
	runLinkCommand("heal")
	l.waitUntilNoNodeIsSilent(t)
	l.applyInventory(t, exitDone)
	l.RequireHealthy(t)
	l.MustRunCommand(t, dryRun...)

	t.Log("a replacement needs the two other replicas")
	l.MustRunCommand(t, "evacuate", "north-agent-3")
	l.RequireHealthy(t)
	primary := l.WaitForPrimary(t, database)
	standbyAgent := slices.DeleteFunc([]string{"north-agent-1", "north-agent-2"}, func(name string) bool { return name == primary.Agent })[0]
	addedAgent := l.ReplaceAgent("north-agent-3")
	require.NoError(t, l.PauseProcess(t.Context(), standbyAgent))
	require.Contains(t, l.applyInventory(t, exitDeclined).Stderr, "would have no majority without north-agent-3")
	require.NoError(t, l.ResumeProcess(t.Context(), standbyAgent))
	labtest.WaitUntil(t, func() error {
		l.RunCommand(t, "evacuate", "north-agent-3")
		if result := l.RunCommand(t, "inventory", "apply", l.writeInventory(t), "--dry-run"); result.ExitCode != exitDone {
			return fmt.Errorf("the dry run fails: %s", result.Stderr)
		}
		return nil
	})

	t.Log("the new replica counts toward the quorum of the running primary, and the stale one does not disturb it")
	runWhileWriting(t, url, func() {
		require.NoError(t, l.PauseProcess(t.Context(), "north-agent-3"))
		l.applyInventory(t, exitDone)
		runLinkCommand("cut")
		l.startNode(t, addedAgent, addedAgent)
		require.NoError(t, l.ResumeProcess(t.Context(), "north-agent-3"))
		runLinkCommand("heal")
		l.RequireHealthy(t)
		require.NoError(t, l.KillProcess(t.Context(), standbyAgent))
	})
	require.Equal(t, primary.PID, l.WaitForPrimary(t, database).PID)
	require.NoError(t, l.StartProcess(t.Context(), standbyAgent))
	l.RequireHealthy(t)

	t.Log("an agent that still counts the replaced replica gets no record, until it has fetched the current version")
	staleRead := &api.UpdateRecordRequest{Resource: database, Transition: ownership.Transition{Kind: ownership.Read}, LocalPeers: []string{"north-agent-3"}}
	_, err := rpc.UpdateRecord.Call(t.Context(), l.NewClient(t, standbyAgent), l.Inventory.Controls[0].API.Address, staleRead)
	require.ErrorContains(t, err, `while it counts "north-agent-3" as a replica`)
	require.NoError(t, l.KillProcess(t.Context(), standbyAgent))
	require.NoError(t, os.Remove(filepath.Join(l.GetCredentialDirectory(standbyAgent), "inventory.json.gz")))
	require.NoError(t, l.StartProcess(t.Context(), standbyAgent))
	l.RequireHealthy(t)

	t.Log("the new replica votes")
	saved := listEntries(t, labtest.ConnectPostgres(t, url))
	require.NoError(t, l.KillProcess(t.Context(), primary.Agent))
	l.WaitForPrimary(t, database)
	require.Equal(t, saved, listEntries(t, labtest.ConnectPostgres(t, url)))

	t.Log("a proxy without a file starts from its copy while no control node runs")
	addedProxy := l.AddProxy(lab.North)
	l.applyInventory(t, exitDone)
	l.startNode(t, addedProxy, addedProxy)
	url = l.GetProcess(t, addedProxy).URLs[database]
	require.Equal(t, saved, listEntries(t, labtest.ConnectPostgres(t, url)))
	for _, control := range l.Inventory.Controls {
		require.NoError(t, l.KillProcess(t.Context(), control.Name))
	}
	require.NoError(t, l.StopProcess(t.Context(), addedProxy))
	require.NoError(t, l.StartProcess(t.Context(), addedProxy))
	require.Equal(t, saved, listEntries(t, labtest.ConnectPostgres(t, url)))

	t.Log("the inventory outlives the loss of both stores")
	for _, control := range l.Inventory.Controls {
		l.MustRunCommand(t, "lab", "wipe", "--directory", l.GetDirectory(), control.Name)
	}
	for _, control := range l.Inventory.Controls {
		require.NoError(t, l.StartProcess(t.Context(), control.Name))
	}
	require.NoError(t, l.StartProcess(t.Context(), primary.Agent))
	l.RequireHealthy(t)
	l.waitUntilNoNodeIsSilent(t)
	l.Inventory.Analysis.Soak = time.Minute
	require.Regexp(t, `^change analysis\n  soak: "2s" -> "1m0s"\nversion 5 is in effect`, l.applyInventory(t, exitDone).Stdout)
}
