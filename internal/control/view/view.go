// Package view keeps the decoded content of the site store in memory, as a sequence of immutable views.
package view

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/internal/control/discovery"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// PeerRecordPrefix starts the key of each mirrored record of the other site.
	PeerRecordPrefix = "/peer-records/"
	// StoreTimeout limits one read or write. It exceeds the time of an election.
	StoreTimeout = 1500 * time.Millisecond
)

// View is the decoded content of the site store at one revision. It is immutable.
type View struct {
	Revision int64
	State    rollout.SiteState
	// StateParts is state as it is stored.
	StateParts StateParts
	// StateRevision is the revision that wrote state, or 0.
	StateRevision int64
	RestoreID     string
	Records       rollout.SiteRecords
	Routes        map[string]domain.Route
	Instances     discovery.Catalog
	Inventory     storedInventory
	// Superseded is closed when a newer view exists.
	Superseded chan struct{}
}

// Cache follows the local store member.
type Cache struct {
	Client    *clientv3.Client
	inventory *inventory.Live
	site      domain.Site
	latest    atomic.Pointer[View]
}

// LoadCache reads the first view from client.
func LoadCache(ctx context.Context, client *clientv3.Client, live *inventory.Live, site domain.Site) (*Cache, error) {
	cache := &Cache{Client: client, inventory: live, site: site}
	cache.latest.Store(&View{Superseded: make(chan struct{})})
	return cache, cache.reloadAll(ctx)
}

// GetLatest returns the newest view, which may lag behind the store.
func (c *Cache) GetLatest() *View { return c.latest.Load() }

func (c *Cache) reloadAll(ctx context.Context) error {
	response, err := c.Client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return err
	}
	return c.applyEntries(View{}, response.Header.Revision, response.Kvs)
}

// FollowStore applies each change of the store until ctx ends. It watches every key, so that the
// view reaches every revision.
func (c *Cache) FollowStore(ctx context.Context) error {
	for {
		for response := range c.Client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(c.latest.Load().Revision+1)) {
			var entries []*mvccpb.KeyValue
			for _, event := range response.Events {
				entries = append(entries, event.Kv)
			}
			if len(entries) == 0 {
				continue
			}
			if err := c.applyEntries(*c.latest.Load(), entries[len(entries)-1].ModRevision, entries); err != nil {
				return err
			}
		}
		// The watch also ends if the store has compacted its revision.
		if err := c.reloadAll(ctx); err != nil {
			return err
		}
	}
}

// applyEntries publishes the view that results from applying entries to next, which is empty in a reload.
func (c *Cache) applyEntries(next View, revision int64, entries []*mvccpb.KeyValue) (err error) {
	previous := c.latest.Load()
	next.Revision, next.Superseded = revision, make(chan struct{})
	var stateEntries []*mvccpb.KeyValue
	for _, entry := range entries {
		key := string(entry.Key)
		if strings.HasPrefix(key, StateKey) {
			stateEntries = append(stateEntries, entry)
		}
		switch key {
		case store.RestoreIDKey:
			next.RestoreID = string(entry.Value)
		case StateKey:
			next.StateRevision = entry.ModRevision
		case store.InventoryKey:
			// applyRecords then computes the route of every resource.
			next.Routes = nil
			next.Inventory, err = c.installInventory(entry)
		}
		if err != nil {
			return err
		}
	}
	if len(stateEntries) > 0 {
		if next.StateParts, err = next.StateParts.applyEntries(stateEntries); err != nil {
			return err
		}
		if next.State, err = next.StateParts.joinState(); err != nil {
			return err
		}
	}
	if next.Instances, err = applyInstanceEntries(next.Instances, entries); err != nil {
		return err
	}
	if err := c.applyRecords(&next, previous.Routes, entries); err != nil {
		return err
	}
	c.latest.Store(&next)
	close(previous.Superseded)
	return nil
}

// applyRecords replaces the records and the routes of next, if entries change any.
func (c *Cache) applyRecords(next *View, knownRoutes map[string]domain.Route, entries []*mvccpb.KeyValue) error {
	inv, records := c.inventory.Get(), rollout.SiteRecords{}
	isChanged := map[string]bool{}
	for prefix, site := range map[string]domain.Site{store.RecordPrefix: c.site, PeerRecordPrefix: inv.GetOtherSite(c.site)} {
		records[site] = next.Records[site]
		isCopied := false
		for _, entry := range entries {
			resource, found := strings.CutPrefix(string(entry.Key), prefix)
			if !found || len(entry.Value) == 0 {
				continue
			}
			var record ownership.Record
			if err := json.Unmarshal(entry.Value, &record); err != nil {
				return fmt.Errorf("decode %s from the site store: %w", entry.Key, err)
			}
			if !isCopied {
				records[site], isCopied = make(map[string]ownership.Record, len(inv.Resources)), true
				maps.Copy(records[site], next.Records[site])
			}
			records[site][resource], isChanged[resource] = record, true
		}
	}
	isReload := next.Routes == nil
	next.Records = records
	if len(isChanged) == 0 && !isReload {
		return nil
	}
	next.Routes = make(map[string]domain.Route, len(inv.Resources))
	for _, resource := range inv.Resources {
		route, known := knownRoutes[resource.Name], knownRoutes[resource.Name]
		if isReload || isChanged[resource.Name] {
			route = c.GetMachine().GetRoute(records, resource.Name)
		}
		// Until the new owner's record arrives, the previous primary's gate redirects the proxies.
		if known.Supersedes(route) || known.Agent != "" && route.Agent == "" && records[route.Site][resource.Name].Epoch < route.Epoch {
			route = known
		}
		next.Routes[resource.Name] = route
	}
	return nil
}

// ReadCurrent returns a view that contains every write that was committed before the call.
func (c *Cache) ReadCurrent(ctx context.Context) (*View, error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	response, err := c.Client.Get(ctx, StateKey, clientv3.WithCountOnly())
	if err != nil {
		return nil, c.WrapStoreError(err)
	}
	return c.waitForRevision(ctx, response.Header.Revision)
}

// CommitWrites applies writes if every condition holds, and waits until the view shows the result.
// After an error, the writes may or may not have been committed.
func (c *Cache) CommitWrites(ctx context.Context, conditions []clientv3.Cmp, writes ...clientv3.Op) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	response, err := c.Client.Txn(ctx).If(conditions...).Then(writes...).Commit()
	if err != nil {
		return false, c.WrapStoreError(err)
	}
	_, err = c.waitForRevision(ctx, response.Header.Revision)
	return response.Succeeded, err
}

// CommitInChunks applies independent writes in as few transactions as the store's limits allow.
func (c *Cache) CommitInChunks(ctx context.Context, writes []clientv3.Op) error {
	const maxChunkLength, maxChunkSize = 1000, 1 << 20
	for len(writes) > 0 {
		length := 0
		for size := 0; length < min(len(writes), maxChunkLength) && size < maxChunkSize; length++ {
			size += len(writes[length].ValueBytes())
		}
		if _, err := c.CommitWrites(ctx, nil, writes[:length]...); err != nil {
			return err
		}
		writes = writes[length:]
	}
	return nil
}

func (c *Cache) waitForRevision(ctx context.Context, revision int64) (*View, error) {
	for {
		current := c.latest.Load()
		if current.Revision >= revision {
			return current, nil
		}
		select {
		case <-current.Superseded:
		case <-ctx.Done():
			return nil, c.WrapStoreError(ctx.Err())
		}
	}
}

// WrapStoreError reports err as a lost quorum.
func (c *Cache) WrapStoreError(err error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the store of site %s has no quorum: %w", c.site, err))
}

// storedInventory describes the value of store.InventoryKey.
type storedInventory struct {
	Version  uint64
	Revision int64
}

// installInventory applies the stored inventory, unless the store was restored to an earlier version than the node has.
func (c *Cache) installInventory(entry *mvccpb.KeyValue) (storedInventory, error) {
	document, err := inventory.DecompressDocument(entry.Value)
	if err != nil {
		return storedInventory{}, err
	}
	if document.Version > c.inventory.Get().Version {
		err = c.inventory.Install(document)
	}
	return storedInventory{Version: document.Version, Revision: entry.ModRevision}, err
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

// GetMachine returns the rollout state machine of the current inventory.
func (c *Cache) GetMachine() rollout.Machine {
	return rollout.Machine{Inventory: c.inventory.Get(), Site: c.site}
}
