package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	seedingPollInterval = 2 * time.Second
	// statusRetryTimeout lets a wait of days outlast a restart of the control nodes.
	statusRetryTimeout = 5 * time.Minute
	// seededReplicaCount is the majority of a site, which a handoff needs.
	seededReplicaCount = 2
)

// waitForSeeding returns once no resource of the batch is receiving its first copies at the other site.
// It waits for nothing else that a resource may lack, which the advance reports. It fails once the weight has fallen,
// from batch.Weight or from a later one.
func (p *printer) waitForSeeding(ctx context.Context, getStatus func(context.Context) (*api.Status, error), batch api.BatchStatus) error {
	status, err := getStatus(ctx)
	if err != nil || findStopReason(status, batch.Name) != "" {
		return err
	}
	// A resource stays in wasCopied while its new replica replays the WAL, when no copy runs.
	wasCopied := map[string]bool{}
	for {
		// findStopReason has found the batch.
		weight := status.Batches[slices.IndexFunc(status.Batches, func(other api.BatchStatus) bool { return other.Name == batch.Name })].Weight
		if weight < batch.Weight {
			return withExitCode(exitAborted, fmt.Errorf("it was rolled back from weight %d to %d", batch.Weight, weight))
		}
		batch.Weight = weight
		seeding := listSeedingResources(status, batch, wasCopied)
		if len(seeding) == 0 {
			return nil
		}
		p.setActivity(fmt.Sprintf("waiting for %d resources to be seeded; %s: %s", len(seeding), seeding[0].Name, describeAdoption(seeding[0])))
		previousBatches := status.Batches
		status, err = pollStatus(ctx, getStatus)
		if err != nil {
			return withExitCode(exitIncomplete, fmt.Errorf("the seeding continues; repeat the command: %w", err))
		}
		if !hasEqualBatchNames(previousBatches, status.Batches) {
			return errPlanChanged
		}
		if reason := findStopReason(status, batch.Name); reason != "" {
			return withExitCode(exitAborted, errors.New(reason))
		}
	}
}

// ignoreAbort wraps getStatus to omit the mode of abortID, which lasts until the next advance. An empty
// abortID cannot be distinguished from that of a later abort, and is not ignored.
func ignoreAbort(abortID string, getStatus func(context.Context) (*api.Status, error)) func(context.Context) (*api.Status, error) {
	return func(ctx context.Context) (*api.Status, error) {
		status, err := getStatus(ctx)
		if err == nil && status.Mode == api.ModeAborted && abortID != "" && status.AbortID == abortID {
			status.Mode = ""
		}
		return status, err
	}
}

// pollStatus returns the status after seedingPollInterval, and retries for up to statusRetryTimeout.
func pollStatus(ctx context.Context, getStatus func(context.Context) (*api.Status, error)) (status *api.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusRetryTimeout)
	defer cancel()
	if err := clock.Sleep(ctx, seedingPollInterval); err != nil {
		return nil, err
	}
	err = clock.WaitUntil(ctx, seedingPollInterval, func() (err error) {
		status, err = getStatus(ctx)
		return err
	})
	return status, err
}

// findStopReason returns why a migration that has waited for batchName must not advance it, or "".
func findStopReason(status *api.Status, batchName string) string {
	if status.Mode == api.ModeAborted {
		return "the migration was aborted"
	}
	for _, batch := range status.Batches {
		if batch.Name == batchName {
			return ""
		}
		if batch.State != api.BatchMoved {
			return fmt.Sprintf("the earlier batch %s is %s, expected moved", batch.Name, batch.State)
		}
	}
	return "the plan no longer has it"
}

// listSeedingResources also adds each of its results to wasCopied.
func listSeedingResources(status *api.Status, batch api.BatchStatus, wasCopied map[string]bool) (seeding []api.ResourceStatus) {
	for _, resource := range status.Resources {
		isCopied, healthyCount := wasCopied[resource.Name], 0
		for _, replica := range resource.Replicas {
			isCopied = isCopied || len(replica.Copies) > 0
			if replica.Site != resource.Owner && replica.Healthy {
				healthyCount++
			}
		}
		if isCopied && healthyCount < seededReplicaCount && slices.Contains(batch.Resources, resource.Name) {
			wasCopied[resource.Name] = true
			seeding = append(seeding, resource)
		}
	}
	return seeding
}
