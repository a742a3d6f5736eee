// Package agent runs the replicas of one data host. For each it feeds an ownership.Node with
// datagrams, store answers and the server's state, and carries out the node's output on the gate
// and the server. It also relays all replication between replicas.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/snapshot"
)

type agent struct {
	inventory  *inventory.Inventory
	config     inventory.Agent
	credential *identity.Identity
	store      *storeClient
	datagrams  *datagramSocket
	scheduler  *linkScheduler
	rendezvous rendezvousTable
	// keepsStandbys is set when the agent exits for a restart.
	keepsStandbys atomic.Bool

	// mutex guards replicas, which grows with the inventory, and startReplica.
	mutex        sync.RWMutex
	replicas     map[string]*replica
	startReplica func(*replica)
}

// Run runs the agent called name. When ctx ends, each primary passes its duties to another replica,
// and the servers are stopped. SIGUSR2 does the same, but leaves the standbys running for the next run.
func Run(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) error {
	config, found := inv.FindAgent(name)
	if !found {
		return fmt.Errorf("the inventory has no agent %q", name)
	}
	if os.Geteuid() == 0 {
		return errors.New("the agent must not run as root: run it as the user that owns the data directories")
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
	datagrams, err := listenForDatagrams(inv, config, credential)
	if err != nil {
		return err
	}
	defer datagrams.Close()
	a := &agent{inventory: inv, config: config, credential: credential, store: newStoreClient(inv, config.Site, credential), datagrams: datagrams}
	defer a.store.client.Close()
	a.scheduler = newLinkScheduler(a)
	return a.serve(ctx, listeners[0], listeners[1], listeners[2])
}

// addReplicas starts this agent's replicas of the resources that it does not have yet.
func (a *agent) addReplicas(resources []inventory.Resource) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, resource := range resources {
		for _, placement := range resource.Replicas {
			if placement.Agent != a.config.Name || a.replicas[resource.Name] != nil || a.startReplica == nil {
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
	// The listeners outlive ctx, since the replicas need them to step down.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	leaveContext, leave := context.WithCancel(ctx)
	defer leave()

	var servers, replicas sync.WaitGroup
	restart := make(chan os.Signal, 1)
	signal.Notify(restart, syscall.SIGUSR2)
	a.replicas = map[string]*replica{}
	var pending []*replica
	a.startReplica = func(r *replica) { pending = append(pending, r) }
	if err := a.addReplicas(a.inventory.Resources); err != nil {
		return err
	}
	a.startReplica = func(r *replica) { replicas.Go(func() { r.run(serveContext, leaveContext.Done()) }) }
	for _, r := range pending {
		a.startReplica(r)
	}
	servers.Go(func() {
		defer leave()
		err = api.Serve(serveContext, apiListener, a.credential, a.buildHandler())
	})
	servers.Go(func() { gate.Serve(serveContext, gateListener, a.credential, a.findGate) })
	servers.Go(func() {
		link.ServeConnections(serveContext, link.AcceptPeers(replicationListener, a.credential, link.Policy{Roles: []identity.Role{identity.RoleAgent}}), a.serveReplication)
	})
	servers.Go(func() { a.scheduler.exchangeReports(serveContext) })
	servers.Go(func() { a.scheduler.probeLink(serveContext) })
	servers.Go(func() { a.datagrams.receiveDatagrams(serveContext, a.deliverDatagram) })
	servers.Go(func() {
		snapshot.Watch(serveContext, a.store.client, a.store.addresses, a.config.Name, a.deliverSnapshot)
	})

	select {
	case <-leaveContext.Done():
	case <-restart:
		a.keepsStandbys.Store(true)
		leave()
	}
	a.mutex.Lock()
	a.startReplica = nil
	a.mutex.Unlock()
	replicas.Wait()
	stopServing()
	servers.Wait()
	return err
}

func (a *agent) deliverSnapshot(state api.Snapshot) {
	for name, record := range state.Records {
		if replica, err := a.findReplica(name); err == nil {
			replica.observeRecord(record)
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

func (a *agent) findGate(resource string) *gate.Gate {
	if replica, err := a.findReplica(resource); err == nil {
		return replica.gate
	}
	return nil
}

// findResource returns the zero value unless the agent has a replica of the resource called name.
func (a *agent) findResource(name string) inventory.Resource {
	if replica, err := a.findReplica(name); err == nil {
		return replica.config
	}
	return inventory.Resource{}
}
