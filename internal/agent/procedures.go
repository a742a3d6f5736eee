package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func (a *agent) buildHandler() http.Handler {
	mux := http.NewServeMux()
	rpc.Handoff.Register(mux, a.runHandoff)
	rpc.AwaitRendezvous.Register(mux, a.rendezvous.AwaitRendezvous)
	rpc.ReportPreparation.Register(mux, a.rendezvous.ReportPreparation)
	rpc.ReadStall.Register(mux, a.readStall)
	rpc.ProbeHost.Register(mux, a.probeHost)
	rpc.ReadHostLoad.Register(mux, a.readHostLoad)
	rpc.ListReplicas.Register(mux, a.listReplicas)
	rpc.FindUnloggedTables.Register(mux, a.findUnloggedTables)
	rpc.VerifyReplicas.Register(mux, a.verifyReplicas)
	rpc.ExportRecord.Register(mux, a.exportRecord)
	rpc.ImportRecord.Register(mux, a.importRecord)
	rpc.InspectReplica.Register(mux, a.inspectReplica)
	rpc.AdoptReplica.Register(mux, a.adoptReplica)
	rpc.DetachReplica.Register(mux, a.detachReplica)
	rpc.OnboardReplica.Register(mux, a.onboardReplica)
	rpc.CloseListener.Register(mux, a.closeListener)
	rpc.ReadDirectAccess.Register(mux, a.readDirectAccess)
	rpc.ReadMemberState.Register(mux, a.readMemberState)
	rpc.RunPatroniStep.Register(mux, a.runPatroniStep)
	rpc.MovePrimaries.Register(mux, a.movePrimaries)
	rpc.ReadSavedPosition.Register(mux, a.readSavedPosition)
	rpc.ReadRedisVersions.Register(mux, a.readRedisVersions)
	watchFlushProcedure.Register(mux, a.streamFlushes)
	relayUpdateRecordProcedure.Register(mux, a.relayUpdateRecord)
	a.registerPostgresProcedures(mux)
	monitoring.RegisterEndpoints(mux, a)
	return mux
}

func (a *agent) runHandoff(ctx context.Context, request *api.HandoffRequest) (*ownership.HandoffResult, error) {
	replica, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	// What has ended the previous attempt, such as a failover, belongs to the command's stall.
	var earlierStall time.Duration
	if !request.Order.FailFast {
		earlierStall = replica.gate.GetRunningWaits().Longest
	}
	if !request.Order.DryRun {
		defer replica.stopAfterBacklog(replica.gate.MeasureWaits())
	}
	load := replica.gate.GetLoad()
	select {
	case result := <-replica.runReportedHandoff(ctx, request.Order):
		if !request.Order.DryRun {
			recordStall(&result, replica.measureStall(ctx, request.Order, result, load), earlierStall)
		}
		return &result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *agent) listReplicas(context.Context, *api.Empty) (*api.ReplicaList, error) {
	list := &api.ReplicaList{Link: a.scheduler.pacer.GetLoad(), CanTakeOver: true}
	for _, replica := range a.listAllReplicas() {
		status := replica.getReplicaStatus()
		status.Findings = replica.supervisor.maintenance.GetFindings()
		if checker, canCheck := replica.supervisor.maintenance.(interface{ HasRunPreflight() bool }); canCheck {
			status.AwaitsPreflight = status.Writable && !checker.HasRunPreflight()
		}
		management := replica.management.Get()
		status.UnmanagedPrimary = cmp.Or(management.DetachedPrimary, management.Adoption.Primary)
		list.Replicas = append(list.Replicas, status)
	}
	return list, nil
}

func (a *agent) exportRecord(_ context.Context, request *api.ExportRecordRequest) (*api.SignedRecord, error) {
	replica, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	signed, err := a.datagrams.EncodeStatus(request.Resource, replica.getNodeStatus())
	return &api.SignedRecord{Resource: request.Resource, Site: a.config.Site, Datagram: signed}, err
}

func (a *agent) importRecord(_ context.Context, record *api.SignedRecord) (*api.Empty, error) {
	if record.Site == a.config.Site {
		return nil, fmt.Errorf("the record is from site %s, which is the site of agent %s", record.Site, a.config.Name)
	}
	return &api.Empty{}, a.deliverDatagram(record.Datagram)
}

func callPeer[Request, Response any](ctx context.Context, a *agent, name string, procedure rpc.Unary[Request, Response], request *Request) (*Response, error) {
	return peers.Call(ctx, a.peers, name, procedure, request)
}
