package inventory

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

const maxStageCount = 10

var defaultStages = []domain.Weight{5, 20, 100}

// GetStages returns the weights above 0 through which a batch moves. The caller must not modify the slice.
func (inv *Inventory) GetStages() []domain.Weight {
	if len(inv.Analysis.Stages) == 0 {
		return defaultStages
	}
	return inv.Analysis.Stages
}

// ListHookStages returns the points of an advance at which a hook can run, in order.
func (inv *Inventory) ListHookStages() (names []string) {
	for _, weight := range inv.GetStages() {
		names = append(names, fmt.Sprintf("before_%d", weight), fmt.Sprintf("after_%d", weight))
	}
	return names
}

// checkStages requires a stage below 100, since the analysis at 100 compares with the source site's calls at that stage.
func (v *validator) checkStages() {
	stages := v.inv.GetStages()
	isAscending := slices.IsSorted(stages) && len(slices.Compact(slices.Clone(stages))) == len(stages)
	isValid := isAscending && len(stages) >= 2 && len(stages) <= maxStageCount && stages[0] > 0 && stages[len(stages)-1] == 100
	v.checkValue("analysis.stages", fmt.Sprint(stages), isValid, fmt.Sprintf("2 to %d ascending weights above 0, of which the last is 100", maxStageCount))
}
