package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/distribution"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// admissionPollInterval separates the checks for a replica that can end its joining.
	admissionPollInterval = 250 * time.Millisecond
	// admissionDelay outlasts any lease that the replaced replica has granted or holds.
	admissionDelay = ownership.LeaseDuration * 3 / 2
)

// listVersionsProcedure returns what one control node knows of the nodes' inventory versions.
var listVersionsProcedure = rpc.NewUnary[api.Empty, nodeVersions]("/siteshift.v1.Inventory/ListVersions", rpc.Control)

type nodeVersions = map[string]distribution.NodeVersion

// clusterVersions merges the answers of all control nodes to listVersionsProcedure.
type clusterVersions struct {
	versions         nodeVersions
	answeredControls []inventory.Control
}

func (n *node) listVersions(context.Context, *api.Empty) (*nodeVersions, error) {
	return new(n.inventoryFeed.ListVersions()), nil
}

func (n *node) gatherVersions(ctx context.Context) clusterVersions {
	var mutex sync.Mutex
	cluster, controls := clusterVersions{versions: nodeVersions{}}, n.getInventory().Controls
	n.callReachableControls(ctx, func(ctx context.Context, index int, paths *client.AddressGroup) {
		versions, err := client.CallFirst(ctx, paths, listVersionsProcedure, &api.Empty{})
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			cluster.addAnswer(controls[index], *versions)
		}
	})
	return cluster
}

// addAnswer prefers what a running node has reported, since a restarted one may have an earlier version.
func (c *clusterVersions) addAnswer(control inventory.Control, versions nodeVersions) {
	c.answeredControls = append(c.answeredControls, control)
	for name, reported := range versions {
		known := c.versions[name]
		if reported.IsRunning && !known.IsRunning || reported.IsRunning == known.IsRunning && reported.Version > known.Version {
			c.versions[name] = reported
		}
	}
}

func (c *clusterVersions) getLatestVersion() (latest uint64) {
	for _, reported := range c.versions {
		latest = max(latest, reported.Version)
	}
	return latest
}

// getInventoryStatus serves rpc.GetInventoryStatus.
func (n *node) getInventoryStatus(ctx context.Context, _ *api.Empty) (*rpc.InventoryStatus, error) {
	if _, err := n.views.ReadCurrent(ctx); err != nil {
		return nil, err
	}
	inv, versions := n.getInventory(), n.gatherVersions(ctx).versions
	status := &rpc.InventoryStatus{Version: inv.Version, Failures: map[string]string{}, JoiningReplicas: describeJoiningReplicas(inv)}
	for _, subject := range inv.ListSubjects() {
		switch reported := versions[subject.Name]; {
		case n.isClosed(subject.Site):
		case !reported.IsRunning:
			status.SilentNodes = append(status.SilentNodes, subject.Name)
		case reported.Version < inv.Version:
			status.PendingNodes = append(status.PendingNodes, subject.Name)
		case reported.Failure != "":
			status.Failures[subject.Name] = reported.Failure
		default:
			status.CurrentNodeCount++
		}
	}
	return status, nil
}

func describeJoiningReplicas(inv *inventory.Inventory) (descriptions []string) {
	for _, resource := range inv.Resources {
		for _, replica := range resource.Replicas {
			if replica.IsJoining {
				peers := inv.ListSitePeers(resource, replica.Agent)
				descriptions = append(descriptions, fmt.Sprintf("%s on %s starts once %v have applied the inventory", resource.Name, replica.Agent, peers))
			}
		}
	}
	return descriptions
}

// admitReplicas takes the second step of each inventory.Replacement, until ctx ends.
func (l *leader) admitReplicas(ctx context.Context) {
	for l.self.Site == l.getInventory().TargetSite && wakeup.WaitForChange(ctx, admissionPollInterval) {
		if len(describeJoiningReplicas(l.getInventory())) == 0 {
			continue
		}
		if err := l.admitAcknowledgedReplicas(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("admitting the joining replicas failed", "error", err)
		}
	}
}

func (l *leader) admitAcknowledgedReplicas(ctx context.Context) error {
	base := l.inventory.GetState().Document
	inv, err := l.inventory.DecodeDocument(base)
	if err != nil {
		return err
	}
	versions := l.gatherVersions(ctx).versions
	update := inv.AdmitReplicas(func(peers []string) bool {
		return !slices.ContainsFunc(peers, func(peer string) bool { return versions[peer].Version != base.Version })
	})
	if update == nil {
		return nil
	}
	if err := clock.Sleep(ctx, admissionDelay); err != nil {
		return err
	}
	update.Version = base.Version + 1
	_, err = l.commitInventory(ctx, base.MergeUpdate(update).BuildUpdate(base))
	return err
}
