package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

func TestDirectAccessIsOpenAtALostSiteUntilItRejoins(t *testing.T) {
	management, err := engine.OpenManagementFile(domain.KindRedis, inventory.Replica{DataDirectory: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, management.Update(func(m *engine.Management) { m.DirectAccess = api.DirectAccessClosed }))
	r := &replica{management: management, supervisor: &supervisor{}}
	require.True(t, r.isDirectAccessClosed())
	r.supervisor.tunnelPolicy.Takeovers.Lost = ownership.TakeoverMark{Epoch: domain.EraSize, Phase: ownership.LostSiteReadable}
	require.False(t, r.isDirectAccessClosed())
	r.supervisor.tunnelPolicy.Takeovers.Lost.Phase = ownership.LostSiteRejoined
	require.True(t, r.isDirectAccessClosed())
}
