package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
)

var errDiskCheckTimeout = errors.New("the check of the disks has exceeded its timeout")

// runCoordinator restores the site's quorum whenever this node sees no leader, until ctx ends.
// Recovery needs a report from every node, so a fixed coordinator costs no availability.
func (s *Store) runCoordinator(ctx context.Context) {
	attemptIndex, diskCheckTimeout := 0, peerCallTimeout
	var blockers blockerLog
	for clock.Sleep(ctx, retryInterval) == nil {
		if status, _ := s.reportStatus(ctx, &statusRequest{}); status.HasLeader {
			attemptIndex, diskCheckTimeout, blockers = 0, peerCallTimeout, blockerLog{}
			continue
		}
		plan, err := s.prepareRecovery(ctx, attemptIndex, diskCheckTimeout)
		if errors.Is(err, errDiskCheckTimeout) {
			// A node reads its whole log and database, so no fixed timeout suits every disk and also notices a hung node soon.
			diskCheckTimeout = min(2*diskCheckTimeout, catchUpTimeout)
		}
		if err == nil {
			attemptIndex++
			err = s.sendStartOrders(ctx, plan)
		}
		if err != nil && !errors.Is(err, errElectionPending) && ctx.Err() == nil {
			blockers.logChange("the site store cannot recover its quorum yet", err)
		}
	}
}

// prepareRecovery collects the statuses twice. If no node changed in between, there was an instant
// at which all of them were true. No quorum ran at that instant, so from then on no node can be
// admitted, and a voter starts only with a ticket of the second round.
func (s *Store) prepareRecovery(ctx context.Context, attemptIndex int, diskCheckTimeout time.Duration) (recoveryPlan, error) {
	first, err := s.collectStatuses(ctx, statusRequest{}, peerCallTimeout)
	if slices.ContainsFunc(first, func(status nodeStatus) bool { return status.HasLeader || status.Phase == phaseStarting }) {
		return recoveryPlan{}, errElectionPending
	}
	if err != nil {
		return recoveryPlan{}, err
	}
	start := time.Now()
	second, err := s.collectStatuses(ctx, statusRequest{Prepare: true}, diskCheckTimeout)
	if err != nil && time.Since(start) >= diskCheckTimeout {
		return recoveryPlan{}, fmt.Errorf("%w of %s: %w", errDiskCheckTimeout, diskCheckTimeout, err)
	}
	if err != nil {
		return recoveryPlan{}, err
	}
	if !slices.EqualFunc(first, second, func(a, b nodeStatus) bool { return a.RunID == b.RunID }) {
		return recoveryPlan{}, errElectionPending
	}
	plan, err := planRecovery(second, attemptIndex)
	if salvage, isNeeded := planSalvage(second, attemptIndex); isNeeded && checkStatuses(second) == nil && !errors.Is(err, errElectionPending) {
		return salvage, nil
	}
	return plan, err
}

// collectStatuses returns the statuses in the order of s.nodes. A node that fails has the zero status.
func (s *Store) collectStatuses(ctx context.Context, request statusRequest, timeout time.Duration) ([]nodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses, failures := make([]nodeStatus, len(s.nodes)), make([]error, len(s.nodes))
	var calls sync.WaitGroup
	for index, node := range s.nodes {
		calls.Go(func() {
			status, err := reportStatusProcedure.Call(ctx, s.peerClient, node.PeerAddress, &request)
			if err != nil {
				failures[index] = fmt.Errorf("control node %s is needed and does not answer: %w", node.Name, err)
				return
			}
			statuses[index] = *status
		})
	}
	calls.Wait()
	return statuses, errors.Join(failures...)
}

func (s *Store) sendStartOrders(ctx context.Context, plan recoveryPlan) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	order := plan.order
	if plan.bootstrap {
		order.BootstrapToken = rand.Text()
	}
	slog.Info("recovering the site store", "bootstrap", plan.bootstrap, "salvage",
		plan.stopsVoters || plan.order != startOrder{}, "disks", describeDisks(plan.nodes))
	for _, status := range plan.nodes {
		var err error
		order.Ticket = status.Ticket
		if plan.stopsVoters {
			_, err = stopVoterProcedure.Call(ctx, s.peerClient, status.Address, &api.Empty{})
		} else {
			_, err = startMemberProcedure.Call(ctx, s.peerClient, status.Address, &order)
		}
		if err != nil {
			return fmt.Errorf("send an order to %s: %w", status.Name, err)
		}
	}
	return nil
}
