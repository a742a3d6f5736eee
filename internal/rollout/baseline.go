package rollout

import "siteshift.example/siteshift/api"

// retainBaseline keeps the baseline of a finishing operation for as long as its batch awaits the verdict of a watch.
func (c *change) retainBaseline(operation *Operation) {
	name := operation.Command.Batch
	if batch := c.state.Batches[name]; batch.Weight != fullWeight || !batch.NeedsAnalysis {
		delete(c.state.Baselines, name)
	} else if len(operation.Baseline) > 0 {
		if c.state.Baselines == nil {
			c.state.Baselines = map[string]map[string]api.CallSample{}
		}
		c.state.Baselines[name] = operation.Baseline
	}
}
