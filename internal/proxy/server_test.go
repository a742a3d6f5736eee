package proxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/proxy"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

// deployment is the inventory of a proxy at each site, whose service answers with its site's name.
type deployment struct {
	t   *testing.T
	inv *inventory.Inventory
	// handleRequest runs in the service before it answers.
	handleRequest func(*http.Request)
	// snapshotDelay precedes the first snapshot of each control node that starts afterwards.
	snapshotDelay time.Duration
}

func newDeployment(t *testing.T) *deployment {
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	d := &deployment{t: t, handleRequest: func(*http.Request) {}, inv: &inventory.Inventory{
		SourceSite: "north", TargetSite: "ridge",
		Services: []inventory.Service{{Name: "orders", Instances: map[domain.Site][]string{}}},
		Ingress:  inventory.Ingress{Routes: map[string]string{"/": "orders"}},
		Controls: []inventory.Control{{Node: inventory.Node{Site: "north"}, API: inventory.Endpoint{Address: addresses.GetAddress(2, 7000)}}},
	}}
	for index, site := range []domain.Site{"north", "ridge"} {
		service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			d.handleRequest(request)
			_, _ = io.WriteString(writer, string(site))
		}))
		t.Cleanup(service.Close)
		d.inv.Services[0].Instances[site] = []string{service.Listener.Addr().String()}
		// The directory's name alone exceeds the limit of a Unix socket's path.
		stateDirectory := filepath.Join(t.TempDir(), strings.Repeat("d", 110))
		d.inv.Proxies = append(d.inv.Proxies, inventory.Proxy{
			Node:           inventory.Node{Name: string(site), Site: site, StateDirectory: stateDirectory},
			IngressAddress: addresses.GetAddress(3+index, 7001),
			EgressAddress:  addresses.GetAddress(3+index, 7002),
			Peer:           inventory.Endpoint{Address: addresses.GetAddress(3+index, 7003)},
		})
	}
	return d
}

// startTask runs task until the returned function, or the end of the test, stops and awaits it.
func (d *deployment) startTask(task func(context.Context) error) (stopTask func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(d.t, task(ctx)) })
	stopTask = func() {
		cancel()
		running.Wait()
	}
	d.t.Cleanup(stopTask)
	return stopTask
}

// startProxy returns once the new proxy holds its listeners, which is when it has replaced the
// handover socket.
func (d *deployment) startProxy(name string) (stopProxy func()) {
	node, _ := d.inv.FindProxy(name)
	socketPath := filepath.Join(node.StateDirectory, "handover-v1.sock")
	previous, _ := os.Stat(socketPath)
	stopProxy = d.startTask(func(ctx context.Context) error {
		return proxy.Run(ctx, inventory.NewLive(d.inv), identitytest.NewNode(identity.RoleProxy, name, node.Site), name)
	})
	require.Eventually(d.t, func() bool {
		current, err := os.Stat(socketPath)
		return err == nil && (previous == nil || !os.SameFile(current, previous) || !current.ModTime().Equal(previous.ModTime()))
	}, testTimeout, pollInterval)
	return stopProxy
}

// startControl serves snapshot to north's proxy, and returns the function that gets the last report.
func (d *deployment) startControl(snapshot api.Snapshot) (getReport func() *api.ProxyReport, stopControl func()) {
	var lastReport atomic.Pointer[api.ProxyReport]
	lastReport.Store(&api.ProxyReport{})
	mux, delay := http.NewServeMux(), d.snapshotDelay
	rpc.WatchSnapshot.Register(mux, func(ctx context.Context, _ *api.WatchSnapshotRequest, send func(*api.Snapshot) error) error {
		time.Sleep(delay)
		for message := &snapshot; send(message) == nil && ctx.Err() == nil; message = &(api.Snapshot{}) {
			time.Sleep(api.SnapshotHeartbeatInterval / 10)
		}
		return nil
	})
	rpc.ReportProxy.Register(mux, func(_ context.Context, report *api.ProxyReport) (*api.ReportReceipt, error) {
		lastReport.Store(report)
		return &api.ReportReceipt{}, nil
	})
	listener, err := net.Listen("tcp", d.inv.Controls[0].API.Address)
	require.NoError(d.t, err)
	return lastReport.Load, d.startTask(func(ctx context.Context) error {
		return rpc.Serve(ctx, listener, identitytest.NewNode(identity.RoleControl, "control", "north"), mux)
	})
}

func newSnapshot(weight domain.Weight) api.Snapshot {
	return api.Snapshot{
		RoutingVersion: 7,
		Plan:           &domain.Plan{Batches: []domain.Batch{{Name: "checkout", Members: []string{"orders"}}}},
		Weights:        map[string]domain.Weight{"checkout": weight},
	}
}

// postOrder returns the body of the response to a request that the client cannot repeat.
func postOrder(t *testing.T, transport *http.Transport, address string) string {
	request, err := http.NewRequest(http.MethodPost, "http://"+address, strings.NewReader("order"))
	assert.NoError(t, err)
	request.Host = "orders"
	response, err := (&http.Client{Transport: transport, Timeout: testTimeout}).Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	return string(body)
}

func (d *deployment) callIngress() string {
	return postOrder(d.t, &http.Transport{DisableKeepAlives: true}, d.inv.Proxies[0].IngressAddress)
}

func TestRestartedProxyServesFromSavedSnapshotWithoutControlNodes(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	getReport, stopControl := d.startControl(newSnapshot(100))
	d.startProxy("ridge")
	stopProxy := d.startProxy("north")
	require.Equal(t, "ridge", d.callIngress())
	require.Eventually(t, func() bool { return getReport().Traffic["checkout"].Target.RequestCount == 1 }, testTimeout, pollInterval)
	require.EqualValues(t, 7, getReport().RoutingVersion)

	stopControl()
	stopProxy()
	d.startProxy("north")
	require.Equal(t, "ridge", d.callIngress())

	getReport, _ = d.startControl(api.Snapshot{})
	require.Eventually(t, func() bool { return getReport().Proxy == "north" }, testTimeout, pollInterval)
	require.Equal(t, "ridge", d.callIngress(), "a control node that has lost its state must not reset the weights")
}

func TestUnreadableSnapshotFileIsReplaced(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	path := filepath.Join(d.inv.Proxies[0].StateDirectory, "snapshot.json")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(`{"format_ver`), 0o600))
	getReport, _ := d.startControl(newSnapshot(0))
	d.startProxy("north")
	require.Eventually(t, func() bool { return getReport().RoutingVersion == 7 }, testTimeout, pollInterval)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), `{"format_version":1,"snapshot":{"routing_version":7,`)
}

func TestRollingRestartUnderLoadFailsNoRequest(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	var servedCount, answeredCount atomic.Int64
	d.handleRequest = func(*http.Request) { servedCount.Add(1) }
	d.startControl(newSnapshot(100))
	stopFunctions := map[string]func(){"ridge": d.startProxy("ridge"), "north": d.startProxy("north")}
	require.Equal(t, "ridge", d.callIngress())
	answeredCount.Add(1)

	var stopClients []func()
	for index := range 8 {
		transport := &http.Transport{DisableKeepAlives: index%2 == 0}
		address := []string{d.inv.Proxies[0].IngressAddress, d.inv.Proxies[0].EgressAddress}[index/4]
		stopClients = append(stopClients, d.startTask(func(ctx context.Context) error {
			defer transport.CloseIdleConnections()
			for ctx.Err() == nil && assert.Equal(t, "ridge", postOrder(t, transport, address)) {
				answeredCount.Add(1)
			}
			return nil
		}))
	}
	for _, name := range []string{"north", "ridge", "north", "ridge"} {
		stopOld := stopFunctions[name]
		stopFunctions[name] = d.startProxy(name)
		stopOld()
		expectedCount := answeredCount.Load() + 100
		require.Eventually(t, func() bool { return answeredCount.Load() >= expectedCount }, testTimeout, pollInterval)
	}
	for _, stopClient := range stopClients {
		stopClient()
	}
	require.Equal(t, answeredCount.Load(), servedCount.Load())
}

func TestDrainFinishesOpenRequestAndItsNestedCalls(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	node := d.inv.Proxies[0]
	var isNested atomic.Bool
	started := make(chan struct{})
	d.handleRequest = func(*http.Request) {
		if isNested.Swap(true) {
			return
		}
		close(started)
		assert.Eventually(t, func() bool {
			connection, err := net.Dial("tcp", node.IngressAddress)
			return err != nil || connection.Close() != nil
		}, testTimeout, pollInterval, "the ingress still accepts connections")
		assert.Equal(t, "north", postOrder(t, &http.Transport{DisableKeepAlives: true}, node.EgressAddress))
	}
	d.startControl(newSnapshot(0))
	stopProxy := d.startProxy("north")
	go func() {
		<-started
		stopProxy()
	}()
	require.Equal(t, "north", d.callIngress())
}

func TestUnknownProxyNameIsAnError(t *testing.T) {
	require.ErrorContains(t, proxy.Run(t.Context(), inventory.NewLive(&inventory.Inventory{}), nil, "edge-9"), `no proxy called "edge-9"`)
}

func TestRestartedProxyWaitsForTheCurrentWeights(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	getReport, stopControl := d.startControl(newSnapshot(100))
	d.startProxy("ridge")
	stopProxy := d.startProxy("north")
	require.Eventually(t, func() bool { return getReport().RoutingVersion == 7 }, testTimeout, pollInterval)
	stopProxy()
	stopControl()

	d.snapshotDelay = 500 * time.Millisecond
	d.startControl(newRolledBackSnapshot())
	d.startProxy("north")
	require.Equal(t, "north", d.callIngress())
}

func newRolledBackSnapshot() api.Snapshot {
	rolledBack := newSnapshot(0)
	rolledBack.RoutingVersion++
	return rolledBack
}

func TestProxyWithoutAnySnapshotSteersNoCall(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.startProxy("north")
	require.Contains(t, d.callIngress(), "no control node has sent the routing yet")
}

func TestUnsavedRoutingVersionIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	// No file can replace a directory.
	path := filepath.Join(d.inv.Proxies[0].StateDirectory, "snapshot.json")
	require.NoError(t, os.MkdirAll(path, 0o700))
	getReport, _ := d.startControl(newSnapshot(0))
	d.startProxy("north")
	require.Equal(t, "north", d.callIngress())
	isAcknowledged := func() bool { return getReport().RoutingVersion == 7 }
	require.Never(t, isAcknowledged, 2*api.SnapshotHeartbeatInterval, pollInterval)
	require.Eventually(t, func() bool { return getReport().SaveError != "" }, testTimeout, pollInterval)
	require.NoError(t, os.Remove(path))
	require.Eventually(t, isAcknowledged, testTimeout, pollInterval)
}

func TestSuccessorStartsAfterAbortedUpgrades(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.startControl(newSnapshot(0))
	stopFirst := d.startProxy("north")
	for range 6 {
		d.startProxy("north")()
	}
	d.startProxy("north")
	stopFirst()
	require.Equal(t, "north", d.callIngress())
}
