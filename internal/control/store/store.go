package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// Store is one control node's member of the site store. It is safe for concurrent use.
type Store struct {
	self inventory.Control
	// nodes lists the site's control nodes by name. The first is the coordinator.
	nodes        []inventory.Control
	resources    atomic.Pointer[map[string]inventory.Resource]
	isSourceSite bool
	disk         disk
	credential   *identity.Identity
	peerClient   *rpc.Client

	stopBackground context.CancelFunc
	background     sync.WaitGroup
	// startOrders carries the coordinator's accepted order to Open.
	startOrders chan startOrder
	// admissionMutex serializes the membership changes that this node proposes.
	admissionMutex sync.Mutex

	mutex      sync.Mutex
	phase      phase
	runID      string
	ticket     string
	membership memberView
	// member is nil in phaseWaiting. It does not change once Open has returned.
	member *member
}

// Open starts the member of the control node called name. It returns once the member is a voter of
// a quorum, has caught up, and every resource has a record. Until then it logs what it waits for.
func Open(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) (*Store, error) {
	s, err := newStore(inv, credential, name)
	if err != nil {
		return nil, err
	}
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.stopBackground = cancel
	if err := s.startPeerServer(background); err != nil {
		s.Close()
		return nil, err
	}
	if s.nodes[0].Name == name {
		s.background.Go(func() { s.runCoordinator(background) })
	}
	if err := s.runStartup(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func newStore(inv *inventory.Inventory, credential *identity.Identity, name string) (*Store, error) {
	self, found := inv.FindControl(name)
	if !found {
		return nil, fmt.Errorf("control node %q is not in the inventory", name)
	}
	s := &Store{
		self:         self,
		credential:   credential,
		peerClient:   rpc.NewClient(credential),
		isSourceSite: self.Site == inv.SourceSite,
		disk:         disk{stateDirectory: self.StateDirectory},
		startOrders:  make(chan startOrder, 1),
		phase:        phaseWaiting,
		runID:        rand.Text(),
	}
	s.nodes = slices.DeleteFunc(slices.Clone(inv.Controls), func(control inventory.Control) bool { return control.Site != self.Site })
	slices.SortFunc(s.nodes, func(a, b inventory.Control) int { return strings.Compare(a.Name, b.Name) })
	s.SetResources(inv.Resources)
	return s, nil
}

// SetResources replaces the resources whose records may be changed.
func (s *Store) SetResources(resources []inventory.Resource) {
	byName := make(map[string]inventory.Resource, len(resources))
	for _, resource := range resources {
		byName[resource.Name] = resource
	}
	s.resources.Store(&byName)
}

func (s *Store) getResources() map[string]inventory.Resource { return *s.resources.Load() }

// Client returns the in-process etcd client. It is valid until Done is closed.
func (s *Store) Client() *clientv3.Client { return s.member.client }

// IsLeader reports whether this member believes that it is the leader. Two members can believe so
// for up to an election timeout, so the result must not replace compare-and-swap.
func (s *Store) IsLeader() bool { return s.member.isLeader() }

// Done is closed when the member begins to stop. The caller then calls Close, and may call Open again.
func (s *Store) Done() <-chan struct{} { return s.member.guard.stopping.Done() }

// Close stops the member and releases the peer address.
func (s *Store) Close() {
	if running := s.getMember(); running != nil {
		running.stop()
	}
	s.stopBackground()
	s.background.Wait()
	s.peerClient.Close()
}

// RegisterProcedures serves rpc.UpdateRecord and rpc.BackupStore on the control node's API.
func (s *Store) RegisterProcedures(mux *http.ServeMux) {
	rpc.UpdateRecord.Register(mux, func(ctx context.Context, request *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
		resource := s.getResources()[request.Resource]
		caller := rpc.GetCaller(ctx)
		isAuthorized := resource.IsReplicaAgent(caller.Subject) || resource.IsServerAgent(caller.Subject) && request.Transition.Kind == ownership.Read
		if caller.Site != s.self.Site || !isAuthorized {
			return nil, rpc.DenyCaller(ctx, "change the record of resource %q at site %s, where it holds no replica", request.Resource, s.self.Site)
		}
		// An agent that restarts with an old inventory gets no record, and so cannot form a majority with a replaced peer.
		for _, peer := range request.LocalPeers {
			if _, found := resource.FindReplica(peer); !found {
				return nil, rpc.DenyCaller(ctx, "use the record of resource %q while it counts %q as a replica", request.Resource, peer)
			}
		}
		response, err := s.UpdateRecord(ctx, request.Resource, request.Transition)
		return &response, err
	})
	rpc.BackupStore.Register(mux, s.createBackup)
}

func (s *Store) getMember() *member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.member
}

func (s *Store) listPeerAddresses() []string {
	var addresses []string
	for _, node := range s.nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses
}
