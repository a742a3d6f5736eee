package postgres

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

func TestTheFlushesOfTheAgentAreNoStalledPromotion(t *testing.T) {
	for _, isServerFrozen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			signalCount := 0
			waitUntilPrimary := func(ctx context.Context, onStandby func(domain.Position) error) error {
				for signalCount == 0 || isServerFrozen {
					if err := onStandby(domain.Position{}); err != nil {
						return err
					}
					if err := clock.Sleep(ctx, pollInterval); err != nil {
						return err
					}
				}
				return nil
			}
			signalPromotion := func(domain.Position) error {
				time.Sleep(2 * liveness.FrozenTimeout)
				signalCount++
				return nil
			}
			err := runPromotion(t.Context(), waitUntilPrimary, signalPromotion, func(ctx context.Context) error {
				if err := clock.Sleep(ctx, liveness.FrozenTimeout); err != nil {
					return err
				}
				return engine.ErrReplayStalled
			})
			require.Equal(t, 1, signalCount)
			if isServerFrozen {
				require.ErrorIs(t, err, engine.ErrReplayStalled)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
