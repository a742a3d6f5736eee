package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAStallAboveTheLimitOrStillGrowingAddsAWarning(t *testing.T) {
	for measurement, expected := range map[api.StallResponse]string{
		{Stall: ownership.StallLimit}:             "^earlier$",
		{Stall: 6 * time.Second}:                  "^earlier; a request waited 6s, expected at most 5s$",
		{Stall: 3 * time.Second, IsGrowing: true}: "^earlier; a request waited 3s, and the backlog was still growing",
	} {
		result := ownership.HandoffResult{Warning: "earlier"}
		recordStall(&result, measurement, time.Second)
		require.Equal(t, measurement.Stall, result.Stall)
		require.Regexp(t, expected, result.Warning)
	}
}
