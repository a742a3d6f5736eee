package overload

import (
	"math"
	"time"
)

// gradientMemory is the number of windows in the long-term mean of the latency.
const gradientMemory = 600

// gradientController scales the limit by the ratio of the long-term latency to the current one, and adds its square root.
type gradientController struct {
	longTermLatency time.Duration
	limit           float64
}

func newGradientController(baseline time.Duration, limit float64, _ time.Time) controller {
	return &gradientController{longTermLatency: baseline, limit: limit}
}

func (c *gradientController) getTarget() time.Duration { return computeTarget(c.longTermLatency) }

func (c *gradientController) getLimit(isCritical bool) float64 {
	if isCritical {
		return criticalFactor * c.limit
	}
	return c.limit
}

func (c *gradientController) recordWindow(o observation) {
	latency, concurrency := o.latency, o.concurrency
	c.longTermLatency += (latency - c.longTermLatency) / gradientMemory
	if c.longTermLatency > 2*latency {
		c.longTermLatency = scaleDuration(c.longTermLatency, 0.95)
	}
	gradient := max(0.5, min(1, float64(c.getTarget())/float64(max(latency, 1))))
	if gradient < 1 || concurrency >= c.limit/2 {
		c.limit = max(minLimit, 0.8*c.limit+0.2*(c.limit*gradient+math.Sqrt(c.limit)))
	}
}

func (c *gradientController) recordCollapse() { c.limit = max(minLimit, c.limit/2) }

func (c *gradientController) advance(time.Time) {}

func (c *gradientController) recordStart(*Ticket, time.Time) {}

func (c *gradientController) recordProbe(*Ticket, time.Duration) {}
