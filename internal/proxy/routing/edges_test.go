package routing

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/inventory"
)

func TestCallerIsTheOnlyServiceOfItsHostAfterAnyInstanceChanges(t *testing.T) {
	addresses := rapid.SliceOfN(rapid.SampledFrom([]string{"x:1", "x:2", "y:1", "z:1"}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		counters := NewEdgeCounters(&inventory.Inventory{Services: []inventory.Service{{Name: "a"}, {Name: "b"}}}, "north")
		for _, change := range rapid.SliceOf(rapid.MapOf(rapid.SampledFrom([]string{"a", "b"}), addresses)).Draw(t, "changes") {
			counters.setInstances(change)
			for _, host := range []string{"x", "y", "z"} {
				var expected string
				for service, instances := range counters.instances {
					if slices.ContainsFunc(instances, func(address string) bool { return strings.HasPrefix(address, host) }) {
						expected += service
					}
				}
				if len(expected) > 1 {
					expected = ""
				}
				require.Equal(t, expected, counters.FindCaller(host+":9"))
			}
		}
	})
}
