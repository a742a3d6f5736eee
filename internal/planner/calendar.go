package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

const (
	// usableLinkShare and maxReplicationShare are the shares of the bandwidth within which the agents pace
	// copies and start them.
	usableLinkShare, maxReplicationShare = 0.9, 0.7
	// maxCopyDuration keeps the dates representable.
	maxCopyDuration = 100 * 365 * 24 * time.Hour
)

// Calendar gives the earliest dates at which the batches of a plan can move.
type Calendar struct {
	Stages  []domain.Weight  `json:"stages"`
	Batches []ScheduledBatch `json:"batches"`
	End     time.Time        `json:"end"`
	// Deadline is the end of the last allowed day. MissesDeadline is false without one.
	Deadline       time.Time        `json:"deadline,omitzero"`
	MissesDeadline bool             `json:"misses_deadline"`
	DegradedRoutes []DegradedPeriod `json:"degraded_routes,omitempty"`
	Warnings       []string         `json:"warnings,omitempty"`
}

// ScheduledBatch holds the dates of one batch.
type ScheduledBatch struct {
	Name         string            `json:"name"`
	Members      []ScheduledMember `json:"members"`
	ByteCount    int64             `json:"byte_count"`
	SeedingStart time.Time         `json:"seeding_start"`
	SeedingEnd   time.Time         `json:"seeding_end"`
	// StepTimes are the times of the steps to Calendar.Stages. End follows the soak at 100%.
	StepTimes []time.Time `json:"step_times"`
	End       time.Time   `json:"end"`
}

// ScheduledMember is a member of a batch, with its entry in planning.owners.
type ScheduledMember struct {
	Name  string             `json:"name"`
	Kind  callgraph.NodeKind `json:"kind"`
	Owner string             `json:"owner,omitempty"`
}

// DegradedPeriod is the time from a route's first state above its budget to the end of its last. End is zero
// if the route stays degraded.
type DegradedPeriod struct {
	Route string    `json:"route"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end,omitzero"`
}

// scheduler holds the inputs of a calendar, by node.
type scheduler struct {
	*replayer
	settings         inventory.Calendar
	owners           map[int32]string
	replicationRates map[int32]domain.Bandwidth
}

// SchedulePlan dates the batches of plan that follow the first movedCount. Seeding starts at the calendar's start,
// or at now if that is later.
func (m *Model) SchedulePlan(plan domain.Plan, movedCount int, now time.Time) (*Calendar, error) {
	s, err := m.newScheduler(plan)
	if err != nil {
		return nil, err
	}
	start := now.UTC().Truncate(time.Minute)
	if s.settings.Start.GetStart().After(start) {
		start = s.settings.Start.GetStart()
	}
	calendar := &Calendar{Stages: m.inventory.GetStages(), End: start}
	if err := s.addBatches(calendar, plan, movedCount); err != nil {
		return nil, err
	}
	if s.settings.Deadline != 0 {
		calendar.Deadline = s.settings.Deadline.GetEnd()
		calendar.MissesDeadline = calendar.End.After(calendar.Deadline)
	}
	var unrated []string
	for _, name := range slices.Sorted(maps.Keys(m.inventory.Planning.DataSizes)) {
		if s.replicationRates[m.nodeIndexes[name]] == 0 {
			unrated = append(unrated, name)
		}
	}
	if len(unrated) > 0 {
		calendar.Warnings = append(calendar.Warnings, "the dates assume no writes to "+joinNames(unrated)+", which planning.replication_rates lacks")
	}
	degraded, err := m.listDegradedRoutes(plan)
	calendar.addDegradedPeriods(degraded, start)
	return calendar, err
}

func (m *Model) newScheduler(plan domain.Plan) (*scheduler, error) {
	planning := m.inventory.Planning
	r, err := m.newReplayer(plan)
	if err := errors.Join(err, planning.Calendar.Check()); err != nil {
		return nil, err
	}
	if unsized := r.listUnsizedDatabases(); len(unsized) > 0 {
		return nil, fmt.Errorf("planning.data_sizes lacks %s, but a calendar needs the size of every database", joinNames(unsized))
	}
	s := &scheduler{r, planning.Calendar, map[int32]string{}, map[int32]domain.Bandwidth{}}
	for name, rate := range planning.ReplicationRates {
		stores, err := m.findNodes("planning.replication_rates", name)
		if err != nil {
			return nil, err
		}
		s.replicationRates[stores[0]] += rate
	}
	for _, owner := range slices.Sorted(maps.Keys(planning.Owners)) {
		members, err := m.findNodes("planning.owners."+owner, planning.Owners[owner]...)
		if err != nil {
			return nil, err
		}
		for _, member := range members {
			if other := cmp.Or(s.owners[member], owner); other != owner {
				return nil, fmt.Errorf("planning.owners lists %s under both %s and %s", m.nodes[member].Name, other, owner)
			}
			s.owners[member] = owner
		}
	}
	return s, nil
}

// addBatches copies one batch at a time, in plan order, and moves each once it is copied and the previous one has
// soaked. A store is replicated from the start of its copy, and after its move for a rollback.
func (s *scheduler) addBatches(calendar *Calendar, plan domain.Plan, movedCount int) error {
	var replicationRate, callRate domain.Bandwidth
	states, seedingEnd := s.predictStates(plan).States, calendar.End
	for index, batch := range plan.Batches {
		scheduled, addedRate, err := s.describeBatch(batch)
		if err != nil {
			return err
		}
		replicationRate += addedRate
		if index < movedCount {
			continue
		}
		// The copy may run in any state before the batch's first step.
		for _, state := range states[movedCount*len(calendar.Stages) : index*len(calendar.Stages)+1] {
			callRate = max(callRate, domain.Bandwidth(state.LinkBytesPerSecond*8))
		}
		duration, err := s.computeCopyDuration(scheduled.ByteCount, replicationRate, callRate)
		if err != nil {
			return fmt.Errorf("batch %s cannot be seeded: %w", batch.Name, err)
		}
		scheduled.SeedingStart, scheduled.SeedingEnd = seedingEnd, seedingEnd.Add(duration)
		seedingEnd = scheduled.SeedingEnd
		scheduled.StepTimes, scheduled.End = s.inventory.ScheduleSteps(0, slices.MaxFunc([]time.Time{seedingEnd, calendar.End}, time.Time.Compare))
		calendar.Batches, calendar.End = append(calendar.Batches, scheduled), scheduled.End
	}
	return nil
}

// describeBatch returns the batch without dates, and the rate of its replication.
func (s *scheduler) describeBatch(batch domain.Batch) (scheduled ScheduledBatch, rate domain.Bandwidth, err error) {
	members, err := s.findNodes("batch "+batch.Name, batch.Members...)
	resourceOf := s.inventory.IndexResources()
	scheduled.Name = batch.Name
	for _, index := range slices.Compact(slices.Sorted(slices.Values(members))) {
		member := ScheduledMember{s.nodes[index].Name, s.nodes[index].Kind, s.owners[index]}
		if resource, found := resourceOf[member.Name]; found {
			member.Owner = cmp.Or(member.Owner, s.owners[s.nodeIndexes[resource]])
		}
		scheduled.Members = append(scheduled.Members, member)
		scheduled.ByteCount += s.nodes[index].byteCount
		rate += s.replicationRates[index]
	}
	return scheduled, rate, err
}

func (s *scheduler) computeCopyDuration(byteCount int64, replicationRate, callRate domain.Bandwidth) (time.Duration, error) {
	link := s.inventory.Link.ApplyDefaults()
	rate := min(float64(link.SeedingBudget), usableLinkShare*float64(link.Bandwidth)-float64(replicationRate+callRate))
	seconds := 8 * float64(byteCount) / rate
	switch {
	case byteCount == 0:
		return 0, nil
	case float64(replicationRate) > maxReplicationShare*float64(link.Bandwidth) || rate <= 0 || seconds > maxCopyDuration.Seconds():
		return 0, fmt.Errorf("replication takes %.0f Mbit/s and calls %.0f Mbit/s, which leaves too little of link.bandwidth, %s, for %d bytes",
			float64(replicationRate)/1e6, float64(callRate)/1e6, link.Bandwidth, byteCount)
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Second), nil
}

// addDegradedPeriods omits the routes that have recovered before start.
func (c *Calendar) addDegradedPeriods(routes []DegradedRoute, start time.Time) {
	stateTimes := map[string]time.Time{}
	for _, batch := range c.Batches {
		for index, weight := range c.Stages {
			stateTimes[formatStateName(batch.Name, weight)] = batch.StepTimes[index]
		}
	}
	for _, degraded := range routes {
		if end, isPending := stateTimes[degraded.EndState]; isPending || degraded.EndState == "" {
			c.DegradedRoutes = append(c.DegradedRoutes, DegradedPeriod{degraded.Route, cmp.Or(stateTimes[degraded.FirstState], start), end})
		}
	}
}
