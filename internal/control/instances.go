package control

import (
	"cmp"
	"context"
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
	"siteshift.example/siteshift/internal/discovery"
	"siteshift.example/siteshift/internal/inventory"
)

const defaultDNSInterval = 5 * time.Second

// instanceSources holds the services of a node's latest reload. It outlives the node's store member.
type instanceSources struct {
	reloaded atomic.Pointer[[]inventory.Service]
	changed  signal
}

func (n *node) registerInstanceProcedures(mux *http.ServeMux) {
	api.RegisterInstance.Register(mux, n.registerInstance)
	api.DeregisterInstance.Register(mux, n.deregisterInstance)
	api.ListInstances.Register(mux, n.listInstances)
	api.ReloadInstances.Register(mux, n.reloadInstances)
}

// publishInstances keeps the store's instances from the inventory and from DNS current, until ctx ends.
func (l *leader) publishInstances(ctx context.Context) {
	resolver := discovery.NewResolver(l.self.Site, l.inv.Routing.DNSServers[l.self.Site])
	for {
		changed, delay := l.sources.changed.getChannel(), cmp.Or(l.inv.Routing.DNSInterval, defaultDNSInterval)
		if err := l.storeLookups(ctx, resolver); err != nil && ctx.Err() == nil {
			slog.Warn("storing the service instances failed", "error", err)
			delay = storeTimeout
		}
		if !waitForChange(ctx, delay, changed) {
			return
		}
	}
}

func (l *leader) storeLookups(ctx context.Context, resolver *discovery.Resolver) error {
	current, err := l.views.readCurrent(ctx)
	if err != nil {
		return err
	}
	var writes []clientv3.Op
	for _, entry := range resolver.FindChanges(ctx, *cmp.Or(l.sources.reloaded.Load(), &l.inv.Services), current.instances) {
		writes = append(writes, clientv3.OpPut(entry.Key, entry.Value))
	}
	return l.views.commitInChunks(ctx, writes)
}

// reloadInstances serves api.ReloadInstances. An invalid file changes nothing.
func (n *node) reloadInstances(context.Context, *api.Empty) (*api.ReloadResult, error) {
	loaded, err := inventory.LoadDeployment(n.inv.Path)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	expected, checksum := *n.inv, xxhash.New()
	expected.Services = slices.Clone(n.inv.Services)
	for index, service := range expected.Services {
		if reloaded, found := loaded.FindService(service.Name); found {
			expected.Services[index].Instances, expected.Services[index].DNS = reloaded.Instances, reloaded.DNS
			fmt.Fprintln(checksum, reloaded.Name, reloaded.Instances, reloaded.DNS)
		}
	}
	n.sources.reloaded.Store(&expected.Services)
	n.sources.changed.notifyAll()
	return &api.ReloadResult{Node: n.self.Name, Checksum: checksum.Sum64(), NeedsRestart: !reflect.DeepEqual(expected, *loaded)}, nil
}

// listInstances serves api.ListInstances.
func (n *node) listInstances(ctx context.Context, _ *api.Empty) (*api.InstanceList, error) {
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	list, counts := &api.InstanceList{}, n.reports.summarizeSite(current.state).Instances
	for _, service := range n.inv.Services {
		lookup, _ := current.instances.FindLookup(service.Name)
		entry := api.ServiceInstances{Service: service.Name, Site: n.self.Site, Inventory: lookup.Inventory, DNS: lookup.DNS, Registered: current.instances.ListRegistered(service.Name)}
		if count, found := counts[service.Name]; found {
			entry.Count = &count
		}
		list.Services = append(list.Services, entry)
	}
	return list, nil
}
