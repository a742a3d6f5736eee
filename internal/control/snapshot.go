package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

var errQuorumLost = errors.New("the control node has lost its quorum")

// streamSnapshots serves rpc.WatchSnapshot.
func (n *node) streamSnapshots(ctx context.Context, request *api.WatchSnapshotRequest, send func(*api.Snapshot) error) error {
	if request.Node != rpc.GetCaller(ctx).Name {
		return rpc.DenyCaller(ctx, "watch the snapshot of %q", request.Node)
	}
	if proxy, found := n.getInventory().FindProxy(request.Node); found && proxy.Site == n.self.Site {
		if len(n.getInventory().ListExternalResources()) > 0 {
			if err := n.checkStartupComparison(n.views.GetLatest()); err != nil {
				return err
			}
		}
		return n.streamProxySnapshots(ctx, request.Known, send)
	}
	if agent, found := n.getInventory().FindAgent(request.Node); found && agent.Site == n.self.Site {
		return n.streamRecords(ctx, agent.Name, send)
	}
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s has no proxy or agent %q", n.self.Site, request.Node))
}

// streamRecords sends the records of the resources that have a replica on agent.
func (n *node) streamRecords(ctx context.Context, agent string, send func(*api.Snapshot) error) error {
	var resources []string
	var listedFrom *inventory.Inventory
	var sent map[string]ownership.Record
	var weights resourceWeightTracker
	return n.streamChanges(ctx, api.SnapshotHeartbeatInterval, func(isHeartbeatDue bool) (bool, []<-chan struct{}, error) {
		current, changed := n.views.GetLatest(), map[string]ownership.Record{}
		records := current.Records[n.self.Site]
		if inv := n.getInventory(); inv != listedFrom {
			resources, listedFrom, sent = listAgentResources(inv, agent), inv, nil
		}
		for _, resource := range resources {
			if record := records[resource]; record != sent[resource] {
				changed[resource] = record
			}
		}
		sent = records
		delta := api.Snapshot{Records: changed, ResourceWeights: weights.collectChanges(listedFrom, current.State, resources)}
		isSent, err := sendDelta(delta, isHeartbeatDue, send)
		return isSent, []<-chan struct{}{current.Superseded}, err
	})
}

func listAgentResources(inv *inventory.Inventory, agent string) (names []string) {
	for _, resource := range inv.Resources {
		if resource.HasServer(agent) {
			names = append(names, resource.Name)
		}
	}
	return names
}

func sendDelta(delta api.Snapshot, isHeartbeatDue bool, send func(*api.Snapshot) error) (isSent bool, err error) {
	if snapshot.IsEmpty(delta) && !isHeartbeatDue {
		return false, nil
	}
	return true, send(&delta)
}

// streamChanges calls sendChanges once the view is current, and again when one of the channels that
// it has returned is closed, or heartbeatInterval after the last message.
func (n *node) streamChanges(
	ctx context.Context, heartbeatInterval time.Duration, sendChanges func(isHeartbeatDue bool) (isSent bool, changes []<-chan struct{}, err error),
) error {
	if _, err := n.views.ReadCurrent(ctx); err != nil {
		return err
	}
	n.hasQuorum.Store(true)
	for heartbeatAt := time.Now(); n.hasQuorum.Load(); {
		isSent, changes, err := sendChanges(!time.Now().Before(heartbeatAt))
		if err != nil {
			return err
		}
		if isSent {
			heartbeatAt = time.Now().Add(heartbeatInterval)
		}
		if !wakeup.WaitForChange(ctx, time.Until(heartbeatAt), changes...) {
			return nil
		}
	}
	return connect.NewError(connect.CodeUnavailable, errQuorumLost)
}

// buildProxySnapshot omits the plan and weights of an unverified or unconfirmed state, which may be older than
// those that the proxy has.
func (n *node) buildProxySnapshot(current *view.View) api.Snapshot {
	if isVerified := current.State.IsVerified(current.RestoreID); !isVerified || current.State.Migration.IsUnconfirmed {
		partial := api.Snapshot{Routes: current.Routes, Instances: current.Instances.GetAddresses()}
		if isVerified {
			partial.ExternalRoutes = current.State.Migration.GetExternalRoutes()
		}
		if weights := current.State.GetConfirmedWeights(); isVerified && len(weights) > 0 {
			partial.RoutingVersion, partial.Weights, partial.Pinning = current.State.RoutingVersion, weights, current.State.BuildPinningPolicy()
		}
		return partial
	}
	return api.Snapshot{
		RoutingVersion:  current.State.RoutingVersion,
		Plan:            current.State.Migration.Plan,
		Weights:         current.State.GetWeights(),
		Steps:           current.State.ListSteps(),
		Routes:          current.Routes,
		ExternalRoutes:  current.State.Migration.GetExternalRoutes(),
		Affinity:        &api.AffinityCorrections{Entries: current.State.Migration.Affinity},
		Pinning:         current.State.BuildPinningPolicy(),
		Instances:       current.Instances.GetAddresses(),
		IsRefusing:      n.self.Site == n.getInventory().SourceSite && current.State.IsSourceRefusing(),
		RefusalDeadline: current.State.GetRefusalDeadline(),
	}
}
