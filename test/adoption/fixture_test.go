// Package adoption tests the takeover of servers that were set up and started by hand, on a running lab.
package adoption

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/test/labtest"
)

const (
	exitDeclined     = 3
	exitIncomplete   = 5
	password         = "secret"
	portsPerScenario = 10
	// maxConcurrentScenarioCount keeps the load near that of one lab slot, since each scenario copies and runs six servers.
	maxConcurrentScenarioCount = 4
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

// scenario is a test with its own resource, which is added to the inventory of the running lab.
type scenario struct {
	resource inventory.Resource
	run      func(*estate)
}

func TestServersThatWereStartedByHand(t *testing.T) {
	t.Parallel()
	administrator := []inventory.DirectClient{{User: "postgres"}}
	scenarios := []scenario{
		// This one precedes every restart of an agent, which would adopt its directories while they are empty.
		{inventory.Resource{Name: "automatic", Kind: domain.KindPostgres, AutoAdopt: true}, testAutoAdoptWaitsUntilADivergedCloneIsRemoved},
		{inventory.Resource{
			Name: "debian", Kind: domain.KindPostgres, AllowedDirectClients: []inventory.DirectClient{{User: "postgres"}, {User: "monitor", Application: "exporter"}},
		}, testDebianLayoutIsAdoptedUnderLoadAndMoved},
		{inventory.Resource{Name: "fenced", Kind: domain.KindPostgres, AllowedDirectClients: administrator}, testOwnListenersAreFencedUntilTheOnboardingClosesThem},
		{inventory.Resource{Name: "undo", Kind: domain.KindPostgres}, testDetachRestoresThePrimaryAndItsStandby},
		{inventory.Resource{Name: "forwarded", Kind: domain.KindPostgres}, testProxiesFollowAnUnmanagedPostgresThroughItsAdoption},
		{inventory.Resource{
			Name: "forwarded-redis", Kind: domain.KindRedis, Settings: map[string]string{"requirepass": password},
		}, testProxiesFollowAnUnmanagedRedisThroughItsAdoption},
		{inventory.Resource{Name: "restart", Kind: domain.KindPostgres}, testARestartNeedsTheFlag},
		{inventory.Resource{Name: "stopped", Kind: domain.KindPostgres}, testAStoppedServerIsStartedAndAReplacedHostJoins},
		{inventory.Resource{Name: "leftovers", Kind: domain.KindPostgres}, testAStaleRebuildFlagAndAStoppedCloneAreDeclined},
		{inventory.Resource{Name: "own-address", Kind: domain.KindPostgres}, testADetachedCopyListensOnItsOwnAddress},
		{inventory.Resource{Name: "restrictive", Kind: domain.KindPostgres}, testAServerWithRestrictiveDefaultsIsMovedAndVerified},
		{inventory.Resource{Name: "unfinished", Kind: domain.KindPostgres}, testAnUnfinishedAdoptionNeverStopsThePrimary},
		{inventory.Resource{Name: "relocated", Kind: domain.KindPostgres}, testAnAdoptionAtTheOtherSiteRaisesTheEpoch},
		{inventory.Resource{
			Name: "patroni", Kind: domain.KindPostgres, PatroniAPI: &inventory.PatroniAPI{Port: patroniPort}, PatroniStartCommand: []string{"bash", "-ec", patroniStartScript},
		}, testARoundTripFromPatroniToPatroni},
		{inventory.Resource{Name: "restored", Kind: domain.KindPostgres, AllowedDirectClients: administrator}, testTheMovedServerBehavesLikeTheAdoptedOne},
		{inventory.Resource{Name: "restored-stopped", Kind: domain.KindPostgres, AllowedDirectClients: administrator}, testTheMovedServerBehavesLikeTheAdoptedOne},
		{inventory.Resource{Name: "cron", Kind: domain.KindPostgres}, testJobsAndVariablesThatACopyWouldLoseAreDeclined},
		{inventory.Resource{Name: "basebackup", Kind: domain.KindPostgres}, testBaseBackupsRestore},
		{inventory.Resource{Name: "incremental", Kind: domain.KindPostgres}, testAnIncrementalBackupOfACopyWithNewChecksums},
		{inventory.Resource{Name: "drills", Kind: domain.KindPostgres}, testArchivingContinuesAfterRestoresIntoTheSameArchive},
		{inventory.Resource{Name: "pgbackrest", Kind: domain.KindPostgres}, testPgBackRestRestores},
		{inventory.Resource{Name: "barman", Kind: domain.KindPostgres}, testBarmanRestores},
		{inventory.Resource{
			Name: "sentinel", Kind: domain.KindRedis, SentinelName: "shop", Settings: map[string]string{"requirepass": password},
		}, testSentinelClientsFollowAnAdoptionUnchanged},
		{inventory.Resource{Name: "missed", Kind: domain.KindRedis, Settings: map[string]string{"requirepass": password}}, testAMissedDetachElectsNoOutdatedRedis},
		{inventory.Resource{
			Name: "cache", Kind: domain.KindRedis, Cache: true, Settings: map[string]string{"requirepass": password, "maxmemory": "64mb"},
		}, testRedisKeepsItsContents},
		{inventory.Resource{
			Name: "locks", Kind: domain.KindRedis, Settings: map[string]string{"requirepass": password, "maxmemory": "64mb"},
		}, testRedisKeepsItsContents},
	}
	firstPort := claimPorts(t, portsPerScenario*len(scenarios))
	l := labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal})
	inv, err := inventory.LoadDeployment(l.GetInventoryPath())
	require.NoError(t, err)
	root := filepath.Join(l.GetDirectory(), "disks", "estate")
	for index := range scenarios {
		addResource(inv, &scenarios[index].resource, root, firstPort+portsPerScenario*index)
	}
	content, err := yaml.Marshal(inv)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(l.GetInventoryPath(), content, 0o644))
	require.NoError(t, os.MkdirAll(root, 0o755))
	require.NoError(t, l.GetAccount().GrantOwnership(root))
	// The agents keep running.
	for _, process := range l.MustGetStatus(t).Processes {
		if process.Role == lab.RoleControl || process.Name == inv.Proxies[0].Name {
			require.NoError(t, l.StopProcess(t.Context(), process.Name))
			require.NoError(t, l.StartProcess(t.Context(), process.Name))
		}
	}
	l.RequireHealthy(t)
	runningScenarios := make(chan struct{}, maxConcurrentScenarioCount)
	for _, scenario := range scenarios {
		t.Run(scenario.resource.Name, func(t *testing.T) {
			// These stop or kill agents, which all resources share.
			if !slices.Contains([]string{"automatic", "debian", "fenced", "missed", "restrictive", "stopped", "unfinished"}, scenario.resource.Name) {
				t.Parallel()
			}
			runningScenarios <- struct{}{}
			defer func() { <-runningScenarios }()
			scenario.run(newEstate(t, l, inv, scenario.resource, root))
		})
	}
	t.Run("unleased", func(t *testing.T) { testAPrimaryWithoutALeaseClosesDirectAccess(t, l) })
	t.Run("reattach", func(t *testing.T) { testARestartedAgentKeepsItsStandbys(t, l) })
}

// claimPorts reserves portCount ports until the end of the test, by listening on the one before them. Some
// servers also listen on localhost, which concurrent labs share.
func claimPorts(t *testing.T, portCount int) (firstPort int) {
	const minPort, maxPort = 25000, 29000
	labtest.WaitUntil(t, func() error {
		firstPort = minPort + 1 + (portCount+1)*rand.IntN((maxPort-minPort)/(portCount+1))
		claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", firstPort-1))
		if err == nil {
			t.Cleanup(func() { _ = claim.Close() })
		}
		return err
	})
	return firstPort
}

func replacePort(address string, port int) string {
	host, _, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, fmt.Sprint(port))
}

// addResource gives replica number N the directory dataN and the port firstPort+N.
func addResource(inv *inventory.Inventory, resource *inventory.Resource, root string, firstPort int) {
	for index, agent := range inv.Agents {
		getPath := func(name string) string { return filepath.Join(root, resource.Name, fmt.Sprint(name, index)) }
		replica := inventory.Replica{Agent: agent.Name, Address: replacePort(agent.API.Address, firstPort+index), DataDirectory: getPath("data")}
		if resource.Name == "debian" {
			replica.WALDirectory, replica.TablespaceDirectory = getPath("wal"), getPath("spaces")
		}
		resource.Replicas = append(resource.Replicas, replica)
	}
	if resource.Kind == domain.KindPostgres {
		resource.Settings = map[string]string{"wal_keep_size": "128MB"}
	}
	inv.Resources = append(inv.Resources, *resource)
	for _, proxy := range inv.Proxies {
		proxy.ResourceAddresses[resource.Name] = replacePort(proxy.EgressAddress, firstPort)
	}
}

// estate is one scenario's view of the lab.
type estate struct {
	*testing.T
	lab       *labtest.Lab
	inv       *inventory.Inventory
	resource  inventory.Resource
	directory string
}

// newEstate creates the directory of resource below root, which was passed to addResource.
func newEstate(t *testing.T, l *labtest.Lab, inv *inventory.Inventory, resource inventory.Resource, root string) *estate {
	e := &estate{T: t, lab: l, inv: inv, resource: resource, directory: filepath.Join(root, resource.Name)}
	require.NoError(t, os.MkdirAll(e.directory, 0o755))
	require.NoError(t, l.GetAccount().GrantOwnership(e.directory))
	return e
}

// runScript runs bash in the estate's directory. HOSTn and PORTn hold the address of replica n.
func (e *estate) runScript(script string) string {
	e.Helper()
	ctx, cancel := context.WithTimeout(e.Context(), labtest.Timeout)
	defer cancel()
	agent := e.inv.Agents[0]
	command := exec.CommandContext(ctx, "bash", "-euc", script)
	command.Dir, command.Env = e.directory, []string{
		"PATH=" + agent.PostgresBinDirectory + ":" + os.Getenv("PATH"), "HOME=" + e.directory, "BIN=" + agent.PostgresBinDirectory,
		"REDIS_SERVER=" + agent.RedisServerPath, "PGUSER=postgres", "PGDATABASE=postgres", "PGPASSWORD=" + password,
	}
	for index, replica := range e.resource.Replicas {
		host, port, _ := net.SplitHostPort(replica.Address)
		command.Env = append(command.Env, fmt.Sprintf("HOST%d=%s", index, host), fmt.Sprintf("PORT%d=%s", index, port))
	}
	// A pipe would stay open in the servers that the script starts.
	output, err := os.CreateTemp(e.TempDir(), "")
	require.NoError(e, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	err = e.lab.RunAsMember(command)
	content, _ := os.ReadFile(output.Name())
	require.NoError(e, err, "%s\n%s", script, content)
	return strings.TrimSpace(string(content))
}

// runCommand runs a siteshift command on the estate's resource, and returns its whole output.
func (e *estate) runCommand(expectedCode int, command string, flags ...string) string {
	e.Helper()
	result := e.lab.RunCommand(e, slices.Concat(strings.Fields(command), []string{e.resource.Name}, flags)...).RequireExitCode(e, expectedCode)
	return result.Stdout + result.Stderr
}

// onboardAfterDirectClients runs onboard once, when the closed direct connections no longer count.
func (e *estate) onboardAfterDirectClients() {
	e.Helper()
	e.waitUntilDirectClientsExpire()
	e.runCommand(0, "onboard")
}

func (e *estate) waitUntilDirectClientsExpire() {
	e.Helper()
	const directClientWindow = 5 * time.Second
	labtest.WaitUntil(e, func() error {
		var result api.OnboardResult
		e.lab.RunCommand(e, "onboard", e.resource.Name, "--dry-run", "--json").DecodeJSON(e, &result)
		require.Empty(e, result.Failures)
		for _, client := range result.Clients {
			if !client.IsAllowed && time.Since(client.LastSeen) < directClientWindow {
				return fmt.Errorf("the client %+v still counts", client)
			}
		}
		return nil
	})
}

func (e *estate) getStatus() api.ResourceStatus {
	var status api.Status
	e.lab.MustRunCommand(e, "status", "--json").DecodeJSON(e, &status)
	return status.Resources[slices.IndexFunc(status.Resources, func(resource api.ResourceStatus) bool { return resource.Name == e.resource.Name })]
}

func (e *estate) waitUntilHealthy() (primaryIndex int) {
	e.Helper()
	labtest.WaitUntil(e, func() error {
		status := e.getStatus()
		primaryIndex = slices.IndexFunc(status.Replicas, func(replica api.ReplicaStatus) bool { return replica.Writable })
		if status.HealthyReplicaCount < 6 || primaryIndex < 0 {
			return fmt.Errorf("%d replicas are healthy: %v", status.HealthyReplicaCount, status.Blockers)
		}
		return nil
	})
	return primaryIndex
}

func (e *estate) getProxyAddress() string { return e.inv.Proxies[0].ResourceAddresses[e.resource.Name] }

func formatURL(user, address string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/postgres?sslmode=disable", user, password, address)
}

func (e *estate) getURL(user string, index int) string {
	return formatURL(user, e.resource.Replicas[index].Address)
}

func (e *estate) readPID(index int) string {
	return e.runScript(fmt.Sprintf("head -1 data%d/postmaster.pid", index))
}

// query returns the first value of sql's result as text, on a new connection.
func (e *estate) query(url, sql string) (value string, err error) {
	ctx, cancel := context.WithTimeout(e.Context(), 10*time.Second)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return "", err
	}
	defer connection.Close(ctx)
	results, err := connection.PgConn().Exec(ctx, sql).ReadAll()
	if err == nil && len(results[0].Rows) > 0 {
		value = string(results[0].Rows[0][0])
	}
	return value, err
}

func (e *estate) mustQuery(url, sql string) string {
	e.Helper()
	value, err := e.query(url, sql)
	require.NoError(e, err, sql)
	return value
}

func (e *estate) waitForValue(url, sql, expected string) {
	e.Helper()
	labtest.WaitUntil(e, func() error {
		if value, err := e.query(url, sql); err != nil || value != expected {
			return fmt.Errorf("%s returned %q, expected %q: %w", sql, value, expected, err)
		}
		return nil
	})
}

// runWhileWriting calls action while one connection inserts rows. No write may fail or go missing.
func (e *estate) runWhileWriting(url string, action func()) {
	e.Helper()
	connection := labtest.ConnectPostgres(e, url)
	var rowCount int
	require.NoError(e, connection.QueryRow(e.Context(), "SELECT count(*) FROM entries").Scan(&rowCount))
	actionContext, endAction := context.WithCancel(e.Context())
	defer endAction()
	var longestWrite time.Duration
	result := make(chan error, 1)
	go func() {
		var err error
		for isLast := false; err == nil && !isLast; rowCount++ {
			time.Sleep(5 * time.Millisecond)
			startedAt := time.Now()
			isLast = actionContext.Err() != nil
			_, err = connection.Exec(e.Context(), "INSERT INTO entries VALUES ($1)", rowCount)
			longestWrite = max(longestWrite, time.Since(startedAt))
		}
		result <- err
	}()
	action()
	endAction()
	require.NoError(e, <-result)
	e.Logf("the longest write took %s", longestWrite.Round(time.Millisecond))
	var storedCount int
	require.NoError(e, connection.QueryRow(e.Context(), "SELECT count(DISTINCT id) FROM entries").Scan(&storedCount))
	require.Equal(e, rowCount, storedCount)
	require.NoError(e, connection.Close(e.Context()))
}
