// Package proxy runs a proxy node: the HTTP listeners of httpproxy and one pgwire or RESP listener
// for each resource. It follows its site's snapshots, serves from the last one while no control node
// is reachable, and passes its listening sockets and database sessions to a successor for a graceful restart.
package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/handover"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/proxy/pgproxy"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// stageDrainTimeout limits the drain of each stage.
const stageDrainTimeout = 10 * time.Second

// The drain stages, in order. A request from outside makes calls to services, and those make
// transactions, so each stage stays open until the one before it has finished.
const (
	stageInbound = iota
	stageEgress
	stageResources
	stageCount
)

// endpoint is one listener of the proxy.
type endpoint struct {
	address string
	stage   int
	// serve drains when its listener is closed, and aborts when ctx ends.
	serve func(ctx context.Context, listener net.Listener) error
}

// Run runs the proxy called name until ctx ends, and then drains it.
func Run(ctx context.Context, inv *inventory.Inventory, credential *identity.Identity, name string) error {
	node, found := inv.FindProxy(name)
	if !found {
		return fmt.Errorf("the inventory has no proxy called %q", name)
	}
	if err := os.MkdirAll(node.StateDirectory, 0o700); err != nil {
		return fmt.Errorf("create state_directory: %w", err)
	}
	stateDirectory, err := os.Open(node.StateDirectory)
	if err != nil {
		return err
	}
	defer stateDirectory.Close()
	table := routing.NewTable(inv, node.Site)
	httpProxy := httpproxy.New(inv, node, table, credential)
	defer httpProxy.Close()
	follower := newFollower(inv, node, credential, table, httpProxy)
	defer follower.client.Close()
	endpoints, err := openResourceEndpoints(inv, node, stateDirectory, table, credential)
	if err != nil {
		return err
	}
	endpoints = append(endpoints, listHTTPEndpoints(inv, node, httpProxy, follower)...)
	listeners, err := openListeners(stateDirectory, endpoints)
	if err != nil {
		return err
	}
	defer listeners.closeListeners()

	// The watch and the handover continue during the drain. Reports and saving pass to the successor.
	var background sync.WaitGroup
	defer background.Wait()
	watchCtx, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatching()
	ctx, stopServing := context.WithCancel(ctx)
	defer stopServing()
	background.Go(func() { follower.watchSnapshots(watchCtx) })
	background.Go(func() { httpProxy.MonitorPeers(watchCtx) })
	background.Go(func() { httpProxy.SurveyInstances(ctx) })
	background.Go(func() { follower.acknowledgeSnapshots(ctx) })
	background.Go(func() { listeners.serveHandover(watchCtx) })

	slog.Info("proxy is serving", "name", name, "site", node.Site)
	return serveEndpoints(ctx, endpoints, listeners)
}

func listHTTPEndpoints(inv *inventory.Inventory, node inventory.Proxy, httpProxy *httpproxy.Proxy, follower *follower) []endpoint {
	var endpoints []endpoint
	addHTTPEndpoint := func(address string, stage int, handler http.HandlerFunc) {
		if address != "" {
			endpoints = append(endpoints, endpoint{address, stage, func(ctx context.Context, listener net.Listener) error {
				return httpproxy.Serve(ctx, listener, handler)
			}})
		}
	}
	addHTTPEndpoint(node.IngressAddress, stageInbound, follower.awaitFirstSnapshot(httpProxy.ServeIngress))
	endpoints = append(endpoints, endpoint{node.Peer.Address, stageInbound, func(ctx context.Context, listener net.Listener) error {
		listener = monitoring.ShareListener(httpProxy.AcceptPeers(listener, identity.RoleMonitor), proxyMonitor{inv, httpProxy, follower})
		return httpproxy.Serve(ctx, listener, httpProxy.ServePeer)
	}})
	addHTTPEndpoint(node.EgressAddress, stageEgress, follower.serveJobSignals(follower.awaitFirstSnapshot(httpProxy.ServeEgress)))
	return endpoints
}

// openResourceEndpoints binds the sockets on which a predecessor passes on its sessions.
func openResourceEndpoints(inv *inventory.Inventory, node inventory.Proxy, stateDirectory *os.File, table *routing.Table, credential *identity.Identity) ([]endpoint, error) {
	var endpoints []endpoint
	for _, resource := range inv.Resources {
		address, found := node.ResourceAddresses[resource.Name]
		if !found {
			continue
		}
		serveResource := pgproxy.Serve
		if resource.Kind == domain.KindRedis {
			serveResource = redisproxy.Serve
		}
		clientTLS, err := clienttls.NewServer(resource.ClientTLS)
		if err != nil {
			return nil, fmt.Errorf("client_tls of %s: %w", resource.Name, err)
		}
		// The version in the name covers the encoding of a session.
		predecessors, err := handover.Listen(handover.BuildAddress("unix", stateDirectory, resource.Name+".sessions-v1.sock"))
		if err != nil {
			return nil, fmt.Errorf("create the session socket of %s in %s: %w", resource.Name, stateDirectory.Name(), err)
		}
		endpoints = append(endpoints, endpoint{address, stageResources, func(ctx context.Context, listener net.Listener) error {
			serveResource(ctx, listener, relay.Config{Resource: resource.Name, Table: table, Credential: credential, TLS: clientTLS, Handover: predecessors})
			return nil
		}})
	}
	return endpoints, nil
}

// serveEndpoints serves until ctx ends or an endpoint fails, and then drains stage by stage.
func serveEndpoints(ctx context.Context, endpoints []endpoint, listeners *listenerSet) error {
	servers, servingCtx := errgroup.WithContext(ctx)
	var drainFunctions []func()
	for stage := range stageCount {
		stageCtx, abortStage := context.WithCancel(context.WithoutCancel(ctx))
		var running sync.WaitGroup
		var stageListeners []net.Listener
		for _, endpoint := range endpoints {
			if endpoint.stage != stage {
				continue
			}
			listener := listeners.byAddress[endpoint.address]
			stageListeners = append(stageListeners, listener)
			running.Add(1)
			servers.Go(func() error {
				defer running.Done()
				return endpoint.serve(stageCtx, listener)
			})
		}
		drainFunctions = append(drainFunctions, func() {
			defer abortStage()
			defer time.AfterFunc(stageDrainTimeout, abortStage).Stop()
			for _, listener := range stageListeners {
				_ = listener.Close()
			}
			running.Wait()
		})
	}
	<-servingCtx.Done()
	slog.Info("proxy is draining")
	for _, drainStage := range drainFunctions {
		drainStage()
	}
	return servers.Wait()
}
