package control

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/discovery"
	"siteshift.example/siteshift/internal/control/discovery/kubernetes"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

const (
	// minEndpointInterval limits the rate of store writes, and of deltas to each proxy.
	minEndpointInterval = 50 * time.Millisecond
	// endpointRepairInterval separates the comparisons of all services, which repair a late write of a former leader.
	endpointRepairInterval = 10 * time.Second
)

// publishEndpoints keeps the store's instances from Kubernetes current, until ctx ends.
func (l *leader) publishEndpoints(ctx context.Context) {
	source := discovery.EndpointSource{Site: l.self.Site}
	for repairedAt := time.Now(); ; {
		inventoryChanged := l.sources.changed.GetChannel()
		source.SetInventory(ctx, l.getInventory())
		if time.Since(repairedAt) >= endpointRepairInterval {
			repairedAt = time.Now()
			source.MarkAllChanged()
		}
		changed := source.Changed.GetChannel()
		if err := l.storeInstanceChanges(ctx, source.FindChanges); err != nil && ctx.Err() == nil {
			slog.Warn("storing the Kubernetes endpoints failed", "error", err)
			source.MarkAllChanged()
		}
		if clock.Sleep(ctx, minEndpointInterval) != nil || !wakeup.WaitForChange(ctx, endpointRepairInterval, changed, inventoryChanged) {
			return
		}
	}
}

// checkKubernetesAccess serves rpc.CheckKubernetesAccess.
func checkKubernetesAccess(ctx context.Context, cluster *inventory.KubernetesCluster) (*api.Empty, error) {
	if err := kubernetes.CheckAccess(ctx, *cluster); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &api.Empty{}, nil
}
