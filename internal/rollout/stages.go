package rollout

import (
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// listWeights returns 0 and the stages.
func (m Machine) listWeights() []domain.Weight {
	return append([]domain.Weight{0}, m.Inventory.GetStages()...)
}

// countReachedStages returns the number of stages of at most weight.
func (m Machine) countReachedStages(weight domain.Weight) int {
	count, _ := slices.BinarySearch(m.Inventory.GetStages(), weight+1)
	return count
}

func (m Machine) getNextStage(weight domain.Weight) domain.Weight {
	stages := m.Inventory.GetStages()
	return stages[min(m.countReachedStages(weight), len(stages)-1)]
}

func (m Machine) getLastStageBeforeCutover() domain.Weight {
	stages := m.Inventory.GetStages()
	return stages[len(stages)-2]
}

func (m Machine) isLastStageBeforeCutover(weight domain.Weight) bool {
	return weight < fullWeight && m.getNextStage(weight) == fullWeight
}

// checkWeight returns an error unless a command of kind may end at weight.
func (m Machine) checkWeight(kind api.CommandKind, weight domain.Weight) error {
	allowed := m.Inventory.GetStages()
	if kind == api.CommandRollback {
		allowed = m.listWeights()[:len(allowed)]
	}
	if !slices.Contains(allowed, weight) {
		return fmt.Errorf("cannot %s to weight %d, expected one of %v", kind, weight, allowed)
	}
	return nil
}

// checkStageChange keeps every batch at a stage, and the stages of a running command.
func (m Machine) checkStageChange(state State, next *inventory.Inventory) (problems []string) {
	if slices.Equal(m.Inventory.GetStages(), next.GetStages()) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(state.Batches)) {
		if weight := state.Batches[name].Weight; weight > 0 && !slices.Contains(next.GetStages(), weight) {
			problems = append(problems, fmt.Sprintf("analysis.stages lacks %d, which is the weight of batch %q", weight, name))
		} else if state.findBatchOperation(name) != nil {
			problems = append(problems, fmt.Sprintf("analysis.stages cannot change while a command runs for batch %q", name))
		}
	}
	return problems
}
