package rpc

import "siteshift.example/siteshift/api"

// Procedures that control nodes serve to operators. A node outside the home site of the migration
// state forwards commands and status requests while the link is up.
var (
	// SubmitCommand stores a command and returns its progress. It is idempotent by Command.ID.
	SubmitCommand = NewUnary[api.SubmitCommandRequest, api.Progress]("/siteshift.v1.Operator/SubmitCommand", Team, Control)
	// InspectTakeover probes the other site, and states what a takeover from it would lose.
	InspectTakeover = NewUnary[api.InspectTakeoverRequest, api.TakeoverReport]("/siteshift.v1.Operator/InspectTakeover", Viewer)
	// GetProgress returns the progress of a submitted command.
	GetProgress = NewUnary[api.GetProgressRequest, api.Progress]("/siteshift.v1.Operator/GetProgress", Viewer)
	// GetStatus returns the state of every batch and resource.
	GetStatus = NewUnary[api.GetStatusRequest, api.Status]("/siteshift.v1.Operator/GetStatus", Viewer, Control)
)
