package labtest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/clock"
)

const requestInterval = 20 * time.Millisecond

// SendFunc sends one request of a CheckedLoad. No other request of that load has the same id.
type SendFunc func(ctx context.Context, id int64) error

// CheckedLoad runs named clients, which each send one request at a time, and records every outcome. Only the test's goroutine may call it.
type CheckedLoad struct {
	t       testing.TB
	lastID  atomic.Int64
	clients map[string]*loadClient
}

type loadClient struct {
	stop  func()
	mutex sync.Mutex
	// acknowledgedIDs is in ascending order.
	acknowledgedIDs []int64
	failureCounts   map[string]int
}

// NewCheckedLoad returns a load without clients.
func NewCheckedLoad(t testing.TB) *CheckedLoad {
	return &CheckedLoad{t: t, clients: map[string]*loadClient{}}
}

// StartClient calls send repeatedly, until StopClients or the end of the test.
func (l *CheckedLoad) StartClient(name string, send SendFunc) {
	running, cancel := context.WithCancel(l.t.Context())
	var sender sync.WaitGroup
	client := &loadClient{failureCounts: map[string]int{}, stop: func() { cancel(); sender.Wait() }}
	l.clients[name] = client
	l.t.Cleanup(client.stop)
	sender.Go(func() {
		for clock.Sleep(running, requestInterval) == nil {
			id := l.lastID.Add(1)
			ctx, cancel := context.WithTimeout(l.t.Context(), Timeout)
			err := send(ctx, id)
			cancel()
			client.mutex.Lock()
			if err == nil {
				client.acknowledgedIDs = append(client.acknowledgedIDs, id)
			} else {
				client.failureCounts[err.Error()]++
			}
			client.mutex.Unlock()
		}
	})
}

// StopClients returns once each of the clients called names has the outcome of its last request.
func (l *CheckedLoad) StopClients(names ...string) {
	for _, name := range names {
		l.clients[name].stop()
	}
}

// WaitForSuccesses waits until each of the clients called names has had a request acknowledged that it sent after this call.
func (l *CheckedLoad) WaitForSuccesses(t testing.TB, names ...string) {
	t.Helper()
	lastID := l.lastID.Load()
	for _, name := range names {
		WaitUntil(t, func() error {
			if ids := l.listAcknowledgedIDs(name); len(ids) == 0 || ids[len(ids)-1] <= lastID {
				return fmt.Errorf("no new request of %s has been acknowledged; its failures are %v", name, l.GetFailures(name))
			}
			return nil
		})
	}
}

func (l *CheckedLoad) listAcknowledgedIDs(name string) []int64 {
	client := l.clients[name]
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return slices.Clone(client.acknowledgedIDs)
}

// GetFailures counts each error message of the client called name.
func (l *CheckedLoad) GetFailures(name string) map[string]int {
	client := l.clients[name]
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return maps.Clone(client.failureCounts)
}

// RequireStored fails the test if storedIDs lacks an acknowledged request of one of the clients called names.
func (l *CheckedLoad) RequireStored(t testing.TB, storedIDs map[int64]bool, names ...string) {
	t.Helper()
	for _, name := range names {
		ids := l.listAcknowledgedIDs(name)
		t.Logf("%s has %d acknowledged writes", name, len(ids))
		require.Empty(t, slices.DeleteFunc(ids, func(id int64) bool { return storedIDs[id] }), "lost writes of %s", name)
	}
}
