package proxy

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

// firstSnapshotTimeout limits how long a starting proxy delays the calls it steers. It outlasts one silent control node.
const firstSnapshotTimeout = 3*api.SnapshotHeartbeatInterval + time.Second

// follower applies, saves and acknowledges the snapshots of the proxy's site.
type follower struct {
	name             string
	store            *snapshotStore
	controlAddresses []string
	client           *rpc.Client
	table            *routing.Table
	httpProxy        Router
	// confirmRoutes is the callback of snapshot.WatchWithConfirmation.
	confirmRoutes func(gap time.Duration) error

	// mutex serializes the changes of table and httpProxy.
	mutex sync.Mutex
	// applied is the snapshot in effect. Only applySnapshot's caller may read it without mutex.
	applied api.Snapshot
	// refusalTimer, if set, fires at applied.RefusalDeadline.
	refusalTimer *time.Timer
	// startup ends with the first received snapshot, or after firstSnapshotTimeout.
	startup     context.Context
	endStartup  context.CancelFunc
	hasSnapshot atomic.Bool
	latest      atomic.Pointer[receivedSnapshot]
	// latestChanged wakes acknowledgeSnapshots, so that a slow disk never delays a route.
	latestChanged chan struct{}
}

type receivedSnapshot struct {
	snapshot       api.Snapshot
	controlAddress string
	// isUnverified is set if the control node has sent no plan, so that snapshot has the saved plan and weights.
	isUnverified bool
}

// newFollower returns a follower that has applied the saved snapshot, if there is a readable one.
func newFollower(inv *inventory.Inventory, node inventory.Proxy, credential *identity.Identity, table *routing.Table, httpProxy Router) *follower {
	f := &follower{
		name:             node.Name,
		store:            newSnapshotStore(node.StateDirectory),
		controlAddresses: inv.ListControlAddresses(node.Site, node.Site),
		client:           rpc.NewClient(credential),
		table:            table,
		httpProxy:        httpProxy,
		confirmRoutes:    func(time.Duration) error { return nil },
		latestChanged:    make(chan struct{}, 1),
	}
	f.startup, f.endStartup = context.WithTimeout(context.Background(), firstSnapshotTimeout)
	saved, err := f.store.loadSnapshot()
	if err == nil {
		f.applySnapshot(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the saved snapshot", "error", err)
	}
	return f
}

// setInventory repeats the snapshot, which may have listed a new service or resource before inv did.
func (f *follower) setInventory(inv *inventory.Inventory) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.table.SetInventory(inv)
	f.table.Update(f.applied)
	f.httpProxy.SetInventory(inv)
	f.httpProxy.Update(f.applied)
}

func (f *follower) applySnapshot(current api.Snapshot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if current.Plan == nil {
		// The site does not know the plan and every weight, as after the loss of its store.
		current = snapshot.Merge(f.applied, current)
	}
	// The table and the router keep the instances that an update does not list.
	update := current
	update.Instances, f.applied = snapshot.DiffInstances(f.applied, current), current
	f.table.Update(update)
	f.updateRefusalLocked()
	f.httpProxy.Update(update)
	f.hasSnapshot.Store(true)
}

func (f *follower) updateRefusalLocked() {
	if f.refusalTimer != nil {
		f.refusalTimer.Stop()
	}
	remaining := time.Until(f.applied.RefusalDeadline)
	f.table.Refusal.SetActive(f.applied.IsRefusing && (f.applied.RefusalDeadline.IsZero() || remaining > 0))
	if f.applied.IsRefusing && remaining > 0 {
		f.refusalTimer = time.AfterFunc(remaining, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.updateRefusalLocked()
		})
	}
}

// awaitFirstSnapshot delays handler, so that a starting proxy does not steer by outdated weights, or without any.
func (f *follower) awaitFirstSnapshot(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if f.startup.Err() == nil {
			<-f.startup.Done()
		}
		if !f.hasSnapshot.Load() {
			http.Error(writer, "siteshift proxy: no control node has sent the routing yet; the request was not sent", http.StatusServiceUnavailable)
			return
		}
		handler(writer, request)
	}
}

func (f *follower) watchSnapshots(ctx context.Context) {
	snapshot.WatchWithConfirmation(ctx, f.client, f.controlAddresses, f.name, f.applied, func(controlAddress string, current api.Snapshot) {
		f.applySnapshot(current)
		f.endStartup()
		f.latest.Store(&receivedSnapshot{snapshot: f.applied, controlAddress: controlAddress, isUnverified: current.Plan == nil})
		select {
		case f.latestChanged <- struct{}{}:
		default:
		}
	}, f.confirmRoutes)
}

// acknowledgeSnapshots saves the latest snapshot and reports to the watched control node, until ctx ends.
// Saving comes first, so that a restart cannot undo an acknowledged rollback.
func (f *follower) acknowledgeSnapshots(ctx context.Context) {
	ticker := time.NewTicker(api.SnapshotHeartbeatInterval)
	defer ticker.Stop()
	sender := reportSender{client: f.client}
	for reported := (&receivedSnapshot{}); ; {
		isReportDue := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isReportDue = true
		case <-f.latestChanged:
		}
		latest := f.latest.Load()
		if latest == nil {
			continue
		}
		saveError := ""
		if err := f.store.saveSnapshot(latest.snapshot); err != nil {
			slog.Error("cannot save the snapshot; a restart without control nodes would use an older one", "error", err)
			saveError = err.Error()
			if f.store.routingVersion != latest.snapshot.RoutingVersion {
				sender.sendReport(ctx, latest.controlAddress,
					api.ProxyReport{Proxy: f.name, RoutingVersion: f.store.routingVersion, SaveError: saveError, Instances: f.httpProxy.BuildReport().Instances})
				continue
			}
		}
		if !isReportDue && latest.controlAddress == reported.controlAddress && latest.snapshot.RoutingVersion == reported.snapshot.RoutingVersion {
			continue
		}
		// A report of another version means that a newer snapshot will signal latestChanged.
		if report := f.httpProxy.BuildReport(); report.RoutingVersion == latest.snapshot.RoutingVersion {
			report.Edges, report.Routing = f.table.Edges.TakeCounts(), f.httpProxy.BuildRoutingReport()
			report.InboundCalls, report.SaveError, reported = f.table.Inbound.TakeCounts(), saveError, latest
			if latest.isUnverified {
				report.SavedWeights = latest.snapshot.Weights
				if pinning := latest.snapshot.Pinning; pinning != nil {
					report.SavedFinalizedBatches = pinning.FinalizedBatches
				}
			}
			sender.sendReport(ctx, latest.controlAddress, report)
			f.httpProxy.SetSampledBatches(sender.sampledBatches)
		}
	}
}
