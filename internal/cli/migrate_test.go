package cli

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestMigrationStopsAfterTheAutomaticRollbackOfAnEarlierBatch(t *testing.T) {
	getStatus := func(context.Context) (*api.Status, error) {
		return &api.Status{Batches: []api.BatchStatus{{Name: "first", Weight: 100}, {Name: "second", RollbackCause: "errors"}, {Name: "third"}}}, nil
	}
	require.NoError(t, checkEarlierBatches(t.Context(), getStatus, "first"))
	err := checkEarlierBatches(t.Context(), getStatus, "third")
	require.ErrorContains(t, err, "batch second was rolled back automatically")
	require.Equal(t, exitAborted, (&printer{stderr: io.Discard}).finishCommand(err, nil))
}

func TestMigrationWaitsForTheSeedingOfItsNextBatch(t *testing.T) {
	buildStatus := func(copyCount, healthyCount int) *api.Status {
		primary := api.ReplicaStatus{Site: "north", Healthy: true, Copies: make([]api.CopyStatus, copyCount)}
		replicas := append(slices.Repeat([]api.ReplicaStatus{{Site: "ridge", Healthy: true}}, healthyCount), primary)
		later := api.ResourceStatus{Name: "later", Replicas: []api.ReplicaStatus{{Copies: make([]api.CopyStatus, 1)}}}
		return &api.Status{
			Batches:   []api.BatchStatus{{Name: "first", State: api.BatchMoved}, {Name: "next", Resources: []string{"orders"}}},
			Resources: []api.ResourceStatus{{Name: "orders", Owner: "north", Replicas: replicas}, later},
		}
	}
	aborted, rolledBack := buildStatus(1, 0), buildStatus(0, 3)
	aborted.Mode, rolledBack.Batches[0].State = api.ModeAborted, api.BatchPending
	for name, test := range map[string]struct {
		// A nil status is a failed call.
		statuses      []*api.Status
		expectedError string
	}{
		"through the replay and a failed call": {statuses: []*api.Status{buildStatus(1, 0), buildStatus(0, 0), nil, buildStatus(2, 1), buildStatus(1, 2)}},
		"not for replicas that are down":       {statuses: []*api.Status{buildStatus(0, 0)}},
		"until an abort":                       {[]*api.Status{buildStatus(1, 0), aborted}, "the migration was aborted"},
		"until a rollback":                     {[]*api.Status{buildStatus(1, 0), rolledBack}, "the earlier batch first is pending"},
	} {
		synctest.Test(t, func(t *testing.T) {
			callCount := 0
			err := new(printer).waitForSeeding(t.Context(), func(context.Context) (*api.Status, error) {
				callCount++
				if test.statuses[callCount-1] == nil {
					return nil, io.EOF
				}
				return test.statuses[callCount-1], nil
			}, aborted.Batches[1])
			require.Equal(t, len(test.statuses), callCount, name)
			if test.expectedError == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, test.expectedError, name)
			}
		})
	}
}

func TestMigrationIsDeclinedOnlyIfNoBatchHasMoved(t *testing.T) {
	moved, declined := &commandReport{}, &commandReport{}
	moved.Outcome, declined.Outcome = api.CommandDone, api.CommandDeclined
	for expected, batches := range map[int][]*commandReport{exitDeclined: {declined}, exitIncomplete: {moved, declined}} {
		err := migrateReport{batches}.classifyFailure(withExitCode(exitDeclined, io.EOF))
		require.Equal(t, expected, (&printer{stderr: io.Discard}).finishCommand(err, nil))
	}
}

func TestMigrationStopsAfterAnOperatorsRollbackOfAnEarlierBatch(t *testing.T) {
	err := checkEarlierBatches(t.Context(), func(context.Context) (*api.Status, error) {
		return &api.Status{Batches: []api.BatchStatus{{Name: "first", Weight: 20}, {Name: "second", Weight: 100}}}, nil
	}, "second")
	require.ErrorContains(t, err, "batch first was rolled back to weight 20")
	require.Equal(t, exitAborted, (&printer{stderr: io.Discard}).finishCommand(err, nil))
}

// runSeedingWait gives a batch of initialWeight each of weights in turn. Its copy ends with the last.
func runSeedingWait(t *testing.T, initialWeight domain.Weight, weights ...domain.Weight) (err error) {
	callCount := 0
	synctest.Test(t, func(t *testing.T) {
		err = new(printer).waitForSeeding(t.Context(), func(context.Context) (*api.Status, error) {
			status := &api.Status{Batches: []api.BatchStatus{{Name: "next", Weight: weights[callCount]}}}
			if callCount++; callCount < len(weights) {
				status.Resources = []api.ResourceStatus{{Name: "orders", Replicas: []api.ReplicaStatus{{Copies: make([]api.CopyStatus, 1)}}}}
			}
			return status, nil
		}, api.BatchStatus{Name: "next", Weight: initialWeight, Resources: []string{"orders"}})
	})
	return err
}

func TestMigrationDoesNotAdvanceABatchThatWasRolledBackMeanwhile(t *testing.T) {
	for _, weights := range [][]domain.Weight{{20, 0}, {20, 20, 0, 0}, {0, 0, 20, 0}} {
		err := runSeedingWait(t, weights[0], weights[1:]...)
		require.ErrorContains(t, err, "rolled back from weight 20 to 0", weights)
	}
	err := runSeedingWait(t, 5, 5, 20, 20)
	require.NoError(t, err)
}

func TestFirstMigrationAfterAnAbortWaitsForSeedingUntilAnotherAbort(t *testing.T) {
	for _, laterAbortID := range []string{"earlier", "later", ""} {
		synctest.Test(t, func(t *testing.T) {
			batch := api.BatchStatus{Name: "next", Resources: []string{"orders"}}
			copying := []api.ResourceStatus{{Name: "orders", Replicas: []api.ReplicaStatus{{Copies: make([]api.CopyStatus, 1)}}}}
			statuses, callCount := []*api.Status{
				{Mode: api.ModeAborted, AbortID: "earlier", Batches: []api.BatchStatus{batch}, Resources: copying},
				{Mode: api.ModeAborted, AbortID: laterAbortID, Batches: []api.BatchStatus{batch}},
			}, 0
			err := new(printer).waitForSeeding(t.Context(), ignoreAbort("earlier", func(context.Context) (*api.Status, error) {
				callCount++
				return statuses[callCount-1], nil
			}), batch)
			require.Equal(t, 2, callCount)
			if laterAbortID == "earlier" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "the migration was aborted")
			}
		})
	}
}
