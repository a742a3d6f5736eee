package httpproxy_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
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
	"siteshift.example/siteshift/internal/proxy/httpproxy"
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

func TestAHeldUploadRunsOnlyIfItsClientStillWaits(t *testing.T) {
	const head = "POST /pinned HTTP/1.1\r\nHost: orders\r\n"
	for name, request := range map[string]string{
		"chunked": head + "Transfer-Encoding: chunked\r\n\r\n5\r\norder\r\n0\r\n\r\n",
		// The close of this one arrives only once the proxy reads the body.
		"large": head + "Content-Length: 300000\r\n\r\n" + strings.Repeat("x", 300000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var completeCount atomic.Int32
			f := newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) {
				if _, err := io.Copy(io.Discard, request.Body); err == nil {
					completeCount.Add(1)
				}
			})
			defer f.north.HoldPinnedCalls("orders-db")()
			listener := openListener(t)
			sendRequest := func() *net.TCPConn {
				client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
				require.NoError(t, err)
				t.Cleanup(func() { _ = client.Close() })
				require.NoError(t, errors.Join(client.SetWriteBuffer(1<<20), client.SetDeadline(time.Now().Add(testTimeout))))
				_, err = io.WriteString(client, request)
				require.NoError(t, err)
				return client
			}
			require.NoError(t, sendRequest().Close())
			halfClosed := sendRequest()
			require.NoError(t, halfClosed.CloseWrite())
			go func() { _ = httpproxy.Serve(t.Context(), listener, f.north.ServeIngress) }()
			response, err := http.ReadResponse(bufio.NewReader(halfClosed), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			f.waitForTraffic(2)
			require.EqualValues(t, 1, completeCount.Load())
		})
	}
}
