package labtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUpperHalfOfTheSlotsNeedsIdleCoresWithoutStealTime(t *testing.T) {
	idle, busy, stolen := cpuTimes{total: 64, idle: 48}, cpuTimes{total: 64, idle: 16}, cpuTimes{total: 64, idle: 40, steal: 12}
	for name, test := range map[string]struct {
		slotCount, heldCount, weight int
		usage                        cpuTimes
		expected                     bool
	}{
		"the only slot":          {1, 0, 1, busy, true},
		"the lower half":         {8, 2, 2, stolen, true},
		"no sample":              {8, 3, 2, cpuTimes{}, false},
		"idle cores":             {8, 6, 2, idle, true},
		"busy cores":             {8, 4, 1, busy, false},
		"steal time":             {8, 4, 1, stolen, false},
		"fewer slots than asked": {8, 7, 2, idle, false},
	} {
		require.Equal(t, test.expected, canAdmit(test.slotCount, test.heldCount, test.weight, test.usage), name)
	}
}
