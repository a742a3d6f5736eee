package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	clientSampleInterval = 500 * time.Millisecond
	clientSampleTimeout  = 2 * time.Second
	// directClientWindow is how long a client counts as connected after it was last seen.
	directClientWindow = 5 * time.Second
	// gateDialWindow is how long the address of a gate connection is remembered without being seen.
	gateDialWindow       = time.Minute
	maxDirectClientCount = 1000
	maxNamedClientCount  = 5
)

type directClientKey struct{ address, user, application string }

// directClientTracker tells the gate's server connections from those that bypass it.
type directClientTracker struct {
	allowed []inventory.DirectClient
	// sampleMutex orders the samples, which must not overtake each other.
	sampleMutex sync.Mutex

	mutex sync.Mutex
	// gateAddresses maps the local address of each gate connection to the time that it was last seen.
	gateAddresses map[string]time.Time
	clients       map[directClientKey]api.DirectClient
	isClosed      bool
}

func (t *directClientTracker) observeGateDial(local net.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.gateAddresses == nil {
		t.gateAddresses = map[string]time.Time{}
	}
	t.gateAddresses[local.String()] = time.Now()
}

// observeConnections takes a list that was requested at now, and returns the connections in it that
// are neither the gate's nor allowed.
func (t *directClientTracker) observeConnections(now time.Time, connections []engine.Connection) (unexpected []engine.Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clients := map[directClientKey]api.DirectClient{}
	for _, connection := range connections {
		if _, isGate := t.gateAddresses[connection.Address]; isGate {
			t.gateAddresses[connection.Address] = now
			continue
		}
		host, _, _ := net.SplitHostPort(connection.Address)
		key := directClientKey{cmp.Or(host, "local"), connection.User, connection.Application}
		isAllowed := slices.ContainsFunc(t.allowed, func(allowed inventory.DirectClient) bool {
			return allowed.User == key.user && cmp.Or(allowed.Application, key.application) == key.application
		})
		clients[key] = api.DirectClient{
			Address: key.address, User: key.user, Application: key.application, ConnectionCount: clients[key].ConnectionCount + 1, LastSeen: now, IsAllowed: isAllowed,
		}
		if !isAllowed {
			unexpected = append(unexpected, connection)
		}
	}
	for _, client := range sortByRecency(t.clients) {
		key := directClientKey{client.Address, client.User, client.Application}
		if _, isConnected := clients[key]; !isConnected && len(clients) < maxDirectClientCount {
			client.ConnectionCount = 0
			clients[key] = client
		}
	}
	t.clients = clients
	maps.DeleteFunc(t.gateAddresses, func(_ string, seenAt time.Time) bool { return now.Sub(seenAt) > gateDialWindow })
	return unexpected
}

func sortByRecency(clients map[directClientKey]api.DirectClient) []api.DirectClient {
	return slices.SortedFunc(maps.Values(clients), func(first, second api.DirectClient) int {
		return cmp.Or(second.LastSeen.Compare(first.LastSeen), cmp.Compare(first.Address, second.Address), cmp.Compare(first.User, second.User), cmp.Compare(first.Application, second.Application))
	})
}

func (t *directClientTracker) listClients(now time.Time) (clients []api.DirectClient, isClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clients = sortByRecency(t.clients)
	for index, client := range clients {
		clients[index].IsBlocking = !t.isClosed && !client.IsAllowed && now.Sub(client.LastSeen) < directClientWindow
	}
	return clients, t.isClosed
}

// sampleClients lists the server's connections, and terminates the unexpected ones while access is closed.
func (s *supervisor) sampleClients(ctx context.Context) error {
	t := &s.directClients
	t.sampleMutex.Lock()
	defer t.sampleMutex.Unlock()
	now := time.Now()
	connections, err := s.engine.ListConnections(ctx)
	if err != nil {
		return err
	}
	unexpected := t.observeConnections(now, connections)
	if _, isClosed := t.listClients(now); isClosed {
		for _, connection := range unexpected {
			s.logger.Info("terminating a connection that bypasses the proxies", "address", connection.Address, "user", connection.User)
			err = errors.Join(err, s.engine.TerminateConnection(ctx, connection))
		}
	}
	return err
}

// checkDirectClients returns an error if a handoff would cut off a client that bypasses the proxies.
func (s *supervisor) checkDirectClients(ctx context.Context) error {
	if err := s.sampleClients(ctx); err != nil {
		return err
	}
	clients, _ := s.directClients.listClients(time.Now())
	var names []string
	for _, client := range clients {
		if client.IsBlocking && len(names) < maxNamedClientCount {
			names = append(names, fmt.Sprintf("user %q, application %q, at %s", client.User, client.Application, client.Address))
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("clients bypass the proxies (%s); move them, or list them under allowed_direct_clients; see `siteshift onboard %s --dry-run`", strings.Join(names, "; "), s.resource)
	}
	return nil
}

// monitorClients keeps the server's settings and its direct access as they should be, until ctx ends.
func (r *replica) monitorClients(ctx context.Context) {
	var lastFailure string
	for clock.Sleep(ctx, clock.UntilTick(clientSampleInterval)) == nil {
		if !r.getNodeStatus().Ready && r.management.Get().Adoption.Primary == "" {
			continue
		}
		if err := r.enforceAccess(ctx); err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			lastFailure = err.Error()
			r.logger.Info("cannot check the server's settings and clients", "error", err)
		}
	}
}

// enforceAccess closes direct access by itself once the target site owns the resource: the handoff has
// shown that the primary had no direct client, and the other servers are no longer writable.
func (r *replica) enforceAccess(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clientSampleTimeout)
	defer cancel()
	s, record := r.supervisor, r.getNodeStatus().Record
	hasMoved := record.Verdict.Accepted || r.nodeConfig.IsSourceSite && record.Role == ownership.RoleFollower
	// The reload makes every server process read the configuration, so it waits for the held transactions.
	if hasMoved && r.management.Get().DirectAccess == "" && !r.gate.HasBacklog() {
		if err := r.management.Update(func(m *engine.Management) { m.DirectAccess = cmp.Or(m.DirectAccess, api.DirectAccessClosed) }); err != nil {
			return err
		}
	}
	if s.process.GetPID() == 0 {
		return nil
	}
	s.directClients.sampleMutex.Lock()
	isClosed := r.management.Get().DirectAccess == api.DirectAccessClosed
	s.directClients.mutex.Lock()
	s.directClients.isClosed = isClosed
	s.directClients.mutex.Unlock()
	err := s.engine.EnforceSettings(ctx, isClosed)
	s.directClients.sampleMutex.Unlock()
	return errors.Join(err, s.sampleClients(ctx))
}

func (a *agent) onboardReplica(ctx context.Context, request *api.OnboardRequest) (*api.OnboardResult, error) {
	r, unlock, err := a.lockReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if state := r.management.Get().GetState(); !state.IsAdopted() {
		return nil, fmt.Errorf("the replica is %s", state.Describe())
	}
	if request.Access != "" {
		if err := r.management.Update(func(m *engine.Management) { m.DirectAccess = request.Access }); err != nil {
			return nil, err
		}
	}
	// A server that does not answer has no clients, and monitorClients repeats this.
	if err := r.enforceAccess(ctx); err != nil && r.getNodeStatus().Ready {
		return nil, err
	}
	result := &api.OnboardResult{Resource: r.resource, Access: cmp.Or(r.management.Get().DirectAccess, api.DirectAccessOpen)}
	result.Clients, _ = r.supervisor.directClients.listClients(time.Now())
	return result, nil
}
