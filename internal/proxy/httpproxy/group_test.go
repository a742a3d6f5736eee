package httpproxy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUpstreamWithTheMostOpenCallsIsNeverTriedFirst(t *testing.T) {
	tier := []*upstream{{}, {}, {}}
	tier[1].openCallCount.Store(10)
	firstCounts := map[*upstream]int{}
	for range 1000 {
		order := slices.Collect(upstreamGroup{tier}.iterateUpstreams(false))
		require.Len(t, order, len(tier))
		firstCounts[order[0]]++
	}
	require.Zero(t, firstCounts[tier[1]])
	require.InDelta(t, 500, firstCounts[tier[0]], 150)
}
