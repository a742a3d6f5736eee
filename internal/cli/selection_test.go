package cli

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestManyResourcesRunWithBoundedConcurrencyAndOneExitCode(t *testing.T) {
	failures := map[string]error{"declined": withExitCode(exitDeclined, errors.New("no")), "failed": errors.New("broken")}
	for expectedCode, names := range map[int][]string{
		exitDone: {"done", "done", "done"}, exitDeclined: {"declined", "declined"}, exitIncomplete: {"declined", "done"}, exitError: {"failed", "declined", "done"},
	} {
		synctest.Test(t, func(t *testing.T) {
			output := &printer{stdout: io.Discard, stderr: io.Discard, started: true}
			var runningCount atomic.Int32
			table := output.runForEach(t.Context(), names, 2, func(_ context.Context, name string) (resourceReport, error) {
				assert.LessOrEqual(t, runningCount.Add(1), int32(2))
				defer runningCount.Add(-1)
				time.Sleep(time.Second)
				return verifyReport{}, failures[name]
			})
			for index, result := range table.Results {
				require.Equal(t, names[index], result.Outcome)
			}
			require.Equal(t, expectedCode, output.finishCommand(table.findFailure(), nil))
		})
	}
}

func TestAdoptPrintsAServersRefusalOnlyOnceItHasLasted(t *testing.T) {
	const refusal = "FATAL: the database system is starting up"
	filter, start := blockerFilter{}, time.Now()
	require.True(t, filter.markIfDue("agent", "being copied", true, start))
	require.False(t, filter.markIfDue("agent", "being copied", true, start))
	require.False(t, filter.markIfDue("agent", refusal, true, start))
	require.True(t, filter.markIfDue("agent", refusal, true, start.Add(maxTransientDuration)))
}

func TestConcurrentResourcesAreFarApartInTheInventory(t *testing.T) {
	require.Equal(t, []int{0, 3, 6, 1, 4, 7, 2, 5}, listStartOrder(8, 3))
	require.Equal(t, []int{0, 1, 2}, listStartOrder(3, 1))
	require.Equal(t, []int{0, 1, 2}, listStartOrder(3, 64))
	require.Empty(t, listStartOrder(0, 4))
}
