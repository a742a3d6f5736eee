// Package forecast dates the rest of a migration from its status, by the calendar's rules. Its dates are the earliest
// possible: they assume that every step starts as soon as it may, and passes. It performs no I/O.
package forecast

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

type forecaster struct {
	api.Forecast
	inv       *inventory.Inventory
	resources map[string]api.ResourceStatus
	// conflicts covers every batch if the plan's are unknown. ends holds the parallel end of each so far, and
	// firstPending the first of its batches that has not moved.
	conflicts    []domain.Conflict
	ends         []time.Time
	firstPending []string
}

// BuildForecast needs a diagnosed status of plan.
func BuildForecast(inv *inventory.Inventory, plan domain.Plan, status *api.Status, now time.Time) api.Forecast {
	calendar := inv.Planning.Calendar
	f := &forecaster{Forecast: api.Forecast{Time: now, End: now, ParallelEnd: now}, inv: inv, resources: map[string]api.ResourceStatus{}, conflicts: plan.ListConflicts()}
	f.ends, f.firstPending = make([]time.Time, len(f.conflicts)), make([]string, len(f.conflicts))
	if calendar.Deadline != 0 {
		f.Deadline = calendar.Deadline.GetEnd()
	}
	f.Opening, f.Restriction = calendar.FindOpening(now)
	for _, period := range calendar.ListFreezePeriods() {
		f.Freezes = append(f.Freezes, api.Period{Start: period[0], End: period[1]})
	}
	for _, resource := range status.Resources {
		f.resources[resource.Name] = resource
	}
	owners := inv.IndexOwners()
	for index, batch := range status.Batches {
		dated := api.BatchForecast{Name: batch.Name, Owners: owners.ListOwners(plan.Batches[index].Members...)}
		if batch.State != api.BatchMoved && batch.State != api.BatchFinalized {
			dated.Blockers = listStepBlockers(status, batch)
			f.scheduleBatch(batch, &dated)
		}
		f.Batches = append(f.Batches, dated)
	}
	return f.Forecast
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// listStepBlockers returns what would stop the next step of batch now, apart from the calendar, its resources and other batches.
func listStepBlockers(status *api.Status, batch api.BatchStatus) (blockers []string) {
	if batch.Blocker != "" {
		blockers = append(blockers, batch.Blocker)
	}
	if status.Takeover != nil {
		blockers = append(blockers, fmt.Sprintf("site %s has been taken over", status.Takeover.LostSite))
	} else if !status.IsLinkUp {
		blockers = append(blockers, "the sites cannot reach each other")
	}
	if status.Mode == api.ModePaused {
		blockers = append(blockers, "the migration is paused")
	}
	return append(blockers, batch.CapacityProblems...)
}

func (f *forecaster) scheduleBatch(batch api.BatchStatus, dated *api.BatchForecast) {
	readyAt := selectLatest(f.Time, f.inv.Planning.Calendar.Start.GetStart())
	if batch.Weight > 0 {
		readyAt = selectLatest(f.Time, batch.RaisedAt.Add(f.inv.GetPlannedSoak(batch.Weight)))
	}
	for _, name := range batch.Resources {
		readyAt = selectLatest(readyAt, f.estimateSeeding(f.resources[name], dated))
	}
	// A batch that has begun waits for no other.
	start, parallelStart := readyAt, readyAt
	var conflictIndexes []int
	for index, conflict := range f.conflicts {
		if slices.Contains(conflict.Batches, batch.Name) {
			conflictIndexes = append(conflictIndexes, index)
		}
	}
	if batch.Weight == 0 {
		start = selectLatest(readyAt, f.End)
		for _, index := range conflictIndexes {
			parallelStart = selectLatest(parallelStart, f.ends[index])
		}
		if position := slices.IndexFunc(conflictIndexes, func(index int) bool { return f.firstPending[index] != "" }); position >= 0 {
			index := conflictIndexes[position]
			dated.Blockers = append(dated.Blockers, fmt.Sprintf("batch %s comes first: %s", f.firstPending[index], f.conflicts[index].GetReason()))
		}
	}
	stepTimes, end := f.inv.ScheduleSteps(batch.Weight, start)
	_, parallelEnd := f.inv.ScheduleSteps(batch.Weight, parallelStart)
	dated.Remaining = api.Period{Start: append(stepTimes, f.Time)[0], End: end}
	f.End, f.ParallelEnd = selectLatest(f.End, end), selectLatest(f.ParallelEnd, parallelEnd)
	for _, index := range conflictIndexes {
		f.ends[index], f.firstPending[index] = selectLatest(f.ends[index], parallelEnd), cmp.Or(f.firstPending[index], batch.Name)
	}
}

// estimateSeeding returns the end of the copies of resource, and adds its condition to the blockers unless it can move.
func (f *forecaster) estimateSeeding(resource api.ResourceStatus, dated *api.BatchForecast) time.Time {
	var remainingTime time.Duration
	isSeeding, isEstimated := false, resource.GetUnmanagedState() == ""
	for _, replica := range resource.Replicas {
		for _, transfer := range replica.Copies {
			remainingTime, isSeeding, isEstimated = max(remainingTime, transfer.RemainingTime), true, isEstimated && transfer.RemainingTime > 0
		}
	}
	if !isEstimated {
		f.UnestimatedResources = append(f.UnestimatedResources, resource.Name)
	}
	if isSeeding || !isEstimated || resource.Condition.IsProblem() {
		dated.Blockers = append(dated.Blockers, fmt.Sprintf("%s is %s", resource.Name, resource.Condition.Label))
	}
	return f.Time.Add(remainingTime)
}
