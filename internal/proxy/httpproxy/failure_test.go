package httpproxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

func TestRequestThatWasSentIsNeverRepeated(t *testing.T) {
	var crashCount atomic.Int32
	f := newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/crash" {
			crashCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	})
	f.runAtBothSites(t, func(t *testing.T) {
		for _, test := range []struct{ method, body string }{{"GET", ""}, {"POST", ""}, {"POST", "order"}} {
			// Go's transport resends only on a reused connection.
			require.Equal(t, http.StatusOK, f.callIngress("GET /", "").status)
			crashCount.Store(0)
			require.Equal(t, http.StatusBadGateway, f.callIngress(test.method+" /crash", test.body, "Idempotency-Key", "1").status)
			require.EqualValues(t, 1, crashCount.Load())
		}
		traffic := f.waitForTraffic(6)
		require.EqualValues(t, 3, traffic.Source.ErrorCount+traffic.Target.ErrorCount)
	})
}

func TestRefusedRequestReachesNextInstanceWithWholeBody(t *testing.T) {
	for name, body := range map[string]string{"buffered": "order", "streamed": strings.Repeat("order", 100_000)} {
		t.Run(name, func(t *testing.T) {
			instances := []string{startInstance(t, "live", echoBody)}
			for range 20 {
				instances = append(instances, getRefusingAddress(t))
			}
			f := newFixture(t, instances, instances)
			f.runAtBothSites(t, func(t *testing.T) {
				for range 10 {
					require.True(t, f.callIngress("POST /", body).body == body)
				}
				require.Zero(t, f.waitForTraffic(10).SpilloverCount)
			})
		})
	}
}

func TestSpilloverIsCountedAndEndsWhenInstanceReturns(t *testing.T) {
	address := getRefusingAddress(t)
	f := newFixture(t, []string{address}, []string{startInstance(t, "ridge", echoBody)})
	require.Equal(t, http.StatusServiceUnavailable, f.callIngress("GET /", "").status, "weight 0 admits no spill-over")

	f.setWeight(5)
	session := []string{"X-Session-Id", findSessionKey(50)}
	require.Equal(t, "ridge", f.callIngress("POST /", "order", session...).instance)
	require.EqualValues(t, 1, f.waitForTraffic(1).SpilloverCount)

	startInstance(t, "north", echoBody, func(server *httptest.Server) {
		require.NoError(t, server.Listener.Close())
		var err error
		server.Listener, err = net.Listen("tcp", address)
		require.NoError(t, err)
	})
	require.Eventually(t, func() bool { return f.callIngress("GET /", "", session...).instance == "north" }, testTimeout, pollInterval)
}

func TestCallSpillsBackWhenOtherSiteCannotServeIt(t *testing.T) {
	for name, breakRidge := range map[string]func(*inventory.Inventory){
		"no instance": func(inv *inventory.Inventory) { inv.Services[0].Instances["ridge"] = []string{getRefusingAddress(t)} },
		"no path":     func(inv *inventory.Inventory) { inv.Proxies[1].Peer.RemoteAddresses = []string{getRefusingAddress(t)} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithHandler(t, echoBody, breakRidge)
			f.setWeight(100)
			received := f.callIngress("POST /", "order")
			require.Equal(t, []string{"north", "order"}, []string{received.instance, received.body})
			require.EqualValues(t, 1, f.waitForTraffic(1).SpilloverCount)
		})
	}
}

func TestSpilloverIsCapped(t *testing.T) {
	const limit = 256
	var heldCount atomic.Int32
	release := make(chan struct{})
	f := newFixture(t, []string{startInstance(t, "north", func(http.ResponseWriter, *http.Request) {
		if heldCount.Add(1) <= limit {
			<-release
		}
	})}, nil)
	f.setWeight(100)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(release)
	for range limit {
		clients.Go(func() { assert.Equal(t, http.StatusOK, f.callIngress("GET /", "").status) })
	}
	require.Eventually(t, func() bool { return heldCount.Load() == limit }, testTimeout, pollInterval)
	require.Equal(t, http.StatusServiceUnavailable, f.callIngress("GET /", "").status)
}

func TestBackupPathReplacesRefusingAndSilentPaths(t *testing.T) {
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		peer := &inv.Proxies[1].Peer
		peer.RemoteAddresses = []string{getRefusingAddress(t), openListener(t).Addr().String(), peer.Address}
	})
	f.setWeight(100)
	received := f.callIngress("POST /", "order")
	require.Equal(t, []string{"ridge", "order"}, []string{received.instance, received.body})
}

// waitUntilOnlyInstanceServes waits until 50 requests in a row reach the instance called name.
func (f *fixture) waitUntilOnlyInstanceServes(name string) {
	require.Eventually(f.t, func() bool {
		for range 50 {
			if f.callIngress("GET /", "").instance != name {
				return false
			}
		}
		return true
	}, testTimeout, pollInterval)
}

func TestInstanceThatFailsHealthCheckGetsNoRequests(t *testing.T) {
	unready := startInstance(t, "unready", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/health" {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	f := newFixture(t, []string{unready, startInstance(t, "ready", echoBody)}, nil, func(inv *inventory.Inventory) { inv.Services[0].HealthPath = "/health" })
	f.waitUntilOnlyInstanceServes("ready")
}

func TestFailingInstanceYieldsWithinSiteButCausesNoSpillover(t *testing.T) {
	failing := startInstance(t, "failing", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusInternalServerError) })
	f := newFixture(t, []string{failing, startInstance(t, "working", echoBody)}, []string{failing})
	f.waitUntilOnlyInstanceServes("working")
	f.setWeight(100)
	f.waitUntilOnlyInstanceServes("failing")
	require.EqualValues(t, 50, f.waitForTraffic(50).Target.ErrorCount)
}

func TestConcurrentCallsReuseConnections(t *testing.T) {
	const clientCount, requestCount = 32, 100
	var connectionCount atomic.Int32
	f := newFixture(t, []string{startInstance(t, "north", echoBody, func(server *httptest.Server) {
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				connectionCount.Add(1)
			}
		}
	})}, nil)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for range requestCount {
				assert.Equal(t, "order", f.callIngress("POST /", "order").body)
			}
		})
	}
	clients.Wait()
	require.LessOrEqual(t, int(connectionCount.Load()), 3*clientCount)
}

func TestShortIdleTimeoutOfInstanceCausesNoError(t *testing.T) {
	const idleTimeout = 100 * time.Millisecond
	closed := make(chan struct{})
	signalClose := sync.OnceFunc(func() { close(closed) })
	f := newFixture(t, []string{startInstance(t, "north", echoBody, func(server *httptest.Server) {
		server.Config.IdleTimeout = idleTimeout
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				signalClose()
			}
		}
	})}, nil)
	require.Equal(t, http.StatusOK, f.callIngress("POST /", "order").status)
	<-closed
	// The pauses are the workload: they aim each request at the instant of the idle timeout.
	for offset := -2 * time.Millisecond; offset < 500*time.Microsecond; offset += 100 * time.Microsecond {
		time.Sleep(idleTimeout + offset)
		require.Equal(t, http.StatusOK, f.callIngress("POST /", "order").status)
	}
}

func TestTruncatedResponseIsAnErrorForClientAndAnalysis(t *testing.T) {
	f := newFixtureWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "partial")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	f.runAtBothSites(t, func(t *testing.T) {
		response, err := f.client.Do(newRequest(t, f.north.ingress, "POST /", nil))
		if err == nil {
			defer response.Body.Close()
			_, err = io.ReadAll(response.Body)
		}
		require.Error(t, err)
		traffic := f.waitForTraffic(1)
		require.EqualValues(t, 1, traffic.Source.ErrorCount+traffic.Target.ErrorCount)
	})
}

// cuttableListener discards what its connections receive once isCut is set.
type cuttableListener struct {
	net.Listener
	isCut atomic.Bool
}

type cuttableConnection struct {
	net.Conn
	isCut *atomic.Bool
}

func (c cuttableConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			return count, err
		}
	}
}

func (l *cuttableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return cuttableConnection{Conn: connection, isCut: &l.isCut}, err
}

func TestCallIsNotWrittenToPathThatIsKnownToBeCut(t *testing.T) {
	path := &cuttableListener{Listener: openListener(t)}
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) {
		inv.Proxies[0].Peer.RemoteAddresses = []string{path.Addr().String()}
	})
	go func() { _ = httpproxy.Serve(t.Context(), f.north.AcceptPeers(path), f.north.ServePeer) }()
	request := newRequest(t, f.ridge.ingress, "POST /", nil, "X-Session-Id", findSessionKey(50))
	f.setWeight(5)
	require.Equal(t, "north", f.sendRequest(request).instance)

	path.isCut.Store(true)
	// Spill-over shows that the path is ejected, while its connection has not yet timed out.
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		response, err := f.client.Do(request.WithContext(ctx))
		return err == nil && response.Body.Close() == nil && response.Header.Get("Instance") == "ridge"
	}, testTimeout, pollInterval)
	f.setWeight(0)
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(request).status)
}
