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
	buildSnapshot, err := n.selectSnapshotBuilder(request.Node)
	if err != nil {
		return err
	}
	var sent api.Snapshot
	return n.streamChanges(ctx, api.SnapshotHeartbeatInterval, nil, func(current *view, isHeartbeatDue bool) (bool, error) {
		next := buildSnapshot(current)
		delta := snapshot.Diff(sent, next)
		if snapshot.IsEmpty(delta) && !isHeartbeatDue {
			return false, nil
		}
		sent = next
		return true, send(&delta)
	})
}

// streamChanges calls sendChanges with a current view, then after each change of the view, each
// notification of wakeup (which may be nil), and heartbeatInterval after the last message.
func (n *node) streamChanges(ctx context.Context, heartbeatInterval time.Duration, wakeup *signal, sendChanges func(current *view, isHeartbeatDue bool) (isSent bool, err error)) error {
	if _, err := n.views.readCurrent(ctx); err != nil {
		return err
	}
	n.hasQuorum.Store(true)
	for heartbeatAt := time.Now(); n.hasQuorum.Load(); {
		var woken <-chan struct{}
		if wakeup != nil {
			woken = wakeup.getChannel()
		}
		current := n.views.latest.Load()
		isSent, err := sendChanges(current, !time.Now().Before(heartbeatAt))
		if err != nil {
			return err
		}
		if isSent {
			heartbeatAt = time.Now().Add(heartbeatInterval)
		}
		if !waitForChange(ctx, time.Until(heartbeatAt), current.superseded, woken) {
			return nil
		}
	}
	return connect.NewError(connect.CodeUnavailable, errQuorumLost)
}

// selectSnapshotBuilder returns the function that builds the snapshot of the proxy or agent called name.
func (n *node) selectSnapshotBuilder(name string) (func(*view) api.Snapshot, error) {
	if proxy, found := n.inv.FindProxy(name); found && proxy.Site == n.self.Site {
		return n.buildProxySnapshot, nil
	}
	if agent, found := n.inv.FindAgent(name); !found || agent.Site != n.self.Site {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s has no proxy or agent %q", n.self.Site, name))
	}
	var resources []string
	for _, resource := range n.inv.Resources {
		if slices.ContainsFunc(resource.Replicas, func(replica inventory.Replica) bool { return replica.Agent == name }) {
			resources = append(resources, resource.Name)
		}
	}
	return func(current *view) api.Snapshot {
		records := make(map[string]ownership.Record, len(resources))
		for _, resource := range resources {
			if record, found := current.records[n.self.Site][resource]; found {
				records[resource] = record
			}
		}
		return api.Snapshot{Records: records}
	}, nil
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
