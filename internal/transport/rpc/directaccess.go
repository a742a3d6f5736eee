package rpc

import "siteshift.example/siteshift/api"

// ReadDirectAccess returns only the Access of the called replica, which is empty if neither a command nor a handoff has set it.
var ReadDirectAccess = NewUnary[api.OnboardRequest, api.OnboardResult]("/siteshift.v1.Agent/ReadDirectAccess", Agent)

// CloseListener replaces a PostgreSQL that still has its own listeners by a private one.
var CloseListener = NewUnary[api.CloseListenerRequest, api.Empty]("/siteshift.v1.Agent/CloseListener", Control)
