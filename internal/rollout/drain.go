package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// getResultTimeout returns the wait for an agent's result once the records show the outcome. An agent that follows a backlog answers later.
func (c *change) getResultTimeout(transfer *Transfer) time.Duration {
	hasBacklog := func(replica api.ReplicaStatus) bool {
		return replica.Site == transfer.Destination && replica.Load != nil && replica.Load.IsSlow()
	}
	if transfer.Pending.Handoff.AwaitsDrain && slices.ContainsFunc(c.Health.Replicas[transfer.Resource], hasBacklog) {
		transfer.Holds.HasBacklog = true
	}
	if transfer.Holds.HasBacklog {
		return ownership.DrainTimeout + resultTimeout - ownership.BacklogTimeout
	}
	return resultTimeout
}

// findDivergence returns why a cutover has to be undone although a resource has moved, or "".
func findDivergence(operation *Operation) string {
	for _, transfer := range operation.Transfers {
		if transfer.Holds.IsDiverging {
			return describeDivergence(transfer) + "; add capacity there or lower the load, and repeat the command"
		}
	}
	return ""
}

func describeDivergence(transfer Transfer) string {
	return fmt.Sprintf("%s: its primary at site %s answered too slowly for its clients, whose backlog kept growing", transfer.Resource, transfer.Destination)
}
