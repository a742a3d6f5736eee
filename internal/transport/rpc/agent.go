package rpc

import (
	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// Procedures that agents serve.
var (
	// Handoff hands a resource from the called agent, which must be its primary, to the other site.
	// It returns within 2 minutes. A call during a running handoff waits for that handoff's result. The
	// handoff continues if the caller disconnects.
	Handoff = NewUnary[api.HandoffRequest, ownership.HandoffResult]("/siteshift.v1.Agent/Handoff", Control)
	// ListReplicas reports the replicas on the called agent.
	ListReplicas = NewUnary[api.Empty, api.ReplicaList]("/siteshift.v1.Agent/ListReplicas", Viewer, Control)
	// FindUnloggedTables reports, by resource, whether a replica on the called agent has unlogged tables. It omits those that it cannot read.
	FindUnloggedTables = NewUnary[api.Empty, map[string]bool]("/siteshift.v1.Agent/FindUnloggedTables", Control)
	// ExportRecord returns the called agent's signed record, with its open release or latest verdict.
	ExportRecord = NewUnary[api.ExportRecordRequest, api.SignedRecord]("/siteshift.v1.Agent/ExportRecord", Operator)
	// ImportRecord delivers a record that an agent of the other site exported.
	ImportRecord = NewUnary[api.SignedRecord, api.Empty]("/siteshift.v1.Agent/ImportRecord", Operator)
)
