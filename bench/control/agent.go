package main

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/internal/transport/snapshot"
)

const (
	linkReportInterval = time.Second
	storeRetryDelay    = 100 * time.Millisecond
)

// agentFleet runs the control-plane traffic of every agent: the record watch, link reports, replica
// lists and the record transitions of a handoff.
type agentFleet struct {
	inv *inventory.Inventory
	// controls maps an agent's name to the *client.AddressGroup of its control nodes.
	controls sync.Map
}

func (f *agentFleet) runAgent(ctx context.Context, credential *identity.Identity, name string) error {
	agent, _ := f.inv.FindAgent(name)
	listener, err := net.Listen("tcp", agent.API.Address)
	if err != nil {
		return err
	}
	apiClient, addresses := rpc.NewClient(credential), f.inv.ListControlAddresses(agent.Site, agent.Site)
	f.controls.Store(name, client.NewAddressGroup(apiClient, addresses))
	var latest atomic.Pointer[api.Snapshot]
	latest.Store(&api.Snapshot{})
	go snapshot.Watch(ctx, apiClient, addresses, name, func(current api.Snapshot) { latest.Store(&current) })
	go func() {
		for leader := client.NewAddressGroup(apiClient, addresses); clock.Sleep(ctx, linkReportInterval) == nil; {
			_, _ = client.CallFirst(ctx, leader, rpc.ReportLink, &api.LinkReport{Agent: name, WALRate: 1e6}) // The next report replaces a lost one.
		}
	}()
	for _, resource := range f.inv.Resources {
		if f.inv.ListReplicaAgents(resource, agent.Site)[0].Name == name {
			f.applyTransition(ctx, name, resource.Name, ownership.Transition{
				Kind: ownership.Appoint, Basis: ownership.NewRecord(agent.Site == f.inv.SourceSite), Agent: name,
			})
		}
	}
	mux := http.NewServeMux()
	rpc.ListReplicas.Register(mux, func(context.Context, *api.Empty) (*api.ReplicaList, error) {
		return describeReplicas(agent, latest.Load().Records), nil
	})
	rpc.Handoff.Register(mux, func(_ context.Context, request *api.HandoffRequest) (*ownership.HandoffResult, error) {
		return f.exchangeRecords(ctx, agent, request), nil
	})
	return rpc.Serve(ctx, listener, credential, mux)
}

func describeReplicas(agent inventory.Agent, records map[string]ownership.Record) *api.ReplicaList {
	list := &api.ReplicaList{Link: api.LinkLoad{RTT: roundTripTime}}
	for resource, record := range records {
		replica := api.ReplicaStatus{Resource: resource, Agent: agent.Name, Site: agent.Site, Management: api.ManagementManaged, Healthy: true}
		replica.Writable = record.Role == ownership.RoleOwner && record.Primary == agent.Name
		if replica.Writable {
			replica.Replication = &api.ReplicationStatus{IsStreaming: true}
		}
		list.Replicas = append(list.Replicas, replica)
	}
	return list
}

// exchangeRecords makes the transitions of a handoff. Its HoldDuration is the time of the store calls
// that a real handoff makes in sequence while writes are held: a read, the release and the verdict.
func (f *agentFleet) exchangeRecords(ctx context.Context, source inventory.Agent, request *api.HandoffRequest) *ownership.HandoffResult {
	resource, _ := f.inv.FindResource(request.Resource)
	target := f.inv.ListReplicaAgents(resource, f.inv.GetOtherSite(source.Site))[0]
	apply := func(agent inventory.Agent, transition ownership.Transition) ownership.Record {
		return f.applyTransition(ctx, agent.Name, resource.Name, transition)
	}
	read := ownership.Transition{Kind: ownership.Read}
	owner, follower := apply(source, read), apply(target, read)
	if owner.Role != ownership.RoleOwner {
		return &ownership.HandoffResult{Outcome: ownership.OutcomeDeclined, Reason: "the site is not the owner"}
	}
	arm := ownership.EpochReservation{AttemptID: follower.Version, Epoch: max(owner.Epoch, owner.HighestUsedEpoch) + 1}
	release := ownership.Release{Epoch: apply(target, ownership.Transition{Kind: ownership.ArmEpoch, Basis: follower, Reservation: arm}).Reservation.Epoch}
	heldAt := time.Now()
	owner = apply(source, read)
	if apply(source, ownership.Transition{
		Kind: ownership.ReleaseOwnership, Basis: owner, Release: release, Generation: request.Order.Generation,
	}).Role != ownership.RoleReleased {
		return &ownership.HandoffResult{Outcome: ownership.OutcomeAborted, Reason: "the store rejected the release"}
	}
	verdict := apply(target, ownership.Transition{Kind: ownership.AcceptRelease, Basis: follower, Release: release}).Decision
	result := &ownership.HandoffResult{Outcome: ownership.OutcomeMoved, HoldDuration: time.Since(heldAt)}
	apply(source, ownership.Transition{Kind: ownership.ApplyReleaseDecision, Decision: verdict})
	return result
}

// applyTransition retries until a control node answers, or ctx ends.
func (f *agentFleet) applyTransition(ctx context.Context, agent, resource string, transition ownership.Transition) ownership.Record {
	controls, _ := f.controls.Load(agent)
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, storeRetryDelay) == nil {
		if response, err := client.CallFirst(ctx, controls.(*client.AddressGroup), rpc.UpdateRecord,
			&api.UpdateRecordRequest{Resource: resource, Transition: transition}); err == nil {
			return response.Record
		}
	}
	return ownership.Record{}
}
