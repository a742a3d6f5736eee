package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAFormerPrimaryAbandonsItsUnmarkedSlotsUntilItHasALaterTimeline(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t, "wal_level=logical"))
	execute := instancetest.OpenSession(t, e.Instance)
	require.NoError(t, e.recordPromotion(domain.Position{Timeline: 1}))
	execute("SELECT pg_create_logical_replication_slot('unreplicated', 'test_decoding')")
	// The server restarts as a standby before its successor is known.
	e.recordStandby(0, 1)
	e.abandonUnmarkedSlots()
	require.True(t, e.Slots.IsReplicated("unreplicated"))

	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Lineage.ConfirmedStart.Timeline = 2 }))
	execute("SELECT pg_create_logical_replication_slot('created_on_standby', 'test_decoding')")
	e.abandonUnmarkedSlots()
	require.False(t, e.Slots.IsReplicated("created_on_standby"))
}
