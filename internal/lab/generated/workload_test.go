package generated

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullSizeWorkloadHasTheTargetRates(t *testing.T) {
	for seed := range uint64(3) {
		size := Size{Seed: seed, ServiceCount: 1800, DatabaseCount: 320, CacheCount: 16, CallsPerRead: 2, CheckoutShare: 0.0025}
		w, err := GenerateWorkload(size)
		require.NoError(t, err)
		again, err := GenerateWorkload(size)
		require.NoError(t, err)
		counts := w.CountCalls()
		require.Equal(t, counts, again.CountCalls())

		var readShare, writeShare, highestShare, callCount float64
		for _, database := range w.Databases {
			readShare, writeShare, highestShare = readShare+database.ReadShare, writeShare+database.WriteShare, max(highestShare, database.WriteShare)
		}
		require.InDelta(t, 35_000, 60_000*readShare, 1)
		require.InDelta(t, 25_000, 60_000*(writeShare+size.CheckoutShare), 1)
		require.InDelta(t, 5000, 60_000*highestShare, 50)
		called := slices.DeleteFunc(w.Services, func(service *Handler) bool { return counts[service.Node] == 0 })
		require.GreaterOrEqual(t, len(called), size.ServiceCount)
		for _, count := range counts {
			callCount += count
		}
		// Each call counts at both its ends, except the request itself.
		expected := 2*(1-size.CheckoutShare) + (2+CheckoutCallCount)*size.CheckoutShare + size.CallsPerRead*readShare
		require.InDelta(t, expected, (callCount-1)/2, 0.01)
	}
}

func TestInvalidSizeNamesItsKey(t *testing.T) {
	_, err := GenerateWorkload(Size{ServiceCount: 20, DatabaseCount: 4, CacheCount: 4, CheckoutShare: 0.1})
	require.ErrorContains(t, err, "cache_count is 4")
}
