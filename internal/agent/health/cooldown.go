package health

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// urgentDelay is the callers' wait that ends a Cooldown, and the wait for minStolenDuration.
	urgentDelay = time.Second
	// minStolenDuration is how long a hypervisor has to take a host's time. That comes and goes, at the successor too.
	minStolenDuration = time.Minute
	// A Cooldown doubles from minCooldown to maxCooldown, and starts again after twice that without a change.
	minCooldown = 5 * time.Minute
	maxCooldown = 40 * time.Minute
	// From the second change in a row, urgentDelay ends a Cooldown only after one in urgentCooldownRatio of it. A move has then not helped.
	urgentCooldownRatio = 4
	// The epochs within episodeDuration belong to one change.
	episodeDuration = 10 * time.Second
	// No wait ends a Cooldown within handoffWindow of a handoff's hold. It may be that hold's backlog, and a move would add to its stall.
	handoffWindow = 10 * time.Second
)

// Cooldown keeps the primary of a resource on its host after a move, a failover or a handoff. Every replica sees those as new
// epochs, so it needs no state from the previous host. The zero value is ready to use.
type Cooldown struct {
	route               domain.Route
	changedAt, duration time.Duration
	handoffWindowEnd    time.Duration
}

// ObserveHold follows a handoff that has held writes at this replica.
func (c *Cooldown) ObserveHold(now time.Duration) { c.handoffWindowEnd = now + handoffWindow }

// ObserveRoute takes the resource's current route, or zero. The first one is no change, and a handoff begins a new series of changes.
func (c *Cooldown) ObserveRoute(now time.Duration, route domain.Route) {
	if route.Epoch <= c.route.Epoch {
		return
	}
	if c.route.Epoch != 0 {
		switch age := now - c.changedAt; {
		case c.duration == 0 || age >= 2*maxCooldown || route.Site != c.route.Site:
			c.duration = minCooldown
		case age >= episodeDuration:
			c.duration = min(2*c.duration, maxCooldown)
		}
		c.changedAt = now
		if route.Site != c.route.Site {
			c.ObserveHold(now)
		}
	}
	c.route = route
}

// AllowsMove takes Primary.Delay, and the weight of the resource's batch. A move between its first stage and its cutover could decline that.
func (c *Cooldown) AllowsMove(now, delay time.Duration, weight domain.Weight) bool {
	if now < c.handoffWindowEnd {
		return false
	}
	age := now - c.changedAt
	if delay >= urgentDelay {
		return c.duration <= minCooldown || age >= c.duration/urgentCooldownRatio
	}
	return age >= c.duration && (weight == 0 || weight == 100)
}
