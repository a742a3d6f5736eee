package agent

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// membership holds a resource's current definition, and the replication connections of its other members.
type membership struct {
	resource atomic.Pointer[inventory.Resource]

	// mutex orders the admission of a connection with a change of resource.
	mutex       sync.Mutex
	connections []*memberConnection
}

type memberConnection struct {
	agent    string
	isMember bool
	cancel   context.CancelFunc
	closed   chan struct{}
}

func (m *membership) getResource() inventory.Resource { return *m.resource.Load() }

// admitConnection returns nil unless agent is a member or a read replica. The caller calls release once the connection has ended.
func (m *membership) admitConnection(agent string, cancel context.CancelFunc) (release func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.getResource().HasServer(agent) {
		return nil
	}
	admitted := &memberConnection{agent: agent, isMember: m.getResource().HasMember(agent), cancel: cancel, closed: make(chan struct{})}
	m.connections = append(m.connections, admitted)
	return func() {
		close(admitted.closed)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.connections = slices.DeleteFunc(m.connections, func(connection *memberConnection) bool { return connection == admitted })
	}
}

// setResource returns once no former member has a connection, whose acknowledgements would count as a majority.
func (m *membership) setResource(resource inventory.Resource) {
	m.mutex.Lock()
	m.resource.Store(&resource)
	connections := slices.Clone(m.connections)
	m.mutex.Unlock()
	for _, connection := range connections {
		if !resource.HasServer(connection.agent) || resource.HasMember(connection.agent) != connection.isMember {
			connection.cancel()
			<-connection.closed
		}
	}
}

// applyInventory stops the replicas that inv lacks, gives the others their current peers, and starts the new ones.
func (a *agent) applyInventory(inv *inventory.Inventory) error {
	a.scheduler.pacer.SetLink(inv.Link)
	addressError := a.datagrams.SetDestinations(inv, a.config.Site)
	var stopping sync.WaitGroup
	for _, r := range a.listAllReplicas() {
		resource, _ := inv.FindResource(r.resource)
		isListed := resource.Name == r.resource && resource.HasServer(a.config.Name) && resource.HasReadReplica(a.config.Name) == r.nodeConfig.IsReadReplica
		if isListed && !r.retireIfOutdated(resource) && !r.hasOutdatedStandbyNames(inv, resource) {
			r.applyResource(inv, resource)
		} else {
			stopping.Go(func() { a.removeReplica(r) })
		}
	}
	stopping.Wait()
	return errors.Join(addressError, a.addReplicas(inv.Resources))
}

// retireIfOutdated reports whether the replica was never adopted and resource differs from its definition. It then
// cannot be adopted any more, so the caller can replace it without touching its server.
func (r *replica) retireIfOutdated(resource inventory.Resource) bool {
	if r.management.Get().GetState() != api.ManagementObserved || reflect.DeepEqual(r.config, resource) {
		return false
	}
	r.adoption.mutex.Lock()
	defer r.adoption.mutex.Unlock()
	r.adoption.isRetired = r.management.Get().GetState() == api.ManagementObserved
	return r.adoption.isRetired
}

// hasOutdatedStandbyNames reports whether the running replica was created with other standby names than resource has.
// That happens if the agent has started from a file, which lacks the names that renamed hosts inherit.
func (r *replica) hasOutdatedStandbyNames(inv *inventory.Inventory, resource inventory.Resource) bool {
	self := r.agent.config.Name
	isUnknown := func(name string) bool {
		return !slices.ContainsFunc(r.config.Replicas, func(replica inventory.Replica) bool { return replica.GetStandbyName() == name })
	}
	// After two replacements, a host can have the name of one earlier replica and the standby name of another.
	isRenamed := !slices.Equal(listStandbyNames(r.config, []string{self}), listStandbyNames(resource, []string{self}))
	return r.management.Get().GetState().IsAdopted() && !r.nodeConfig.IsReadReplica &&
		(isRenamed || slices.ContainsFunc(listStandbyNames(resource, inv.ListSitePeers(resource, self)), isUnknown))
}

// removeReplica stops the server, if the agent manages it, and leaves its data.
func (a *agent) removeReplica(r *replica) {
	r.logger.Info("stopping the replica, which the inventory no longer lists in this form")
	a.mutex.Lock()
	delete(a.replicas, r.resource)
	a.mutex.Unlock()
	r.stop()
}

func (r *replica) applyResource(inv *inventory.Inventory, resource inventory.Resource) {
	r.membership.setResource(resource)
	r.supervisor.directClients.SetAllowed(resource.AllowedDirectClients)
	local, remote := listPeers(inv, resource, r.agent.config)
	r.updateNode(func(node *ownership.Node, _ time.Duration) {
		r.nodeConfig.LocalPeers, r.nodeConfig.RemotePeers = local, remote
		node.SetPeers(local, remote)
	})
}

func listPeers(inv *inventory.Inventory, resource inventory.Resource, self inventory.Agent) (local, remote []string) {
	for _, replica := range inv.ListReplicas(resource, inv.GetOtherSite(self.Site)) {
		remote = append(remote, replica.Agent)
	}
	return inv.ListSitePeers(resource, self.Name), remote
}

func listStandbyNames(resource inventory.Resource, agents []string) (names []string) {
	for _, agent := range agents {
		replica, _ := resource.FindReplica(agent)
		names = append(names, replica.GetStandbyName())
	}
	return names
}

func (r *replica) listLocalPeers() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.nodeConfig.LocalPeers
}

// start runs the replica in running. The end of leave makes it exit gracefully, and stop ends it at once.
func (r *replica) start(ctx, leave context.Context, running *sync.WaitGroup) {
	ctx, abort := context.WithCancel(ctx)
	leave, startLeaving := context.WithCancel(leave)
	stopped := make(chan struct{})
	r.stop = func() {
		abort()
		startLeaving()
		<-stopped
	}
	running.Go(func() {
		defer close(stopped)
		var healthChecks sync.WaitGroup
		defer healthChecks.Wait()
		healthContext, stopHealthChecks := context.WithCancel(ctx)
		defer stopHealthChecks()
		healthChecks.Go(func() { r.servePatroniAPI(healthContext) })
		healthChecks.Go(func() { r.followForeignPrimary(healthContext) })
		r.run(ctx, leave.Done())
	})
}
