package control_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

const (
	north domain.Site = "north"
	ridge domain.Site = "ridge"

	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

var (
	bothSites = []domain.Site{north, ridge}
	testPlan  = domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"checkout", "orders"}}, {Name: "accounts", Members: []string{"users"}}}}
)

// testCluster runs real control nodes on embedded etcd behind the link emulator. Each site has one
// proxy and one agent, which speak the real procedures but carry no traffic and no data.
type testCluster struct {
	t   *testing.T
	inv *inventory.Inventory
	// clients is keyed by node name.
	clients     map[string]*rpc.Client
	linkAddress string
	stops       map[string]func()
	snapshots   map[domain.Site]*atomic.Pointer[api.Snapshot]
	// beforeRelease, if set, runs in each handoff before its commit point. It returns false to decline.
	beforeRelease atomic.Pointer[func() bool]
	// reportsFinalization is the agents' api.ReplicaStatus.IsFinalized.
	reportsFinalization atomic.Bool
}

// startCluster returns a cluster with nodeCount control nodes a site, to which testPlan is applied.
func startCluster(t *testing.T, nodeCount int, hooks ...inventory.Hook) *testCluster {
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	c := &testCluster{
		t: t, clients: map[string]*rpc.Client{}, linkAddress: addresses.GetClaimAddress(), stops: map[string]func(){},
		snapshots: map[domain.Site]*atomic.Pointer[api.Snapshot]{north: {}, ridge: {}},
	}
	routes := c.buildInventory(addresses, nodeCount)
	c.inv.Hooks = hooks
	for _, node := range c.inv.ListSubjects() {
		c.clients[node.Name] = rpc.NewClient(identitytest.NewNode(node.Role, node.Name, node.Site))
		t.Cleanup(c.clients[node.Name].Close)
	}
	t.Cleanup(func() {
		var stopping sync.WaitGroup
		for _, stop := range c.stops {
			stopping.Go(stop)
		}
		stopping.Wait()
	})
	c.startTask("link", func(ctx context.Context) error {
		return linkemulator.Serve(ctx, claim, identitytest.NewNode(identity.RoleControl, "link", north),
			linkemulator.Config{Sites: [2]domain.Site{north, ridge}, RTT: 9 * time.Millisecond, Bandwidth: 1e9, Routes: routes})
	})
	for index, site := range bothSites {
		c.startControls(site)
		c.startTask(string(site)+"-proxy", func(ctx context.Context) error { return c.runProxy(ctx, site) })
		c.startTask(string(site)+"-agent", func(ctx context.Context) error { return c.runAgent(ctx, c.inv.Agents[index]) })
	}
	for _, site := range bothSites {
		for _, resource := range c.inv.Resources {
			c.applyTransition(site, resource.Name, ownership.Transition{
				Kind: ownership.Appoint, Basis: ownership.NewRecord(site == north), Agent: string(site) + "-agent",
			})
		}
	}
	c.requireOutcome(api.CommandDone, c.newClient(bothSites...), api.Command{Kind: api.CommandApply, Plan: &testPlan})
	return c
}

func (c *testCluster) buildInventory(addresses toolchain.LoopbackRange, nodeCount int) (routes []linkemulator.Route) {
	replicas := []inventory.Replica{{Agent: "north-agent"}, {Agent: "ridge-agent"}}
	c.inv = &inventory.Inventory{
		SourceSite: north, TargetSite: ridge, Analysis: inventory.Analysis{Soak: 100 * time.Millisecond}, Services: []inventory.Service{{Name: "checkout"}},
		Resources: []inventory.Resource{{Name: "orders", Kind: domain.KindPostgres, Replicas: replicas}, {Name: "users", Kind: domain.KindRedis, Replicas: replicas}},
	}
	host := 1
	addEndpoint := func(site domain.Site) inventory.Endpoint {
		host++
		endpoint := inventory.Endpoint{Address: addresses.GetAddress(host, 20001)}
		for index, path := range []linkemulator.Path{linkemulator.PathPrimary, linkemulator.PathBackup} {
			address := addresses.GetAddress(host, 20002+index)
			endpoint.RemoteAddresses = append(endpoint.RemoteAddresses, address)
			routes = append(routes,
				linkemulator.Route{Name: address, Path: path, ClientSite: c.inv.GetOtherSite(site), ListenAddress: address, ServerAddress: endpoint.Address})
		}
		return endpoint
	}
	directory := c.t.TempDir()
	for _, site := range bothSites {
		for index := range nodeCount {
			name := fmt.Sprintf("%s-control-%d", site, index)
			node := inventory.Control{Node: inventory.Node{Name: name, Site: site, StateDirectory: filepath.Join(directory, name)}, API: addEndpoint(site)}
			node.PeerAddress = addresses.GetAddress(host, 20004)
			c.inv.Controls = append(c.inv.Controls, node)
		}
		c.inv.Agents = append(c.inv.Agents, inventory.Agent{Node: inventory.Node{Name: string(site) + "-agent", Site: site}, API: addEndpoint(site)})
		c.inv.Proxies = append(c.inv.Proxies, inventory.Proxy{Node: inventory.Node{Name: string(site) + "-proxy", Site: site}})
	}
	return routes
}

// startTask runs a task until c.stops[name] is called.
func (c *testCluster) startTask(name string, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(c.t, run(ctx), name) })
	c.stops[name] = func() {
		cancel()
		task.Wait()
	}
}

func (c *testCluster) listControlNames(site domain.Site) (names []string) {
	for _, node := range c.inv.Controls {
		if node.Site == site {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *testCluster) startControl(name string) {
	credential := identitytest.ForNode(c.t, c.inv, name)
	c.startTask(name, func(ctx context.Context) error { return control.Run(ctx, inventory.NewLive(c.inv), credential, name) })
}

func (c *testCluster) startControls(site domain.Site) {
	for _, name := range c.listControlNames(site) {
		c.startControl(name)
	}
}

func (c *testCluster) stopControls(site domain.Site) {
	for _, name := range c.listControlNames(site) {
		c.stops[name]()
	}
}

func (c *testCluster) changeLink(change linkemulator.Change) {
	_, err := linkemulator.ApplyChange.Call(c.t.Context(), c.clients[c.inv.Controls[0].Name], c.linkAddress, &change)
	require.NoError(c.t, err)
}

// runProxy acknowledges each snapshot of site.
func (c *testCluster) runProxy(ctx context.Context, site domain.Site) error {
	name := string(site) + "-proxy"
	var mutex sync.Mutex
	var controlAddress string
	sendReport := func(address string) {
		mutex.Lock()
		defer mutex.Unlock()
		if controlAddress = cmp.Or(address, controlAddress); controlAddress != "" {
			// If the control node has stopped, the next stream repeats the snapshot.
			_, _ = rpc.ReportProxy.Call(ctx, c.clients[name], controlAddress, &api.ProxyReport{Proxy: name, RoutingVersion: c.snapshots[site].Load().RoutingVersion})
		}
	}
	// A proxy that reported only changes would count as down after a few seconds without one.
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	heartbeats.Go(func() {
		for clock.Sleep(ctx, api.SnapshotHeartbeatInterval) == nil {
			sendReport("")
		}
	})
	snapshot.WatchWithAddress(ctx, c.clients[name], c.inv.ListControlAddresses(site, site), name, api.Snapshot{}, func(address string, current api.Snapshot) {
		c.snapshots[site].Store(&current)
		sendReport(address)
	})
	return nil
}

func (c *testCluster) runAgent(ctx context.Context, agent inventory.Agent) error {
	mux := http.NewServeMux()
	rpc.ListReplicas.Register(mux, func(context.Context, *api.Empty) (*api.ReplicaList, error) {
		return &api.ReplicaList{CanTakeOver: true, Replicas: []api.ReplicaStatus{{Resource: "orders", Healthy: true, IsFinalized: c.reportsFinalization.Load()}, {Resource: "users", Blocker: "copying"}}}, nil
	})
	var handoffMutex sync.Mutex
	rpc.Handoff.Register(mux, func(_ context.Context, request *api.HandoffRequest) (*ownership.HandoffResult, error) {
		handoffMutex.Lock()
		defer handoffMutex.Unlock()
		return &ownership.HandoffResult{Outcome: c.exchangeRecords(agent.Site, request), HoldDuration: time.Millisecond}, nil
	})
	listener, err := tcplistener.Listen("tcp", agent.API.Address)
	if err != nil {
		return err
	}
	return rpc.Serve(ctx, listener, identitytest.NewNode(identity.RoleAgent, agent.Name, agent.Site), mux)
}

// exchangeRecords makes the record transitions of a handoff.
func (c *testCluster) exchangeRecords(origin domain.Site, request *api.HandoffRequest) ownership.Outcome {
	destination, resource := c.inv.GetOtherSite(origin), request.Resource
	read := ownership.Transition{Kind: ownership.Read}
	owner, follower := c.applyTransition(origin, resource, read), c.applyTransition(destination, resource, read)
	if hook := c.beforeRelease.Load(); owner.Role != ownership.RoleOwner || hook != nil && !(*hook)() {
		return ownership.OutcomeDeclined
	}
	arm := ownership.EpochReservation{AttemptID: follower.Version, Epoch: max(owner.Epoch, owner.HighestUsedEpoch) + 1}
	release := ownership.Release{
		Epoch: c.applyTransition(destination, resource, ownership.Transition{Kind: ownership.ArmEpoch, Basis: follower, Reservation: arm}).Reservation.Epoch,
	}
	if c.applyTransition(origin, resource, ownership.Transition{
		Kind: ownership.ReleaseOwnership, Basis: owner, Release: release, Generation: request.Order.Generation,
	}).Role != ownership.RoleReleased {
		return ownership.OutcomeAborted
	}
	verdict := c.applyTransition(destination, resource, ownership.Transition{Kind: ownership.AcceptRelease, Basis: follower, Release: release}).Decision
	c.applyTransition(origin, resource, ownership.Transition{Kind: ownership.ApplyReleaseDecision, Decision: verdict})
	return ownership.OutcomeMoved
}

// applyTransition retries until a control node of site answers, or the test ends.
func (c *testCluster) applyTransition(site domain.Site, resource string, transition ownership.Transition) ownership.Record {
	nodes := client.NewAddressGroup(c.clients[string(site)+"-agent"], c.inv.ListControlAddresses(site, site))
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if response, err := client.CallFirst(ctx, nodes, rpc.UpdateRecord, &api.UpdateRecordRequest{Resource: resource, Transition: transition}); err == nil {
			return response.Record
		}
	}
	return ownership.Record{}
}

// blockHandoffs makes handoffs wait before their commit point until resume is called.
func (c *testCluster) blockHandoffs() (started <-chan struct{}, resume func()) {
	startedChannel := make(chan struct{})
	markStarted := sync.OnceFunc(func() { close(startedChannel) })
	resumed, resume := context.WithCancel(c.t.Context())
	c.beforeRelease.Store(new(func() bool {
		markStarted()
		<-resumed.Done()
		return true
	}))
	return startedChannel, resume
}

// newClient returns a client that knows the control nodes of sites only.
func (c *testCluster) newClient(sites ...domain.Site) *client.Client {
	controls := map[domain.Site][]string{}
	for _, site := range sites {
		controls[site] = c.inv.ListControlAddresses(site, site)
	}
	operator := client.New(controls, identitytest.NewUser(identity.RoleOperator))
	c.t.Cleanup(operator.Close)
	return operator
}

// startCommand runs command in the background, and returns a function that waits for its result.
func (c *testCluster) startCommand(
	ctx context.Context, operator *client.Client, command api.Command,
) (requireOutcome func(api.CommandOutcome) api.CommandResult) {
	var result api.CommandResult
	var err error
	var running sync.WaitGroup
	running.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		result, err = operator.RunCommand(ctx, command, nil)
	})
	return func(expected api.CommandOutcome) api.CommandResult {
		c.t.Helper()
		running.Wait()
		require.NoError(c.t, err)
		require.Equal(c.t, expected, result.Outcome, result.Reason)
		return result
	}
}

func (c *testCluster) requireOutcome(expected api.CommandOutcome, operator *client.Client, command api.Command) api.CommandResult {
	c.t.Helper()
	return c.startCommand(c.t.Context(), operator, command)(expected)
}

func (c *testCluster) waitForStatus(operator *client.Client, check func(*assert.CollectT, *api.Status)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, err := operator.GetStatus(c.t.Context())
		require.NoError(t, err)
		check(t, status)
	}, waitTimeout, pollInterval)
}

// waitForShop waits until the status and the proxy of each site show the first batch as given.
func (c *testCluster) waitForShop(state api.BatchState, weight domain.Weight, owner domain.Site, sites ...domain.Site) {
	c.t.Helper()
	for _, site := range sites {
		c.waitForStatus(c.newClient(site), func(t *assert.CollectT, status *api.Status) {
			require.NotEmpty(t, status.Batches)
			assert.Equal(t, []any{state, weight, owner}, []any{status.Batches[0].State, status.Batches[0].Weight, status.Resources[0].Owner})
			current := c.snapshots[site].Load()
			assert.Equal(t, []any{weight, string(owner) + "-agent"}, []any{current.Weights["shop"], current.Routes["orders"].Agent})
		})
	}
}

func (c *testCluster) requireProxyWeight(expected domain.Weight, sites ...domain.Site) {
	c.t.Helper()
	for _, site := range sites {
		require.Equal(c.t, expected, c.snapshots[site].Load().Weights["shop"], "weight at site %s", site)
	}
}

func buildAdvance(weight domain.Weight) api.Command {
	return api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: &weight, SkipAnalysis: true}
}

var rollbackShop = api.Command{Kind: api.CommandRollback, Batch: "shop"}
