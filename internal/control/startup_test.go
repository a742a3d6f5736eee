package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/rollout"
)

func TestAStartedNodeActsOnItsStateOnlyOnceThatIsComparedOrTheOtherSiteIsSilent(t *testing.T) {
	startedAt, old, takenOver := time.Unix(1e9, 0), rollout.Version{Epoch: 1, Counter: 9}, rollout.Version{Epoch: 1<<20 + 2}
	var returning, cutOff startupComparison
	require.False(t, cutOff.isComplete(startedAt.Add(time.Hour), old, rollout.Version{}, false), "it has had no quorum")
	returning.observeQuorum(startedAt)
	cutOff.observeQuorum(startedAt)

	require.False(t, returning.isComplete(startedAt, old, rollout.Version{}, false))
	require.False(t, returning.isComplete(startedAt, old, takenOver, true))
	require.True(t, returning.isComplete(startedAt, takenOver, takenOver, true))
	require.True(t, returning.isComplete(startedAt, takenOver, rollout.Version{}, false))
	require.True(t, cutOff.isComplete(startedAt.Add(comparisonTimeout), old, rollout.Version{}, false))
}
