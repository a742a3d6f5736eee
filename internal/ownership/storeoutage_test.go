package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAPrimaryDeclinesARollbackWhileItsStoreIsDown(t *testing.T) {
	s := newSimulation(1)
	s.stores["north"].isDown = true
	s.runFor(orderTimeout)
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: true}))
	result := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeDeclined, result.Outcome)
	require.Contains(t, result.Reason, "the site store of north has not answered")
	s.requireOwner(t, "north")
}
