package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTiesToKeptBatchesDoNotSplitTheRestIntoSingleUnits(t *testing.T) {
	p := &problem{units: make([]unit, firstFreeUnit+6)}
	p.limit.memberCount = 10
	var order []int32
	for index := int32(firstFreeUnit); int(index) < len(p.units); index++ {
		p.units[index].memberCount, order = 1, append(order, index)
	}
	p.units[firstFreeUnit].neighbors = []neighbor{{unit: keptUnit, strength: 1}}
	require.Equal(t, make([]int32, len(order)), p.cutIntoBatches(order, getStrength, p.limit.memberCount)[firstFreeUnit:])
}
