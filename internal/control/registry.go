package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/discovery"
	"siteshift.example/siteshift/internal/inventory"
)

// registerInstance serves api.RegisterInstance. A renewal only extends the registration's lease, so it
// causes no store revision and no delta.
func (n *node) registerInstance(ctx context.Context, request *api.Registration) (*api.Empty, error) {
	if err := n.checkRegistration(request); err != nil {
		return nil, err
	}
	if minTTL, maxTTL := int64(api.MinRegistrationTTL/time.Second), int64(api.MaxRegistrationTTL/time.Second); request.TTLSeconds < minTTL || request.TTLSeconds > maxTTL {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("ttl_seconds is %d, expected %d to %d", request.TTLSeconds, minTTL, maxTTL))
	}
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	lease, isRegistered := current.instances.FindLease(request.Service, request.Address)
	if isRegistered && lease.TTLSeconds == request.TTLSeconds {
		if _, err := n.views.client.KeepAliveOnce(ctx, clientv3.LeaseID(lease.ID)); err == nil {
			return &api.Empty{}, nil
		} else if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil, n.views.wrapStoreError(err)
		}
	}
	if !isRegistered && len(current.instances.ListRegistered(request.Service)) >= discovery.MaxInstanceCount {
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("service %q has reached the limit of %d registered instances", request.Service, discovery.MaxInstanceCount))
	}
	granted, err := n.views.client.Grant(ctx, request.TTLSeconds)
	if err != nil {
		return nil, n.views.wrapStoreError(err)
	}
	slog.Info("registering an instance", "service", request.Service, "address", request.Address, "actor", api.GetCaller(ctx).Name)
	entry := discovery.EncodeRegistration(*request)
	_, err = n.views.commitWrites(ctx, nil, clientv3.OpPut(entry.Key, entry.Value, clientv3.WithLease(granted.ID)))
	return &api.Empty{}, err
}

// deregisterInstance serves api.DeregisterInstance.
func (n *node) deregisterInstance(ctx context.Context, request *api.Registration) (*api.Empty, error) {
	if err := n.checkRegistration(request); err != nil {
		return nil, err
	}
	_, err := n.views.commitWrites(ctx, nil, clientv3.OpDelete(discovery.EncodeRegistration(*request).Key))
	return &api.Empty{}, err
}

func (n *node) checkRegistration(request *api.Registration) error {
	err := inventory.CheckInstanceAddress(request.Address)
	if _, found := n.inv.FindService(request.Service); !found {
		err = fmt.Errorf("service %.100q is not in the inventory", request.Service)
	} else if request.Site != n.self.Site {
		err = fmt.Errorf("site is %.100q, but control node %s is at site %q", request.Site, n.self.Name, n.self.Site)
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// applyInstanceEntries returns catalog with the changes that entries hold.
func applyInstanceEntries(catalog discovery.Catalog, entries []*mvccpb.KeyValue) (discovery.Catalog, error) {
	var changes []discovery.Entry
	for _, entry := range entries {
		if key := string(entry.Key); discovery.IsEntryKey(key) {
			changes = append(changes, discovery.Entry{Key: key, Value: string(entry.Value), LeaseID: entry.Lease})
		}
	}
	return catalog.ApplyEntries(changes)
}
