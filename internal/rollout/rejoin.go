package rollout

import (
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// rejoinPeriod is the time after a handoff in which unhealthy replicas at the former owner are expected.
const rejoinPeriod = 15 * time.Second

// findRejoiningResources returns the resources that were handed over within rejoinPeriod, and whose
// former owner does not replicate from the new one yet. It omits those that have an unreachable agent,
// a replica that needs a copy, or no writable primary.
func (c *change) findRejoiningResources() map[string]bool {
	isRejoining := map[string]bool{}
	if c.state.IsFinalized || !c.isLinkUp() {
		return isRejoining
	}
	for _, event := range c.state.AuditLog {
		handoff := event.Handoff
		if handoff == nil || handoff.Outcome != ownership.OutcomeMoved || c.WallTime.Sub(event.Time).Abs() >= rejoinPeriod {
			continue
		}
		definition, _ := c.Inventory.FindResource(handoff.Resource)
		route, replicas := c.GetRoute(c.Records, handoff.Resource), c.Health.Replicas[handoff.Resource]
		primary := c.findPrimary(handoff.Resource, route.Site)
		isCopying := slices.ContainsFunc(replicas, func(replica api.ReplicaStatus) bool { return len(replica.Copies) > 0 })
		if route.Site == handoff.Destination && !isCopying && len(replicas) == len(definition.Replicas) && primary.Writable && primary.Replication != nil {
			isRejoining[handoff.Resource] = !primary.Replication.IsStreaming ||
				slices.ContainsFunc(replicas, func(replica api.ReplicaStatus) bool { return replica.Site != route.Site && !replica.Healthy })
		}
	}
	return isRejoining
}
