package agent

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func TestADetachedReplicaReportsTheEpochThatARestoredRecordLacks(t *testing.T) {
	control := http.NewServeMux()
	rpc.UpdateRecord.Register(control, func(context.Context, *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
		return &api.UpdateRecordResponse{Record: ownership.Record{Initialized: true, Unverified: true, Epoch: 2}}, nil
	})
	store := &storeClient{client: newAgentClient(t, "first", "north"), addresses: []string{startNodeServer(t, identity.RoleControl, "control", control)}}
	for _, epochs := range []struct{ forwarded, route domain.Epoch }{{forwarded: 5, route: 4}, {route: 5}} {
		management, err := engine.OpenManagementFile(domain.KindRedis, inventory.Replica{DataDirectory: t.TempDir()})
		require.NoError(t, err)
		require.NoError(t, management.Update(func(m *engine.Management) {
			m.IsAdopted, m.DetachedPrimary, m.ForwardedEpoch = true, "first", epochs.forwarded
		}))
		a := &agent{store: store}
		r := &replica{agent: a, resource: "queue", management: management}
		a.replicas, a.config.StateDirectory = map[string]*replica{"queue": r}, t.TempDir()
		require.NoError(t, writeRoute(r.getRoutePath(), domain.Route{Epoch: epochs.route}))
		inspection, err := a.inspectReplica(t.Context(), &api.InspectReplicaRequest{Resource: "queue"})
		require.NoError(t, err)
		require.Equal(t, domain.Epoch(5), inspection.HighestEpoch, "%+v", epochs)
	}
}
