package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// latencyKey holds the site's api.LatencyHistory. Each site records its own, so none is mirrored.
	latencyKey           = "/latency"
	latencyFormatVersion = 1
	// A state is measured when its age reaches minLatencyInterval, then each time that its age has
	// doubled, and at least every maxLatencyInterval.
	minLatencyInterval = 10 * time.Second
	maxLatencyInterval = 10 * time.Minute
)

// recordLatencies measures the traces of each state of the migration, until ctx ends.
func (l *leader) recordLatencies(ctx context.Context) {
	var routingVersion uint64
	var owners []domain.Site
	changedAt, dueAge := time.Now(), minLatencyInterval
	for wakeup.WaitForChange(ctx, time.Second) {
		current := l.views.GetLatest()
		state, previousOwners := current.State, owners
		owners = l.listOwners(current)
		isMoving := slices.ContainsFunc(state.Migration.Operations, func(operation rollout.Operation) bool {
			return operation.Phase == rollout.PhaseCutover || operation.Phase == rollout.PhaseReturn
		})
		if isMoving || state.RoutingVersion != routingVersion || !slices.Equal(owners, previousOwners) || state.Migration.Plan == nil {
			routingVersion, changedAt, dueAge = state.RoutingVersion, time.Now(), minLatencyInterval
		}
		if age := time.Since(changedAt); age >= dueAge {
			dueAge = age + min(age, maxLatencyInterval)
			if err := l.recordLatency(ctx, current, age-api.WarmUpPeriod); err != nil && !errors.Is(err, intake.ErrNoTraffic) && ctx.Err() == nil {
				slog.Warn("the latency of the current state was not recorded", "error", err)
			}
		}
	}
}

// listOwners returns the site of each resource of the inventory.
func (l *leader) listOwners(current *view.View) (owners []domain.Site) {
	machine := l.getMachine()
	for _, resource := range machine.Inventory.Resources {
		owners = append(owners, machine.GetRoute(current.Records, resource.Name).Site)
	}
	return owners
}

func (l *leader) recordLatency(ctx context.Context, current *view.View, maxAge time.Duration) (err error) {
	defer recoverFromSpans(&err)
	state := current.State
	placement := l.getMachine().GetPlacement(state, rollout.Observation{Records: current.Records})
	sample := l.gatherTraffic(ctx, maxAge)
	if l.views.GetLatest().State.RoutingVersion != state.RoutingVersion {
		return nil
	}
	roundTripTime := cmp.Or(cmp.Or(placement.Plan.Basis, &domain.PlanBasis{}).RoundTripTime, assumedRoundTripTime)
	advanceOrder := map[string]uint64{}
	for name, batch := range state.Migration.Batches {
		advanceOrder[name] = batch.RaisedRoutingVersion
	}
	measured, err := sample.CompareLatencies(l.getInventory(), placement.Plan, placement.Weights, advanceOrder, roundTripTime)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, view.StoreTimeout)
	defer cancel()
	_, err = store.UpdateJSON(ctx, l.store.Client(), latencyKey, func(history *api.LatencyHistory) error {
		// The history can be measured again, so one in another format is replaced.
		if history.FormatVersion != latencyFormatVersion {
			*history = api.LatencyHistory{FormatVersion: latencyFormatVersion}
		}
		history.States = intake.AddStateLatency(history.States, measured)
		return nil
	})
	return err
}

// recoverFromSpans, when deferred, turns a panic into an error. Spans come from outside the cluster, so
// a bug that they trigger must not stop the leader.
func recoverFromSpans(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
	}
}

// getLatencyHistory serves rpc.GetLatencyHistory.
func (n *node) getLatencyHistory(ctx context.Context, _ *api.Empty) (*api.LatencyHistory, error) {
	ctx, cancel := context.WithTimeout(ctx, view.StoreTimeout)
	defer cancel()
	history, _, err := store.GetJSON[api.LatencyHistory](ctx, n.store.Client(), latencyKey)
	if err != nil {
		return nil, n.views.WrapStoreError(err)
	}
	if history.FormatVersion != latencyFormatVersion {
		history = api.LatencyHistory{FormatVersion: latencyFormatVersion}
	}
	intake.AttachBaselines(history.States)
	return &history, nil
}
