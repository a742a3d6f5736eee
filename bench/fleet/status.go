package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	statusCommandCount = 100
	statusRoundCount   = 3
)

// checkStatus returns an error unless status shows the result of a completed command that has set weight.
func checkStatus(status *api.Status, weight domain.Weight) error {
	owner := lab.North
	if weight == 100 {
		owner = lab.Ridge
	}
	if len(status.Batches) == 0 || len(status.Resources) == 0 {
		return errors.New("the status is empty")
	}
	if batch, resource := status.Batches[0], status.Resources[0]; batch.Weight != weight || resource.Owner != owner || len(resource.UnreachableAgents) > 0 {
		return fmt.Errorf("the status has weight %d, owner %s and the unreachable agents %v, expected %d, %s and none",
			batch.Weight, resource.Owner, resource.UnreachableAgents, weight, owner)
	}
	return nil
}

// measureStatusCommands times each round from the first fork to the last exit.
func (b *benchmark) measureStatusCommands(ctx context.Context) error {
	var durations []int64
	for range statusRoundCount {
		outputs, startedAt := make([][]byte, statusCommandCount), time.Now()
		var commands errgroup.Group
		for index := range outputs {
			commands.Go(func() (err error) {
				outputs[index], err = b.lab.BuildCommand(ctx, "status", "--json").Output()
				return err
			})
		}
		if err := commands.Wait(); err != nil {
			return err
		}
		durations = append(durations, time.Since(startedAt).Milliseconds())
		for _, output := range outputs {
			var status api.Status
			if err := errors.Join(json.Unmarshal(output, &status), checkStatus(&status, 0)); err != nil {
				return err
			}
		}
		if err := clock.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	fmt.Printf("%d status commands: ms=%v\n", statusCommandCount, durations)
	return nil
}

// checkStatusFreshness asks every control node as soon as a command has completed. Each node is always building an earlier status then.
func (b *benchmark) checkStatusFreshness(ctx context.Context) error {
	getStatus := func(ctx context.Context, address string) (*api.Status, error) {
		return rpc.GetStatus.Call(ctx, b.operator.API(), address, &api.GetStatusRequest{})
	}
	pollContext, stopPolling := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer stopPolling()
	for _, control := range b.inv.Controls {
		pollers.Go(func() {
			for pollContext.Err() == nil {
				_, _ = getStatus(pollContext, control.API.Address)
			}
		})
	}
	weights := []domain.Weight{5, 20, 0, 5, 20, 0, 5, 20, 0, 5, 20, 100, 0}
	for _, weight := range weights {
		if _, err := b.setWeight(ctx, weight); err != nil {
			return err
		}
		var calls errgroup.Group
		for _, control := range b.inv.Controls {
			calls.Go(func() error {
				status, err := getStatus(ctx, control.API.Address)
				if err == nil {
					err = checkStatus(status, weight)
				}
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	fmt.Printf("current answers: %d of %[1]d\n", len(weights)*len(b.inv.Controls))
	return nil
}
