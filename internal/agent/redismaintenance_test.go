package agent

import (
	"context"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func TestARedisClockOffsetDeclinesACutoverAndAnEvacuationButNoRollback(t *testing.T) {
	var clockOffset atomic.Int64
	mux := http.NewServeMux()
	rpc.ReadRedisVersions.Register(mux, func(context.Context, *api.RedisVersionsRequest) (*api.RedisVersions, error) {
		return &api.RedisVersions{Time: time.Now().Add(time.Duration(clockOffset.Load()))}, nil
	})
	peer := inventory.Agent{Node: inventory.Node{Name: "peer", Site: "ridge"}}
	peer.API.Address = startNodeServer(t, identity.RoleAgent, peer.Name, mux)
	live := inventory.NewLive(&inventory.Inventory{SourceSite: "north", TargetSite: "ridge", Agents: []inventory.Agent{peer}})
	self := &agent{
		config: inventory.Agent{Node: inventory.Node{Name: "self", Site: "north"}}, inventory: live,
		peers: peers.Client{Inventory: live, Site: "north", RPC: newAgentClient(t, "self", "north")},
	}
	primary := testserver.StartRedis(t)
	server, err := redis.New(engine.Config{
		Resource: inventory.Resource{Replicas: []inventory.Replica{{Agent: peer.Name}}},
		Replica:  inventory.Replica{Address: primary.Address, DataDirectory: primary.Directory},
		Process:  engine.NewProcess(primary.Directory, filepath.Join(t.TempDir(), "server.log"), func() {}), Management: new(engine.ManagementFile),
	})
	require.NoError(t, err)
	defer server.Close()
	maintenance := redisMaintenance{supervisor: &supervisor{agent: self}, server: server}
	checkHandoff := func(order ownership.HandoffOrder) error {
		return maintenance.StartHandoff(t.Context(), order, nil)(t.Context(), ownership.TaskCheck)
	}

	require.NoError(t, checkHandoff(ownership.HandoffOrder{}))
	require.NoError(t, maintenance.CheckSuccessors(t.Context(), []string{peer.Name}))
	clockOffset.Store(int64(2 * time.Minute))
	// Both checks pass over a standby that does not answer within peers.OptionalCallTimeout.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.ErrorContains(collector, checkHandoff(ownership.HandoffOrder{}), "ahead of the primary's")
		assert.ErrorContains(collector, maintenance.CheckSuccessors(t.Context(), []string{peer.Name}), "ahead of the primary's")
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, checkHandoff(ownership.HandoffOrder{IsReturn: true}))
}
