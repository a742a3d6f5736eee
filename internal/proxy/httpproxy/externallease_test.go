package httpproxy_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

// externalFixture has an external resource whose servers answer each line with their site.
type externalFixture struct {
	*fixture
	t *testing.T
	// listener is north's address of the resource.
	listener net.Listener

	mutex sync.Mutex
	// requests holds the first word of each line that a server has received.
	requests []string
}

func newExternalFixture(t *testing.T, proxyCount int, options ...func(*inventory.Inventory)) *externalFixture {
	f := &externalFixture{t: t, listener: openListener(t)}
	serveAs := func(site string) []string {
		return startTCPInstance(t, func(connection *net.TCPConn) {
			for reader := bufio.NewReader(connection); ; {
				line, err := reader.ReadString('\n')
				if err != nil {
					return
				}
				f.mutex.Lock()
				f.requests = append(f.requests, strings.Fields(line)[0])
				f.mutex.Unlock()
				_, _ = io.WriteString(connection, site)
			}
		})
	}
	f.fixture = newFixtureWithProxies(t, proxyCount, serveAs("north"), serveAs("ridge"), append(options, func(inv *inventory.Inventory) {
		inv.Services[0].Protocol, inv.Services[0].External = inventory.ProtocolTCP, &inventory.External{MaxHold: time.Hour}
	})...)
	return f
}

func (f *externalFixture) serveClients() {
	go httpproxy.ServeTCP(f.t.Context(), f.listener, "orders", f.north.ServeTunnel)
}

func setExternalRoute(route api.ExternalRoute, proxies ...*siteProxy) {
	for _, proxy := range proxies {
		proxy.Update(api.Snapshot{ExternalRoutes: map[string]api.ExternalRoute{"orders": route}})
	}
}

func (f *externalFixture) sendLine(connection net.Conn, line string) net.Conn {
	_, err := io.WriteString(connection, line+"\n")
	require.NoError(f.t, err)
	return connection
}

// readSite returns "" once the connection has ended.
func (f *externalFixture) readSite(connection net.Conn) string {
	site := make([]byte, len("north"))
	size, err := io.ReadFull(connection, site)
	require.NotErrorIs(f.t, err, os.ErrDeadlineExceeded)
	return string(site[:size])
}

func (f *externalFixture) listRequests() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.requests
}

func TestHeldRequestOfAnExternalResourceDoesNotStartOnceItsClientHasLeft(t *testing.T) {
	t.Parallel()
	f := newExternalFixture(t, 2)
	f.serveClients()
	setExternalRoute(api.ExternalRoute{Owner: "north", Epoch: 1, IsHeld: true}, f.proxies...)
	// The end of a large request, and so its close, waits in the client's send buffer.
	largeValue := strings.Repeat("v", 256<<10)
	var abandoned []net.Conn
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, line := range []string{"abandoned", "abandoned " + largeValue} {
		connection := dialListener(t, f.listener)
		abandoned = append(abandoned, connection)
		require.NoError(t, connection.SetWriteBuffer(len(largeValue)))
		f.sendLine(connection, line)
		require.NoError(t, connection.CloseWrite())
	}
	waiting, large := f.sendLine(dialListener(t, f.listener), "waiting"), dialListener(t, f.listener)
	writers.Go(func() { _, _ = io.WriteString(large, "large "+largeValue+"\n") })
	time.Sleep(time.Second) // A request that is older than gatewire.AbandonAge counts as held, whenever the proxy accepts it.
	setExternalRoute(api.ExternalRoute{Owner: "ridge", Epoch: 2}, f.ridge, f.north)
	for _, connection := range abandoned {
		require.Empty(t, f.readSite(connection))
	}
	require.Equal(t, "ridge", f.readSite(waiting))
	require.Equal(t, "ridge", f.readSite(large))
	require.ElementsMatch(t, []string{"waiting", "large"}, f.listRequests())
}

func TestProxyThatHasMissedAHandoffSendsNothingToTheFormerOwner(t *testing.T) {
	t.Parallel()
	f := newExternalFixture(t, 2)
	f.serveClients()
	pooled := dialListener(t, f.listener)
	require.Equal(t, "north", f.readSite(f.sendLine(pooled, "before")))
	// Without its task, the lease stays expired as in a pause.
	f.north.EnforceExternalLease()
	f.sendLine(pooled, "pooled")
	opened := f.sendLine(dialListener(t, f.listener), "opened")
	require.Error(t, f.north.ConfirmExternalRoutes(api.ExternalLeaseDuration), "a heartbeat that has waited is no evidence")
	require.Never(t, func() bool { return len(f.listRequests()) > 1 }, 20*pollInterval, pollInterval)
	setExternalRoute(api.ExternalRoute{Owner: "ridge", Epoch: 2}, f.proxies...)
	go f.north.EnforceExternalLease()(t.Context())
	require.Empty(t, f.readSite(pooled))
	require.Equal(t, "ridge", f.readSite(opened))
	require.Equal(t, []string{"before", "opened"}, f.listRequests())
}

func TestProxyWithoutControlNodesFollowsTheRoutesOfOtherProxies(t *testing.T) {
	t.Parallel()
	f := newExternalFixture(t, 4)
	go f.north.EnforceExternalLease()(t.Context())
	f.serveClients()
	pooled := dialListener(t, f.listener)
	require.Equal(t, "north", f.readSite(f.sendLine(pooled, "before")))

	sibling := f.proxies[2]
	setExternalRoute(api.ExternalRoute{Owner: "north", Epoch: 1, IsHeld: true}, sibling)
	require.Empty(t, f.readSite(pooled))
	held := f.sendLine(dialListener(t, f.listener), "held")
	setExternalRoute(api.ExternalRoute{Owner: "ridge", Epoch: 2}, f.proxies[1:]...)
	require.Equal(t, "ridge", f.readSite(held))
}

func TestRestartedProxiesOfASiteDoNotConfirmEachOthersSavedRoutes(t *testing.T) {
	t.Parallel()
	for _, isLinkUp := range []bool{true, false} {
		t.Run(fmt.Sprintf("link up %t", isLinkUp), func(t *testing.T) {
			t.Parallel()
			f := newExternalFixture(t, 4, func(inv *inventory.Inventory) {
				for index := 1; index < len(inv.Proxies) && !isLinkUp; index += 2 {
					inv.Proxies[index].Peer.Address = getRefusingAddress(t)
				}
			})
			setExternalRoute(api.ExternalRoute{Owner: "ridge", Epoch: 2}, f.proxies[1], f.proxies[3])
			maintainOwnLease, maintainSiblingLease := f.north.EnforceExternalLease(), f.proxies[2].EnforceExternalLease()
			go maintainOwnLease(t.Context())
			go maintainSiblingLease(t.Context())
			f.serveClients()
			client := f.sendLine(dialListener(t, f.listener), "write")
			if isLinkUp {
				require.Equal(t, "ridge", f.readSite(client))
				return
			}
			require.Never(t, func() bool { return len(f.listRequests()) > 0 }, api.ExternalLeaseDuration, pollInterval)
			// A control node tells the sibling that the site still owns the resource.
			require.NoError(t, f.proxies[2].ConfirmExternalRoutes(0))
			require.Equal(t, "north", f.readSite(client))
		})
	}
}
