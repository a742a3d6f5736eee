package proxy

import (
	"context"
	"fmt"
	"os"
	"sync"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// Router is the part of httpproxy.Proxy that exchanges data with the control nodes.
type Router interface {
	Update(api.Snapshot)
	BuildReport() api.ProxyReport
	BuildRoutingReport() api.RoutingReport
}

// RunControlClient runs a proxy without its listeners, until ctx ends: it passes each snapshot to table
// and router, saves it, and sends their reports.
func RunControlClient(ctx context.Context, inv *inventory.Inventory, node inventory.Proxy, credential *identity.Identity, table *routing.Table, router Router) error {
	if err := os.MkdirAll(node.StateDirectory, 0o700); err != nil {
		return fmt.Errorf("create state_directory: %w", err)
	}
	follower := newFollower(inv, node, credential, table, router)
	defer follower.client.Close()
	var watch sync.WaitGroup
	defer watch.Wait()
	watch.Go(func() { follower.watchSnapshots(ctx) })
	follower.acknowledgeSnapshots(ctx)
	return nil
}
