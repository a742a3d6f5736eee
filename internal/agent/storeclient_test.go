package agent

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestStoreIsUnreachableOnlyAfterTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var store storeClient
		for range 2 {
			store.recordContact()
			time.Sleep(storeSilenceTimeout)
			require.False(t, store.isUnreachable())
			time.Sleep(time.Second)
			require.True(t, store.isUnreachable())
		}
	})
}

// startNodeServer serves handler as the node called name of site north, and returns its address.
func startNodeServer(t *testing.T, role identity.Role, name string, handler http.Handler) string {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), listener, identitytest.NewNode(role, name, "north"), handler) }()
	return listener.Addr().String()
}

func newAgentClient(t *testing.T, name string, site domain.Site) *rpc.Client {
	client := rpc.NewClient(identitytest.NewNode(identity.RoleAgent, name, site))
	t.Cleanup(client.Close)
	return client
}

func TestAPeerRelaysTheStoreCallsOfOnlyTheReplicasOfItsSite(t *testing.T) {
	control := http.NewServeMux()
	rpc.UpdateRecord.Register(control, func(ctx context.Context, request *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
		if rpc.GetCaller(ctx).Name != "peer" {
			return nil, connect.NewError(connect.CodeUnavailable, nil)
		}
		// Primary returns the last of the agents that a control node checks against its inventory.
		return &api.UpdateRecordResponse{Record: ownership.Record{Primary: request.LocalPeers[len(request.LocalPeers)-1]}}, nil
	})
	controlAddresses := []string{startNodeServer(t, identity.RoleControl, "control", control)}
	peer := &agent{
		config:   inventory.Agent{Node: inventory.Node{Name: "peer", Site: "north"}},
		store:    &storeClient{client: newAgentClient(t, "peer", "north"), addresses: controlAddresses},
		replicas: map[string]*replica{"orders": {}},
	}
	peer.replicas["orders"].membership.setResource(inventory.Resource{Replicas: []inventory.Replica{{Agent: "isolated"}, {Agent: "peer"}, {Agent: "remote"}}})
	peer.config.API.Address = startNodeServer(t, identity.RoleAgent, "peer", peer.buildHandler())

	store := &storeClient{client: newAgentClient(t, "isolated", "north"), addresses: controlAddresses}
	store.lastContact.Store(new(time.Now().Add(-2 * storeSilenceTimeout)))
	live := inventory.NewLive(&inventory.Inventory{Agents: []inventory.Agent{peer.config}})
	isolated := &replica{resource: "orders", agent: &agent{peers: peers.Client{Inventory: live, Site: "north", RPC: store.client}}}
	isolated.nodeConfig.LocalPeers = []string{"down", "peer"}
	require.Eventually(t, func() bool {
		return store.submitTransition(t.Context(), isolated, ownership.Transition{Kind: ownership.Read}).Primary == "isolated"
	}, time.Minute, 10*time.Millisecond)

	for name, site := range map[string]domain.Site{"remote": "ridge", "unlisted": "north"} {
		_, err := relayUpdateRecordProcedure.Call(t.Context(), newAgentClient(t, name, site), peer.config.API.Address, &api.UpdateRecordRequest{Resource: "orders"})
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), name)
	}
}
