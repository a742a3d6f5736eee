package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/patroni"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/rendezvous"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/processors"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

type agent struct {
	inventory        *inventory.Live
	config           inventory.Agent
	credential       *identity.Identity
	store            *storeClient
	peers            peers.Client
	datagrams        *peers.DatagramSocket
	scheduler        *linkScheduler
	rendezvous       rendezvous.Table
	budget           *budget.Budget
	hostMonitor      capacity.Monitor
	hostProber       hostProber
	hostHealth       hostHealth
	patroniProcesses patroni.ProcessTable
	backgroundStarts *rate.Limiter
	// placementChanged wakes balancePrimaries.
	placementChanged chan struct{}
	// keepsStandbys is set when the agent exits for a restart.
	keepsStandbys atomic.Bool

	// mutex guards replicas, which changes with the inventory, and startReplica.
	mutex        sync.RWMutex
	replicas     map[string]*replica
	startReplica func(*replica)
}

// Run runs the agent called name. It returns after SIGUSR2 or the end of ctx, and leaves the servers running
// for the next run. Only the end of ctx on a host without a primary stops them.
func Run(ctx context.Context, live *inventory.Live, credential *identity.Identity, name string) error {
	inv := live.Get()
	config, found := inv.FindAgent(name)
	if !found {
		return fmt.Errorf("the inventory has no agent %q", name)
	}
	if os.Geteuid() == 0 {
		return errors.New("the agent must not run as root: run it as the user that owns the data directories")
	}
	if err := lowerAmbientTracing(); err != nil {
		return err
	}
	if err := processors.RaisePriority(); err != nil {
		slog.Info("the agent has the priority of its servers, so a burst of queries can delay its leases; set LimitNICE=-10", "error", err)
	}
	config.SocketDirectory = cmp.Or(config.SocketDirectory, config.StateDirectory)
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return err
	}
	// The listeners come first: their addresses keep a second agent from killing this one's servers.
	var listeners [3]net.Listener
	for index, endpoint := range []inventory.Endpoint{config.API, config.Gate, config.Replication} {
		listener, err := net.Listen("tcp", endpoint.Address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	datagrams, err := peers.ListenForDatagrams(inv, config, credential)
	if err != nil {
		return err
	}
	defer datagrams.Close()
	a := &agent{inventory: live, config: config, credential: credential, store: newStoreClient(inv, config.Site, credential), datagrams: datagrams}
	defer a.store.client.Close()
	a.peers = peers.Client{Inventory: live, Site: config.Site, RPC: a.store.client}
	a.scheduler = newLinkScheduler(a)
	a.budget = budget.New(a.listCommitDirectories)
	a.backgroundStarts = rate.NewLimiter(rate.Every(backgroundSpacing), 1)
	a.placementChanged = make(chan struct{}, 1)
	return a.serve(ctx, listeners[0], listeners[1], listeners[2])
}

// addReplicas starts this agent's replicas of the resources that it does not have yet.
func (a *agent) addReplicas(resources []inventory.Resource) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, resource := range resources {
		for _, placement := range resource.ListServers() {
			if placement.Agent != a.config.Name || placement.IsJoining || a.replicas[resource.Name] != nil || a.startReplica == nil {
				continue
			}
			created, err := newReplica(a, resource, placement)
			if err != nil {
				return fmt.Errorf("resource %s: %w", resource.Name, err)
			}
			a.replicas[resource.Name] = created
			a.startReplica(created)
		}
	}
	return nil
}

func (a *agent) serve(ctx context.Context, apiListener, gateListener, replicationListener net.Listener) (err error) {
	// The listeners outlive ctx, since the replicas need them to drain.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	leave, startLeaving := context.WithCancel(context.Background())
	defer startLeaving()
	gateStopped := make(chan struct{})

	var servers, replicas sync.WaitGroup
	restart := make(chan os.Signal, 1)
	signal.Notify(restart, syscall.SIGUSR2)
	a.replicas = map[string]*replica{}
	var pending []*replica
	a.startReplica = func(r *replica) { pending = append(pending, r) }
	if err := a.addReplicas(a.inventory.Get().Resources); err != nil {
		return err
	}
	a.startReplica = func(r *replica) { r.start(serveContext, leave, &replicas) }
	for _, r := range pending {
		a.startReplica(r)
	}
	unsubscribe, failure := a.inventory.Subscribe(a.applyInventory)
	if failure != nil {
		slog.Warn("part of the inventory is not in effect", "error", failure)
	}
	servers.Go(func() {
		defer stop()
		err = rpc.Serve(serveContext, apiListener, a.credential, a.buildHandler())
	})
	servers.Go(func() {
		defer close(gateStopped)
		gate.Serve(serveContext, gateListener, a.credential, a.findGate)
	})
	servers.Go(func() {
		link.ServeConnections(serveContext,
			link.AcceptPeers(replicationListener, a.credential, link.Policy{Roles: []identity.Role{identity.RoleAgent}}), a.serveReplication)
	})
	servers.Go(func() { a.scheduler.exchangeReports(serveContext) })
	servers.Go(func() { a.hostMonitor.Run(serveContext, a.listServerPIDs) })
	servers.Go(func() { a.watchHost(serveContext) })
	servers.Go(func() { a.balancePrimaries(serveContext) })
	servers.Go(func() { a.keepWatchdog(serveContext) })
	servers.Go(func() { a.scheduler.probeLink(serveContext) })
	servers.Go(func() { a.datagrams.ReceiveDatagrams(serveContext, a.deliverDatagram) })
	servers.Go(func() {
		snapshot.WatchWithHeartbeats(serveContext, a.store.client, a.store.addresses, a.config.Name, a.deliverSnapshot, a.store.recordContact)
	})

	select {
	case <-ctx.Done():
		a.keepsStandbys.Store(slices.ContainsFunc(a.listAllReplicas(), (*replica).isOwnerPrimary))
	case <-restart:
		a.keepsStandbys.Store(true)
	}
	unsubscribe()
	a.releaseAllReaders(serveContext)
	startLeaving()
	a.mutex.Lock()
	a.startReplica = nil
	a.mutex.Unlock()
	replicas.Wait()
	a.returnSessions(gateListener, gateStopped)
	stopServing()
	servers.Wait()
	return err
}

func (a *agent) deliverSnapshot(state api.Snapshot) {
	for name, record := range state.Records {
		if replica, err := a.findReplica(name); err == nil {
			replica.observeRecord(record)
			replica.observeWeight(state.ResourceWeights[name])
		}
	}
}

func (a *agent) findReplica(resource string) (*replica, error) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	replica, found := a.replicas[resource]
	if !found {
		return nil, fmt.Errorf("agent %s has no replica of resource %q", a.config.Name, resource)
	}
	return replica, nil
}

// listAllReplicas returns the replicas in the order of their names.
func (a *agent) listAllReplicas() []*replica {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(a.replicas), func(first, second *replica) int { return cmp.Compare(first.resource, second.resource) })
}

func (a *agent) findGate(name string) *gate.Gate {
	resource, isReadOnly := strings.CutSuffix(name, inventory.ReadOnlySuffix)
	switch replica, err := a.findReplica(resource); {
	case err != nil:
		return nil
	case isReadOnly:
		return replica.readOnly.getGate()
	default:
		return replica.gate
	}
}

// findResource returns the zero value unless the agent has a replica of the resource called name.
func (a *agent) findResource(name string) inventory.Resource {
	if replica, err := a.findReplica(name); err == nil {
		return replica.membership.getResource()
	}
	return inventory.Resource{}
}

func (a *agent) deliverDatagram(signed []byte) error {
	received, signer, err := a.datagrams.Decode(signed)
	if err != nil {
		return err
	}
	if resource := a.findResource(received.Resource); signer.Name != received.Status.Agent || !resource.IsReplicaAgent(signer.Subject) {
		return fmt.Errorf("%s may not sign the status of agent %q for resource %q", signer.Subject, received.Status.Agent, received.Resource)
	}
	replica, err := a.findReplica(received.Resource)
	if err == nil {
		replica.observeStatus(received.Status)
		replica.answerLostSite(received.Status)
	}
	return err
}

// listCommitDirectories returns the log directory of each server whose flushes can count toward a commit.
func (a *agent) listCommitDirectories() (directories []string) {
	for _, r := range a.listAllReplicas() {
		if status := r.getNodeStatus(); r.supervisor.traits.CommitDirectory != "" && status.Ready && status.Record.Role == ownership.RoleOwner {
			directories = append(directories, r.supervisor.traits.CommitDirectory)
		}
	}
	return directories
}
