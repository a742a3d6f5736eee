package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAPrimaryThatCannotReachItsStoreBlocksARollback(t *testing.T) {
	s := newSimulation(1)
	s.stores["north"].isDown = true
	s.runFor(orderTimeout)
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: true}))
	result := s.waitForResult(t)
	knownbug.Expect(t, "T23", result.Outcome == ownership.OutcomeDeclined, "the primary keeps serving, and cannot record a release")
	require.Contains(t, result.Reason, "the site store of north has not answered")
	s.requireOwner(t, "north")
}
