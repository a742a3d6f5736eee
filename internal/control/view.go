package control

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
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
	// stateKey holds the site's rollout.SiteState.
	stateKey = "/migration"
	// peerRecordPrefix starts the key of each mirrored record of the other site.
	peerRecordPrefix = "/peer-records/"
	// storeTimeout limits one read or write. It exceeds the time of an election.
	storeTimeout = 1500 * time.Millisecond
)

// view is the decoded content of the site store at one revision. It is immutable.
type view struct {
	revision int64
	state    rollout.SiteState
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
	return c.applyEntries(response.Header.Revision, discovery.Catalog{}, response.Kvs)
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
			if err := c.applyEntries(entries[len(entries)-1].ModRevision, c.latest.Load().instances, entries); err != nil {
				return err
			}
		}
		// The watch also ends if the store has compacted its revision.
		if err := c.reloadAll(ctx); err != nil {
			return err
		}
	}
}

// applyEntries publishes the view that results from entries. Only instances has keys that are deleted,
// so only it must start empty in a reload.
func (c *viewCache) applyEntries(revision int64, instances discovery.Catalog, entries []*mvccpb.KeyValue) (err error) {
	previous, inv := c.latest.Load(), c.machine.Inventory
	next := *previous
	next.revision, next.superseded, next.records = revision, make(chan struct{}), rollout.SiteRecords{}
	sites := map[string]domain.Site{store.RecordPrefix: c.machine.Site, peerRecordPrefix: inv.GetOtherSite(c.machine.Site)}
	for _, site := range sites {
		next.records[site] = map[string]ownership.Record{}
		maps.Copy(next.records[site], previous.records[site])
	}
	for _, entry := range entries {
		if err := next.decodeEntry(entry, sites); err != nil {
			return fmt.Errorf("decode %s from the site store: %w", entry.Key, err)
		}
	}
	if next.instances, err = applyInstanceEntries(instances, entries); err != nil {
		return err
	}
	next.routes = make(map[string]domain.Route, len(inv.Resources))
	for _, resource := range inv.Resources {
		route, known := c.machine.GetRoute(next.records, resource.Name), previous.routes[resource.Name]
		// Until the new owner's record arrives, the previous primary's gate redirects the proxies.
		if known.Supersedes(route) || known.Agent != "" && route.Agent == "" && next.records[route.Site][resource.Name].Epoch < route.Epoch {
			route = known
		}
		next.routes[resource.Name] = route
	}
	c.latest.Store(&next)
	close(previous.superseded)
	return nil
}

// decodeEntry stores entry in the view. sites maps a key prefix to the site whose records it holds.
func (v *view) decodeEntry(entry *mvccpb.KeyValue, sites map[string]domain.Site) error {
	switch string(entry.Key) {
	case store.RestoreIDKey:
		v.restoreID = string(entry.Value)
	case stateKey:
		previousPlan := v.state.Migration.Plan
		v.state, v.stateRevision = rollout.SiteState{}, entry.ModRevision
		if err := json.Unmarshal(entry.Value, &v.state); err != nil {
			return err
		}
		// Every snapshot stream compares the plan, which costs nothing if the pointer is unchanged.
		if reflect.DeepEqual(previousPlan, v.state.Migration.Plan) {
			v.state.Migration.Plan = previousPlan
		}
		return checkFormatVersion(v.state.FormatVersion)
	}
	for prefix, site := range sites {
		if resource, found := strings.CutPrefix(string(entry.Key), prefix); found && len(entry.Value) > 0 {
			var record ownership.Record
			if err := json.Unmarshal(entry.Value, &record); err != nil {
				return err
			}
			v.records[site][resource] = record
		}
	}
	return nil
}

func checkFormatVersion(version int) error {
	if version != rollout.FormatVersion {
		return fmt.Errorf("the migration state has format_version %d, but this build reads version %d", version, rollout.FormatVersion)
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
