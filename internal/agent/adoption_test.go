package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/loopback"
)

func TestAClosedReplicationPortOfThePrimaryIsAProblemForTheAdoption(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	primary := inventory.Agent{Node: inventory.Node{Name: "first"}, Replication: inventory.Endpoint{Address: listener.Addr().String()}}
	a := &agent{inventory: inventory.NewLive(&inventory.Inventory{Agents: []inventory.Agent{primary}}), credential: identitytest.NewNode(identity.RoleAgent,
		"second", "north")}
	require.ErrorContains(t, a.checkReplicationPath(t.Context(), "first"), "the replication endpoint of first is unreachable")
}
