package rpc

import "siteshift.example/siteshift/api"

// Procedures that control nodes serve. Each is idempotent.
var (
	// Adopt inspects every replica of a resource and, unless it finds a problem, orders the adoption.
	Adopt = NewUnary[api.AdoptRequest, api.AdoptionPlan]("/siteshift.v1.Control/Adopt", Operator)
	// Detach gives a resource back.
	Detach = NewUnary[api.DetachRequest, api.DetachResult]("/siteshift.v1.Control/Detach", Operator)
	// Onboard lists the clients that bypass the proxies, and closes or opens direct access.
	Onboard = NewUnary[api.OnboardRequest, api.OnboardResult]("/siteshift.v1.Control/Onboard", Operator)
)

// Procedures that agents serve. Each is idempotent.
var (
	// InspectReplica describes a replica and changes nothing.
	InspectReplica = NewUnary[api.InspectReplicaRequest, api.Inspection]("/siteshift.v1.Agent/InspectReplica", Control)
	// CompareLogs compares the log of a replica under auto_adopt with that of the called replica.
	CompareLogs = NewUnary[api.LogComparison, api.LogComparison]("/siteshift.v1.Agent/CompareLogs", Agent)
	// AdoptReplica makes the agent manage a replica.
	AdoptReplica = NewUnary[api.AdoptReplicaRequest, api.Empty]("/siteshift.v1.Agent/AdoptReplica", Control)
	// DetachReplica runs one step of a detach.
	DetachReplica = NewUnary[api.DetachReplicaRequest, api.DetachedReplica]("/siteshift.v1.Agent/DetachReplica", Control)
	// OnboardReplica applies Access, if that is set, and lists the replica's direct clients.
	OnboardReplica = NewUnary[api.OnboardRequest, api.OnboardResult]("/siteshift.v1.Agent/OnboardReplica", Control)
)
