package cli

import (
	"context"
	"errors"
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// migrationMonitor compares the statuses that one migration reads, since a later command can hide an abort or a rollback.
type migrationMonitor struct {
	readStatus func(context.Context) (*api.Status, error)
	// abortID and weights are those of the previous status. weights is nil before the first.
	abortID string
	weights map[string]domain.Weight
	// stopError is set from the first abort or decrease of a weight.
	stopError error
}

func (m *migrationMonitor) getStatus(ctx context.Context) (*api.Status, error) {
	status, err := m.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	weights := map[string]domain.Weight{}
	for _, batch := range status.Batches {
		weights[batch.Name] = batch.Weight
		if previous := m.weights[batch.Name]; batch.Weight < previous {
			m.stopError = withExitCode(exitAborted, fmt.Errorf("batch %s was rolled back from weight %d to %d", batch.Name, previous, batch.Weight))
		}
	}
	if m.weights != nil && status.AbortID != "" && status.AbortID != m.abortID {
		status.Mode, m.stopError = api.ModeAborted, withExitCode(exitAborted, errors.New("the migration was aborted"))
	}
	m.abortID, m.weights = status.AbortID, weights
	return status, nil
}
