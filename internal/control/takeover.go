package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// lostSiteProbeDuration exceeds the interval of the statuses that cross the link.
const lostSiteProbeDuration = 1300 * time.Millisecond

// probeOtherSiteProcedure returns the nodes of the other site that answer the called sibling.
var probeOtherSiteProcedure = rpc.NewUnary[api.Empty, []string]("/siteshift.v1.Control/ProbeOtherSite", rpc.Control)

// probeOtherSite counts a completed TLS handshake as an answer, since a load balancer may accept connections for a node that is gone.
func (n *node) probeOtherSite(ctx context.Context, _ *api.Empty) (*[]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lostSiteProbeDuration-100*time.Millisecond)
	defer cancel()
	var answering []string
	var mutex sync.Mutex
	var probes sync.WaitGroup
	probeNode := func(node inventory.Node, role identity.Role, endpoint inventory.Endpoint) {
		for _, address := range endpoint.GetAddresses(n.self.Site, node.Site) {
			if node.Site != n.otherSite {
				return
			}
			probes.Go(func() {
				if connection, err := link.DialNode(ctx, n.credential, role, []string{address}); err == nil {
					_ = connection.Close() // Only the handshake matters.
					mutex.Lock()
					defer mutex.Unlock()
					answering = append(answering, node.Name)
				}
			})
		}
	}
	inv := n.getInventory()
	for _, control := range inv.Controls {
		probeNode(control.Node, identity.RoleControl, control.API)
	}
	for _, agent := range inv.Agents {
		probeNode(agent.Node, identity.RoleAgent, agent.API)
	}
	for _, proxy := range inv.Proxies {
		probeNode(proxy.Node, identity.RoleProxy, proxy.Peer)
	}
	probes.Wait()
	return &answering, nil
}

// probeLostSite asks every control node of this site, and lasts for lostSiteProbeDuration.
func (n *node) probeLostSite(ctx context.Context) (probe rollout.LostSiteProbe) {
	ctx, cancel := context.WithTimeout(ctx, lostSiteProbeDuration)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, control := range n.getInventory().Controls {
		if control.Site != n.self.Site {
			continue
		}
		calls.Go(func() {
			answering, err := probeOtherSiteProcedure.Call(ctx, n.client, control.API.Address, &api.Empty{})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				probe.AnsweringNodes = append(probe.AnsweringNodes, *answering...)
			} else if connect.CodeOf(err) == connect.CodeUnimplemented {
				probe.OutdatedNodes = append(probe.OutdatedNodes, control.Name)
			}
		})
	}
	calls.Go(func() { probe.HasUnloggedTables = n.findUnloggedTables(ctx) })
	calls.Wait()
	<-ctx.Done()
	return probe
}

// findUnloggedTables asks the agents of this site, and returns rollout.LostSiteProbe.HasUnloggedTables.
func (n *node) findUnloggedTables(ctx context.Context) map[string]bool {
	hasUnloggedTables := map[string]bool{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, agent := range n.getInventory().Agents {
		if agent.Site != n.self.Site {
			continue
		}
		calls.Go(func() {
			// The report names the resources for which no agent has answered.
			if answer, err := rpc.FindUnloggedTables.Call(ctx, n.client, agent.API.Address, &api.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				for resource, found := range *answer {
					hasUnloggedTables[resource] = hasUnloggedTables[resource] || found
				}
			}
		})
	}
	calls.Wait()
	return hasUnloggedTables
}

// inspectTakeover serves rpc.InspectTakeover.
func (n *node) inspectTakeover(ctx context.Context, request *api.InspectTakeoverRequest) (*api.TakeoverReport, error) {
	if request.LostSite != n.otherSite {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the lost site is %.100q, but site %s can take over only from %s", request.LostSite, n.self.Site, n.otherSite))
	}
	probe := n.probeLostSite(ctx)
	health, answers := n.pollAgents(ctx, n.getInventory().Resources)
	for name, list := range answers {
		if agent, _ := n.getInventory().FindAgent(name); agent.Site == n.otherSite {
			probe.AnsweringNodes = append(probe.AnsweringNodes, name)
		} else if !list.CanTakeOver && !request.IsStatelessOnly {
			probe.OutdatedNodes = append(probe.OutdatedNodes, name)
		}
		for _, replica := range list.Replicas {
			// A status from after the start of the probe shows a path that only the agents have.
			if arrival := replica.Arrival; replica.Site == n.self.Site && arrival != nil && arrival.RemoteAgent != "" && arrival.RemoteSilence < lostSiteProbeDuration {
				probe.AnsweringNodes = append(probe.AnsweringNodes, arrival.RemoteAgent)
			}
		}
	}
	slices.Sort(probe.AnsweringNodes)
	slices.Sort(probe.OutdatedNodes)
	probe.AnsweringNodes = slices.Compact(probe.AnsweringNodes)
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	observation := n.buildObservation(current)
	observation.Health = health
	return new(n.getMachine().InspectTakeover(current.State, request.IsStatelessOnly, probe, observation)), nil
}

// submitTakeover repeats the inspection, so that the command is declined if the site has returned since the operator's confirmation.
func (n *node) submitTakeover(ctx context.Context, command api.Command) (*api.Progress, error) {
	report, err := n.inspectTakeover(ctx, &api.InspectTakeoverRequest{LostSite: command.Site, IsStatelessOnly: command.IsStatelessOnly})
	if err != nil {
		return nil, err
	}
	var result *api.CommandResult
	err = n.updateState(ctx, func(current *view.View) (next rollout.SiteState, err error) {
		if next, result, err = n.getMachine().SubmitTakeover(current.State, command, *report, n.buildObservation(current)); err != nil {
			err = connect.NewError(connect.CodeInvalidArgument, err)
		}
		return next, err
	})
	switch {
	case err != nil:
		return nil, err
	case result != nil:
		return &api.Progress{Result: *result}, nil
	}
	return n.describeProgress(n.views.GetLatest(), &api.GetProgressRequest{CommandID: command.ID})
}

// takeOverRecords applies the last takeover to this site's records, until ctx ends.
func (l *leader) takeOverRecords(ctx context.Context) {
	for {
		current := l.views.GetLatest()
		var updates sync.WaitGroup
		for resource, transition := range l.getMachine().ListTakeoverTransitions(current.State, current.RestoreID, current.Records) {
			updates.Go(func() { l.updateRecord(ctx, resource, transition) })
		}
		updates.Wait()
		if !wakeup.WaitForChange(ctx, time.Second, current.Superseded) {
			return
		}
	}
}
