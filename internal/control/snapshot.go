package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/snapshot"
)

var errQuorumLost = errors.New("the control node has lost its quorum")

// streamSnapshots serves api.WatchSnapshot.
func (n *node) streamSnapshots(ctx context.Context, request *api.WatchSnapshotRequest, send func(*api.Snapshot) error) error {
	if request.Node != api.GetCaller(ctx).Name {
		return api.DenyCaller(ctx, "watch the snapshot of %q", request.Node)
	}
	if proxy, found := n.inv.FindProxy(request.Node); found && proxy.Site == n.self.Site {
		return n.streamProxySnapshots(ctx, request.Known, send)
	}
	if agent, found := n.inv.FindAgent(request.Node); found && agent.Site == n.self.Site {
		return n.streamRecords(ctx, agent.Name, send)
	}
	return connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s has no proxy or agent %q", n.self.Site, request.Node))
}

// streamRecords sends the records of the resources that have a replica on agent.
func (n *node) streamRecords(ctx context.Context, agent string, send func(*api.Snapshot) error) error {
	var resources []string
	for _, resource := range n.inv.Resources {
		if slices.ContainsFunc(resource.Replicas, func(replica inventory.Replica) bool { return replica.Agent == agent }) {
			resources = append(resources, resource.Name)
		}
	}
	var sent map[string]ownership.Record
	return n.streamChanges(ctx, api.SnapshotHeartbeatInterval, func(isHeartbeatDue bool) (bool, []<-chan struct{}, error) {
		current, changed := n.views.latest.Load(), map[string]ownership.Record{}
		records := current.records[n.self.Site]
		for _, resource := range resources {
			if record := records[resource]; record != sent[resource] {
				changed[resource] = record
			}
		}
		sent = records
		isSent, err := sendDelta(api.Snapshot{Records: changed}, isHeartbeatDue, send)
		return isSent, []<-chan struct{}{current.superseded}, err
	})
}

func sendDelta(delta api.Snapshot, isHeartbeatDue bool, send func(*api.Snapshot) error) (isSent bool, err error) {
	if snapshot.IsEmpty(delta) && !isHeartbeatDue {
		return false, nil
	}
	return true, send(&delta)
}

// streamChanges calls sendChanges once the view is current, and again when one of the channels that
// it has returned is closed, or heartbeatInterval after the last message.
func (n *node) streamChanges(ctx context.Context, heartbeatInterval time.Duration, sendChanges func(isHeartbeatDue bool) (isSent bool, changes []<-chan struct{}, err error)) error {
	if _, err := n.views.readCurrent(ctx); err != nil {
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
		if !waitForChange(ctx, time.Until(heartbeatAt), changes...) {
			return nil
		}
	}
	return connect.NewError(connect.CodeUnavailable, errQuorumLost)
}

// buildProxySnapshot omits the plan and weights of an unverified state, which may be older than
// those that the proxy has.
func (n *node) buildProxySnapshot(current *view) api.Snapshot {
	if !current.state.IsVerified(current.restoreID) {
		return api.Snapshot{Routes: current.routes, Instances: current.instances.GetAddresses()}
	}
	return api.Snapshot{
		RoutingVersion: current.state.RoutingVersion,
		Plan:           current.state.Migration.Plan,
		Weights:        current.state.GetWeights(),
		Routes:         current.routes,
		Affinity:       &api.AffinityCorrections{Entries: current.state.Migration.Affinity},
		Instances:      current.instances.GetAddresses(),
		IsDark:         n.self.Site == n.inv.SourceSite && current.state.IsSourceDark(),
	}
}
