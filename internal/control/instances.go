package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/discovery"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const defaultDNSInterval = 5 * time.Second

// instanceSources holds the services of a node's latest reload. It outlives the node's store member.
type instanceSources struct {
	reloaded atomic.Pointer[[]inventory.Service]
	changed  wakeup.Signal
}

func (n *node) registerInstanceProcedures(mux *http.ServeMux) {
	rpc.RegisterInstance.Register(mux, n.registerInstance)
	rpc.DeregisterInstance.Register(mux, n.deregisterInstance)
	rpc.ListInstances.Register(mux, n.listInstances)
	rpc.ReloadInstances.Register(mux, n.reloadInstances)
	rpc.CheckKubernetesAccess.Register(mux, checkKubernetesAccess)
}

// publishInstances keeps the store's instances from the inventory and from DNS current, until ctx ends.
func (l *leader) publishInstances(ctx context.Context) {
	var resolver *discovery.Resolver
	var dnsServer string
	for {
		if configured := l.getInventory().Routing.DNSServers[l.self.Site]; resolver == nil || configured != dnsServer {
			resolver, dnsServer = discovery.NewResolver(l.self.Site, configured), configured
		}
		changed, delay := l.sources.changed.GetChannel(), cmp.Or(l.getInventory().Routing.DNSInterval, defaultDNSInterval)
		if err := l.storeLookups(ctx, resolver); err != nil && ctx.Err() == nil {
			slog.Warn("storing the service instances failed", "error", err)
			delay = view.StoreTimeout
		}
		if !wakeup.WaitForChange(ctx, delay, changed) {
			return
		}
	}
}

func (l *leader) storeLookups(ctx context.Context, resolver *discovery.Resolver) error {
	return l.storeInstanceChanges(ctx, func(catalog discovery.Catalog) []discovery.Entry {
		return resolver.FindChanges(ctx, *cmp.Or(l.sources.reloaded.Load(), &l.getInventory().Services), catalog)
	})
}

func (l *leader) storeInstanceChanges(ctx context.Context, findChanges func(discovery.Catalog) []discovery.Entry) error {
	current, err := l.views.ReadCurrent(ctx)
	if err != nil {
		return err
	}
	var writes []clientv3.Op
	for _, entry := range findChanges(current.Instances) {
		writes = append(writes, clientv3.OpPut(entry.Key, entry.Value))
	}
	return l.views.CommitInChunks(ctx, writes)
}

// reloadInstances serves rpc.ReloadInstances. An invalid file changes nothing.
func (n *node) reloadInstances(context.Context, *api.Empty) (*api.ReloadResult, error) {
	if n.getInventory().Version > 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the cluster uses an applied inventory; run `siteshift inventory apply FILE`"))
	}
	loaded, err := inventory.LoadDeployment(n.getInventory().Path)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	expected, checksum := *n.getInventory(), xxhash.New()
	expected.Services = slices.Clone(n.getInventory().Services)
	for index, service := range expected.Services {
		if reloaded, found := loaded.FindService(service.Name); found {
			expected.Services[index].Instances, expected.Services[index].DNS = reloaded.Instances, reloaded.DNS
			fmt.Fprintln(checksum, reloaded.Name, reloaded.Instances, reloaded.DNS)
		}
	}
	n.sources.reloaded.Store(&expected.Services)
	n.sources.changed.NotifyAll()
	return &api.ReloadResult{Node: n.self.Name, Checksum: checksum.Sum64(), NeedsRestart: !reflect.DeepEqual(expected, *loaded)}, nil
}

// listInstances serves rpc.ListInstances.
func (n *node) listInstances(ctx context.Context, _ *api.Empty) (*api.InstanceList, error) {
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	list, counts := &api.InstanceList{}, n.reports.SummarizeSite(current.State).Instances
	for _, service := range n.getInventory().Services {
		lookup, _ := current.Instances.FindLookup(service.Name)
		entry := api.ServiceInstances{
			Service: service.Name, Site: n.self.Site, Inventory: lookup.Inventory, DNS: lookup.DNS, Registered: current.Instances.ListRegistered(service.Name),
			Kubernetes: current.Instances.GetEndpoints(service.Name),
		}
		if count, found := counts[service.Name]; found {
			entry.Count = &count
		}
		list.Services = append(list.Services, entry)
	}
	return list, nil
}
