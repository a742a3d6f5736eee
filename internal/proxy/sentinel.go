package proxy

import (
	"context"
	"fmt"
	"net"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/redisproxy"
	"siteshift.example/siteshift/internal/proxy/redisproxy/sentinel"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func (s *server) buildSentinelEndpoint(inv *inventory.Inventory, node inventory.Proxy) endpoint {
	key, files := endpointKey{"sentinel", node.SentinelAddress, stageResources}, inv.GetSentinelTLS()
	if files != nil {
		key.name += " with TLS"
	}
	return endpoint{key, func() (serveFunc, error) {
		clientTLS, err := clienttls.NewServer(files)
		if err != nil {
			return nil, fmt.Errorf("client_tls for sentinel_address: %w", err)
		}
		config := sentinel.Config{
			ProxyName: node.Name, GetInventory: s.live.Get, GetAdoption: s.follower.getAdoption,
			Accept: func(client net.Conn) (net.Conn, error) { return redisproxy.AcceptClient(clientTLS, client) },
		}
		return func(ctx context.Context, listener net.Listener) error {
			sentinel.Serve(ctx, listener, config)
			return nil
		}, nil
	}}
}

func (f *follower) getAdoption(resource string) (isAdopted, isKnown bool) {
	isKnown = f.hasSnapshot.Load()
	route, _ := f.table.GetRoute(resource)
	return routing.IsManagedRoute(route), isKnown
}
