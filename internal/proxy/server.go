package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/handover"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/proxy/relay"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// Run runs the proxy called name until ctx ends, and then drains it.
func Run(ctx context.Context, live *inventory.Live, credential *identity.Identity, name string) error {
	inv := live.Get()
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
	if err := httpProxy.GetInventoryFailure(); err != nil {
		return err
	}
	follower := newFollower(inv, node, credential, table, httpProxy)
	defer follower.client.Close()
	follower.confirmRoutes = httpProxy.ConfirmExternalRoutes
	maintainLease := httpProxy.EnforceExternalLease()
	s := &server{live: live, stateDirectory: stateDirectory, credential: credential, httpProxy: httpProxy, follower: follower}
	endpoints := s.listEndpoints(inv, node)
	serveFunctions := make([]serveFunc, len(endpoints))
	for index, endpoint := range endpoints {
		serveFunctions[index], err = endpoint.prepare()
		if err != nil {
			return err
		}
	}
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
	background.Go(func() { maintainLease(watchCtx) })
	background.Go(func() { httpProxy.MonitorPeers(watchCtx) })
	background.Go(func() { httpProxy.SurveyInstances(ctx) })
	background.Go(func() { follower.acknowledgeSnapshots(ctx) })
	background.Go(func() { listeners.serveHandover(watchCtx) })

	slog.Info("proxy is serving", "name", name, "site", node.Site)
	running := newEndpointServer(ctx, listeners)
	for index, endpoint := range endpoints {
		running.startEndpoint(endpoint.endpointKey, serveFunctions[index])
	}
	err = s.followInventory(live, running)
	return errors.Join(err, running.drainEndpoints())
}

// server holds what the endpoints of a proxy share.
type server struct {
	live           *inventory.Live
	stateDirectory *os.File
	credential     *identity.Identity
	httpProxy      *httpproxy.Proxy
	follower       *follower
}

// followInventory applies each version of live while running serves. Routing changes before the listeners do.
func (s *server) followInventory(live *inventory.Live, running *endpointServer) error {
	unsubscribe, err := live.Subscribe(func(inv *inventory.Inventory) error {
		node, found := inv.FindProxy(s.follower.name)
		if !found {
			// Its site sends it no more snapshots, so it would miss a rollback.
			running.servers.Go(func() error {
				return fmt.Errorf("version %d of the inventory has no proxy called %q", inv.Version, s.follower.name)
			})
			return nil
		}
		s.follower.setInventory(inv)
		return errors.Join(s.httpProxy.GetInventoryFailure(), running.setEndpoints(s.listEndpoints(inv, node)))
	})
	defer unsubscribe()
	if err == nil {
		<-running.serving.Done()
	}
	return err
}

func (s *server) listEndpoints(inv *inventory.Inventory, node inventory.Proxy) (endpoints []endpoint) {
	for _, resource := range inv.Resources {
		key := endpointKey{"resource " + resource.Name, node.GetResourceAddress(resource), stageResources}
		endpoints = append(endpoints, endpoint{key, func() (serveFunc, error) { return s.prepareResource(resource, resource.Name) }})
		readOnlyName := resource.Name + inventory.ReadOnlySuffix
		key = endpointKey{"resource " + readOnlyName, node.GetReadOnlyAddress(resource), stageResources}
		endpoints = append(endpoints, endpoint{key, func() (serveFunc, error) { return s.prepareResource(resource, readOnlyName) }})
	}
	addEndpoint := func(key endpointKey, serve serveFunc) {
		endpoints = append(endpoints, endpoint{key, func() (serveFunc, error) { return serve, nil }})
	}
	bindHandler := func(accept func(net.Listener) net.Listener, handler http.HandlerFunc) serveFunc {
		return func(ctx context.Context, listener net.Listener) error {
			return httpproxy.Serve(ctx, accept(listener), handler)
		}
	}
	httpProxy, follower := s.httpProxy, s.follower
	addEndpoint(endpointKey{"ingress", node.IngressAddress, stageInbound}, bindHandler(httpProxy.AcceptIngress, follower.awaitFirstSnapshot(httpProxy.ServeIngress)))
	addEndpoint(endpointKey{"peer", node.Peer.Address, stageInbound}, func(ctx context.Context, listener net.Listener) error {
		listener = monitoring.ShareListener(httpProxy.AcceptPeers(listener, identity.RoleMonitor), proxyMonitor{inv, httpProxy, follower})
		return httpproxy.Serve(ctx, listener, httpProxy.ServePeer)
	})
	serveEgress := follower.serveJobSignals(follower.awaitFirstSnapshot(httpProxy.ServeEgress))
	addEndpoint(endpointKey{"egress", node.EgressAddress, stageEgress}, bindHandler(httpProxy.AcceptEgress, serveEgress))
	serveTunnel := follower.awaitFirstSnapshot(httpProxy.ServeTunnel)
	addEndpoint(endpointKey{"passthrough", node.PassthroughAddress, stageEgress}, func(ctx context.Context, listener net.Listener) error {
		httpProxy.ServePassthrough(ctx, listener, serveTunnel)
		return nil
	})
	for _, service := range inv.Services {
		if name, address := service.Name, node.GetServiceAddress(service); address != "" {
			addEndpoint(endpointKey{"service " + name, address, stageEgress}, func(ctx context.Context, listener net.Listener) error {
				httpproxy.ServeTCP(ctx, listener, name, serveTunnel)
				return nil
			})
		}
	}
	endpoints = append(endpoints, s.buildSentinelEndpoint(inv, node))
	return slices.DeleteFunc(endpoints, func(candidate endpoint) bool { return candidate.address == "" })
}

// prepareResource binds the socket on which a predecessor passes on its sessions.
func (s *server) prepareResource(resource inventory.Resource, gateName string) (serveFunc, error) {
	serveResource := protocolServers[resource.Kind]
	clientTLS, err := clienttls.NewServer(resource.ClientTLS)
	if err != nil {
		return nil, fmt.Errorf("client_tls of %s: %w", resource.Name, err)
	}
	// The version in the name covers the encoding of a session.
	predecessors, err := handover.Listen(handover.BuildAddress("unix", s.stateDirectory,
		strings.Replace(gateName, inventory.ReadOnlySuffix, "@r", 1)+".sessions-v1.sock"))
	if err != nil {
		return nil, fmt.Errorf("create the session socket of %s in %s: %w", resource.Name, s.stateDirectory.Name(), err)
	}
	config := relay.Config{Resource: gateName, Table: s.follower.table, Credential: s.credential, TLS: clientTLS, Handover: predecessors}
	return func(ctx context.Context, listener net.Listener) error {
		serveResource(ctx, listener, config)
		return nil
	}, nil
}
