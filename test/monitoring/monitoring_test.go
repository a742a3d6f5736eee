// Package monitoring tests the metrics, the health endpoints and the alert rules, with a real
// Prometheus that scrapes a lab under the documented configuration.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/test/labtest"
)

const monitorName = "siteshift-monitor"

func TestMain(m *testing.M) { labtest.RunTests(m) }

type cluster struct {
	*labtest.Lab
	inv     *inventory.Inventory
	targets map[string]monitoring.Target
	// isWebhookFailing selects the answer of the audit webhook.
	isWebhookFailing *atomic.Bool
}

// TestLab shares one lab, so its parts run in order.
func TestLab(t *testing.T) {
	c := cluster{targets: map[string]monitoring.Target{}, isWebhookFailing: new(atomic.Bool)}
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if c.isWebhookFailing.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(webhook.Close)
	slowService := startSlowService(t)
	c.Lab = labtest.StartLab(t, lab.Options{Size: lab.SizeMinimal, EditInventory: func(inv *inventory.Inventory) {
		c.inv, inv.Security.CertificateLifetime = inv, 24*time.Hour
		inv.Services, inv.Security.AuditWebhook.URL = append(inv.Services, slowService), webhook.URL
	}})
	for _, target := range monitoring.ListTargets(c.inv) {
		c.targets[target.Name] = target
	}
	directory := c.GetCredentialDirectory(monitorName)
	c.MustRunCommand(t, "credential", "issue", monitorName, "--role", "monitor", "--output", enrolment.GetTokenPath(directory))
	_, err := enrolment.Open(t.Context(), directory)
	require.NoError(t, err)
	planPath := filepath.Join(t.TempDir(), "plan.json")
	require.NoError(t, os.WriteFile(planPath, []byte(`{"batches": [{"name": "orders", "members": ["orders-db"]}]}`), 0o644))
	c.MustRunCommand(t, "apply", planPath)

	t.Run("every node answers a standard client with the role monitor", c.testEndpoints)
	t.Run("a monitor can read nothing else, and other roles no metrics", c.testRoles)
	t.Run("each alert fires on its fault", c.testAlerts)
}

// sendRequest returns the status code and the body, or the error of a refused handshake.
func (c cluster) sendRequest(t *testing.T, holder, node, path string, useHTTP2 bool) string {
	client := c.NewHTTPSClient(t, holder)
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName, transport.ForceAttemptHTTP2 = identity.NodeHostName, useHTTP2
	response, err := client.Get("https://" + c.targets[node].Address + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, useHTTP2, response.ProtoMajor == 2)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func (c cluster) waitForReadiness(t *testing.T, node, expected string) {
	labtest.WaitUntil(t, func() error {
		if answer := c.sendRequest(t, monitorName, node, monitoring.ReadinessPath, false); !strings.HasPrefix(answer, expected) {
			return fmt.Errorf("%s answers %q, expected %q", node, answer, expected)
		}
		return nil
	})
}

func (c cluster) readMetrics(t *testing.T, node string) map[string]float64 {
	values, err := monitoring.ReadMetrics(t.Context(), c.LoadCredential(t, monitorName), c.targets[node])
	require.NoError(t, err)
	return values
}

func (c cluster) testEndpoints(t *testing.T) {
	for node := range c.targets {
		c.waitForReadiness(t, node, "200 ok")
		require.Equal(t, "200 ok\n", c.sendRequest(t, monitorName, node, monitoring.HealthPath, true), node)
		values := c.readMetrics(t, node)
		for _, name := range []string{"go_goroutines", "process_open_fds", "process_resident_memory_bytes"} {
			require.Positive(t, values[name], "%s of %s", name, node)
		}
	}
}

func (c cluster) testRoles(t *testing.T) {
	for _, request := range []struct{ holder, node, path, expected string }{
		{monitorName, "north-control-1", "/siteshift.v1.Operator/GetStatus", "^403"},
		{monitorName, "north-agent-1", "/siteshift.v1.Agent/ListReplicas", "^403"},
		// The protocol between proxies answers this path with status 204.
		{monitorName, "north-proxy-1", "/", "^404"},
		{lab.AdminName, "north-proxy-1", "/", "^404"},
		{lab.AdminName, "north-proxy-1", monitoring.MetricsPath, "^200"},
		{lab.ExporterName, "north-control-1", monitoring.MetricsPath, "^403"},
		{lab.ExporterName, "north-control-1", monitoring.TargetsPath, "^403"},
		{lab.ExporterName, "north-agent-1", monitoring.MetricsPath, "^403"},
		{lab.ExporterName, "north-proxy-1", monitoring.MetricsPath, "^Get "},
		{monitorName, "north-control-1", monitoring.TargetsPath + "?site=south", "^400 .*expected north or ridge"},
	} {
		require.Regexp(t, request.expected, c.sendRequest(t, request.holder, request.node, request.path, false), request)
	}
	targets := c.sendRequest(t, monitorName, "north-control-1", monitoring.TargetsPath+"?site=ridge", false)
	require.Contains(t, targets, c.targets["ridge-proxy-1"].RemoteAddresses[0])
	require.NotContains(t, targets, "north")
}

func (c cluster) testAlerts(t *testing.T) {
	server := c.startPrometheus(t)
	server.waitForSeriesCount(t, "siteshift_ready == 1", len(c.targets))
	server.waitForAlert(t, "SiteshiftCredentialExpiring", `holder="`+monitorName+`"`)
	const otherAlerts = `ALERTS{alertname!="SiteshiftCredentialExpiring"}`
	server.waitForSeriesCount(t, otherAlerts, 0)

	c.isWebhookFailing.Store(true)
	c.MustRunCommand(t, "resource", "handoff", estate.OrdersDatabase, "--to", "ridge")
	server.waitForAlert(t, "SiteshiftBatchSplit", `batch="orders"`)
	server.waitForAlert(t, "SiteshiftWebhookFailing", `site="north", destination="(audit)"`)
	c.isWebhookFailing.Store(false)
	c.MustRunCommand(t, "batch", "advance", "orders", "--to", "100", "--skip-analysis")
	server.waitForSeriesCount(t, `siteshift_batch_weight_ratio{batch="orders"} == 1`, 2)
	server.waitForSeriesCount(t, `siteshift_resource_last_hold_seconds{resource="orders-db"} > 0 < 5`, 2)

	require.NoError(t, c.StopProcess(t.Context(), "north-agent-3"))
	server.waitForAlert(t, "SiteshiftRedundancyLost", `site="north", resource="payments-db"`)
	server.waitForAlert(t, "SiteshiftNodeDown", `node="north-agent-3"`)
	require.NoError(t, c.StartProcess(t.Context(), "north-agent-3"))
	c.RequireHealthy(t)
	server.waitForSeriesCount(t, otherAlerts, 0)

	stopOverload := c.overloadSlowService(t)
	server.waitForAlert(t, "SiteshiftServiceOverloaded", `site="north", service="`+slowServiceName+`"`)
	stopOverload()

	stopRequests := c.sendSlowRequests(t, estate.PaymentsDatabase)
	server.waitForAlert(t, "SiteshiftResourceSlow", `resource="payments-db"`)
	labtest.WaitUntil(t, func() error {
		if status := c.RunCommand(t, "status").Stdout; !strings.Contains(status, "HEADROOM") {
			return fmt.Errorf("the status has no LOAD table: %s", status)
		}
		return nil
	})
	stopRequests()

	agent := c.cutLinkDuringRelease(t, estate.PaymentsDatabase)
	options, err := redis.ParseURL(c.GetURL(estate.CatalogCache, lab.North))
	require.NoError(t, err)
	cache := redis.NewClient(options)
	require.NoError(t, errors.Join(cache.Set(t.Context(), "unreplicated", 1, 0).Err(), cache.Close()))
	server.waitForAlert(t, "SiteshiftReleaseStuck", `site="north", resource="payments-db"`)
	server.waitForAlert(t, "SiteshiftResourceNotWritable", `resource="payments-db"`)
	c.waitForReadiness(t, agent, "503 unhealthy replicas: ")
	server.waitForAlert(t, "SiteshiftLinkDown", `site="north"`)
	server.waitForAlert(t, "SiteshiftBatchNotReversible", `batch="orders"`)
	server.waitForAlert(t, "SiteshiftReplicationLag", `resource="catalog-cache"`)

	require.NoError(t, errors.Join(c.KillProcess(t.Context(), "north-agent-1"), c.KillProcess(t.Context(), "north-agent-2")))
	for _, proxy := range c.inv.Proxies {
		if proxy.Site == lab.North {
			require.NoError(t, c.KillProcess(t.Context(), proxy.Name))
		}
	}
	server.waitForAlert(t, "SiteshiftResourceNotWritable", `site="north", resource="catalog-cache"`)
	server.waitForAlert(t, "SiteshiftProblem", `kind="ProxiesDown", severity="critical"`)
	require.NoError(t, c.StartProcess(t.Context(), "north-proxy-1"))

	require.NoError(t, errors.Join(c.KillProcess(t.Context(), "north-control-1"), c.KillProcess(t.Context(), "north-control-2")))
	server.waitForAlert(t, "SiteshiftControlQuorumLost", `site="north"`)
	c.waitForReadiness(t, "north-control-3", "503 ")
	c.waitForReadiness(t, "north-proxy-1", "200 ok")

	require.ElementsMatch(t, findMatches(t, `alert: (\w+)`, rulesPath), slices.Compact(slices.Sorted(slices.Values(server.firedAlerts))))
	for _, name := range findMatches(t, `(siteshift_\w+)`, rulesPath) {
		server.waitForSeriesCount(t, fmt.Sprintf("count(last_over_time(%s[1h]))", name), 1)
	}
}

// cutLinkDuringRelease leaves north with a release of resource whose verdict cannot arrive, and returns
// the sealed agent. A cut that comes after the verdict is healed and aimed again.
func (c cluster) cutLinkDuringRelease(t *testing.T, resource string) (agent string) {
	const maxAimCount = 10
	isReleaseOpen := func() bool {
		return c.readMetrics(t, agent)[fmt.Sprintf("siteshift_replica_release_open{resource=%q}", resource)] == 1
	}
	for range maxAimCount {
		// A release stays open for one round trip.
		_, err := c.ChangeLink(t.Context(), linkemulator.Change{RTT: new(150 * time.Millisecond)})
		require.NoError(t, err)
		agent = c.WaitForPrimary(t, resource).Agent
		ctx, cancel := context.WithCancel(t.Context())
		var command sync.WaitGroup
		command.Go(func() {
			defer cancel()
			_ = c.BuildCommand(ctx, "resource", "handoff", resource, "--to", "ridge").Run() // The metric shows its result.
		})
		for ctx.Err() == nil && !isReleaseOpen() {
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(t, c.CutLink(t.Context(), linkemulator.Selector{}))
		cancel()
		command.Wait()
		c.waitForLinkState(t, 0)
		if isReleaseOpen() {
			return agent
		}
		require.NoError(t, c.HealLink(t.Context()))
		labtest.WaitUntil(t, func() error {
			return c.BuildCommand(t.Context(), "resource", "handoff", resource, "--to", "north").Run()
		})
		c.RequireHealthy(t)
	}
	require.FailNow(t, "the cut missed the release", "in %d attempts", maxAimCount)
	return ""
}

func (c cluster) waitForLinkState(t *testing.T, expected float64) {
	labtest.WaitUntil(t, func() error {
		if actual := c.readMetrics(t, "north-control-1")["siteshift_link_up"]; actual != expected {
			return fmt.Errorf("siteshift_link_up is %v, expected %v", actual, expected)
		}
		return nil
	})
}
