package coalesce

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallersDuringARunShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group[int]
		runCount, release, results := 0, make(chan struct{}), make([]int, 3)
		for index := range results {
			go func() {
				results[index], _ = group.Run(t.Context(), func() (int, error) {
					<-release
					runCount++
					return runCount, nil
				})
			}()
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		require.Equal(t, []int{1, 2, 2}, results)
	})
}

func TestASlowRunDelaysTheNextByAtMostMaxDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, startedAt := Group[time.Duration]{MaxDelay: time.Second}, time.Now()
		run := func() (time.Duration, error) {
			defer time.Sleep(time.Minute)
			return time.Since(startedAt), nil
		}
		group.Start(run)
		synctest.Wait()
		delay, err := group.Run(t.Context(), run)
		require.NoError(t, err)
		require.Equal(t, time.Second, delay)
	})
}
