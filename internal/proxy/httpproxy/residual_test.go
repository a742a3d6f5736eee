package httpproxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func TestAnOpenStreamAtTheSourceSiteIsResidualTrafficAndEndsInARehearsal(t *testing.T) {
	f := newFixtureWithHandler(t, sendSiteMessages, drainStreams(inventory.CloseNever))
	atSource := f.openWebSocket("north")
	f.setWeight(100)
	throughSource := f.openWebSocket("ridge")
	f.north.table.Inbound.TakeCounts()
	require.Eventually(t, func() bool {
		counts := f.north.table.Inbound.TakeCounts()
		return len(counts) == 1 && counts[0].From == api.CallerOpenStream && counts[0].To == "orders"
	}, testTimeout/2, pollInterval)

	f.north.table.Refusal.SetActive(true)
	readUntilClosed(t, atSource)
	readUntilClosed(t, throughSource)
}
