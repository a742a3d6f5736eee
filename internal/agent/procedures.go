package agent

import (
	"context"
	"fmt"
	"net/http"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/ownership"
)

func (a *agent) buildHandler() http.Handler {
	mux := http.NewServeMux()
	api.Handoff.Register(mux, a.runHandoff)
	api.AwaitRendezvous.Register(mux, a.rendezvous.awaitRendezvous)
	api.ListReplicas.Register(mux, a.listReplicas)
	api.VerifyReplicas.Register(mux, a.verifyReplicas)
	api.ExportRecord.Register(mux, a.exportRecord)
	api.ImportRecord.Register(mux, a.importRecord)
	api.InspectReplica.Register(mux, a.inspectReplica)
	api.AdoptReplica.Register(mux, a.adoptReplica)
	api.DetachReplica.Register(mux, a.detachReplica)
	api.OnboardReplica.Register(mux, a.onboardReplica)
	a.registerMaintenance(mux)
	monitoring.RegisterEndpoints(mux, a)
	return mux
}

func (a *agent) runHandoff(ctx context.Context, request *api.HandoffRequest) (*ownership.HandoffResult, error) {
	replica, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	select {
	case result := <-replica.startHandoff(request.Order):
		return &result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *agent) listReplicas(context.Context, *api.Empty) (*api.ReplicaList, error) {
	list := &api.ReplicaList{Link: a.scheduler.pacer.GetLoad()}
	for _, replica := range a.listAllReplicas() {
		status := replica.getReplicaStatus()
		status.Findings = replica.supervisor.maintenance.getFindings()
		list.Replicas = append(list.Replicas, status)
	}
	return list, nil
}

func (a *agent) exportRecord(_ context.Context, request *api.ExportRecordRequest) (*api.SignedRecord, error) {
	replica, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	signed, err := a.datagrams.encodeStatus(request.Resource, replica.getNodeStatus())
	return &api.SignedRecord{Resource: request.Resource, Site: a.config.Site, Datagram: signed}, err
}

func (a *agent) importRecord(_ context.Context, record *api.SignedRecord) (*api.Empty, error) {
	if record.Site == a.config.Site {
		return nil, fmt.Errorf("the record is from site %s, which is the site of agent %s", record.Site, a.config.Name)
	}
	return &api.Empty{}, a.deliverDatagram(record.Datagram)
}
