package redis

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDurableRankEqualsTheRankAfterARestart(t *testing.T) {
	t.Parallel()
	for _, m := range []marker{
		{epoch: 3, count: 7, isSynchronous: true},
		{epoch: 3, count: wideCount + 7, isSynchronous: true},
		{epoch: 3, count: 7, isSealed: true},
		{epoch: 3, count: 7, author: "agent"},
	} {
		require.Equal(t, m.getPosition("agent", 0), GetDurableRank(m.getPosition("agent", 900)))
		require.Equal(t, m.getForeignPosition(), GetDurableRank(m.getForeignPosition()))
	}
	require.Equal(t, unmarkedPosition, GetDurableRank(unmarkedPosition))
}
