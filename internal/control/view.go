package control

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

	"siteshift.example/siteshift/internal/discovery"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/store"
)

const (
	// peerRecordPrefix starts the key of each mirrored record of the other site.
	peerRecordPrefix = "/peer-records/"
	// storeTimeout limits one read or write. It exceeds the time of an election.
	storeTimeout = 1500 * time.Millisecond
)

// view is the decoded content of the site store at one revision. It is immutable.
type view struct {
	revision int64
	state    rollout.SiteState
	// stateParts is state as it is stored.
	stateParts stateParts
	// stateRevision is the revision that wrote state, or 0.
	stateRevision int64
	restoreID     string
	records       rollout.SiteRecords
	routes        map[string]domain.Route
	instances     discovery.Catalog
	// superseded is closed when a newer view exists.
	superseded chan struct{}
}

// viewCache follows the local store member.
type viewCache struct {
	client  *clientv3.Client
	machine rollout.Machine
	latest  atomic.Pointer[view]
}

func loadViewCache(ctx context.Context, client *clientv3.Client, machine rollout.Machine) (*viewCache, error) {
	cache := &viewCache{client: client, machine: machine}
	cache.latest.Store(&view{superseded: make(chan struct{})})
	return cache, cache.reloadAll(ctx)
}

func (c *viewCache) reloadAll(ctx context.Context) error {
	response, err := c.client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return err
	}
	return c.applyEntries(view{}, response.Header.Revision, response.Kvs)
}

// followStore applies each change of the store until ctx ends. It watches every key, so that the
// view reaches every revision.
func (c *viewCache) followStore(ctx context.Context) error {
	for {
		for response := range c.client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(c.latest.Load().revision+1)) {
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
func (c *viewCache) applyEntries(next view, revision int64, entries []*mvccpb.KeyValue) (err error) {
	previous := c.latest.Load()
	next.revision, next.superseded = revision, make(chan struct{})
	var stateEntries []*mvccpb.KeyValue
	for _, entry := range entries {
		key := string(entry.Key)
		if strings.HasPrefix(key, stateKey) {
			stateEntries = append(stateEntries, entry)
		}
		switch key {
		case store.RestoreIDKey:
			next.restoreID = string(entry.Value)
		case stateKey:
			next.stateRevision = entry.ModRevision
		}
	}
	if len(stateEntries) > 0 {
		if next.stateParts, err = next.stateParts.applyEntries(stateEntries); err != nil {
			return err
		}
		if next.state, err = next.stateParts.joinState(); err != nil {
			return err
		}
	}
	if next.instances, err = applyInstanceEntries(next.instances, entries); err != nil {
		return err
	}
	if err := c.applyRecords(&next, previous.routes, entries); err != nil {
		return err
	}
	c.latest.Store(&next)
	close(previous.superseded)
	return nil
}

// applyRecords replaces the records and the routes of next, if entries change any.
func (c *viewCache) applyRecords(next *view, knownRoutes map[string]domain.Route, entries []*mvccpb.KeyValue) error {
	inv, records := c.machine.Inventory, rollout.SiteRecords{}
	isChanged := map[string]bool{}
	for prefix, site := range map[string]domain.Site{store.RecordPrefix: c.machine.Site, peerRecordPrefix: inv.GetOtherSite(c.machine.Site)} {
		records[site] = next.records[site]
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
				maps.Copy(records[site], next.records[site])
			}
			records[site][resource], isChanged[resource] = record, true
		}
	}
	isReload := next.routes == nil
	if next.records = records; len(isChanged) == 0 && !isReload {
		return nil
	}
	next.routes = make(map[string]domain.Route, len(inv.Resources))
	for _, resource := range inv.Resources {
		route, known := knownRoutes[resource.Name], knownRoutes[resource.Name]
		if isReload || isChanged[resource.Name] {
			route = c.machine.GetRoute(records, resource.Name)
		}
		// Until the new owner's record arrives, the previous primary's gate redirects the proxies.
		if known.Supersedes(route) || known.Agent != "" && route.Agent == "" && records[route.Site][resource.Name].Epoch < route.Epoch {
			route = known
		}
		next.routes[resource.Name] = route
	}
	return nil
}

// readCurrent returns a view that contains every write that was committed before the call.
func (c *viewCache) readCurrent(ctx context.Context) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	response, err := c.client.Get(ctx, stateKey, clientv3.WithCountOnly())
	if err != nil {
		return nil, c.wrapStoreError(err)
	}
	return c.waitForRevision(ctx, response.Header.Revision)
}

// commitWrites applies writes if every condition holds, and waits until the view shows the result.
// After an error, the writes may or may not have been committed.
func (c *viewCache) commitWrites(ctx context.Context, conditions []clientv3.Cmp, writes ...clientv3.Op) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	response, err := c.client.Txn(ctx).If(conditions...).Then(writes...).Commit()
	if err != nil {
		return false, c.wrapStoreError(err)
	}
	_, err = c.waitForRevision(ctx, response.Header.Revision)
	return response.Succeeded, err
}

// commitInChunks applies independent writes in as few transactions as the store's limits allow.
func (c *viewCache) commitInChunks(ctx context.Context, writes []clientv3.Op) error {
	const maxChunkLength, maxChunkSize = 1000, 1 << 20
	for len(writes) > 0 {
		length := 0
		for size := 0; length < min(len(writes), maxChunkLength) && size < maxChunkSize; length++ {
			size += len(writes[length].ValueBytes())
		}
		if _, err := c.commitWrites(ctx, nil, writes[:length]...); err != nil {
			return err
		}
		writes = writes[length:]
	}
	return nil
}

func (c *viewCache) waitForRevision(ctx context.Context, revision int64) (*view, error) {
	for {
		current := c.latest.Load()
		if current.revision >= revision {
			return current, nil
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return nil, c.wrapStoreError(ctx.Err())
		}
	}
}

func (c *viewCache) wrapStoreError(err error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the store of site %s has no quorum: %w", c.machine.Site, err))
}
