package rollout

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// The state keeps maxRecentHoldCount holds, and a stall is predicted from up to maxStallSampleCount.
const (
	maxRecentHoldCount  = 64
	maxStallSampleCount = 16
)

// MeasuredHold is the stall of a completed handoff, or its hold if it had no requests.
type MeasuredHold struct {
	Resource string        `json:"resource"`
	Duration time.Duration `json:"duration"`
}

func (c *change) recordHold(resource string, duration time.Duration) {
	c.state.RecentHolds = keepLast(append(slices.Clip(c.state.RecentHolds), MeasuredHold{resource, duration}), maxRecentHoldCount)
}

// isRollbackDryRun reports whether command only prepares the handoffs of a rollback. It changes no
// weight and preempts nothing.
func isRollbackDryRun(command api.Command) bool {
	return command.Kind == api.CommandRollback && command.DryRun
}

// SeparateBatchPrefix and the name of a resource name the batch that it has to itself in a Placement. No batch of a plan has
// a control character in its name.
const SeparateBatchPrefix = "\x00"

// Placement is a state of the migration, in the form that the planner prices.
type Placement struct {
	Name    string
	Plan    domain.Plan
	Weights map[string]domain.Weight
}

// Projection is what one command would do. Placements starts with the state before the command.
type Projection struct {
	Stalls     []api.StallPrediction
	Placements []Placement
}

// projector applies commands to a copy of the weights and owners.
type projector struct {
	*change
	plan    domain.Plan
	weights map[string]domain.Weight
	owners  map[string]domain.Site
}

func (m Machine) newProjector(site SiteState, observation Observation) *projector {
	p := &projector{change: m.beginChange(site, observation), weights: site.GetWeights(), owners: map[string]domain.Site{}}
	if p.state.Plan != nil {
		p.plan = p.state.Plan.ApplyCorrections(p.state.Affinity)
	}
	for _, resource := range m.Inventory.Resources {
		p.owners[resource.Name] = m.GetRoute(p.Records, resource.Name).Site
	}
	return p
}

// GetPlacement returns the current state of the migration. It uses only the Records of observation.
func (m Machine) GetPlacement(site SiteState, observation Observation) Placement {
	return m.newProjector(site, observation).buildPlacement("current")
}

// ProjectCommands returns the effects of commands if each of them succeeded, in order.
func (m Machine) ProjectCommands(site SiteState, commands []api.Command, observation Observation) ([]Projection, error) {
	if len(commands) > maxBatchCount {
		return nil, fmt.Errorf("the request has %d commands, expected at most %d", len(commands), maxBatchCount)
	}
	p := m.newProjector(site, observation)
	var projections []Projection
	for _, command := range commands {
		command.ID = "projection"
		if err := m.checkCommand(&command); err != nil {
			return nil, err
		}
		if _, found := p.weights[command.Batch]; !found && command.Kind != api.CommandHandoff {
			return nil, fmt.Errorf("cannot predict %s of batch %q, expected a handoff or a step of a batch in the plan", command.Kind, command.Batch)
		}
		projections = append(projections, p.projectCommand(command))
	}
	return projections, nil
}

func (p *projector) projectCommand(command api.Command) (projection Projection) {
	addStep := func(name string, destination domain.Site, resources ...string) {
		for _, resource := range resources {
			if p.owners[resource] != destination {
				p.owners[resource] = destination
				projection.Stalls = append(projection.Stalls, p.predictStall(resource, destination))
			}
		}
		projection.Placements = append(projection.Placements, p.buildPlacement(name))
	}
	addWeightStep := func(weight domain.Weight, destination domain.Site, resources ...string) {
		p.weights[command.Batch] = weight
		addStep(fmt.Sprintf("%s@%d", command.Batch, weight), destination, resources...)
	}
	addStep("before", "")
	switch initial := p.weights[command.Batch]; command.Kind {
	case api.CommandHandoff:
		addStep(fmt.Sprintf("%s@%s", command.Resource, command.Site), command.Site, command.Resource)
	case api.CommandRollback:
		addWeightStep(min(initial, *command.Weight), p.Inventory.SourceSite, p.listBatchResources(command.Batch)...)
	default:
		final := p.resolveAdvanceWeight(command)
		for _, stage := range p.Inventory.GetStages() {
			if initial < stage && stage <= final && stage < fullWeight {
				addWeightStep(stage, "")
			}
		}
		if final == fullWeight {
			addWeightStep(final, p.Inventory.TargetSite, p.listBatchResources(command.Batch)...)
		}
	}
	return projection
}

// buildPlacement gives a batch of its own to each resource that is not where its batch's weight implies.
func (p *projector) buildPlacement(name string) Placement {
	placement := Placement{Name: name, Plan: p.plan, Weights: maps.Clone(p.weights)}
	batches := slices.Clone(p.plan.Batches)
	for _, resource := range p.Inventory.Resources {
		batchName, isAtTarget := p.findBatchOf(resource.Name), p.owners[resource.Name] == p.Inventory.TargetSite
		if isAtTarget == (p.weights[batchName] == fullWeight) {
			continue
		}
		separate := domain.Batch{Name: SeparateBatchPrefix + resource.Name, Members: slices.Concat([]string{resource.Name}, resource.GraphNodes)}
		if index := slices.IndexFunc(batches, func(batch domain.Batch) bool { return batch.Name == batchName }); index >= 0 {
			batches[index].Members = slices.DeleteFunc(slices.Clone(batches[index].Members), func(member string) bool {
				return slices.Contains(separate.Members, member)
			})
		}
		batches = append(batches, separate)
		if isAtTarget {
			placement.Weights[separate.Name] = fullWeight
		}
	}
	placement.Plan.Batches = batches
	return placement
}

// predictStall summarizes the holds of the resource's latest handoffs, or else of those of its kind.
func (c *change) predictStall(name string, destination domain.Site) api.StallPrediction {
	resource, _ := c.Inventory.FindResource(name)
	var ownHolds, kindHolds []time.Duration
	for _, hold := range c.state.RecentHolds {
		if hold.Resource == name {
			ownHolds = append(ownHolds, hold.Duration)
		} else if other, _ := c.Inventory.FindResource(hold.Resource); other.Kind == resource.Kind {
			kindHolds = append(kindHolds, hold.Duration)
		}
	}
	prediction, holds := api.StallPrediction{Resource: name, Destination: destination, Basis: name}, ownHolds
	if len(holds) == 0 {
		prediction.Basis, holds = string(resource.Kind), kindHolds
	}
	holds = slices.Sorted(slices.Values(keepLast(holds, maxStallSampleCount)))
	if len(holds) > 0 {
		prediction.Median, prediction.Worst, prediction.SampleCount = (holds[(len(holds)-1)/2]+holds[len(holds)/2])/2, holds[len(holds)-1], len(holds)
	}
	return prediction
}
