package rollout

import "siteshift.example/siteshift/api"

// failForLostData makes a finished result incomplete if one of its handoffs has lost data. The stored
// outcome stays, since the move itself is complete and nothing blocks the batch.
func failForLostData(result *api.CommandResult) {
	if len(result.LostData) == 0 || result.Outcome == "" {
		return
	}
	if result.Outcome != api.CommandIncomplete {
		result.Outcome, result.NextAction = api.CommandIncomplete, "refill those relations, and check `siteshift status`"
	}
	result.Reason += "; " + joinNames(result.LostData)
}
