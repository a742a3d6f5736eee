package agent

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/health"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestOnlyAPeerProbesAHostAndFindsThatItSharesTheMachine(t *testing.T) {
	r := &replica{supervisor: &supervisor{process: &engine.Process{}}}
	r.membership.setResource(inventory.Resource{Replicas: []inventory.Replica{{Agent: "peer"}}})
	a := &agent{replicas: map[string]*replica{"orders": r}}
	mux := http.NewServeMux()
	rpc.ProbeHost.Register(mux, a.probeHost)
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleAgent, "probed", "north"), mux)
	}()
	for name, isAdmitted := range map[string]bool{"stranger": false, "peer": true} {
		client := rpc.NewClient(identitytest.NewNode(identity.RoleAgent, name, "north"))
		defer client.Close()
		for _, isPing := range []bool{true, false} {
			sample, err := rpc.ProbeHost.Call(t.Context(), client, listener.Addr().String(), &api.HostProbeRequest{Resource: "orders", IsPing: isPing, CountsDiskTraffic: true})
			require.Equal(t, isAdmitted, err == nil, "%s: %v", name, err)
			if isAdmitted {
				require.True(t, health.IsSameHost(a.identifyHost(), *sample))
				require.Equal(t, isPing, sample.DiskByteRate == nil)
			}
		}
	}
}
