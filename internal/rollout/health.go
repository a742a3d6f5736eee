package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	defaultMaxLag       = 3 * time.Second
	defaultMaxLinkDelay = 25 * time.Millisecond
	// A cache is warm if its copy has minKeyCountRatio of its keys, or lacks at most maxMissingKeyCount.
	minKeyCountRatio   = 0.9
	maxMissingKeyCount = 100
)

// Health is what the agents answered in one poll.
type Health struct {
	// PolledAt is the start of the poll, on the clock of Observation.Now.
	PolledAt time.Time
	// Replicas has an entry for each polled resource, with the replicas whose agents answered.
	Replicas map[string][]api.ReplicaStatus
	// Link is the view of the agent with the median queueing delay.
	Link api.LinkLoad
}

// ListPolledResources returns the resources whose Health the running operations and the recent cutovers need. The home
// site's leader polls them at once whenever phaseStartedAt changes, and then periodically.
func (m Machine) ListPolledResources(state State, wallTime time.Time) (resources []string, phaseStartedAt time.Time) {
	for _, operation := range state.listRunning() {
		if m.GetHomeSite(state) == m.Site && slices.Contains([]Phase{PhaseReadiness, PhaseAnalysis, PhaseCutover, PhaseReturn, PhaseFence, PhaseTakeover, PhaseBatchFence}, operation.Phase) {
			resources = append(resources, operation.Resources...)
			if operation.PhaseStartedAt.After(phaseStartedAt) {
				phaseStartedAt = operation.PhaseStartedAt
			}
		}
	}
	for _, command := range m.listProbations(state, wallTime) {
		if m.GetHomeSite(state) == m.Site && !state.IsFinalized {
			resources = append(resources, m.listMovedResources(state, command)...)
		}
	}
	return resources, phaseStartedAt
}

// hasCurrentHealth reports whether Health covers the operation's resources, and is from this phase.
func (c *change) hasCurrentHealth(operation *Operation) bool {
	return !slices.ContainsFunc(operation.Resources, func(resource string) bool {
		_, isPolled := c.Health.Replicas[resource]
		return !isPolled || c.Health.PolledAt.Before(operation.PhaseStartedAt)
	})
}

// findPrimary returns the status of the replica that is the primary of resource at site, or zero.
func (c *change) findPrimary(resource string, site domain.Site) api.ReplicaStatus {
	for _, replica := range c.Health.Replicas[resource] {
		if replica.Agent == c.Records[site][resource].Primary {
			return replica
		}
	}
	return api.ReplicaStatus{}
}

// getReplication returns the owner's view of the stream to the other site, or nil.
func (c *change) getReplication(resource string) *api.ReplicationStatus {
	return c.findPrimary(resource, c.GetRoute(c.Records, resource).Site).Replication
}

// findReplicationProblem says why the other site's copy of resource is not current, or returns "".
func (c *change) findReplicationProblem(resource string) string {
	maxLag, follower := cmp.Or(c.Inventory.Analysis.MaxLag, defaultMaxLag), c.Inventory.GetOtherSite(c.GetRoute(c.Records, resource).Site)
	switch replication := c.getReplication(resource); {
	case replication == nil:
		return fmt.Sprintf("the primary of %s has not reported its replication", resource)
	case !replication.IsStreaming:
		return fmt.Sprintf("%s is not replicating to site %s", resource, follower)
	case replication.Lag > maxLag:
		return fmt.Sprintf("%s lags by %s (%s) at site %s, above the limit of %s",
			resource, replication.Lag.Round(100*time.Millisecond), humanize.Bytes(replication.LagBytes), follower, maxLag)
	default:
		return ""
	}
}

// findColdCacheProblem compares the key counts of a Redis at its two sites.
func (c *change) findColdCacheProblem(resource string) string {
	ownerSite := c.GetRoute(c.Records, resource).Site
	owner := c.findPrimary(resource, ownerSite)
	follower := c.findPrimary(resource, c.Inventory.GetOtherSite(ownerSite))
	if follower.KeyCount+maxMissingKeyCount >= owner.KeyCount || float64(follower.KeyCount) >= minKeyCountRatio*float64(owner.KeyCount) {
		return ""
	}
	return fmt.Sprintf("%s holds %d of its %d keys at site %s", resource, follower.KeyCount, owner.KeyCount, c.Inventory.GetOtherSite(ownerSite))
}

// collectProblems returns the results of findProblem that are not empty.
func collectProblems(names []string, findProblem func(name string) string) (problems []string) {
	for _, name := range names {
		if problem := findProblem(name); problem != "" {
			problems = append(problems, problem)
		}
	}
	return problems
}

// checkHealth returns checks that block and never fail, since a rollback would not mend their cause.
func (c *change) checkHealth(operation *Operation) []api.Check {
	if !c.hasCurrentHealth(operation) {
		return []api.Check{buildCheck("lag", "", []string{"the agents have not answered yet"})}
	}
	var linkProblems []string
	linkDetail := fmt.Sprintf("the link queues for %s", c.Health.Link.QueueDelay.Round(100*time.Microsecond))
	if limit := cmp.Or(c.Inventory.Analysis.MaxLinkDelay, defaultMaxLinkDelay); c.Health.Link.QueueDelay > limit {
		linkProblems = append(linkProblems, fmt.Sprintf("%s, above the limit of %s", linkDetail, limit))
	}
	return []api.Check{
		buildCheck("link", linkDetail, linkProblems),
		buildCheck("lag", "every resource replicates within the limit", collectProblems(operation.Resources, c.findReplicationProblem)),
		buildCheck("cache_warmth", "no cache is cold at the other site", collectProblems(operation.Resources, c.findColdCacheProblem)),
	}
}
