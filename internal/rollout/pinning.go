package rollout

import (
	"time"

	"siteshift.example/siteshift/api"
)

// returnDelay is the time for which pinned calls stay with the target site's stores in a rollback. It
// exceeds a healthy handoff, whose drain would otherwise wait for transactions that cross the link.
const returnDelay = 5 * time.Second

// BuildPinningPolicy returns the exceptions to the affinity rules for this site's proxies.
func (s SiteState) BuildPinningPolicy() *api.PinningPolicy {
	policy := &api.PinningPolicy{ReturnDelays: map[string]time.Duration{}, Trials: map[string]api.Trial{}, IsSourceClosed: s.Migration.IsFinalized}
	policy.FinalizedBatches, policy.LostSite = s.Migration.FinalizedBatches, s.Migration.GetLostSite()
	for name, weight := range s.GetWeights() {
		switch batch := s.Migration.Batches[name]; {
		case batch.IsReturning && batch.RollbackCause != "":
			policy.ReturnDelays[name] = 0
		case batch.IsReturning || weight < batch.Weight:
			policy.ReturnDelays[name] = returnDelay
		}
	}
	for name, trial := range s.Migration.Trials {
		operation := s.Migration.findBatchOperation(name)
		policy.Trials[name] = api.Trial{ID: trial.ID, IsActive: operation != nil && operation.Phase == PhaseAnalysis, Passed: trial.Passed}
	}
	return policy
}

// setReturning ignores a name that is not a batch, and never marks a batch at weight 100.
func (c *change) setReturning(batchName string, isReturning bool) {
	if batch, found := c.state.Batches[batchName]; found {
		batch.IsReturning = isReturning && batch.Weight < fullWeight
		c.state.Batches[batchName] = batch
	}
}
