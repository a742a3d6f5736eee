package rpc

import "siteshift.example/siteshift/api"

// AwaitRendezvous schedules the holds of one generation's handoffs.
var AwaitRendezvous = NewUnary[api.RendezvousRequest, api.RendezvousResponse]("/siteshift.v1.Agent/AwaitRendezvous", Agent)

// ReportPreparation restarts the timeout of the calls of AwaitRendezvous.
var ReportPreparation = NewUnary[api.PreparationReport, api.Empty]("/siteshift.v1.Agent/ReportPreparation", Agent)
