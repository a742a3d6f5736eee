package agent

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyAnAbortedSwitchoverIsRepeated(t *testing.T) {
	for name, results := range map[string][]error{
		"aborted once":   {errPrimaryReopened, nil},
		"always aborted": {errPrimaryReopened, errPrimaryReopened, errPrimaryReopened, errPrimaryReopened},
		"unsettled":      {errSwitchoverUnsettled},
		"deposed":        {errPrimaryReopened, errPrimaryDeposed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, attemptCount := time.Now(), 0
				err := repeatAbortedSwitchover(t.Context(), slog.New(slog.DiscardHandler), func() error {
					require.Equal(t, time.Duration(attemptCount)*ownership.StallLimit, time.Since(startTime))
					attemptCount++
					return results[attemptCount-1]
				})
				require.Equal(t, results[len(results)-1], err)
				require.Len(t, results, attemptCount)
			})
		})
	}
}

func TestASessionThatWouldBeClosedDeclinesAnEvacuation(t *testing.T) {
	for effect, isDeclined := range map[domain.SessionEffect]bool{
		domain.SessionBlocks: true, domain.SessionWillClose: true, domain.SessionDelays: false, domain.SessionInterrupted: false, domain.SessionAtRisk: false,
	} {
		sessions := []domain.SessionReport{{Effect: domain.SessionDelays}, {Effect: effect}}
		require.Equal(t, isDeclined, checkSessionsCanFollow(sessions, false) != nil, effect)
		require.NoError(t, checkSessionsCanFollow(sessions, true), effect)
	}
}
