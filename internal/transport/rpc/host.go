package rpc

import "siteshift.example/siteshift/api"

// ProbeHost measures the called agent's host for a fraction of a second.
var ProbeHost = NewUnary[api.HostProbeRequest, api.HostSample]("/siteshift.v1.Agent/ProbeHost", Agent)
