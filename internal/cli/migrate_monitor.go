package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

var errPlanChanged = withExitCode(exitIncomplete, errors.New("a new plan has changed the list of batches; repeat the command to follow it"))

// migrationMonitor compares the statuses that one migration reads, since a later command can hide an abort or a rollback.
type migrationMonitor struct {
	readStatus func(context.Context) (*api.Status, error)
	// mutex orders the statuses, and guards the remaining fields.
	mutex sync.Mutex
	// abortID and batches are those of the previous status. batches is nil before the first.
	abortID string
	batches []api.BatchStatus
	// stopError is set from the first abort or decrease of a weight.
	stopError      error
	hasPlanChanged bool
}

func (m *migrationMonitor) getStatus(ctx context.Context) (*api.Status, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status, err := m.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	weights := map[string]domain.Weight{}
	for _, batch := range status.Batches {
		weights[batch.Name] = batch.Weight
	}
	// A batch that a new plan has removed was at weight 0.
	for _, previous := range m.batches {
		if weight := weights[previous.Name]; weight < previous.Weight {
			m.stopError = withExitCode(exitAborted, fmt.Errorf("batch %s was rolled back from weight %d to %d", previous.Name, previous.Weight, weight))
		}
	}
	if m.batches != nil && status.AbortID != "" && status.AbortID != m.abortID {
		status.Mode, m.stopError = api.ModeAborted, withExitCode(exitAborted, errors.New("the migration was aborted"))
	}
	m.hasPlanChanged = m.hasPlanChanged || m.batches != nil && !hasEqualBatchNames(m.batches, status.Batches)
	m.abortID, m.batches = status.AbortID, status.Batches
	return status, nil
}

// selectError returns the error that ends the migration after a check, or nil. checkError assumes the initial plan.
func (m *migrationMonitor) selectError(checkError error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasPlanChanged {
		return cmp.Or(m.stopError, errPlanChanged)
	}
	return cmp.Or(checkError, m.stopError)
}

func hasEqualBatchNames(first, second []api.BatchStatus) bool {
	return slices.EqualFunc(first, second, func(a, b api.BatchStatus) bool { return a.Name == b.Name })
}
