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
	// The epochs within episodeDuration belong to one change.
	episodeDuration = 10 * time.Second
)

// Cooldown keeps the primary of a resource on its host after a move, a failover or a handoff. Every replica sees those as new
// epochs, so it needs no state from the previous host. The zero value is ready to use.
type Cooldown struct {
	epoch               domain.Epoch
	changedAt, duration time.Duration
}

// ObserveEpoch takes the resource's current epoch, or zero. The first one is no change.
func (c *Cooldown) ObserveEpoch(now time.Duration, epoch domain.Epoch) {
	if c.epoch != 0 && epoch > c.epoch {
		switch age := now - c.changedAt; {
		case c.duration == 0 || age >= 2*maxCooldown:
			c.duration = minCooldown
		case age >= episodeDuration:
			c.duration = min(2*c.duration, maxCooldown)
		}
		c.changedAt = now
	}
	c.epoch = max(c.epoch, epoch)
}

// AllowsMove takes Primary.Delay.
func (c *Cooldown) AllowsMove(now, delay time.Duration) bool {
	return delay >= urgentDelay || now-c.changedAt >= c.duration
}
