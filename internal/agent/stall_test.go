package agent

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestAStallAboveTheLimitOrStillGrowingAddsAWarning(t *testing.T) {
	for measurement, expected := range map[api.StallResponse]string{
		{Stall: ownership.StallLimit}:             "^earlier$",
		{Stall: 6 * time.Second}:                  "^earlier; a request waited 6s, expected at most 5s$",
		{Stall: 3 * time.Second, IsGrowing: true}: "^earlier; a request waited 3s, and the backlog was still growing",
	} {
		result := ownership.HandoffResult{Warning: "earlier"}
		recordStall(&result, measurement, time.Second)
		require.Equal(t, measurement.Stall, result.Stall)
		require.Regexp(t, expected, result.Warning)
	}
}

func TestAHoldAboveTheLimitIsTheStallAlthoughEachRequestWasRefusedEarlier(t *testing.T) {
	result := ownership.HandoffResult{HoldDuration: 6 * time.Second}
	recordStall(&result, api.StallResponse{Stall: 4800 * time.Millisecond}, 0)
	require.Equal(t, result.HoldDuration, result.Stall)
	require.Equal(t, "writes were held or refused for 6s, expected at most 5s", result.Warning)
}

func TestTheStallIsReadByTheCurrentMembersOfAResource(t *testing.T) {
	r := &replica{gate: &gate.Gate{}, config: inventory.Resource{Replicas: []inventory.Replica{{Agent: "former"}}}}
	r.membership.setResource(inventory.Resource{Replicas: []inventory.Replica{{Agent: "replacement"}}})
	mux := http.NewServeMux()
	rpc.ReadStall.Register(mux, (&agent{replicas: map[string]*replica{"orders": r}}).readStall)
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleAgent, "target", "ridge"), mux)
	}()
	for name, isAdmitted := range map[string]bool{"former": false, "replacement": true} {
		client := rpc.NewClient(identitytest.NewNode(identity.RoleAgent, name, "north"))
		_, err := rpc.ReadStall.Call(t.Context(), client, listener.Addr().String(), &api.StallRequest{Resource: "orders"})
		client.Close()
		require.Equal(t, isAdmitted, err == nil, "%s: %v", name, err)
	}
}
