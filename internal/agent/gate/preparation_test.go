package gate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPreparationContinuesWhileItSendsMuchState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		replicator, startedAt, reportCount := new(SessionReplicator), time.Now(), 0
		ctx, cancel := replicator.LimitPreparation(t.Context(), timeout, func() { reportCount++ })
		defer cancel()
		for _, size := range []int64{minProgressSize, minProgressSize, minProgressSize - 1} {
			replicator.sentSize.Add(size)
			time.Sleep(timeout)
			synctest.Wait()
		}
		<-ctx.Done()
		require.Equal(t, 3*timeout, time.Since(startedAt))
		require.Equal(t, 2, reportCount)
	})
}
