package cli

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestParallelMigrationKeepsTheOrderOfConflictsAndStartsNothingAfterAFailure(t *testing.T) {
	batches := []api.BatchStatus{{Name: "moved", State: api.BatchMoved}, {Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	plan := &domain.Plan{Conflicts: []domain.Conflict{{Batches: []string{"a", "b"}}, {Batches: []string{"b", "e"}}}}
	for _, test := range []struct {
		maxRunningCount int
		failing         string
		// expected holds the second at which each of a to e starts. The batch at index n takes n seconds.
		expected string
	}{{1, "", "[0 1 3 6 10]"}, {2, "", "[0 1 0 3 3]"}, {5, "", "[0 1 0 0 3]"}, {5, "a", "[0 -1 0 0 -1]"}} {
		synctest.Test(t, func(t *testing.T) {
			schedule, startedAt, startSeconds := newMigrationSchedule(batches, test.maxRunningCount), time.Now(), []int{-1, -1, -1, -1, -1}
			schedule.plan = plan
			migration, err := schedule.runAdvances(func(index int, _ []string, _ bool) (*commandReport, error) {
				startSeconds[index-1] = int(time.Since(startedAt) / time.Second)
				time.Sleep(time.Duration(index) * time.Second)
				if batches[index].Name == test.failing {
					return &commandReport{}, withExitCode(exitAborted, errors.New("rolled back"))
				}
				return &commandReport{}, nil
			})
			require.Equal(t, test.expected, fmt.Sprint(startSeconds))
			if test.failing == "" {
				require.NoError(t, err)
			} else {
				require.Equal(t, []int{exitAborted, 3}, []int{getExitCode(err, exitError), len(migration.Batches)})
			}
		})
	}
}

func TestAnInterruptedMigrationNamesTheBatchesThatDoNotStart(t *testing.T) {
	detach := func(int, []string, bool) (*commandReport, error) {
		return &commandReport{}, withExitCode(exitIncomplete, errors.New("detached"))
	}
	batches := []api.BatchStatus{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	_, err := newMigrationSchedule(batches, 1).runAdvances(detach)
	require.EqualError(t, err, "batch a: detached\nthe remaining batches do not start until you repeat `siteshift migrate`: b, c")
	require.Equal(t, exitIncomplete, getExitCode(err, exitError))
	_, err = newMigrationSchedule(batches[:1], 1).runAdvances(detach)
	require.EqualError(t, err, "batch a: detached")
}
