package control

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestLargeSendsAreLimitedAndBlockedOnesDelayNoWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int32
		send := newProxyFeed().limitLargeSends(t.Context(), func(*api.Snapshot) error {
			startedCount.Add(1)
			<-t.Context().Done()
			return nil
		})
		for range 3 * maxLargeSendCount {
			go func() { _ = send(&api.Snapshot{Plan: &domain.Plan{}}) }()
		}
		go func() { _ = send(&api.Snapshot{RoutingVersion: 1}) }()
		synctest.Wait()
		require.EqualValues(t, maxLargeSendCount+1, startedCount.Load())
		time.Sleep(maxLargeSendDuration)
		synctest.Wait()
		require.EqualValues(t, 2*maxLargeSendCount+1, startedCount.Load())
	})
}
