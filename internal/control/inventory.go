package control

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/distribution"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// takeoverVersionStep separates the versions that the source site numbers from those that the lost target site has stored and
// not passed on, or stores while it is cut off. They are replaced when it returns.
const takeoverVersionStep = 100

// commitInventoryProcedure stores a checked update at the site that numbers versions.
var commitInventoryProcedure = rpc.NewUnary[inventory.Update, commitReceipt]("/siteshift.v1.Inventory/CommitInventory", rpc.Control)

type commitReceipt struct {
	// IsCommitted is false if another version has taken the number, or another site numbers versions.
	IsCommitted bool `json:"is_committed"`
}

func (n *node) getInventory() *inventory.Inventory { return n.inventory.Get() }

func (n *node) getMachine() rollout.Machine { return n.views.GetMachine() }

func (n *node) registerInventoryProcedures(mux *http.ServeMux) {
	rpc.GetInventory.Register(mux, n.readInventory)
	rpc.ApplyInventory.Register(mux, n.applyInventory)
	rpc.GetInventoryStatus.Register(mux, n.getInventoryStatus)
	commitInventoryProcedure.Register(mux, n.commitInventory)
	listVersionsProcedure.Register(mux, n.listVersions)
}

// readInventory serves rpc.GetInventory.
func (n *node) readInventory(ctx context.Context, _ *api.Empty) (*inventory.Document, error) {
	if _, err := n.views.ReadCurrent(ctx); err != nil {
		return nil, err
	}
	return n.inventory.GetState().Document, nil
}

// reconfigureNode updates what the node derives from the inventory.
func (n *node) reconfigureNode(inv *inventory.Inventory) error {
	n.store.SetResources(inv.Resources)
	n.reports.SetProxies(inv, n.self.Site)
	n.link.setInventory(inv, n.self.Site)
	n.traffic.SetDuration(inv.Analysis.TraceWindow)
	if inv.Version > 0 {
		n.sources.reloaded.Store(nil)
	}
	n.sources.changed.NotifyAll()
	return nil
}

// getNumberingSite returns the only site that numbers versions, so that no cut link and no forced move can produce two with one
// number, and the step between its numbers. That is the target site, which outlives the other, unless it has been taken over.
func (n *node) getNumberingSite() (site domain.Site, versionStep uint64) {
	inv := n.getInventory()
	if n.views.GetLatest().State.Migration.GetLostSite() == inv.TargetSite {
		return inv.SourceSite, takeoverVersionStep
	}
	return inv.TargetSite, 1
}

// submitInventory numbers update after latestVersion, and commits it at the site that numbers versions.
func (n *node) submitInventory(ctx context.Context, update *inventory.Update, latestVersion uint64, differences []inventory.Difference) (*commitReceipt, error) {
	site, versionStep := n.getNumberingSite()
	update.Version = latestVersion + versionStep
	if err := n.recordAction(ctx, "", describeChange(update.Version, differences)); err != nil {
		return nil, err
	}
	if site == n.self.Site {
		return n.commitInventory(ctx, update)
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout+view.StoreTimeout)
	defer cancel()
	return client.CallFirst(ctx, n.peerControls, commitInventoryProcedure, update)
}

// commitInventory serves commitInventoryProcedure. It is idempotent.
func (n *node) commitInventory(ctx context.Context, update *inventory.Update) (*commitReceipt, error) {
	base, err := n.readInventory(ctx, nil)
	if err != nil {
		return nil, err
	}
	if site, _ := n.getNumberingSite(); site != n.self.Site {
		return &commitReceipt{}, nil // The sender has yet to learn of a takeover or a rejoin.
	}
	if base.Digest == update.BaseDigest && base.Version < update.Version {
		next, err := base.ApplyUpdate(update)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err := n.storeInventory(ctx, next, base.Version); err != nil {
			return nil, err
		}
	}
	latest := n.inventory.GetState().Document
	return &commitReceipt{IsCommitted: latest.Version == update.Version && latest.Digest == update.Digest}, nil
}

// storeInventory writes document, unless the store has a later version than maxReplacedVersion.
func (n *node) storeInventory(ctx context.Context, document *inventory.Document, maxReplacedVersion uint64) error {
	for stored := n.views.GetLatest().Inventory; stored.Version <= maxReplacedVersion; stored = n.views.GetLatest().Inventory {
		isUnchanged := clientv3.Compare(clientv3.ModRevision(store.InventoryKey), "=", stored.Revision)
		isCommitted, err := n.views.CommitWrites(ctx, []clientv3.Cmp{isUnchanged}, clientv3.OpPut(store.InventoryKey, string(document.Compress())))
		if err != nil {
			return fmt.Errorf("store version %d of the inventory: %w", document.Version, err)
		}
		if isCommitted {
			break
		}
	}
	return nil
}

// restoreInventory gives a new or restored store the node's saved version. It retries until ctx ends.
func (n *node) restoreInventory(ctx context.Context) error {
	saved := n.inventory.GetState().Document
	for isDone := saved.Version == 0; !isDone; {
		isDone = n.storeInventory(ctx, saved, saved.Version-1) == nil || !wakeup.WaitForChange(ctx, view.StoreTimeout)
	}
	return nil
}

// mirrorInventory stores each later version of the other site, unless that is the lost source site, until ctx ends.
func (l *leader) mirrorInventory(ctx context.Context) {
	listAddresses := func() []string {
		if l.isClosed(l.otherSite) {
			return nil
		}
		return l.getInventory().ListControlAddresses(l.self.Site, l.otherSite)
	}
	distribution.FollowVersions(ctx, l.inventory.GetState, l.credential, listAddresses, func(document *inventory.Document) error {
		own, source := l.inventory.GetState().Document, l.getInventory().SourceSite
		if l.otherSite != source || l.views.GetLatest().State.Migration.GetLostSite() != source || own.Version == 0 {
			return l.storeInventory(ctx, document, document.Version-1)
		}
		// The source site has numbered document during a takeover of its own. If that has lost, this site's content gets a later number.
		if peer := l.peer.Load(); peer == nil || peer.state.Migration.GetLostSite() != source {
			return fmt.Errorf("site %s has version %d, and it is not yet known whose takeover prevails", source, document.Version)
		}
		renumbered := *own
		renumbered.Version = document.Version + 1
		return l.storeInventory(ctx, &renumbered, own.Version)
	})
}
