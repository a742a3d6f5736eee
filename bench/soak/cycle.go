package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	cycleTimeout = 5 * time.Minute
	// The stores are read at this share of the run and at its end. A backup in every cycle would be the main use of a control node's memory.
	firstBackupShare = 0.4
)

// runner holds the state of one run.
type runner struct {
	options
	lab       *lab.Lab
	operator  *client.Client
	generator *load.Generator
	random    *rand.Rand

	samples                            []sample
	faultWindows                       []faultWindow
	handoffCount, repeatedCommandCount int
}

func (r *runner) runCycles(ctx context.Context) error {
	sampleFile, err := os.Create(r.samplePath)
	if err != nil {
		return err
	}
	defer sampleFile.Close()
	var previous sample
	startedAt, nextBackup := time.Now(), time.Duration(firstBackupShare*float64(r.duration))
	for cycle, elapsed := 1, time.Duration(0); elapsed < r.duration; cycle++ {
		hasFault := r.faultInterval > 0 && cycle%r.faultInterval == 0
		if err := r.runCycle(ctx, hasFault); err != nil {
			return fmt.Errorf("cycle %d: %w", cycle, err)
		}
		elapsed = time.Since(startedAt)
		readsStores := elapsed >= nextBackup
		if readsStores {
			nextBackup = r.duration
		}
		taken, err := takeSample(ctx, r.lab, r.operator, readsStores)
		if err != nil {
			return err
		}
		taken.addSurplusHistoryFiles(previous, hasFault)
		if err := json.NewEncoder(sampleFile).Encode(taken); err != nil {
			return err
		}
		r.samples, previous = append(r.samples, taken), taken
		fmt.Fprintf(os.Stderr, "%s: cycle %d has ended\n", elapsed.Round(time.Second), cycle)
	}
	return nil
}

// runCycle moves every batch to the target site, and then rolls them back in reverse order. A fault begins during one of the two.
func (r *runner) runCycle(ctx context.Context, hasFault bool) error {
	ctx, cancel := context.WithTimeout(ctx, cycleTimeout+2*r.pause)
	defer cancel()
	status, err := r.operator.GetStatus(ctx)
	if err != nil {
		return err
	}
	commands := []api.Command{
		{Kind: api.CommandAdvance, Weight: new(domain.Weight(100)), SkipAnalysis: true},
		{Kind: api.CommandRollback, AcceptsOutage: true}, // It may meet a link cut.
	}
	faultIndex := r.random.IntN(len(commands))
	for index, command := range commands {
		if err := r.moveBatches(ctx, command, status.Batches, hasFault && index == faultIndex); err != nil {
			return err
		}
		if err := errors.Join(clock.Sleep(ctx, r.pause), r.lab.WaitUntilHealthy(ctx)); err != nil {
			return err
		}
		slices.Reverse(status.Batches)
	}
	return nil
}

// moveBatches runs command for each batch. Only a command that fails under a fault is repeated, once, when all replicas are healthy again.
func (r *runner) moveBatches(ctx context.Context, command api.Command, batches []api.BatchStatus, hasFault bool) (err error) {
	var injection sync.WaitGroup
	var faultError error
	if hasFault {
		injection.Go(func() { faultError = r.runNextFault(ctx) })
	}
	for _, batch := range batches {
		command.Batch = batch.Name
		if err = r.runCommand(ctx, command); err != nil && hasFault {
			fmt.Fprintln(os.Stderr, "under a fault:", err)
			injection.Wait()
			hasFault, err = false, r.runCommand(ctx, command)
			r.repeatedCommandCount++
		}
		if err != nil {
			break
		}
		r.handoffCount += len(batch.Resources)
	}
	injection.Wait()
	return errors.Join(err, faultError)
}

func (r *runner) runCommand(ctx context.Context, command api.Command) error {
	result, err := r.operator.RunCommand(ctx, command, nil)
	if err := errors.Join(err, result.GetError()); err != nil {
		return fmt.Errorf("%s of %s: %w", command.Kind, command.Batch, err)
	}
	return nil
}
