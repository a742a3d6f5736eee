package labtest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFurtherLabNeedsIdleCoresAndSlotsThatAreNotStolen(t *testing.T) {
	idle, busy := cpuTimes{total: 100, idle: 70}, cpuTimes{total: 100, idle: 20}
	stolen, mostlyStolen := cpuTimes{total: 100, idle: 50, steal: 15}, cpuTimes{total: 100, idle: 10, steal: 80}
	for name, test := range map[string]struct {
		heldCount, weight int
		sinceBoot, sample cpuTimes
		expected          bool
	}{
		"the first lab":           {0, 3, mostlyStolen, busy, true},
		"no sample":               {1, 1, idle, cpuTimes{}, false},
		"busy cores":              {1, 1, idle, busy, false},
		"the last slots":          {7, 3, idle, idle, true},
		"too few slots":           {8, 3, idle, idle, false},
		"the last usable slots":   {4, 3, stolen, idle, true},
		"a stolen slot":           {7, 1, stolen, idle, false},
		"the bound of steal time": {3, 3, mostlyStolen, idle, true},
	} {
		require.Equal(t, test.expected, canAdmit(10, test.heldCount, test.weight, test.sinceBoot, test.sample), name)
	}
}
