package httpproxy_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// startHandoffFixture starts north's gate of orders-db, and returns once north's proxy watches it.
func startHandoffFixture(t *testing.T, handler http.HandlerFunc) (f *fixture, northGate *gate.Gate, stopGate func()) {
	listener := openListener(t)
	northGate = gate.New(gate.Config{Resource: "orders-db"})
	northGate.Open(3)
	ctx, stopGate := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		gate.Serve(ctx, listener, identitytest.NewNode(identity.RoleAgent, "agent", "north"), func(string) *gate.Gate { return northGate })
	})

	f = newFixtureWithHandler(t, handler, func(inv *inventory.Inventory) {
		inv.Agents = []inventory.Agent{{Node: inventory.Node{Name: "agent", Site: "north"}, Gate: inventory.Endpoint{Address: listener.Addr().String()}}}
	})
	// The watch reveals itself by correcting this stale epoch.
	f.north.table.ObserveRoute("orders-db", domain.Route{Epoch: 2, Site: "north", Agent: "agent"})
	require.Equal(t, "north", f.callIngress("POST /pinned", "").instance)
	require.Eventually(t, func() bool {
		route, _ := f.north.table.GetRoute("orders-db")
		return route.Epoch == 3
	}, testTimeout, pollInterval)
	return f, northGate, stopGate
}

// startHeldCall returns the pending result of the first pinned call that the proxy holds.
func (f *fixture) startHeldCall() <-chan result {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		pending := make(chan result, 1)
		go func() { pending <- f.callIngress("POST /pinned", "order") }()
		select {
		case <-pending:
		case <-time.After(200 * time.Millisecond):
			return pending
		}
	}
	require.FailNow(f.t, "the proxy held no pinned call")
	return nil
}

func TestHeldPinnedCallStartsWhereHoldEnds(t *testing.T) {
	for name, test := range map[string]struct {
		endHold  func(northGate *gate.Gate, stopGate func())
		expected string
	}{
		"handoff":     {func(g *gate.Gate, _ func()) { g.Redirect(domain.Route{Epoch: 4, Site: "ridge"}) }, "ridge"},
		"abort":       {func(g *gate.Gate, _ func()) { g.Open(3) }, "north"},
		"lost gate":   {func(_ *gate.Gate, stopGate func()) { stopGate() }, "north"},
		"silent gate": {func(*gate.Gate, func()) {}, "north"},
	} {
		t.Run(name, func(t *testing.T) {
			f, northGate, stopGate := startHandoffFixture(t, echoBody)
			northGate.HoldAfterNotice(3, gatewire.NoticeTimeout)
			require.NoError(t, northGate.WaitDrained(t.Context()))
			pending := f.startHeldCall()
			require.Equal(t, "north", f.callIngress("GET /unpinned", "").instance)
			test.endHold(northGate, stopGate)
			received := <-pending
			require.Equal(t, []string{test.expected, "order"}, []string{received.instance, received.body})
		})
	}
}

func TestOpenPinnedCallKeepsCallingAndCannotBlockHandoff(t *testing.T) {
	started, release := make(chan string), make(chan struct{})
	f, northGate, _ := startHandoffFixture(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery == "slow" {
			started <- request.Header.Get("Baggage")
			<-release
		}
	})
	var slowCall sync.WaitGroup
	defer slowCall.Wait()
	defer close(release)
	slowCall.Go(func() { assert.Equal(t, "north", f.callIngress("POST /pinned?slow", "").instance) })
	baggage := <-started

	northGate.HoldAfterNotice(3, gatewire.NoticeTimeout)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, northGate.WaitDrained(ctx))
	pending := f.startHeldCall()
	require.Equal(t, "north", f.sendRequest(newRequest(t, f.north.egress, "POST /pinned", nil, "Baggage", baggage)).instance)
	northGate.Redirect(domain.Route{Epoch: 4, Site: "ridge"})
	require.Equal(t, "ridge", (<-pending).instance, "the nested call waited for the hold to expire")
}
