package maintenance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain/preflight"
)

func TestAHandoffWaitsForATargetThatRestartsToLoadASlot(t *testing.T) {
	source := preflight.Profile{Usage: &preflight.Usage{Slots: []preflight.Slot{{Name: "decoder", IsLogical: true}}}}
	for _, isTarget := range []bool{true, false} {
		findings, err := checkProfile(source, preflight.Profile{}, "ridge-agent-1", isTarget)
		require.Error(t, err)
		require.Equal(t, isTarget, preflight.IsBlockedOnlyBySlotCopies(findings))
	}
}

func TestAnIncompleteCheckIsRetriedWithABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
		defer cancel()
		var checkSeconds []float64
		startedAt := time.Now()
		repeatCheck(ctx, func() error {
			checkSeconds = append(checkSeconds, time.Since(startedAt).Seconds())
			if checkCount := len(checkSeconds); checkCount <= 5 || checkCount == 7 {
				return context.DeadlineExceeded
			}
			return nil
		})
		require.Equal(t, []float64{2, 4, 8, 16, 32, 62, 92, 94, 124}, checkSeconds)
	})
}
