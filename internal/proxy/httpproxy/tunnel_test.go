package httpproxy_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/transport/link"
)

// startTCPInstance listens on another host than the clients', which would count as the service calling itself.
func startTCPInstance(t *testing.T, handle func(*net.TCPConn)) []string {
	listener, err := net.Listen("tcp", "127.0.78.1:0")
	require.NoError(t, err)
	go link.ServeConnections(t.Context(), listener, func(_ context.Context, connection net.Conn) { handle(connection.(*net.TCPConn)) })
	return []string{listener.Addr().String()}
}

func sendGreeting(text string) func(*net.TCPConn) {
	return func(connection *net.TCPConn) { _, _ = io.WriteString(connection, text) }
}

func echoBytes(connection *net.TCPConn) { _, _ = io.Copy(connection, connection) }

// newTCPFixture returns a function that connects to the service's listener on north's proxy.
func newTCPFixture(t *testing.T, northInstances, ridgeInstances []string) (f *fixture, dialService func() *net.TCPConn) {
	f = newFixture(t, northInstances, ridgeInstances, func(inv *inventory.Inventory) {
		inv.Services[0].Protocol, inv.Routing.StreamDrainTimeout = inventory.ProtocolTCP, 100*time.Millisecond
	})
	listener := openListener(t)
	go httpproxy.ServeTCP(t.Context(), listener, "orders", f.north.ServeTunnel)
	return f, func() *net.TCPConn { return dialListener(t, listener) }
}

func dialListener(t *testing.T, listener net.Listener) *net.TCPConn {
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(3*testTimeout)))
	return connection.(*net.TCPConn)
}

func readText(t *testing.T, connection net.Conn) string {
	defer connection.Close()
	content, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(content)
}

func TestATunnelCarriesEveryByteAndTheClientsHalfClose(t *testing.T) {
	t.Parallel()
	instances := startTCPInstance(t, echoBytes)
	f, dialService := newTCPFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		var clients sync.WaitGroup
		defer clients.Wait()
		for _, size := range []int{0, 1, 2048, 70000, 8 << 20} {
			content, connection := make([]byte, size), dialService()
			_, _ = rand.Read(content)
			clients.Go(func() {
				_, _ = connection.Write(content)
				assert.NoError(t, connection.CloseWrite())
			})
			clients.Go(func() {
				received, err := io.ReadAll(connection)
				assert.True(t, err == nil && bytes.Equal(content, received), "size %d: received %d bytes and error %v", size, len(received), err)
			})
		}
	})
}

func TestATunnelCarriesAnUploadAfterTheInstancesHalfClose(t *testing.T) {
	t.Parallel()
	sizes := make(chan int64, 1)
	instances := startTCPInstance(t, func(connection *net.TCPConn) {
		assert.NoError(t, connection.CloseWrite())
		size, _ := io.Copy(io.Discard, connection)
		sizes <- size
	})
	f, dialService := newTCPFixture(t, instances, instances)
	f.runAtBothSites(t, func(t *testing.T) {
		connection := dialService()
		_, err := io.ReadAll(connection)
		require.NoError(t, err)
		_, err = connection.Write(make([]byte, 4<<20))
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.EqualValues(t, 4<<20, <-sizes)
	})
}

func TestConnectionsAreSplitByWeightAndCountedAsEdges(t *testing.T) {
	t.Parallel()
	f, dialService := newTCPFixture(t, startTCPInstance(t, sendGreeting("north")), startTCPInstance(t, sendGreeting("ridge")))
	f.setWeight(20)
	counts := map[string]uint64{}
	for range 500 {
		counts[readText(t, dialService())]++
	}
	require.InDelta(t, 100, counts["ridge"], 55)
	require.Equal(t, counts["ridge"], f.waitForTraffic(500).Target.RequestCount)
	require.Equal(t, []api.EdgeCount{{To: "orders", CallCount: 500}}, f.north.table.Edges.TakeCounts())
	require.Empty(t, f.north.BuildRoutingReport().DroppedBaggage)
}

func TestAConnectionAvoidsDeadInstancesAndSpillsOver(t *testing.T) {
	t.Parallel()
	dead := []string{getRefusingAddress(t)}
	f, dialService := newTCPFixture(t, append(startTCPInstance(t, sendGreeting("north")), dead...), dead)
	f.runAtBothSites(t, func(t *testing.T) {
		for range 10 {
			require.Equal(t, "north", readText(t, dialService()))
		}
	})
	require.EqualValues(t, 10, f.waitForTraffic(10).SpilloverCount)
}

func TestTheOutcomeOfAConnectionIsCounted(t *testing.T) {
	t.Parallel()
	instances := startTCPInstance(t, func(connection *net.TCPConn) {
		switch command, _ := bufio.NewReader(connection).ReadString('\n'); command {
		case "reset\n":
			_, _ = io.WriteString(connection, "start")
			_ = connection.SetLinger(0)
		case "answer\n":
			_, _ = io.WriteString(connection, "reply")
			fallthrough
		case "ignore\n":
			<-t.Context().Done()
		}
	})
	f, dialService := newTCPFixture(t, nil, instances)
	f.setWeight(100)
	for _, command := range []string{"reset", "close", "answer", "ignore"} {
		connection := dialService()
		fmt.Fprintln(connection, command)
		if command == "reset" {
			_, err := io.ReadAll(connection)
			require.ErrorIs(t, err, syscall.ECONNRESET)
		}
	}
	f.waitForTraffic(4)
	stratum := f.north.BuildReport().Strata["check out"]["connections to orders"]
	require.Equal(t, map[api.Outcome]uint64{api.OutcomeReset: 2, api.OutcomeNoReply: 1}, api.AddSamples(stratum.Target, stratum.WarmUp).OutcomeCounts)
}

func TestARollbackClosesConnectionsAndLosesNoReply(t *testing.T) {
	t.Parallel()
	var processedCount atomic.Int32
	f, dialService := newTCPFixture(t, startTCPInstance(t, sendGreeting("north")), startTCPInstance(t, func(connection *net.TCPConn) {
		for lines := bufio.NewScanner(connection); lines.Scan(); fmt.Fprintln(connection, "ridge") {
			switch lines.Text() {
			case "charge":
				processedCount.Add(1)
				time.Sleep(50 * time.Millisecond)
			case "never close":
				defer func() { <-t.Context().Done() }()
			}
		}
	}))
	f.setWeight(100)
	sendCommand := func(connection net.Conn, command string) error {
		fmt.Fprintln(connection, command)
		_, err := io.ReadFull(connection, make([]byte, len("ridge\n")))
		return err
	}
	idle, busy, unclosed := dialService(), dialService(), dialService()
	require.NoError(t, sendCommand(idle, "sign on"))
	require.NoError(t, sendCommand(busy, "sign on"))
	require.NoError(t, sendCommand(unclosed, "never close"))

	f.setWeight(0)
	replyCount := int32(0)
	for sendCommand(busy, "charge") == nil {
		replyCount++
	}
	require.Empty(t, readText(t, idle))
	_, err := io.ReadAll(unclosed)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Equal(t, processedCount.Load(), replyCount)
	require.Equal(t, "north", readText(t, dialService()))
}

func TestCONNECTReachesOnlyTheInventorysTCPServices(t *testing.T) {
	t.Parallel()
	instances := startTCPInstance(t, echoBytes)
	f, _ := newTCPFixture(t, instances, instances)
	sendConnect := func(listener net.Listener, target, version string) string {
		connection := dialListener(t, listener)
		fmt.Fprintf(connection, "CONNECT %s HTTP/%s\r\nHost: %[1]s\r\n\r\nearly", target, version)
		_ = connection.CloseWrite() // A refusal may already have closed the connection.
		content, _ := io.ReadAll(connection)
		return string(content)
	}
	f.runAtBothSites(t, func(t *testing.T) {
		for _, version := range []string{"1.0", "1.1"} {
			require.Equal(t, "HTTP/1.1 200 OK\r\n\r\nearly", sendConnect(f.north.egress, "orders:443", version))
		}
		require.Contains(t, sendConnect(f.north.egress, instances[0], "1.1"), "is not in the inventory")
		require.Contains(t, sendConnect(f.north.ingress, "orders:443", "1.1"), " 405 ")
		require.Equal(t, http.StatusMethodNotAllowed, f.sendRequest(newRequest(t, f.north.egress, "GET /", nil)).status)
	})
	require.Contains(t, sendConnect(newFixtureWithHandler(t, echoBody).north.egress, "orders:80", "1.1"), " 405 ")
}

func TestPassthroughKeepsMutualTLSWithNginx(t *testing.T) {
	t.Parallel()
	pki := newPKI(t)
	instances := startNginxInstance(t, pki, "TLSv1.3")
	f := newFixture(t, instances, instances, pki.secureService, func(inv *inventory.Inventory) {
		inv.Services = append(inv.Services, inventory.Service{Name: "web", Instances: inv.Services[0].Instances})
		inv.Services[0].Protocol, inv.Services[0].HostNames, inv.Services[0].HealthPath = inventory.ProtocolTLSPassthrough, []string{"orders.example"}, "/"
	})
	listener, config := openListener(t), pki.issueConfig("cart")
	go f.north.ServePassthrough(t.Context(), listener, f.north.ServeTunnel)
	config.ServerName = ""
	f.runAtBothSites(t, func(t *testing.T) {
		for _, transport := range []*http.Transport{
			{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: f.north.egress.Addr().String()})},
			{DialContext: func(context.Context, string, string) (net.Conn, error) {
				return net.Dial("tcp", listener.Addr().String())
			}},
		} {
			transport.TLSClientConfig, transport.ForceAttemptHTTP2, f.client.Transport = config.Clone(), true, transport
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://orders.example/", strings.NewReader(""))
			require.NoError(t, err)
			require.Equal(t, "CN=cart", f.sendRequest(request).body)
			transport.CloseIdleConnections()
		}
		traffic := f.waitForTraffic(2)
		require.Zero(t, traffic.Source.ErrorCount+traffic.Target.ErrorCount)
	})
	for _, serverName := range []string{"web", "other.example", ""} {
		_, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: serverName})
		require.ErrorContains(t, err, "unrecognized name")
	}
}

func TestARollbackResetsAnUploadThatItTruncates(t *testing.T) {
	t.Parallel()
	results := make(chan error, 2)
	f, dialService := newTCPFixture(t, nil, startTCPInstance(t, func(connection *net.TCPConn) {
		_, err := connection.Read(make([]byte, 1))
		results <- err
		_, err = io.ReadAll(connection)
		results <- err
	}))
	f.setWeight(100)
	connection := dialService()
	go func() {
		for err := error(nil); err == nil; _, err = connection.Write(make([]byte, 1000)) {
			time.Sleep(pollInterval)
		}
	}()
	require.NoError(t, <-results)
	f.setWeight(0)
	require.ErrorIs(t, <-results, syscall.ECONNRESET)
}

func TestOutsideConnectionsAtTheTargetSiteAreSplitByWeight(t *testing.T) {
	t.Parallel()
	f, _ := newTCPFixture(t, startTCPInstance(t, sendGreeting("north")), startTCPInstance(t, sendGreeting("ridge")))
	listener, counts := openListener(t), map[string]int{}
	go httpproxy.ServeTCP(t.Context(), listener, "orders", f.ridge.ServeTunnel)
	f.setWeight(20)
	for range 500 {
		counts[readText(t, dialListener(t, listener))]++
	}
	require.InDelta(t, 100, counts["ridge"], 55)
}
