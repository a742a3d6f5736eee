// Package directclients tracks the clients that connect to a server without its gate.
package directclients

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// directClientWindow is how long a client counts as connected after it was last seen.
	directClientWindow = 5 * time.Second
	// gateDialWindow is how long the address of a gate connection is remembered without being seen.
	gateDialWindow       = time.Minute
	maxDirectClientCount = 1000
)

type clientKey struct{ address, user, application string }

// Tracker tells the gate's server connections from those that bypass it.
type Tracker struct {
	mutex sync.Mutex
	// gateAddresses maps the local address of each gate connection to the time that it was last seen.
	gateAddresses map[string]time.Time
	clients       map[clientKey]api.DirectClient
	isClosed      bool
	allowed       []inventory.DirectClient
}

// SetAllowed replaces the clients that the inventory allows.
func (t *Tracker) SetAllowed(allowed []inventory.DirectClient) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.allowed = allowed
}

// SetClosed records whether direct access is closed, after which no client blocks a handoff.
func (t *Tracker) SetClosed(isClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = isClosed
}

// ObserveGateDial records the local address of one of the gate's connections.
func (t *Tracker) ObserveGateDial(local net.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.gateAddresses == nil {
		t.gateAddresses = map[string]time.Time{}
	}
	t.gateAddresses[local.String()] = time.Now()
}

// ObserveConnections takes a list that was requested at now, and returns the connections in it that
// are neither the gate's nor allowed.
func (t *Tracker) ObserveConnections(now time.Time, connections []engine.Connection) (unexpected []engine.Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clients := map[clientKey]api.DirectClient{}
	for _, connection := range connections {
		if _, isGate := t.gateAddresses[connection.Address]; isGate {
			t.gateAddresses[connection.Address] = now
			continue
		}
		host, _, _ := net.SplitHostPort(connection.Address)
		key := clientKey{cmp.Or(host, "local"), connection.User, connection.Application}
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
		key := clientKey{client.Address, client.User, client.Application}
		if _, isConnected := clients[key]; !isConnected && len(clients) < maxDirectClientCount {
			client.ConnectionCount = 0
			clients[key] = client
		}
	}
	t.clients = clients
	maps.DeleteFunc(t.gateAddresses, func(_ string, seenAt time.Time) bool { return now.Sub(seenAt) > gateDialWindow })
	return unexpected
}

func sortByRecency(clients map[clientKey]api.DirectClient) []api.DirectClient {
	return slices.SortedFunc(maps.Values(clients), func(first, second api.DirectClient) int {
		return cmp.Or(second.LastSeen.Compare(first.LastSeen), cmp.Compare(first.Address, second.Address),
			cmp.Compare(first.User, second.User), cmp.Compare(first.Application, second.Application))
	})
}

// ListClients returns the clients, the most recently seen first.
func (t *Tracker) ListClients(now time.Time) (clients []api.DirectClient, isClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clients = sortByRecency(t.clients)
	for index, client := range clients {
		clients[index].IsBlocking = !t.isClosed && !client.IsAllowed && now.Sub(client.LastSeen) < directClientWindow
	}
	return clients, t.isClosed
}

// IsUserRefused reports whether access is closed, and no application of user is allowed. A client may name its application after the login.
func (t *Tracker) IsUserRefused(user string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isClosed && !slices.ContainsFunc(t.allowed, func(allowed inventory.DirectClient) bool { return allowed.User == user })
}

// IsGateAddress reports whether address is that of one of the gate's connections.
func (t *Tracker) IsGateAddress(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isGate := t.gateAddresses[address]
	return isGate
}
