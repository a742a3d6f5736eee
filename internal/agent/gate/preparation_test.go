package gate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPreparationContinuesWhileItCompletesSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		replicator, startedAt, reportCount := new(SessionReplicator), time.Now(), 0
		ctx, cancel := replicator.LimitPreparation(t.Context(), timeout, false, func() { reportCount++ })
		defer cancel()
		replicator.isSynchronizing.Store(true)
		for _, size := range []int64{4 << 20, 1, 0} {
			replicator.sentSize.Add(size)
			time.Sleep(timeout)
			synctest.Wait()
		}
		<-ctx.Done()
		require.Equal(t, 3*timeout, time.Since(startedAt))
		require.Equal(t, 2, reportCount)
	})
}

func TestOnlyAReturnWaitsForALargeStateThatIsUnanswered(t *testing.T) {
	const timeout = 10 * time.Second
	for isReturn, expected := range map[bool]time.Duration{false: timeout, true: maxPreparationDuration} {
		synctest.Test(t, func(t *testing.T) {
			replicator, startedAt := new(SessionReplicator), time.Now()
			replicator.isSynchronizing.Store(true)
			replicator.unansweredSize.Store(1 << 20)
			ctx, cancel := replicator.LimitPreparation(t.Context(), timeout, isReturn, func() {})
			defer cancel()
			<-ctx.Done()
			require.Equal(t, expected, time.Since(startedAt))
		})
	}
}

func TestStateIsLeftForTheStallOnlyIfTheMeasuredRateCarriesItInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicator := new(SessionReplicator)
		replicator.preparedAt.Store(new(time.Now()))
		replicator.abandonedSize.Store(2 << 20)
		time.Sleep(10 * time.Second)
		for sentSize, expected := range map[int64]bool{0: true, 10 << 20: true, 30 << 20: false} {
			replicator.sentSize.Store(sentSize)
			require.Equal(t, expected, replicator.HasUnsentState(), sentSize)
		}
	})
}

func TestAnOldSessionIsCapturedAgainOnlyAfterAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{sessionIdentity: sessionIdentity{connectedAt: time.Now().Add(-time.Hour)}}
		s.consumedCount.Store(1)
		copied := sessionCopy{capturedAt: time.Now(), sentAt: time.Now(), isCaptured: true}
		time.Sleep(10 * maxCaptureInterval)
		require.False(t, copied.isDue(s))
		copied.hasChanged = true
		require.True(t, copied.isDue(s))
	})
}
