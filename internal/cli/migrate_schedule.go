package cli

import (
	"errors"
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const maxUnstartedNameCount = 8

// migrationSchedule starts each batch once the earlier ones that conflict with it have moved.
type migrationSchedule struct {
	batches         []api.BatchStatus
	maxRunningCount int
	// plan is nil if every batch conflicts with every other.
	plan *domain.Plan
	// waitingIndexes are the batches that have not started, in plan order.
	waitingIndexes []int
	isMoved        []bool
}

// advanceFunc moves the batch at index. movedNames are the earlier batches that had moved when it started, and
// isContinuation is set if the migration has moved any.
type advanceFunc func(index int, movedNames []string, isContinuation bool) (*commandReport, error)

func hasMoved(batch api.BatchStatus) bool {
	return batch.State == api.BatchMoved && batch.Blocker == ""
}

func newMigrationSchedule(batches []api.BatchStatus, maxRunningCount int) *migrationSchedule {
	s := &migrationSchedule{batches: batches, maxRunningCount: maxRunningCount}
	for index, batch := range batches {
		if s.isMoved = append(s.isMoved, hasMoved(batch)); !hasMoved(batch) {
			s.waitingIndexes = append(s.waitingIndexes, index)
		}
	}
	return s
}

// takeNextBatch removes the first batch that may start from waitingIndexes.
func (s *migrationSchedule) takeNextBatch() (index int, movedNames []string, found bool) {
	for position, index := range s.waitingIndexes {
		movedNames, found = nil, true
		for earlierIndex, earlier := range s.batches[:index] {
			if s.isMoved[earlierIndex] {
				movedNames = append(movedNames, earlier.Name)
			} else if s.plan == nil || s.plan.FindConflict(earlier.Name, s.batches[index].Name) != "" {
				found = false
				break
			}
		}
		if found {
			s.waitingIndexes = slices.Delete(s.waitingIndexes, position, position+1)
			return index, movedNames, true
		}
	}
	return 0, nil, false
}

// runAdvances starts no batch after a failure, and lets the running ones finish. The first failure selects the exit code.
func (s *migrationSchedule) runAdvances(advance advanceFunc) (migrateReport, error) {
	type completion struct {
		index  int
		result *commandReport
		err    error
	}
	migration, completions := migrateReport{Batches: []*commandReport{}}, make(chan completion)
	var failures []error
	for runningCount := 0; ; runningCount-- {
		for ; len(failures) == 0 && runningCount < s.maxRunningCount; runningCount++ {
			index, movedNames, found := s.takeNextBatch()
			if !found {
				break
			}
			isContinuation := len(migration.Batches) > 0
			go func() {
				result, err := advance(index, movedNames, isContinuation)
				completions <- completion{index, result, err}
			}()
		}
		if runningCount == 0 {
			if len(s.waitingIndexes) > 0 {
				failures = append(failures, s.describeUnstartedBatches())
			}
			return migration, migration.classifyFailure(errors.Join(failures...))
		}
		completed := <-completions
		if completed.result != nil {
			migration.Batches = append(migration.Batches, completed.result)
		}
		if s.isMoved[completed.index] = completed.err == nil; completed.err != nil {
			failures = append(failures, fmt.Errorf("batch %s: %w", s.batches[completed.index].Name, completed.err))
		}
	}
}

// describeUnstartedBatches follows a failure or an interrupt. Only the advances run in the cluster, and not this schedule.
func (s *migrationSchedule) describeUnstartedBatches() error {
	var names []string
	for _, index := range s.waitingIndexes {
		names = append(names, s.batches[index].Name)
	}
	return fmt.Errorf("the remaining batches do not start until you repeat `siteshift migrate`: %s", domain.JoinNames(names, maxUnstartedNameCount))
}
