package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/rollout"
)

func TestPollIsSharedUntilItExpiresOrTheStoreChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharedPoll
		pollCount := 0
		for _, step := range []struct {
			delay             time.Duration
			revision          int64
			expectedPollCount int
		}{{0, 1, 1}, {time.Second, 1, 1}, {time.Millisecond, 2, 2}, {sharedPollLifetime - 1, 2, 2}, {1, 2, 3}} {
			time.Sleep(step.delay)
			shared.getResult(step.revision, func() (rollout.Health, map[string]*api.ReplicaList) {
				pollCount++
				return rollout.Health{}, nil
			})
			require.Equal(t, step.expectedPollCount, pollCount, step)
		}
	})
}
