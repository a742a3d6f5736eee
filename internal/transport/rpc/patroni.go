package rpc

import "siteshift.example/siteshift/api"

// ReadMemberState returns the state of the called replica's server, whether or not it is adopted.
var ReadMemberState = NewUnary[api.MemberStateRequest, api.MemberState]("/siteshift.v1.Agent/ReadMemberState", Agent)

// RunPatroniStep controls the Patroni member of a replica that is not adopted.
var RunPatroniStep = NewUnary[api.PatroniStepRequest, api.Empty]("/siteshift.v1.Agent/RunPatroniStep", Control)
