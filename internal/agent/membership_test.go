package agent

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/pacing"
)

func TestAReplacementIsAppliedOnlyOnceTheReplacedAgentsConnectionHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m membership
		m.setResource(inventory.Resource{Replicas: []inventory.Replica{{Agent: "kept"}, {Agent: "removed"}}})
		kept, cancelKept := context.WithCancel(t.Context())
		removed, cancelRemoved := context.WithCancel(t.Context())
		defer m.admitConnection("kept", cancelKept)()
		release, applied := m.admitConnection("removed", cancelRemoved), make(chan struct{}, 1)
		go func() {
			m.setResource(inventory.Resource{Replicas: []inventory.Replica{{Agent: "kept"}, {Agent: "added", IsJoining: true}}})
			applied <- struct{}{}
		}()
		synctest.Wait()
		require.NoError(t, kept.Err())
		require.Error(t, removed.Err())
		require.Empty(t, applied)
		require.Nil(t, m.admitConnection("removed", nil))
		require.Nil(t, m.admitConnection("added", nil))
		release()
		<-applied
	})
}

func TestOnlyAReplicaThatWasCreatedWithoutInheritedStandbyNamesIsOutdated(t *testing.T) {
	inv := &inventory.Inventory{Agents: []inventory.Agent{{Node: inventory.Node{Name: "kept", Site: "north"}}, {Node: inventory.Node{Name: "added", Site: "north"}}}}
	applied := inventory.Resource{Replicas: []inventory.Replica{{Agent: "kept"}, {Agent: "added", StandbyName: "removed"}}}
	management, err := engine.OpenManagementFile(domain.KindRedis, inventory.Replica{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	exchanged := &replica{agent: &agent{config: inv.Agents[1]}, management: management}
	exchanged.config.Replicas = []inventory.Replica{{Agent: "kept"}, {Agent: "added"}, {Agent: "removed"}}
	require.True(t, exchanged.hasOutdatedStandbyNames(inv, applied), "its own standby name is that of a former peer")
	for peerAtStart, expected := range map[string]bool{"removed": false, "added": true} {
		r := &replica{agent: &agent{config: inv.Agents[0]}, management: management}
		r.config.Replicas = []inventory.Replica{{Agent: "kept"}, {Agent: peerAtStart}}
		require.Equal(t, expected, r.hasOutdatedStandbyNames(inv, applied), peerAtStart)
		if expected {
			a, isStopped := r.agent, false
			r.logger, a.scheduler = slog.Default(), &linkScheduler{pacer: pacing.NewPacer(inv.Link)}
			a.datagrams, a.replicas = &peers.DatagramSocket{}, map[string]*replica{"": r}
			r.stop, inv.Resources = func() { isStopped = true }, []inventory.Resource{applied}
			require.NoError(t, a.applyInventory(inv))
			require.True(t, isStopped)
		}
	}
}
