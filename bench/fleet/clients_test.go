package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFailedWriteMayHaveARowOrNone(t *testing.T) {
	for name, test := range map[string]struct {
		storedIDs               []int64
		lostCount, surplusCount int
	}{
		"the failed write has no row": {[]int64{1, 2}, 0, 0},
		"the failed write has a row":  {[]int64{1, 2, 3}, 0, 0},
		"lost":                        {[]int64{1, 3}, 1, 0},
		"doubled":                     {[]int64{1, 2, 2, 3, 3}, 0, 2},
		"never sent":                  {[]int64{1, 2, 4}, 0, 1},
	} {
		lostCount, surplusCount := compareRows(test.storedIDs, []int64{1, 2}, []int64{3})
		require.Equal(t, []int{test.lostCount, test.surplusCount}, []int{lostCount, surplusCount}, name)
	}
}
