// Package sentinel answers the discovery commands of Redis Sentinel, so that Sentinel's clients need no change. It
// names the proxy as the primary of an adopted Redis, and the server that is the primary of any other. A client
// learns of a resource with a sentinel_password only after it has sent that.
package sentinel

import (
	"context"
	"crypto/subtle"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
)

const pollInterval = 500 * time.Millisecond

// Config describes the proxy that answers.
type Config struct {
	ProxyName    string
	GetInventory func() *inventory.Inventory
	// GetAdoption reports whether the proxy serves resource, once it has heard that from a control node.
	GetAdoption func(resource string) (isAdopted, isKnown bool)
	// Accept completes the TLS handshake, if the listener has one.
	Accept func(client net.Conn) (net.Conn, error)
}

// directory holds the answers at one moment.
type directory struct {
	// primaries maps each sentinel_name to an address, which is empty if it is unknown.
	primaries map[string]string
	// peers are the Sentinel addresses of the site's other proxies.
	peers         []string
	hasHiddenName bool
}

func (d *directory) needsPassword() bool { return d.hasHiddenName && len(d.primaries) == 0 }

// server is the state that the sessions of one listener share.
type server struct {
	Config
	// probedAddresses maps the name of a resource to the last result of findPrimary.
	probedAddresses sync.Map
}

// Serve answers clients until listener is closed or ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) {
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &server{Config: config}
	s.probePrimaries(ctx)
	poller.Go(func() {
		for clock.Sleep(ctx, pollInterval) == nil {
			s.probePrimaries(ctx)
		}
	})
	link.ServeConnections(ctx, link.ObserveClose(listener, cancel), func(ctx context.Context, client net.Conn) {
		if accepted, err := config.Accept(client); err == nil {
			(&session{client: accepted, server: s}).serveCommands(ctx)
		}
	})
}

func (s *server) probePrimaries(ctx context.Context) {
	var probes sync.WaitGroup
	for _, resource := range s.GetInventory().Resources {
		if isAdopted, isKnown := s.GetAdoption(resource.Name); resource.SentinelName != "" && isKnown && !isAdopted {
			probes.Go(func() { s.probedAddresses.Store(resource.Name, findPrimary(ctx, resource)) })
		}
	}
	probes.Wait()
}

// buildDirectory omits the resources that need another password.
func (s *server) buildDirectory(password string) *directory {
	inv := s.GetInventory()
	node, _ := inv.FindProxy(s.ProxyName)
	built := &directory{primaries: map[string]string{}}
	for _, peer := range inv.Proxies {
		host, _, _ := net.SplitHostPort(peer.SentinelAddress)
		isLocal := isWildcard(host) || host == "localhost" || peer.SentinelAddress == node.SentinelAddress
		if peer.Site == node.Site && !isLocal {
			built.peers = append(built.peers, peer.SentinelAddress)
		}
	}
	for _, resource := range inv.Resources {
		if resource.SentinelName == "" {
			continue
		}
		if expected := resource.SentinelPassword; expected != "" && subtle.ConstantTimeCompare([]byte(expected), []byte(password)) == 0 {
			built.hasHiddenName = true
			continue
		}
		address, _ := s.probedAddresses.Load(resource.Name)
		if isAdopted, _ := s.GetAdoption(resource.Name); isAdopted {
			address = node.GetResourceAddress(resource)
		}
		built.primaries[resource.SentinelName], _ = address.(string)
	}
	return built
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
