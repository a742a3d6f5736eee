package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestASiteStoreThatDiesDuringTheHoldAbortsTheHandoffWithoutARelease(t *testing.T) {
	for _, site := range sites {
		s := startHandoff(t, 1, isHolding)
		s.stores[site].isDown = true
		require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome, site)
		s.requireOwner(t, "north")
		require.Less(t, s.longestStall, ownership.StallLimit, site)
	}
}
